import { FRAME_DURATION_US, FRAME_SAMPLE_COUNT, VOICE_FORMAT } from "./voice-format.js";

const BITS_PER_SECOND = 16_000;
/** A frame whose samples all stay below this is silent. */
const SILENCE_LEVEL = 0.01;
/** Sending goes on through a pause of this many frames, so that no word loses its end. */
const TRAILING_FRAME_COUNT = 10;

/** Encodes the microphone's speech until `signal` aborts. Silence is not sent. */
export async function startMicrophone(
  context: AudioContext,
  signal: AbortSignal,
  onFrame: (frame: Uint8Array) => void,
  onError: (error: unknown) => void,
): Promise<void> {
  await context.audioWorklet.addModule("assets/microphone-worklet.js");
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { channelCount: 1, echoCancellation: true } });
  const stopTracks = () => stream.getTracks().forEach((track) => track.stop());
  if (signal.aborted) return stopTracks();
  signal.addEventListener("abort", stopTracks);
  stream
    .getTracks()
    .forEach((track) => track.addEventListener("ended", () => onError(new Error("the microphone was disconnected"))));

  const encoder = new AudioEncoder({
    output(chunk) {
      const frame = new Uint8Array(chunk.byteLength);
      chunk.copyTo(frame);
      onFrame(frame);
    },
    error: onError,
  });
  encoder.configure({ ...VOICE_FORMAT, bitrate: BITS_PER_SECOND, opus: { frameDuration: FRAME_DURATION_US } });
  const source = context.createMediaStreamSource(stream);
  const worklet = new AudioWorkletNode(context, "microphone", {
    numberOfOutputs: 0,
    channelCount: 1,
    channelCountMode: "explicit",
  });
  let silentCount = TRAILING_FRAME_COUNT;
  let timestamp = 0;
  worklet.port.onmessage = ({ data }: MessageEvent<Float32Array<ArrayBuffer>>) => {
    silentCount = data.some((sample) => Math.abs(sample) >= SILENCE_LEVEL) ? 0 : silentCount + 1;
    if (silentCount > TRAILING_FRAME_COUNT || encoder.state !== "configured") return;
    const samples = new AudioData({
      ...VOICE_FORMAT,
      format: "f32",
      numberOfFrames: FRAME_SAMPLE_COUNT,
      timestamp,
      data,
    });
    timestamp += FRAME_DURATION_US;
    encoder.encode(samples);
    samples.close();
  };
  source.connect(worklet);
  signal.addEventListener("abort", () => {
    source.disconnect();
    worklet.port.close();
    if (encoder.state !== "closed") encoder.close();
  });
}
