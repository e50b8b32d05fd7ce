package dev.throng.loadtest.history;

import dev.throng.client.ClientListener;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.client.CrowdSummary;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.UpdateBatch;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.settings.Cue;
import java.util.List;

/** Passes each callback to a {@link BotRecorder} and then to the bot. */
public final class RecordingListener implements ClientListener {
    private final BotRecorder recorder;
    private final ClientListener bot;

    public RecordingListener(BotRecorder recorder, ClientListener bot) {
        this.recorder = recorder;
        this.bot = bot;
    }

    @Override
    public void onAccessAreas(List<AccessArea> areas) {
        recorder.onAccessAreas(areas);
        bot.onAccessAreas(areas);
    }

    @Override
    public void onCue(Cue cue, long lateMs) {
        bot.onCue(cue, lateMs);
    }

    @Override
    public void onQueuePosition(int position) {
        recorder.onQueuePosition(position);
        bot.onQueuePosition(position);
    }

    @Override
    public void onLoginPending() {
        recorder.onLoginPending();
        bot.onLoginPending();
    }

    @Override
    public void onLoggedIn(AvatarState state) {
        recorder.onLoggedIn(state);
        bot.onLoggedIn(state);
    }

    @Override
    public void onStateReset(AvatarState state) {
        recorder.onStateReset(state);
        bot.onStateReset(state);
    }

    @Override
    public void onActionResult(long sequence, ActionStatus status) {
        recorder.onActionResult(sequence, status);
        bot.onActionResult(sequence, status);
    }

    @Override
    public void onGroupChat(EntityView speaker, EntityEvent.Chatted chat) {
        recorder.onGroupChat(speaker, chat);
        bot.onGroupChat(speaker, chat);
    }

    @Override
    public void onGroupChatGap(long groupId) {
        recorder.onGroupChatGap(groupId);
        bot.onGroupChatGap(groupId);
    }

    @Override
    public void onVoice(long speakerId, byte[] frame) {
        recorder.onVoice(speakerId, frame);
        bot.onVoice(speakerId, frame);
    }

    @Override
    public void onGatewayLate() {
        bot.onGatewayLate();
    }

    @Override
    public void onGatewayChange(int nodeId) {
        recorder.onGatewayChange(nodeId);
        bot.onGatewayChange(nodeId);
    }

    @Override
    public void onConnectionFailure(String address, String detail) {
        recorder.onConnectionFailure(address, detail);
        bot.onConnectionFailure(address, detail);
    }

    @Override
    public void onBytesReceived(int byteCount) {
        recorder.onBytesReceived(byteCount);
        bot.onBytesReceived(byteCount);
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        recorder.onClosed(reason, detail);
        bot.onClosed(reason, detail);
    }

    @Override
    public void onEnter(EntityView entity) {
        recorder.onEnter(entity);
        bot.onEnter(entity);
    }

    @Override
    public void onUpdate(EntityView entity, List<EntityEvent> events) {
        recorder.onUpdate(entity, events);
        bot.onUpdate(entity, events);
    }

    @Override
    public void onUpdates(UpdateBatch updates) {
        recorder.onUpdates(updates);
        bot.onUpdates(updates);
    }

    @Override
    public void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {
        recorder.onAcknowledged(ownAvatar, lastInputSequence);
        bot.onAcknowledged(ownAvatar, lastInputSequence);
    }

    @Override
    public void onTierChange(EntityView entity) {
        recorder.onTierChange(entity);
        bot.onTierChange(entity);
    }

    @Override
    public void onStaleChange(EntityView entity) {
        recorder.onStaleChange(entity);
        bot.onStaleChange(entity);
    }

    @Override
    public void onLeave(EntityView entity) {
        recorder.onLeave(entity);
        bot.onLeave(entity);
    }

    @Override
    public void onCrowdSummary(CrowdSummary summary) {
        recorder.onCrowdSummary(summary);
        bot.onCrowdSummary(summary);
    }

    @Override
    public int[] allocateCrowdCounts(int length) {
        return recorder.allocateCrowdCounts(length);
    }

    @Override
    public boolean observesOtherEntities() {
        return recorder.observesOtherEntities() || bot.observesOtherEntities();
    }

    @Override
    public void onViewReset() {
        recorder.onViewReset();
        bot.onViewReset();
    }

    @Override
    public void onFrameEnd() {
        recorder.onFrameEnd();
        bot.onFrameEnd();
    }
}
