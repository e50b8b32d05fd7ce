package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.NodeDescriptor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunAlternationTest {
    /** The rows are two live processes, a burst from a backlog, a process that restarts repeatedly, and one that reconnects. */
    @ParameterizedTest
    @CsvSource({"2,100,true", "2,1,false", "100,100,false", "1,100,false"})
    void reportsOnlyTwoRunsThatAlternateForSeconds(int runCount, long intervalMs, boolean expectedDuplicate) {
        var alternation = new RunAlternation();
        boolean duplicate = false;
        for (int index = 0; index < 100; index++) {
            var sender = new NodeDescriptor(1, 1 + index % runCount, "domain", "host:1", "", "", 100);
            var handshake = new PeerHandshake(new ClusterIdentity(1, 1, 0), 2, sender, false, index, 0, 0, "", 0);
            duplicate |=
                    alternation.recordHandshake(handshake, TimeUnit.MILLISECONDS.toNanos(index * intervalMs)) != null;
        }
        assertThat(duplicate).isEqualTo(expectedDuplicate);
    }
}
