import { VOICE_FORMAT } from "./voice-format.js";

/** Frames arrive with the view's frames, so playback starts over a tick behind the first. */
const JITTER_SECONDS = 0.08;
/** A frame that would play later than this is dropped, so that a stall adds no lasting delay. */
const MAX_DELAY_SECONDS = 0.4;

/** Decodes and plays one speaker's frames. */
export class SpeakerChannel {
  lastFrameMs = performance.now();
  /** The time of the audio context at which the scheduled sound ends. */
  private endSeconds = 0;
  private readonly decoder: AudioDecoder;

  constructor(private readonly context: AudioContext) {
    // Another client can send any bytes. An error closes the decoder, which silences only this speaker.
    this.decoder = new AudioDecoder({ output: (samples) => this.playSamples(samples), error: () => {} });
    this.decoder.configure(VOICE_FORMAT);
  }

  isPlaying(): boolean {
    return this.context.currentTime < this.endSeconds;
  }

  addFrame(data: Uint8Array): void {
    if (this.decoder.state !== "configured") return;
    this.lastFrameMs = performance.now();
    this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data }));
  }

  close(): void {
    if (this.decoder.state !== "closed") this.decoder.close();
  }

  private playSamples(samples: AudioData): void {
    const { context } = this;
    const startSeconds = this.isPlaying() ? this.endSeconds : context.currentTime + JITTER_SECONDS;
    if (context.state === "running" && startSeconds - context.currentTime <= MAX_DELAY_SECONDS) {
      const buffer = context.createBuffer(1, samples.numberOfFrames, samples.sampleRate);
      samples.copyTo(buffer.getChannelData(0), { planeIndex: 0, format: "f32-planar" });
      const source = new AudioBufferSourceNode(context, { buffer });
      source.connect(context.destination);
      source.start(startSeconds);
      this.endSeconds = startSeconds + buffer.duration;
    }
    samples.close();
  }
}
