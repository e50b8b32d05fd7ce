package dev.throng.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.datagram.DatagramOffer;
import dev.throng.protocol.datagram.PacketCipher;
import dev.throng.protocol.datagram.PacketType;
import dev.throng.protocol.game.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatagramValidationTest {
    private static final int OTHER_ADDRESS = 9;

    private final DatagramFixture fixture = DatagramFixture.createActive(1, 20);

    @Test
    void offersNothingBeforeAuthentication() {
        var unauthenticated = new DatagramFixture(1, fixture.links);

        unauthenticated.client.setActive(true);
        unauthenticated.loop.runFor(Limits.TICK_NS);

        assertThat(unauthenticated.offer).isNull();
    }

    @Test
    void rejectsReplayedReflectedAlteredAndTruncatedDatagramsWithoutAReply() {
        byte[] old = fixture.upstreamDatagrams.getFirst().bytes();
        fixture.runTicks(100, 800);
        List<byte[]> invalid =
                new ArrayList<>(List.of(old, fixture.upstreamDatagrams.getLast().bytes()));
        fixture.sendFrame(8000);
        invalid.add(fixture.downstreamDatagrams.getLast().bytes());
        byte[] fresh = interceptInput(12);
        for (int index = 0; index < fresh.length; index++) {
            byte[] altered = fresh.clone();
            altered[index] ^= 4;
            invalid.add(altered);
            invalid.add(Arrays.copyOf(fresh, index));
        }
        fixture.downstreamDatagrams.clear();

        invalid.forEach(datagram -> fixture.server.receiveDatagram(OTHER_ADDRESS, datagram, datagram.length));

        assertThat(fixture.getCounter("udpDatagramsRejected")).isEqualTo(invalid.size());
        assertThat(fixture.downstreamDatagrams).isEmpty();
        fixture.server.receiveDatagram(fixture.clientAddress, fresh, fresh.length);
        assertThat(fixture.receivedByGateway).isEqualTo(fixture.sentByClient);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 12, 1100})
    void sendsAnUnverifiedAddressNoMoreThanItReceivedFromIt(int inputBytes) {
        byte[] request = interceptInput(inputBytes);

        fixture.server.receiveDatagram(OTHER_ADDRESS, request, request.length);
        fixture.runTicks(100, 800);

        assertThat(countBytesToOtherAddress()).isLessThanOrEqualTo(request.length);
        assertThat(fixture.getCounter("udpFallbacks")).isZero();
    }

    @Test
    void keepsItsAddressIfAResponseHasTheWrongToken() {
        byte[] probe = encryptPacket(fixture.offer, true, 30, createPacket(PacketType.PROBE, 200));
        byte[] response = encryptPacket(fixture.offer, true, 31, createPacket(PacketType.RESPONSE, 9));

        fixture.server.receiveDatagram(OTHER_ADDRESS, probe, probe.length);
        fixture.server.receiveDatagram(OTHER_ADDRESS, response, response.length);
        fixture.sendFrame(800);

        assertThat(countBytesToOtherAddress()).isBetween(probe.length, probe.length + response.length);
    }

    /** The packets are authentic, so they reach the parser. Small byte values make valid sequence numbers and lengths likely. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsArbitraryPacketsOrClosesWithAProtocolError(boolean toGateway) {
        int closedCount = 0;
        for (int seed = 0; seed < 1500; seed++) {
            DatagramFixture target = DatagramFixture.createActive(seed, 20);
            for (int packetNumber = 100; packetNumber < 104; packetNumber++) {
                deliverArbitraryPacket(target, toGateway, packetNumber);
                target.runTicks(1, 3000);
            }
            target.runTicks(10, 800);
            target.loop.runFor(Limits.TICK_NS);
            assertThat(target.closeCode).isIn(0, CloseCode.PROTOCOL_ERROR);
            assertThat(target.gatewayClosed).isEqualTo(target.closeCode != 0);
            closedCount += target.gatewayClosed ? 1 : 0;
        }
        assertThat(closedCount).isBetween(100, 1490);
    }

    private static void deliverArbitraryPacket(DatagramFixture target, boolean toGateway, int packetNumber) {
        SplittableRandom random = target.random;
        byte[] packet = target.generateBytes(1 + random.nextInt(random.nextBoolean() ? 24 : 1172));
        for (int index = 0; index < packet.length; index++) {
            packet[index] = switch (random.nextInt(12)) {
                case 0 -> packet[index];
                case 1, 2, 3 -> (byte) random.nextInt(16, 28);
                default -> (byte) random.nextInt(4);
            };
        }
        if (random.nextInt(8) == 0) {
            int start = random.nextInt(Math.min(8, packet.length));
            Arrays.fill(packet, start, Math.min(packet.length, start + random.nextInt(7, 11)), (byte) -1);
        }
        if (random.nextInt(4) == 0) {
            packet[0] = (byte) (DatagramFormat.REQUEST_TAG + random.nextInt(7));
            if (toGateway) {
                target.gatewayWebSocket.onMessage(packet, 0, packet.length);
            } else {
                target.clientWebSocket.onMessage(packet, 0, packet.length);
            }
            return;
        }
        packet[0] = (byte) random.nextInt(PacketType.values().length + 1);
        byte[] datagram = encryptPacket(target.offer, toGateway, packetNumber, packet);
        if (toGateway) {
            target.server.receiveDatagram(target.clientAddress, datagram, datagram.length);
        } else if (target.clientSocket != null) {
            target.clientSocket.onDatagram(datagram, datagram.length);
        }
    }

    private byte[] interceptInput(int inputBytes) {
        fixture.upstreamFilter = _ -> false;
        fixture.sendInput(inputBytes);
        fixture.upstreamFilter = _ -> true;
        return fixture.upstreamDatagrams.getLast().bytes();
    }

    private int countBytesToOtherAddress() {
        return fixture.downstreamDatagrams.stream()
                .filter(sent -> sent.address() == OTHER_ADDRESS)
                .mapToInt(sent -> sent.bytes().length)
                .sum();
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the wire format.
    private static byte[] createPacket(PacketType type, int length) {
        return Arrays.copyOf(new byte[] {(byte) type.ordinal()}, length);
    }

    private static byte[] encryptPacket(DatagramOffer offer, boolean toGateway, long packetNumber, byte[] packet) {
        var datagram = new byte[DatagramFormat.MAX_DATAGRAM_BYTES];
        var cipher = new PacketCipher(toGateway ? offer.clientKey() : offer.gatewayKey());
        return Arrays.copyOf(
                datagram, cipher.encryptPacket(offer.connectionId(), packetNumber, packet, packet.length, datagram));
    }
}
