/** Runs on the audio thread, and posts the microphone's samples in blocks of one voice frame. */

import { FRAME_SAMPLE_COUNT } from "./voice-format.js";

declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;

class MicrophoneProcessor extends AudioWorkletProcessor {
  private readonly block = new Float32Array(FRAME_SAMPLE_COUNT);
  private sampleCount = 0;

  /** Returns whether the processor must go on, which is while its input is connected. */
  process(inputs: Float32Array[][]): boolean {
    for (const sample of inputs[0]?.[0] ?? []) {
      this.block[this.sampleCount++] = sample;
      if (this.sampleCount < FRAME_SAMPLE_COUNT) continue;
      this.port.postMessage(this.block);
      this.sampleCount = 0;
    }
    return (inputs[0]?.length ?? 0) > 0;
  }
}

registerProcessor("microphone", MicrophoneProcessor);
