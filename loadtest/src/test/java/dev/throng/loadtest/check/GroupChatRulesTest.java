package dev.throng.loadtest.check;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Roster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Avatars 1 and 2 are a group. */
class GroupChatRulesTest extends SyntheticRunTestBase {
    @Test
    void acceptsChatThatEveryMemberGets() {
        run.sendGroupChat(1, 100, "hi", 1, 2);
        assertPasses();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rejectsChatThatSpeakerOrMemberMisses(int receiverId) {
        run.sendGroupChat(1, 100, "hi", receiverId);
        assertViolates(Promise.P3, "client %d missed group chat 100".formatted(3 - receiverId));
    }

    @Test
    void rejectsMissedChatOfUnauditedViewOrOfSpeakerOutsideView() {
        run.plannedAvatarCount = 20_000;
        run.tier = delivery -> delivery.observerId() == delivery.subjectId() ? Tier.FIRST : null;
        run.sendGroupChat(1, 100, "hi", 1);
        assertViolates(Promise.P3, "client 2 missed group chat 100");
    }

    @Test
    void rejectsChatThatNextOneOvertakesJustBeforeEnd() {
        run.sendGroupChat(1, 290, "a", 1);
        run.sendGroupChat(1, 291, "b", 1, 2);
        assertViolates(Promise.P3, "client 2 missed group chat 290");
    }

    @Test
    void rejectsAlteredChat() {
        run.sendGroupChat(1, 100, "hi", 1);
        run.deliverGroupChat(5_040, 2, 1, 100, "ho");
        assertViolates(Promise.P3, "client 2 missed group chat 100");
    }

    @Test
    void rejectsRepeatedChat() {
        run.sendGroupChat(1, 100, "hi", 1, 2, 2);
        assertViolates(Promise.P3, "got group chat 100 of avatar 1 after chat 100");
    }

    @Test
    void requiresChatFromBeforeReset() {
        run.sendGroupChat(1, 100, "hi", 1);
        run.schedule(5_130, 2, FakeClient::reset);
        assertFinding(true, Promise.P3, "missed group chat");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gapExemptsChatButNeedsCause(boolean reset) {
        run.sendGroupChat(1, 100, "hi", 1);
        if (reset) {
            run.schedule(5_130, 2, FakeClient::reset);
        }
        run.schedule(5_140, 2, client -> client.recorder.onGroupChatGap(7));
        assertFinding(!reset, Promise.P3, reset ? "missed group chat" : "needless gap");
    }

    @Test
    void rejectsLostChatAfterRejectedLeave() {
        run.send(2, 90, new Action.LeaveGroup(), ActionStatus.BUSY);
        run.sendGroupChat(1, 100, "hi", 1);
        assertViolates(Promise.P3, "client 2 missed group chat 100");
    }

    @ParameterizedTest
    @ValueSource(ints = {99, 102})
    void requiresOnlyChatThatPrecedesLeave(int leaveTick) {
        run.sendGroupChat(1, 100, "hi", 1);
        run.send(2, leaveTick, new Action.LeaveGroup());
        run.emit(
                2,
                104,
                new EntityEvent.GroupChanged(Roster.NONE),
                new EntityEvent.ActionResult(leaveTick, ActionStatus.OK));
        assertFinding(leaveTick > 100, Promise.P3, "client 2 missed group chat 100");
    }

    @Test
    void requiresChatThatPrecedesLogout() {
        run.sendGroupChat(1, 100, "hi", 1);
        run.send(2, 102, new Action.Logout());
        run.schedule(5_200, 2, client -> client.recorder.onClosed(CloseReason.LOGGED_OUT, ""));
        assertFinding(true, Promise.P3, "client 2 missed group chat 100");
    }

    @Test
    void rejectsChatForStranger() {
        run.sendGroupChat(1, 100, "hi", 1, 2, 3);
        assertViolates(Promise.P3, "client 3 received group chat from avatar 1");
    }

    @Test
    void rejectsChatFromStranger() {
        run.sendGroupChat(3, 100, "hi", 3);
        assertViolates(Promise.P3, "client 3 received group chat from avatar 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {5_010, 5_040})
    void rejectsEffectOfRejectedChat(int deliveryMs) {
        run.send(1, 100, new Action.Chat(true, "hi"), ActionStatus.BUSY);
        run.deliverGroupChat(deliveryMs, 1, 1, 100, "hi");
        assertViolates(Promise.P2, "was rejected");
    }

    @Test
    void rejectsGroupChatInEntityVersion() {
        doctorOnce(3, 1, 100, version -> version.withEvents(List.of(new EntityEvent.Chatted(100, 7, "hi"))));
        assertViolates(Promise.P3, "got group chat 100 in a version of avatar 1");
    }
}
