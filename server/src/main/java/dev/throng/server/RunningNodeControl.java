package dev.throng.server;

import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.protocol.telemetry.CpuAllocation;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.server.admin.AdminMessages;
import dev.throng.server.admin.ApiException;
import dev.throng.server.admin.NodeControl;
import dev.throng.server.admin.NodeStatus;
import dev.throng.server.fault.NetworkPartition;
import dev.throng.server.net.NetworkCounters;
import dev.throng.server.net.PeerAddresses;
import dev.throng.server.registry.Coordination;
import dev.throng.world.GrantResult;
import dev.throng.world.admin.AreaClient;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.backup.BackupCuts;
import dev.throng.world.feed.FeedPage;
import dev.throng.world.feed.FeedQuery;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The admin API's access to a real server. */
record RunningNodeControl(
        Supplier<@Nullable Components> components,
        Coordination coordination,

        NetworkCounters networkCounters,
        PeerAddresses addresses,

        @Nullable NetworkPartition partition)
        implements NodeControl {
    private static final String SETTINGS_OWNER = "the home shard that owns the settings";
    private static final String AVATAR_OWNER = "the shard that owns the avatar";
    private static final Path PROCESS_STATUS_FILE = Path.of("/proc/self/status");
    private static final TelemetryProbe TELEMETRY_PROBE = new TelemetryProbe();

    @Override
    public NodeStatus getStatus() {
        Components running = requireStarted();
        Components.Report report = running.createReport();
        Map<String, Long> counters = new TreeMap<>(report.counters());
        counters.putAll(networkCounters.getValues());
        counters.put("zookeeperRegistered", coordination.registry().isRegistered() ? 1L : 0L);
        WorldStatus.Decommission progress = report.world().decommission();
        return new NodeStatus(
                report.world(),
                report.sessionCount(),
                report.drained(),
                report.drained() && progress != null && progress.complete(),
                ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toMillis()
                        / 1e3,
                Long.parseLong(readProcessStatus("VmRSS:")) << 10,
                ManagementFactory.getRuntimeMXBean().getUptime() / 1e3,
                coordination.isLeader(),
                counters,
                TELEMETRY_PROBE.read(running.listStages().toArray(StageRecorder[]::new)),
                new CpuAllocation(
                        readProcessStatus("Cpus_allowed:").replace(",", ""),
                        Runtime.getRuntime().availableProcessors()),
                running.directory.getCluster().clusterId());
    }

    @Override
    public void checkHealth() {
        Components running = components.get();
        if (running != null) {
            var _ = running.createReport();
        }
    }

    @Override
    public List<NodeDescriptor> listKnownNodes() {
        return addresses.listNodes();
    }

    @Override
    public List<NodeDescriptor> listAvailableGateways() {
        return requireStarted().listAvailableGateways();
    }

    @Override
    public List<Advertisement.Shard> listShards() {
        return requireStarted().listShards();
    }

    @Override
    public void setDraining(boolean draining) {
        requireStarted().requestDrain(draining);
    }

    @Override
    public void setDecommissioning(boolean decommissioning) {
        requireStarted().requestDecommission(decommissioning);
    }

    @Override
    public long findClusterId() {
        Components running = components.get();
        return running == null ? 0 : running.directory.getCluster().clusterId();
    }

    @Override
    public GossipView getGossipView() {
        Components running = components.get();
        return running == null ? new GossipView(List.of(), List.of(), List.of(), List.of()) : running.getGossipView();
    }

    @Override
    public @Nullable AdmissionStatus findAdmissionStatus() {
        Components running = components.get();
        return running == null ? null : running.getAdmissionStatus();
    }

    @Override
    public @Nullable Redundancy findRedundancy() {
        Components running = components.get();
        int ensembleSize = coordination.registry().countEmbeddedMembers();
        return running == null
                ? null
                : running.callDirectoryThread(() -> running.getAvailability().assessRedundancy(ensembleSize));
    }

    @Override
    public GrantResult grantItem(long avatarId, long itemId, long requestKey) {
        return requireStarted()
                .callWorld("the grant", (world, result) -> world.grantItem(avatarId, itemId, requestKey, result));
    }

    @Override
    public VersionedSettings readSettings() {
        return requireStarted()
                .callWorld(
                        SETTINGS_OWNER,
                        (world, result) -> world.getSettingsClient().readSettings(result));
    }

    @Override
    public VersionedSettings proposeSettings(VersionedSettings proposal) {
        return requireStarted()
                .callWorld(
                        SETTINGS_OWNER,
                        (world, result) -> world.getSettingsClient().proposeSettings(proposal, result));
    }

    @Override
    public ObjectReport callObject(long objectId, ObjectCommand command) {
        return requireStarted()
                .callWorld(
                        "the shard that owns the object",
                        (world, result) -> world.getObjectClient().applyCommand(objectId, command, result));
    }

    @Override
    public long readClusterTimeMs() {
        return requireStarted()
                .<Long>callWorld(
                        "the logical clock",
                        (world, result) -> world.getCueClock().readClusterTime(result));
    }

    @Override
    public AreaListing listArea(AreaListing.Query query) {
        return requireStarted()
                .<AreaClient.Answers>callWorld(
                        "the regions of the area",
                        (world, result) -> world.getAreaClient().listArea(query, result))
                .mergeListings();
    }

    @Override
    public FeedPage readFeed(FeedQuery query) {
        return requireStarted()
                .callWorld("the feed", (world, result) -> world.getFeedClient().readPage(query, result));
    }

    @Override
    public AvatarReport describeAvatar(long avatarId) {
        return requireStarted()
                .callWorld(
                        AVATAR_OWNER, (world, result) -> world.getAvatarClient().describeAvatar(avatarId, result));
    }

    @Override
    public AvatarReport applyCommand(long avatarId, long requestKey, AvatarCommand command) {
        return requireStarted()
                .callWorld(
                        AVATAR_OWNER,
                        (world, result) -> world.getAvatarClient().applyCommand(avatarId, requestKey, command, result));
    }

    @Override
    public void setPartition(AdminMessages.Partition request) {
        Objects.requireNonNull(partition).setBlocked(request.inbound(), request.outbound());
        coordination.setSuspended(request.inbound() || request.outbound());
    }

    @Override
    public void setLinkFaults(AdminMessages.LinkFaults request) {
        Objects.requireNonNull(partition).setLinkFaults(request.unreachableNodeIds(), request.sendDelayMs());
    }

    @Override
    public void setClockSkew(AdminMessages.ClockSkew request) {
        requireStarted().setClockSkew(request.offsetMs(), request.driftPpm());
    }

    BackupCuts getBackupCuts() {
        return requireStarted()
                .callWorld("the world thread", (world, result) -> result.complete(world.getBackupCuts()));
    }

    private Components requireStarted() {
        Components running = components.get();
        if (running == null) {
            throw new ApiException(ApiException.UNAVAILABLE, "the node is waiting for the cluster definition");
        }
        return running;
    }

    private static String readProcessStatus(String key) {
        try (Stream<String> lines = Files.lines(PROCESS_STATUS_FILE)) {
            return lines.filter(line -> line.startsWith(key))
                    .map(line -> line.split("\\s+", -1)[1])
                    .findFirst()
                    .orElse("0");
        } catch (IOException e) {
            return "0";
        }
    }
}
