package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TicketsTest {
    private static final long CLUSTER_ID = 5;
    private static final long SESSION_ID = 99;
    private static final Identity IDENTITY = new Identity(7, false, Roster.NONE, 1_000, 61_000);

    private long nowMs = 1_000;
    private final Tickets tickets = createTickets(1);
    private final TicketMessage.Grant grant = tickets.issueTicket(CLUSTER_ID, IDENTITY, SESSION_ID, 0);

    @Test
    void anotherGatewayOpensATicketUntilItsTokenExpires() {
        assertThat(grant.lifetimeMs()).isEqualTo(60_000);

        nowMs = 60_999;
        Tickets.Ticket opened = createTickets(1).openTicket(CLUSTER_ID, grant.ticket());
        assertThat(opened.claims()).isEqualTo(new Tickets.Claims(CLUSTER_ID, IDENTITY, SESSION_ID, 61_000));
        assertThat(opened.secret()).isEqualTo(grant.secret());

        nowMs = 61_000;
        assertThat(tickets.openTicket(CLUSTER_ID, grant.ticket())).isNull();
        assertThat(tickets.issueTicket(CLUSTER_ID, IDENTITY, SESSION_ID, 0)).isNull();
    }

    @Test
    void theLargestIdentityGetsATicketOfAtMost30Minutes() {
        List<Long> memberIds = LongStream.range(0, 50)
                .mapToObj(index -> Ids.MAX_STUDIO_ID - index)
                .toList();
        var identity = new Identity(
                Ids.MAX_STUDIO_ID,
                true,
                new Roster(Ids.MAX_STUDIO_ID, 0, memberIds),
                Identity.MAX_EXPIRES_AT_MS,
                Identity.MAX_EXPIRES_AT_MS,
                IntStream.range(0, 7).mapToObj(index -> "r".repeat(31) + index).toList());

        assertThat(tickets.issueTicket(CLUSTER_ID, identity, Ids.MAX_ID, 0).lifetimeMs())
                .isEqualTo(30 * 60_000);
    }

    @Test
    void noTicketIsValid30MinutesAfterItsTokenWasVerified() {
        assertThat(tickets.issueTicket(CLUSTER_ID, IDENTITY, SESSION_ID, 30 * 60_000 - 1)
                        .lifetimeMs())
                .isEqualTo(1);
        assertThat(tickets.issueTicket(CLUSTER_ID, IDENTITY, SESSION_ID, 30 * 60_000))
                .isNull();
    }

    @Test
    void refusesATicketOfAnotherKeyOrCluster() {
        assertThat(createTickets(2).openTicket(CLUSTER_ID, grant.ticket())).isNull();
        assertThat(tickets.openTicket(CLUSTER_ID + 1, grant.ticket())).isNull();
    }

    @Test
    void sessionsOfOneTokenShareNoSecret() {
        assertThat(tickets.issueTicket(CLUSTER_ID, IDENTITY, SESSION_ID + 1, 0).secret())
                .isNotEqualTo(grant.secret());
    }

    @Test
    void refusesEveryMutatedHelloWithoutAnException() {
        byte[] valid =
                new TicketHello(3, new byte[TicketHello.NONCE_BYTES], grant.ticket()).encodeDatagram(grant.secret());
        assertThat(isAccepted(valid, valid.length)).isTrue();

        var random = new SplittableRandom(1);
        for (int index = 0; index < valid.length; index++) {
            assertThat(isAccepted(valid, index)).as("length=%d", index).isFalse();
            byte[] mutated = valid.clone();
            mutated[index] ^= (byte) random.nextInt(1, 256);
            assertThat(isAccepted(mutated, mutated.length))
                    .as("index=%d", index)
                    .isFalse();
        }
        for (int round = 0; round < 5_000; round++) {
            var mutated = new byte[DatagramFormat.MAX_DATAGRAM_BYTES];
            random.nextBytes(mutated);
            System.arraycopy(valid, 0, mutated, 0, random.nextInt(2, 100));
            assertThat(isAccepted(mutated, mutated.length))
                    .as("round=%d", round)
                    .isFalse();
        }
    }

    @Test
    void refusesATicketOfAnyOtherLengthEvenFromTheHolderOfItsSecret() {
        for (int length = 0; length <= TicketHello.MAX_TICKET_BYTES; length++) {
            byte[] hello = new TicketHello(3, new byte[TicketHello.NONCE_BYTES], Arrays.copyOf(grant.ticket(), length))
                    .encodeDatagram(grant.secret());

            assertThat(isAccepted(hello, hello.length)).isEqualTo(length == grant.ticket().length);
        }
    }

    private boolean isAccepted(byte[] datagram, int length) {
        TicketHello hello = TicketHello.decodeDatagram(datagram, length);
        Tickets.Ticket ticket = hello == null ? null : tickets.openTicket(CLUSTER_ID, hello.ticket());
        return ticket != null && TicketHello.isAuthentic(datagram, ticket.secret());
    }

    private Tickets createTickets(int secret) {
        return new Tickets(Tickets.deriveMasterKey(new byte[] {(byte) secret}), () -> Instant.ofEpochMilli(nowMs));
    }
}
