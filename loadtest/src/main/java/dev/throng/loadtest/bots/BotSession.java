package dev.throng.loadtest.bots;

import dev.throng.client.ThrongClient;
import dev.throng.loadtest.history.BotRecorder;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import java.util.random.RandomGenerator;

/** A bot's recorded client, and what the bot does with it besides inputs: reconnects, slow reading, voice and pins. */
final class BotSession {
    private static final int MAX_RECONNECT_DELAY_MS = 2_000;
    private static final double MEAN_SPEECH_SECONDS = 3;
    private static final double PINS_PER_SECOND = 1.0 / 600;

    private final BotContext context;
    private final long avatarId;
    private final ThrongClient client;
    private final BotRecorder recorder;
    private final RandomGenerator random;
    private long tick;
    private long reconnectTick;
    private long reconnectedTick;
    private boolean reading = true;
    private long readingChangeTick;
    private boolean speaking;
    private long speakingChangeTick;
    private long pinnedId;
    private long pinChangeTick;

    BotSession(
            BotContext context,
            long avatarId,
            ThrongClient client,
            BotRecorder recorder,
            boolean slowReader,
            long tick,
            RandomGenerator random) {
        this.context = context;
        this.avatarId = avatarId;
        this.client = client;
        this.recorder = recorder;
        this.tick = tick;
        this.random = random;
        reconnectTick = drawReconnectTick();
        readingChangeTick = slowReader ? drawReadingChangeTick() : Ticks.NEVER;
        speaking = random.nextDouble() < context.population().voiceFraction();
        speakingChangeTick = drawSpeakingChangeTick();
        pinChangeTick = Ticks.drawNextEvent(tick, PINS_PER_SECOND, random);
    }

    ThrongClient getClient() {
        return client;
    }

    BotRecorder getRecorder() {
        return recorder;
    }

    boolean isConnected() {
        return reading && tick >= reconnectedTick;
    }

    void requestReconnect() {
        reconnectTick = tick;
    }

    /** Resumes reading, so that the answer to a logout arrives. */
    void prepareLogout() {
        setReading(true);
    }

    long sendInput(Input input, long dueNs) {
        long sequence = client.sendInput(input);
        recorder.onInputSent(sequence, input, dueNs);
        return sequence;
    }

    /** Does what is due. While its group teleports, a slow reader keeps reading, since the group may await it. */
    void onTick(long newTick, boolean groupTeleporting) {
        tick = newTick;
        if (tick >= context.endTick().get()) {
            setReading(true);
            return;
        }
        if (tick >= readingChangeTick && !(reading && groupTeleporting)) {
            setReading(!reading);
            readingChangeTick = drawReadingChangeTick();
        }
        if (tick >= reconnectTick && isConnected()) {
            reconnect();
        }
        if (tick >= speakingChangeTick) {
            speaking = !speaking;
            speakingChangeTick = drawSpeakingChangeTick();
        }
        if (speaking && isConnected()) {
            client.sendVoice(recorder.createVoiceFrame());
        }
        if (tick >= pinChangeTick) {
            changePin();
        }
    }

    private void setReading(boolean newReading) {
        if (reading != newReading) {
            reading = newReading;
            recorder.onReadingChange(reading);
            client.setReading(reading);
        }
    }

    private void reconnect() {
        int delayMs = random.nextInt(MAX_RECONNECT_DELAY_MS);
        recorder.onReconnect(delayMs);
        client.reconnect(delayMs);
        reconnectedTick = tick + 1 + delayMs / Limits.TICK_MS;
        reconnectTick = drawReconnectTick();
    }

    /** Removes the pin, or pins an avatar in view or anywhere in the world. */
    private void changePin() {
        boolean pinning = pinnedId == 0;
        long targetId = pinning ? drawPinTarget() : pinnedId;
        if (targetId != 0 && targetId != avatarId) {
            recorder.onPinChange(targetId, pinning);
            client.setPinned(targetId, pinning);
            pinnedId = pinning ? targetId : 0;
        }
        pinChangeTick = pinnedId == 0
                ? Ticks.drawNextEvent(tick, PINS_PER_SECOND, random)
                : Ticks.drawUniform(tick, 5, 20, random);
    }

    private long drawPinTarget() {
        return random.nextBoolean()
                ? 1 + random.nextInt(context.avatarCount())
                : context.targets().drawAvatar(client, avatarId, Limits.TRADE_REACH, random);
    }

    private long drawReconnectTick() {
        return Ticks.drawNextEvent(tick, context.population().reconnectsPerHour() / 3600, random);
    }

    /** Some pauses are short enough for a resume, and some long enough for a reset. */
    private long drawReadingChangeTick() {
        return reading ? Ticks.drawUniform(tick, 3, 15, random) : Ticks.drawUniform(tick, 1, 15, random);
    }

    /** Speech and silence alternate, with mean durations in the ratio that gives the population's voice fraction. */
    private long drawSpeakingChangeTick() {
        double fraction = context.population().voiceFraction();
        if (fraction == 1) {
            return Ticks.NEVER;
        }
        double speechSeconds = Math.max(MEAN_SPEECH_SECONDS, fraction / (1 - fraction) / Ticks.PER_SECOND);
        return Ticks.drawNextEvent(tick, (speaking ? 1 : fraction / (1 - fraction)) / speechSeconds, random);
    }
}
