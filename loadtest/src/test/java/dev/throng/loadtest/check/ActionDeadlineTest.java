package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent.ActionResult;
import dev.throng.protocol.game.EntityEvent.Pushed;
import dev.throng.protocol.game.EntityEvent.TradeClosed;
import dev.throng.protocol.game.EntityEvent.TradeOpened;
import dev.throng.protocol.game.Trade;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ActionDeadlineTest extends SyntheticRunTestBase {
    @ParameterizedTest
    @CsvSource({"119, false", "120, true"})
    void requiresResultOfPushWithinOneSecond(int resultTick, boolean violated) {
        run.send(3, 100, new Action.Push(1, 10, 0), ActionStatus.PENDING);
        run.emit(1, 101, new Pushed(3, 100, 10, 0));
        run.emit(3, resultTick, new ActionResult(100, ActionStatus.OK));
        assertFinding(violated, Promise.P5, "for the result of Push");
    }

    @ParameterizedTest
    @CsvSource({"119, false", "120, true"})
    void requiresEffectOfPushWithinOneSecond(int effectTick, boolean violated) {
        run.send(3, 100, new Action.Push(1, 10, 0), ActionStatus.OK);
        run.emit(1, effectTick, new Pushed(3, 100, 10, 0));
        assertFinding(violated, Promise.P5, "for the effect of Push");
    }

    @ParameterizedTest
    @CsvSource({"219, false", "220, true", "9999, true"})
    void requiresResultOfPickupWithinOneSecond(int resultTick, boolean violated) {
        run.send(3, 200, new Action.Pickup(OBJECT_ID));
        run.emit(3, resultTick, new ActionResult(200, ActionStatus.NOT_FOUND));
        assertFinding(violated, Promise.P5, "for the result of Pickup");
    }

    @Test
    void countsAcceptanceThatTakesOverTenSeconds() {
        run.durationSeconds = 20;
        run.send(3, 100, new Action.OfferTrade(4, 0, 0));
        run.emit(4, 101, new TradeOpened(new Trade(3, 100, 4, 0, 0)));
        run.send(4, 110, new Action.AcceptTrade(3, 100, 0), ActionStatus.OK);
        run.emit(3, 350, new TradeClosed(3, 100, ActionStatus.OK), new ActionResult(100, ActionStatus.OK));
        Report report = assertViolates(Promise.P5, "waited 12030 ms for the effect of AcceptTrade");
        assertThat(report.latencyMs().tradeP99()).isBetween(12_030.0, 12_045.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 70})
    void countsOfferThatNeverReachesItsReceiver(int durationSeconds) {
        run.durationSeconds = durationSeconds;
        run.send(3, 100, new Action.OfferTrade(4, 0, 0));
        run.emit(3, 300, new ActionResult(100, ActionStatus.EXPIRED));
        Report report = assertViolates(Promise.P5, "for the effect of OfferTrade");
        assertThat(report.latencyMs().tradeP99()).isGreaterThan(16_000);
    }

    @Test
    void expectsNoEffectOfRejectedAction() {
        run.send(3, 100, new Action.OfferTrade(4, 0, 0), ActionStatus.CANCELLED);
        assertThat(assertPasses().latencyMs().tradeP99()).isZero();
    }
}
