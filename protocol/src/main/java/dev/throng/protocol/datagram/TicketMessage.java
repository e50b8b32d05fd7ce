package dev.throng.protocol.datagram;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.PublicAddress;
import java.util.List;

/** The messages about resumption tickets. They travel among the session's messages, and only native clients use them. */
public sealed interface TicketMessage {
    RecordCodec<TicketMessage> CODEC = RecordCodec.of(TicketMessage.class);
    int REQUEST_TAG = 41;
    int GRANT_TAG = 42;
    int TARGETS_TAG = 43;
    int CLOSE_TAG = 44;

    /** Asks for a {@link Grant}. An empty {@code token} stands for that of the connection's hello. */
    @Tag(REQUEST_TAG)
    record Request(String token) implements TicketMessage {
        public Request {
            Limits.requireRange("tokenBytes", token.length(), 0, SessionLimits.MAX_TOKEN_BYTES);
        }
    }

    /** A ticket for this session, which every gateway accepts for {@code lifetimeMs} from the holder of {@code secret}. */
    @Tag(GRANT_TAG)
    record Grant(byte[] ticket, byte[] secret, int lifetimeMs) implements TicketMessage {
        public Grant {
            Limits.requireRange("ticketBytes", ticket.length, 1, TicketHello.MAX_TICKET_BYTES);
            Limits.requireRange("secretBytes", secret.length, Hkdf.KEY_BYTES, Hkdf.KEY_BYTES);
        }
    }

    /** The gateways to which the client presents its ticket. It replaces the previous list. */
    @Tag(TARGETS_TAG)
    record Targets(List<Target> targets) implements TicketMessage {
        public static final int MAX_COUNT = 2;

        public Targets {
            Limits.requireRange("targetCount", targets.size(), 0, MAX_COUNT);
        }
    }

    /** Ends a connection that has no WebSocket, as a close frame would. */
    @Tag(CLOSE_TAG)
    record Close(int code, String reason) implements TicketMessage {}

    record Target(Endpoint gateway, PublicAddress udpAddress) {
        public Target {
            Limits.requireRange("port", udpAddress.port(), 1, 0xffff);
        }
    }
}
