package dev.throng.world.settings;

import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.ShardState;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * A leader's part in the settings. Every shard adopts the newest version that its leader has heard of. The first home shard also gets
 * the requests, and so is the only shard that creates versions.
 */
public final class SettingsLeader {
    /** A further request is dropped, and its node repeats it. */
    private static final int MAX_REQUESTS_PER_ENTRY = 256;

    private record Request(int nodeId, WorldMessage.SettingsRequest message) {}

    private final NodeContext context;
    private final ShardState state;
    private final List<Request> unproposed = new ArrayList<>();
    private final List<Request> proposed = new ArrayList<>();

    public SettingsLeader(NodeContext context, ShardState state) {
        this.context = context;
        this.state = state;
    }

    public void onRequest(int senderNodeId, WorldMessage.SettingsRequest message) {
        if (unproposed.size() < MAX_REQUESTS_PER_ENTRY) {
            unproposed.add(new Request(senderNodeId, message));
        }
    }

    /** Returns whether the next entry will run under {@code version} or a later one. */
    public boolean canAdoptVersion(long version) {
        return version <= findNewestSettings().version();
    }

    public boolean hasPendingWork() {
        return !unproposed.isEmpty() || findNewestSettings().isNewerThan(state.getSettings());
    }

    /** A home shard has one entry in flight, so its state includes every version that it has created. */
    public void collectCommands(List<Command> commands) {
        VersionedSettings newest = findNewestSettings();
        for (Request request : unproposed) {
            for (VersionedSettings proposal : request.message.proposals()) {
                if (proposal.version() == newest.version() + 1) {
                    newest = proposal;
                }
            }
        }
        proposed.addAll(unproposed);
        unproposed.clear();
        if (newest.isNewerThan(state.getSettings())) {
            commands.add(new Command.AdoptSettings(newest));
        }
    }

    /** A read waits for a commit too, since a deposed leader may not know the newest version. */
    public void onCommitted() {
        for (Request request : proposed) {
            context.sendToNode(
                    request.nodeId, new WorldMessage.SettingsReply(request.message.requestId(), state.getSettings()));
        }
        proposed.clear();
    }

    private VersionedSettings findNewestSettings() {
        VersionedSettings advertised = context.getDirectory().getSettings();
        return advertised.isNewerThan(state.getSettings()) ? advertised : state.getSettings();
    }
}
