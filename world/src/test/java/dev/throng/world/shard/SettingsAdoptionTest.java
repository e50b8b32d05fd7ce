package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.protocol.settings.Settings;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.Replica;
import dev.throng.replication.channel.Channels;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.region.RegionState;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsAdoptionTest {
    private static final NodeDescriptor NODE = new NodeDescriptor(1, 1, "domain", "", "", "", 100);
    private static final ClusterDefinition CLUSTER = new ClusterDefinition(1, List.of(NODE));
    private static final int REGION_ID = ShardIds.of(1, ShardIds.INITIAL_REGION_SLOT);

    private final NodeContext context = new NodeContext(
            new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {}),
            NODE,
            CLUSTER,
            WorldTiming.DEFAULT);
    private final Outbox outbox = new Outbox(REGION_ID, CLUSTER);
    private final List<Entry> proposals = new ArrayList<>();

    @Test
    void takesBatchFromNewerSettingsOnlyInEntryThatAdoptsThem() {
        Leadership leadership = createLeadership();
        VersionedSettings settings = VersionedSettings.INITIAL.createSuccessor(1, Settings.DEFAULT);
        var batch = new WorldMessage.ChannelBatch(
                REGION_ID,
                settings.version(),
                0,
                new Channels.Batch(129, 1, List.of(ChannelMessage.CODEC.encode(new ChannelMessage.ObjectRemoved(1)))));

        leadership.onMessage(2, batch);
        assertThat(leadership.proposeIfDue(0, false)).isFalse();

        context.getDirectory().update(new Advertisement.CommittedSettings(settings));
        leadership.onMessage(2, batch);
        leadership.onTick(0);
        leadership.proposeIfDue(0, false);

        assertThat(proposals).singleElement().satisfies(entry -> {
            assertThat(entry.commands()).contains(new Command.AdoptSettings(settings));
            assertThat(entry.batches()).hasSize(1);
        });
    }

    /** Otherwise a backup would hold the source after it discarded a message, and the target before it applied that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsMessageThatWasAppliedBeyondMarkerOnlyInEntryThatAdoptsIt(boolean redirected) {
        int homeId = CLUSTER.getHomeShardId(0);
        outbox.send(homeId, new ChannelMessage.Installed(1, 1));
        Leadership leadership = createLeadership();
        leadership.flushChannels();
        VersionedSettings marker = VersionedSettings.INITIAL.createBackupMarker(1);
        var received = new Channels.Acknowledgement(homeId, 1);
        WorldMessage.ForShard answer = redirected
                ? new WorldMessage.ChannelRedirect(
                        REGION_ID, marker.version(), new Command.Redirect(received, List.of()))
                : new WorldMessage.ChannelAcknowledgement(REGION_ID, marker.version(), received);

        leadership.onMessage(2, answer);
        assertThat(leadership.proposeIfDue(0, false)).isFalse();

        context.getDirectory().update(new Advertisement.CommittedSettings(marker));
        leadership.onMessage(2, answer);
        leadership.onTick(0);
        leadership.proposeIfDue(0, false);
        assertThat(proposals).singleElement().satisfies(entry -> {
            assertThat(entry.commands()).hasSize(redirected ? 2 : 1).contains(new Command.AdoptSettings(marker));
            assertThat(entry.acknowledgements()).hasSize(redirected ? 0 : 1);
        });
    }

    private Leadership createLeadership() {
        var replica = (Replica) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "propose" -> proposals.add(Entry.decode((byte[]) arguments[0]));
                    case "getShardId" -> REGION_ID;
                    case "getPrecedingOutageNs" -> 0L;
                    default -> List.of();
                });

        var state =
                new RegionState(new InitialLayout(CLUSTER), outbox, new UnretainedStreams((_, _) -> (_, _, _) -> {}));
        return new Leadership(
                context, replica, 1, outbox, state, new RegionLeader(context, new NodeLoad(context), state, 0), 0);
    }
}
