package dev.throng.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares OpenSSL's cipher with the JDK's. */
class PacketCipherTest {
    private static final int MAX_PLAINTEXT_BYTES = DatagramFormat.MAX_DATAGRAM_BYTES - PacketCipher.OVERHEAD_BYTES;

    private final SplittableRandom random = new SplittableRandom(1);
    private final OpenSslGcm openSsl = OpenSslGcm.tryCreate();

    @BeforeEach
    void requireLibrary() {
        Assumptions.assumeTrue(openSsl != null, "the system lacks OpenSSL 3");
    }

    @Test
    void matchesTheJdkAtEveryLengthWithANewKeyPerPacket() {
        for (int length = 1; length <= MAX_PLAINTEXT_BYTES; length++) {
            byte[] key = generateBytes(DatagramOffer.KEY_BYTES);
            byte[] plaintext = generateBytes(length);
            var cipher = new PacketCipher(key, openSsl);
            byte[] datagram = encryptPacket(cipher, plaintext);
            var decrypted = new byte[length];

            assertThat(datagram).isEqualTo(encryptPacket(new PacketCipher(key), plaintext));
            assertThat(cipher.decryptPacket(datagram, datagram.length, decrypted))
                    .isEqualTo(length);
            assertThat(decrypted).isEqualTo(plaintext);
        }
    }

    @Test
    void rejectsEveryChangedBitAndEveryTruncationAndThenAcceptsTheOriginal() {
        var cipher = new PacketCipher(generateBytes(DatagramOffer.KEY_BYTES), openSsl);
        byte[] datagram = encryptPacket(cipher, generateBytes(40));
        var decrypted = new byte[40];
        for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
            byte[] changed = datagram.clone();
            changed[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(cipher.decryptPacket(changed, changed.length, decrypted)).isEqualTo(-1);
        }
        for (int length = PacketCipher.OVERHEAD_BYTES + 1; length < datagram.length; length++) {
            assertThat(cipher.decryptPacket(datagram, length, decrypted)).isEqualTo(-1);
        }
        var otherCipher = new PacketCipher(generateBytes(DatagramOffer.KEY_BYTES), openSsl);

        assertThat(otherCipher.decryptPacket(datagram, datagram.length, decrypted))
                .isEqualTo(-1);
        assertThat(decrypted).containsOnly(0);
        assertThat(cipher.decryptPacket(datagram, datagram.length, decrypted)).isEqualTo(40);
    }

    @Test
    void refusesALengthBeyondItsNativeMemory() {
        var cipher = new PacketCipher(generateBytes(DatagramOffer.KEY_BYTES), openSsl);

        assertThatThrownBy(() -> encryptPacket(cipher, new byte[MAX_PLAINTEXT_BYTES + 1]))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> cipher.decryptPacket(new byte[2000], 2000, new byte[2000]))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }

    private byte[] generateBytes(int length) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] encryptPacket(PacketCipher cipher, byte[] plaintext) {
        var datagram = new byte[2 * DatagramFormat.MAX_DATAGRAM_BYTES];
        return Arrays.copyOf(
                datagram, cipher.encryptPacket(7, plaintext.length, plaintext, plaintext.length, datagram));
    }
}
