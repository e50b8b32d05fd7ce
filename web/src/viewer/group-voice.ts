import type { ThrongClient } from "../client/index.js";
import { getElement, getErrorMessage } from "../common/dom.js";
import { appendLog } from "./message-log.js";
import { startMicrophone } from "./microphone.js";
import { SpeakerChannel } from "./speaker-channel.js";
import { VOICE_FORMAT } from "./voice-format.js";

/** A channel without a decoded frame for this long is closed. The speaker's next frame opens a new one. */
const CHANNEL_TIMEOUT_MS = 5_000;
const MICROPHONE_ERRORS: Record<string, string> = {
  NotAllowedError: "allow this page to use the microphone",
  NotFoundError: "this device has no microphone",
  NotReadableError: "another program is using the microphone",
};

/** Plays the group's voice, and sends the microphone to the group for which the player has turned it on. */
export class GroupVoice {
  private readonly channels = new Map<number, SpeakerChannel>();
  private context: AudioContext | undefined;
  private microphone: { groupId: number; controller: AbortController } | undefined;

  constructor(private readonly client: ThrongClient) {
    // A browser starts audio only after a gesture.
    for (const type of ["pointerup", "keydown"]) addEventListener(type, () => void this.context?.resume());
    client.addListener({
      onVoice: (speakerId, frame) => this.playFrame(speakerId, frame),
      onAcknowledged: () => {
        if (this.microphone && this.microphone.groupId !== client.getState()!.roster.groupId) this.stopMicrophone();
      },
      onClosed: () => this.stopMicrophone(),
    });
    setInterval(() => this.closeIdleChannels(), CHANNEL_TIMEOUT_MS);
  }

  isSpeaking(avatarId: number): boolean {
    return this.channels.get(avatarId)?.isPlaying() ?? false;
  }

  toggleMicrophone(): void {
    const { groupId } = this.client.getState()!.roster;
    if (this.microphone) return this.stopMicrophone();
    if (groupId === 0) return appendLog("warning", "Talk: only your group can hear you, so join one first");
    if (typeof AudioEncoder === "undefined")
      return appendLog("warning", "Talk: this needs HTTPS, and a browser with WebCodecs");
    const controller = new AbortController();
    const onError = (error: unknown) => {
      if (controller.signal.aborted) return;
      appendLog(
        "warning",
        `Talk: ${(error instanceof Error && MICROPHONE_ERRORS[error.name]) || getErrorMessage(error)}`,
      );
      this.stopMicrophone();
    };
    this.microphone = { groupId, controller };
    getElement("talk").ariaPressed = "true";
    startMicrophone(this.getContext(), controller.signal, (frame) => this.client.sendVoice(frame), onError).catch(
      onError,
    );
  }

  private stopMicrophone(): void {
    this.microphone?.controller.abort();
    this.microphone = undefined;
    getElement("talk").ariaPressed = "false";
  }

  private playFrame(speakerId: number, frame: Uint8Array): void {
    if (typeof AudioDecoder === "undefined") return;
    const channel = this.channels.get(speakerId) ?? new SpeakerChannel(this.getContext());
    this.channels.set(speakerId, channel);
    channel.addFrame(frame);
  }

  private closeIdleChannels(): void {
    for (const [speakerId, channel] of this.channels) {
      if (performance.now() - channel.lastFrameMs < CHANNEL_TIMEOUT_MS) continue;
      channel.close();
      this.channels.delete(speakerId);
    }
  }

  private getContext(): AudioContext {
    return (this.context ??= new AudioContext({ sampleRate: VOICE_FORMAT.sampleRate }));
  }
}
