package dev.throng.client.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Position;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client's control frames, as a server's socket reads them. */
class WebSocketConnectionTest {
    private static final String KEY_PREFIX = "sec-websocket-key: ";

    private final NettyClientGroup group = new NettyClientGroup(1, null);
    private final ClientLoop loop = group.getLoops().getFirst();
    private ThrongClient client;
    private Socket socket;

    @BeforeEach
    void acceptClient() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var options = new LoginOptions(
                    List.of("ws://127.0.0.1:" + server.getLocalPort()), () -> "token", new Position(1, 2, 3));
            loop.schedule(loop.nanoTime(), () -> client = loop.login(options, new ClientListener() {}));
            server.setSoTimeout(30_000);
            socket = server.accept();
        }
        socket.setSoTimeout(30_000);
        String key = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .filter(line -> line.startsWith(KEY_PREFIX))
                .toList()
                .getFirst()
                .substring(KEY_PREFIX.length());
        byte[] digest = MessageDigest.getInstance("SHA-1")
                .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(US_ASCII));
        String response = "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
                + "sec-websocket-accept: " + Base64.getEncoder().encodeToString(digest) + "\r\n\r\n";
        socket.getOutputStream().write(response.getBytes(US_ASCII));
        assertThat(readFrame()).as("Hello").startsWith("8202");
    }

    @AfterEach
    void disconnect() throws IOException {
        group.close();
        socket.close();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "close, 88030fa861, 880fa8",
        "close without a status code, 8800, 88",
        "ping, 89020102, 8a0102",
        "text, 810161, 8803eb",
        "masked frame, 828000000000, 8803ea",
        "reserved status code, 880203ee, 8803ea"
    })
    void answersFrame(String description, String frame, String expectedAnswer) throws IOException {
        socket.getOutputStream().write(HexFormat.of().parseHex(frame));
        assertThat(readFrame()).as(description).isEqualTo(expectedAnswer);
    }

    @Test
    void sendsCloseFrameAndReleasesTheSocketWithoutAnAnswer() throws IOException {
        loop.schedule(loop.nanoTime(), () -> client.close());
        assertThat(readFrame()).isEqualTo("8803e8");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    /** Returns a short frame's first byte and unmasked payload, in hexadecimal. */
    private String readFrame() throws IOException {
        InputStream input = socket.getInputStream();
        byte[] header = input.readNBytes(6);
        assertThat(header).hasSize(6);
        byte[] payload = input.readNBytes(header[1] & 0x7F);
        for (int index = 0; index < payload.length; index++) {
            payload[index] ^= header[2 + index % 4];
        }
        return HexFormat.of().toHexDigits(header[0]) + HexFormat.of().formatHex(payload);
    }
}
