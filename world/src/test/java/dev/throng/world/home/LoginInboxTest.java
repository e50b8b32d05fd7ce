package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoginInboxTest {
    private final LoginInbox inbox = new LoginInbox();

    @Test
    void backlogIsReadInOrderAndInSteps() {
        int stepCount = LoginInbox.MAX_REQUESTS_PER_POLL;
        LongStream.rangeClosed(1, stepCount + 2).forEach(id -> inbox.tryAddRequest(createRequest(id, false)));

        assertThat(takeAvatarIds())
                .isEqualTo(LongStream.rangeClosed(1, stepCount).boxed().toList());
        assertThat(takeAvatarIds()).containsExactly(stepCount + 1L, stepCount + 2L);
        assertThat(inbox.isEmpty()).isTrue();
    }

    @Test
    void repeatAddsNoWorkAndKeepsItsPosition() {
        LongStream.of(1, 2, 1, 1).forEach(id -> inbox.tryAddRequest(createRequest(id, false)));

        assertThat(takeAvatarIds()).containsExactly(1L, 2L);
    }

    @Test
    void answerToChallengeOvertakesFullBacklog() {
        int maxCount = Logins.MAX_PENDING_COUNT;
        LongStream.rangeClosed(1, maxCount).forEach(id -> inbox.tryAddRequest(createRequest(id, false)));

        assertThat(inbox.tryAddRequest(createRequest(maxCount + 1, false))).isFalse();
        assertThat(inbox.tryAddRequest(createRequest(maxCount + 2, true))).isTrue();
        assertThat(takeAvatarIds()).startsWith(maxCount + 2L, 1L);
    }

    private List<Long> takeAvatarIds() {
        List<Long> avatarIds = new ArrayList<>();
        inbox.takeRequests(request -> avatarIds.add(request.login().identity().avatarId()));
        return avatarIds;
    }

    private static LoginInbox.Request createRequest(long avatarId, boolean challenged) {
        var login = new GatewayRequest.Login(
                1, new Identity(avatarId, false, Roster.NONE), avatarId, new Position(1, 1, 0), 0, false);
        return new LoginInbox.Request(
                1, challenged ? login.withChallenge(new GatewayRequest.LoginChallenge(1, 0)) : login, 0);
    }
}
