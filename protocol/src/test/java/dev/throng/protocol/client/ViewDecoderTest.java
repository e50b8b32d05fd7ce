package dev.throng.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class ViewDecoderTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final HexFormat HEX = HexFormat.of();

    /** Records callbacks in the form of the test vectors. */
    private static final class Recorder implements ViewListener {
        final ArrayNode calls = JSON.createArrayNode();

        @Override
        public void onEnter(EntityView entity) {
            addCall("onEnter", entity);
        }

        @Override
        public void onUpdate(EntityView entity, List<EntityEvent> events) {
            ArrayNode encoded = addCall("onUpdate", entity).putArray("events");
            events.forEach(event -> encoded.add(HEX.formatHex(EntityEvent.CODEC.encode(event))));
        }

        @Override
        public void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {
            calls.addObject().put("callback", "onAcknowledged").put("lastInputSequence", lastInputSequence);
        }

        @Override
        public void onTierChange(EntityView entity) {
            addCall("onTierChange", entity);
        }

        @Override
        public void onStaleChange(EntityView entity) {
            addCall("onStaleChange", entity);
        }

        @Override
        public void onLeave(EntityView entity) {
            addCall("onLeave", entity);
        }

        @Override
        public void onCrowdSummary(CrowdSummary summary) {
            calls.addObject().put("callback", "onCrowdSummary").setAll(JSON.<ObjectNode>valueToTree(summary));
        }

        private ObjectNode addCall(String callback, EntityView entity) {
            return calls.addObject()
                    .put("callback", callback)
                    .put("id", entity.id())
                    .put("version", entity.version())
                    .put("x", entity.x())
                    .put("y", entity.y())
                    .put("z", entity.z())
                    .put("heading", entity.heading())
                    .put("tier", entity.tier().name())
                    .put("regionId", entity.regionId())
                    .put("ownerNodeId", entity.ownerNodeId())
                    .put("groupId", entity.groupId())
                    .put("performer", entity.performer())
                    .put("itemId", entity.itemId())
                    .put("customState", HEX.formatHex(entity.customState()))
                    .put("stale", entity.stale());
        }
    }

    private final JsonNode vectors;

    ViewDecoderTest() throws IOException {
        vectors = JSON.readTree(ViewDecoderTest.class.getResourceAsStream("/view-vectors.json"));
    }

    @TestFactory
    Stream<DynamicTest> passesSharedVectors() {
        return vectors.get("cases")
                .valueStream()
                .map(vector ->
                        DynamicTest.dynamicTest(vector.get("name").asText(), () -> runSteps(vector.get("steps"))));
    }

    @Test
    @ExpectedFailure("stale 250 ms after the frame was sent")
    void marksWithin250MsOnAPathWhoseDelayIsAllDownstream() {
        var decoder = new ViewDecoder(7, new Recorder());
        decoder.getGatewayClock().restart(0);
        decoder.getGatewayClock().onReply(0, 0);
        byte[] frame = HEX.parseHex(vectors.at("/cases/0/steps/0/frame").asText());
        decoder.decodeFrame(frame, 0, frame.length, TimeUnit.MILLISECONDS.toNanos(150));

        decoder.checkStaleness(TimeUnit.MILLISECONDS.toNanos(250));

        assertThat(decoder.findEntity(7).stale())
                .as("stale 250 ms after the frame was sent")
                .isTrue();
    }

    @Test
    void documentsTheBytesOfTheFirstVector() throws IOException {
        String document = Files.readString(Path.of("../docs/view-protocol.md"));
        List<String> sections =
                List.of(document.substring(document.indexOf("## Example")).split("```", -1));
        assertThat(Stream.of(1, 3, 5).map(index -> sections.get(index).replaceAll("#.*|\\s", "")))
                .containsExactlyElementsOf(vectors.at("/cases/0/steps")
                        .valueStream()
                        .map(step ->
                                step.get(step.has("frame") ? "frame" : "cursor").asText())
                        .toList());
    }

    @Test
    void keepsEntitiesReadableAfterExitButNotTheUpdateCursor() {
        List<EntityView> entered = new ArrayList<>();
        List<EntityView> updated = new ArrayList<>();
        var decoder = new ViewDecoder(vectors.get("ownAvatarId").asLong(), new ViewListener() {
            @Override
            public void onEnter(EntityView entity) {
                entity.attach(entity.id());
                entered.add(entity);
            }

            @Override
            public void onUpdate(EntityView entity, List<EntityEvent> events) {
                assertThat(entity.attachment()).isEqualTo(entity.id());
                assertThat(entered).contains(entity);
                updated.add(entity);
            }
        });
        runStep(decoder, vectors.at("/cases/0/steps/0"));
        runStep(decoder, vectors.at("/cases/0/steps/1"));
        byte[] leaveFrame = HEX.parseHex("0000640301");
        decoder.decodeFrame(leaveFrame, 0, leaveFrame.length, 0);
        decoder.reset();
        assertThat(entered).extracting(EntityView::attachment).containsExactly(7L, 8L, 9L);
        assertThat(entered).extracting(EntityView::version).containsExactly(11L, 4L, 71L);
        assertThatThrownBy(updated.getFirst()::x).hasMessageContaining("valid only during that call");
    }

    @Test
    void appliesTheSameViewForAListenerThatObservesOnlyItsAvatar() {
        long ownAvatarId = vectors.get("ownAvatarId").asLong();
        for (JsonNode testCase : vectors.get("cases")) {
            var expected = new ViewDecoder(ownAvatarId, new ViewListener() {});
            var actual = new ViewDecoder(ownAvatarId, new ViewListener() {
                @Override
                public boolean observesOtherEntities() {
                    return false;
                }
            });
            for (JsonNode step : testCase.get("steps")) {
                if (!step.has("cursor") && !step.has("malformed")) {
                    runStep(expected, step);
                    runStep(actual, step);
                    assertThat(listStates(actual)).isEqualTo(listStates(expected));
                }
            }
        }
    }

    private static List<?> listStates(ViewDecoder decoder) {
        return decoder.getEntities().stream()
                .map(entity ->
                        List.of(entity.id(), entity.version(), entity.x(), entity.y(), entity.tier(), entity.stale()))
                .toList();
    }

    @Test
    void throwsOnlyMalformedMessageExceptionOnCorruptFrames() {
        var random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 30_000; iteration++) {
            JsonNode steps = vectors.get("cases").get(random.nextInt(6)).get("steps");
            var decoder = new ViewDecoder(vectors.get("ownAvatarId").asLong(), new ViewListener() {});
            try {
                for (String hex : steps.findValuesAsText("frame")) {
                    byte[] frame = HEX.parseHex(hex);
                    if (random.nextBoolean()) {
                        frame[random.nextInt(frame.length)] = (byte) random.nextInt(random.nextBoolean() ? 11 : 256);
                    }
                    decoder.decodeFrame(frame, 0, frame.length, 0);
                    decoder.exportCursor();
                }
            } catch (MalformedMessageException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1_000, 29_000);
    }

    private void runSteps(JsonNode steps) {
        var recorder = new Recorder();
        var decoder = new ViewDecoder(vectors.get("ownAvatarId").asLong(), recorder);
        for (JsonNode step : steps) {
            recorder.calls.removeAll();
            if (step.has("cursor")) {
                assertThat(HEX.formatHex(decoder.exportCursor()))
                        .isEqualTo(step.get("cursor").asText());
            } else if (step.has("malformed")) {
                assertThatThrownBy(() -> runStep(decoder, step)).isInstanceOf(MalformedMessageException.class);
            } else {
                runStep(decoder, step);
                assertThat(recorder.calls.toString())
                        .isEqualTo(step.get("expected").toString());
            }
        }
    }

    private static void runStep(ViewDecoder decoder, JsonNode step) {
        long nowNs = TimeUnit.MILLISECONDS.toNanos(step.get("nowMs").asLong());
        if (step.has("requestTimeMs")) {
            decoder.getGatewayClock()
                    .restart(TimeUnit.MILLISECONDS.toNanos(
                            step.get("requestTimeMs").asLong()));
        }
        if (step.has("clockReply")) {
            decoder.getGatewayClock()
                    .onReply(
                            TimeUnit.MILLISECONDS.toNanos(
                                    step.at("/clockReply/clientTimeMs").asLong()),
                            step.at("/clockReply/gatewayTimeMs").asLong());
        }
        if (step.has("frame")) {
            byte[] frame = HEX.parseHex(step.get("frame").asText());
            decoder.decodeFrame(frame, 0, frame.length, nowNs);
        } else {
            decoder.checkStaleness(nowNs);
        }
    }
}
