import type { AccessArea } from "./access.js";
import { MalformedMessageError } from "./bytes.js";
import { encode } from "./codec.js";
import type { Connection, ConnectionOptions } from "./connection.js";
import { CueTimer } from "./cue-timer.js";
import { type AvatarState, type EntityEvent, type Input, type Position, positionCodec } from "./game.js";
import { GroupCursors } from "./group-cursors.js";
import { InputCoalescer } from "./input-coalescer.js";
import { TICK_MS } from "./limits.js";
import type { ListenerSet } from "./listener.js";
import type { CloseReason, GatewayMessage } from "./messages.js";
import { type ActionResult, OwnAvatar } from "./own-avatar.js";
import { QueueWait } from "./queue-wait.js";
import { type RoutedSession, Router } from "./router.js";
import { SilenceAdjustment } from "./silence-adjustment.js";
import { startUnthrottledTimer } from "./unthrottled-timer.js";
import type { EntityView } from "./view.js";
import { ViewDecoder } from "./view-decoder.js";

const POLL_INTERVAL_MS = 10;
/** The wait for the gateway's close after a logout's result. The client's own close would race it. */
const LOGOUT_CLOSE_TIMEOUT_MS = 3_000;
/** A resume can be reset if the own avatar's latest version is over 8 s old, which must cover an absence of 5 s. */
const KEEPALIVE_INPUT_INTERVAL_MS = 1_000;
const MAX_SPEAKER_COUNT = 256;
const INPUT_TIME_COUNT = 32;

export interface LoginOptions extends ConnectionOptions {
  /** WebSocket URLs of some nodes; the client learns others from them. */
  gatewayAddresses: readonly string[];
  /** Where an offline avatar appears, in centimetres. */
  spawn: Position;
  /** Whether an avatar that has been online appears where it logged out instead of at `spawn`. The default is false. */
  preferSavedPosition?: boolean;
}

/** The protocol state that outlives connections: login, resume, reset and fencing. */
export class Session implements RoutedSession {
  avatar: OwnAvatar | undefined;
  view: ViewDecoder | undefined;
  access = { settingsVersion: 0, areas: [] as AccessArea[] };
  readonly queue = new QueueWait();
  readonly pinnedIds = new Set<number>();
  readonly cues = new CueTimer(
    () => this.sendClockRequest(),
    (cue, lateMs) => this.events.emit("onCue", cue, lateMs),
  );
  private readonly groupCursors: GroupCursors;
  private readonly router: Router;
  private readonly stopTimer: () => void;
  private readonly sessionId = createSessionId();
  private readonly startMs = performance.now();
  private readonly spawn: Position;
  private readonly preferSavedPosition: boolean;
  private readonly latestVoices = new Map<number, { sessionEpoch: number; sequence: number }>();
  /** The login's answer, which takes effect with the first frame. Without a frame there is no cursor to resume from. */
  private pendingAttached: { sessionEpoch: number; state: AvatarState } | undefined;
  private sessionEpoch = 0;
  private attachRequestMs = 0;
  private voiceSequence = 0;
  private resetRequired = false;
  private open = true;
  private closeDeadlineMs: number | undefined;
  /** The events of the own avatar's update, until its acknowledgement completes that version. */
  private ownEvents: readonly EntityEvent[] | undefined;
  private readonly silenceAdjustment = new SilenceAdjustment(performance.now());
  /** The send times of the latest inputs, by sequence number modulo their count. */
  private readonly inputTimes: { sequence: number; timeMs: number }[] = [];
  private readonly coalescer = new InputCoalescer();
  private lastInputMs = Infinity;
  private lastPollMs = performance.now();
  /**
   * The clock of every connection timeout. It advances by at most one tick per poll, so that a long animation frame or
   * a throttled tab is not mistaken for a failed gateway. Staleness uses real time.
   */
  private runningMs = 0;

  constructor(
    options: LoginOptions,
    private readonly events: ListenerSet,
  ) {
    if (options.gatewayAddresses.length === 0) throw new RangeError("gatewayAddresses must not be empty");
    if (!options.createSocket && typeof WebSocket === "undefined") {
      throw new Error("this runtime has no global WebSocket: set createSocket, for example with the ws package");
    }
    encode(positionCodec, options.spawn);
    this.spawn = { ...options.spawn };
    this.preferSavedPosition = options.preferSavedPosition ?? false;
    this.groupCursors = new GroupCursors(events, (id) => this.view?.findEntity(id));
    this.router = new Router([...options.gatewayAddresses], options, () => this.runningMs, this);
    this.stopTimer = startUnthrottledTimer(() => this.poll(), POLL_INTERVAL_MS);
    this.router.poll();
  }

  isOpen(): boolean {
    return this.open;
  }

  isLoggedIn(): boolean {
    return this.avatar !== undefined;
  }

  findOldestPendingSequence(): number {
    return this.avatar?.findOldestPendingSequence() ?? 0;
  }

  findOwnEntity(): EntityView | undefined {
    return this.avatar && this.view?.findEntity(this.avatar.state.avatarId);
  }

  sendInput(input: Input): number {
    if (!this.open || !this.avatar) throw new Error(`session is ${this.open ? "not logged in yet" : "closed"}`);
    const firstSequence = this.avatar.addInput(input);
    this.inputTimes[firstSequence % INPUT_TIME_COUNT] = { sequence: firstSequence, timeMs: performance.now() };
    this.lastInputMs = performance.now();
    this.coalescer.addInput(firstSequence, input, this.lastInputMs);
    this.sendDueInputs();
    return firstSequence;
  }

  private sendDueInputs(): void {
    const message = this.coalescer.takeMessage(performance.now());
    if (message) this.router.active?.send(message);
  }

  sendVoice(frame: Uint8Array): void {
    const { active } = this.router;
    if (this.avatar && active && !active.isCongested())
      active.send({ type: "Voice", sequence: ++this.voiceSequence, frame });
  }

  setPinned(avatarId: number, pinned: boolean): void {
    if (pinned) this.pinnedIds.add(avatarId);
    else this.pinnedIds.delete(avatarId);
    if (this.avatar) this.router.active?.send({ type: "Pin", avatarId, pinned });
  }

  reconnect(delayMs: number): void {
    if (this.open) this.router.disconnect(delayMs);
  }

  end(reason: CloseReason, detail: string): void {
    if (!this.open) return;
    this.open = false;
    this.stopTimer();
    this.router.disconnect(Infinity);
    if (this.avatar?.loggedOut && reason !== "CLOSED_BY_APPLICATION")
      this.events.emit("onClosed", "LOGGED_OUT", "logged out");
    else this.events.emit("onClosed", reason, detail);
    this.events.listeners.clear();
  }

  attach(connection: Connection): void {
    this.coalescer.onConnectionChange();
    this.attachRequestMs = performance.now();
    const { avatar, view, sessionId, sessionEpoch } = this;
    if (!avatar || !view) {
      this.pendingAttached = undefined;
      this.groupCursors.clear();
      const ageMs = Math.min(Math.floor(performance.now() - this.startMs), 2 ** 31 - 1);
      const { spawn, preferSavedPosition } = this;
      return connection.send({ type: "Login", sessionId, spawn, ageMs, preferSavedPosition });
    }
    connection.send({
      type: "Resume",
      sessionId,
      sessionEpoch,
      regionId: this.findOwnEntity()?.regionId ?? 0,
      version: avatar.state.version,
      acknowledgedSequence: avatar.state.lastInputSequence,
      pinnedIds: [...this.pinnedIds],
      cursor: this.resetRequired ? new Uint8Array() : view.exportCursor(),
      groupCursors: this.groupCursors.listCursors(),
    });
    avatar.createResendMessages().forEach((message) => connection.send(message));
  }

  measureInputWaitMs(): number {
    const sequence = this.findOldestPendingSequence();
    if (sequence === 0) return 0;
    const sent = this.inputTimes[sequence % INPUT_TIME_COUNT];
    return sent?.sequence === sequence ? performance.now() - sent.timeMs : Infinity;
  }

  onMessage(message: GatewayMessage): void {
    if (message.type === "LoginPending") {
      this.events.emit("onLoginPending");
    } else if (message.type === "QueuePosition") {
      if (this.queue.acceptPosition(message.position, this.isLoggedIn()))
        this.events.emit("onQueuePosition", message.position);
    } else if (message.type === "Late") {
      this.coalescer.onGatewayLate(performance.now());
      this.events.emit("onGatewayLate");
    } else if (message.type === "Attached") {
      if (this.avatar) this.onAttached(message.sessionEpoch, message.state);
      else this.pendingAttached = message;
    } else if (message.type === "Resumed") {
      this.onServed();
    } else if (message.type === "ClockReply") {
      this.router.uplink.onReply();
      this.view?.timer.onClockReply(message.clientTimeMs, message.gatewayTimeMs);
    } else if (message.type === "ResetRequired" && this.router.active) {
      this.completeLogin();
      this.resetRequired = true;
      // `onLoggedIn` can have called `close` or `reconnect`.
      if (this.router.active) this.attach(this.router.active);
    } else if (message.type === "AccessAreas" && message.settingsVersion > this.access.settingsVersion) {
      const changed = JSON.stringify(message.areas) !== JSON.stringify(this.access.areas);
      this.access = message;
      if (changed) this.events.emit("onAccessAreas", message.areas);
    } else if (message.type === "Cues") {
      this.cues.setCues(message.cues);
    } else if (message.type === "ClusterTime") {
      this.cues.onClusterTime(message.clientTimeMs, message.clusterTimeMs, performance.now());
    } else if (message.type === "Voice") {
      this.onVoice(message);
    } else if (message.type === "GroupPosition" || message.type === "GroupChat" || message.type === "GroupEnded") {
      this.groupCursors.onMessage(message);
    }
  }

  onViewFrame(frame: Uint8Array): void {
    this.completeLogin();
    if (!this.open) return;
    if (!this.view) throw new MalformedMessageError("received a view frame before Attached");
    const nowMs = performance.now();
    this.view.decodeFrame(frame, nowMs);
    const { timer } = this.view;
    this.router.silence.adjustmentMs = this.silenceAdjustment.recordFrame(
      timer.getRoundTripMs(),
      timer.getFrameDelayMs(),
      nowMs,
    );
    const probeDue = this.router.uplink.recordFrame(
      this.findOldestPendingSequence(),
      timer.getFrameBoundMs(),
      timer.getRoundTripMs(),
      nowMs,
    );
    if (this.queue.tryStartRequest(nowMs)) this.router.active?.send({ type: "WaitForTeleport" });
    if (timer.tryStartClockRequest(nowMs) || probeDue) this.sendClockRequest();
    this.sendKeepaliveInput();
  }

  onConnectionFailure(address: string, detail: string): void {
    this.events.emit("onConnectionFailure", address, detail);
  }

  private sendClockRequest(): void {
    this.router.active?.send({ type: "ClockRequest", clientTimeMs: Math.floor(performance.now()) });
  }

  private poll(): void {
    this.sendDueInputs();
    const nowMs = performance.now();
    this.runningMs += Math.min(TICK_MS, nowMs - this.lastPollMs);
    this.lastPollMs = nowMs;
    if (this.avatar) this.cues.poll(nowMs);
    if (!this.open) return;
    this.view?.checkStaleness(nowMs);
    if (!this.avatar?.loggedOut) {
      this.router.poll();
      // A gateway that is cut off sends no frames after a resume, but inputs are its evidence for a restoration.
      if (this.router.active) this.sendKeepaliveInput();
      return;
    }
    this.closeDeadlineMs ??= this.runningMs + LOGOUT_CLOSE_TIMEOUT_MS;
    if (!this.router.active || this.runningMs >= this.closeDeadlineMs) this.end("LOGGED_OUT", "logged out");
  }

  /** In a hidden page, the timers and animation frames that produce the application's inputs do not run. */
  private sendKeepaliveInput(): void {
    if (typeof document === "undefined" || !document.hidden) return;
    if (this.open && this.avatar?.canAddInput() && performance.now() - this.lastInputMs >= KEEPALIVE_INPUT_INTERVAL_MS)
      this.sendInput({ dx: 0, dy: 0, dz: 0, heading: this.avatar.predictPose([]).heading });
  }

  private onServed(): void {
    this.view?.timer.restart(this.attachRequestMs);
    const endpoint = this.router.active?.endpoint;
    if (endpoint) this.events.emit("onGatewayChange", endpoint.nodeId);
  }

  private completeLogin(): void {
    const attached = this.pendingAttached;
    this.pendingAttached = undefined;
    if (attached) this.onAttached(attached.sessionEpoch, attached.state);
  }

  private onAttached(sessionEpoch: number, state: AvatarState): void {
    this.resetRequired = false;
    if (this.avatar && this.view) {
      if (sessionEpoch > this.sessionEpoch) return this.endAsFenced(sessionEpoch);
      const results = this.avatar.reset(state);
      this.view.reset();
      this.onServed();
      this.events.emit("onStateReset", state);
      this.reportResults(results);
    } else {
      this.sessionEpoch = sessionEpoch;
      this.avatar = new OwnAvatar(state);
      this.lastInputMs = performance.now();
      this.view = this.createView(this.avatar);
      this.pinnedIds.forEach((avatarId) => this.setPinned(avatarId, true));
      this.onServed();
      this.events.emit("onLoggedIn", state);
    }
  }

  private createView(avatar: OwnAvatar): ViewDecoder {
    const { events } = this;
    const { avatarId } = avatar.state;
    return new ViewDecoder(avatarId, {
      onEnter: (entity) => events.emit("onEnter", entity),
      onUpdate: (entity, entityEvents) => {
        if (entity.id === avatarId) this.ownEvents = entityEvents;
        else events.emit("onUpdate", entity, entityEvents);
      },
      onAcknowledged: (entity, lastInputSequence) => this.onOwnVersion(avatar, entity, lastInputSequence),
      onTierChange: (entity) => events.emit("onTierChange", entity),
      onStaleChange: (entity) => events.emit("onStaleChange", entity),
      onLeave: (entity) => events.emit("onLeave", entity),
      onCrowdSummary: (summary) => events.emit("onCrowdSummary", summary),
      onViewReset: () => events.emit("onViewReset"),
      onFrameEnd: () => events.emit("onFrameEnd"),
    });
  }

  private onOwnVersion(avatar: OwnAvatar, entity: EntityView, lastInputSequence: number): void {
    const entityEvents = this.ownEvents;
    this.ownEvents = undefined;
    for (const event of entityEvents ?? []) {
      if (event.type === "SessionStarted" && event.sessionEpoch > this.sessionEpoch)
        this.endAsFenced(event.sessionEpoch);
    }
    if (!this.open) return;
    const results = avatar.applyVersion(entity, lastInputSequence, entityEvents ?? []);
    if (entityEvents) this.events.emit("onUpdate", entity, entityEvents);
    this.events.emit("onAcknowledged", entity, lastInputSequence);
    this.reportResults(results);
    const kick = entityEvents?.find((event) => event.type === "Kicked");
    if (kick) this.end(kick.banned ? "BANNED" : "KICKED", kick.reason);
  }

  private endAsFenced(newEpoch: number): void {
    this.end("FENCED", `a login with sessionEpoch=${newEpoch} replaced sessionEpoch=${this.sessionEpoch}`);
  }

  private reportResults(results: ActionResult[]): void {
    results.forEach(({ sequence, status }) => this.events.emit("onActionResult", sequence, status));
  }

  private onVoice({ speakerId, sessionEpoch, sequence, frame }: GatewayMessage & { type: "Voice" }): void {
    const latest = this.latestVoices.get(speakerId);
    if (latest && (sessionEpoch - latest.sessionEpoch || sequence - latest.sequence) <= 0) return;
    // Reinsertion keeps the map in order of last use.
    this.latestVoices.delete(speakerId);
    this.latestVoices.set(speakerId, { sessionEpoch, sequence });
    if (this.latestVoices.size > MAX_SPEAKER_COUNT) this.latestVoices.delete(this.latestVoices.keys().next().value!);
    this.events.emit("onVoice", speakerId, frame);
  }
}

function createSessionId(): number {
  return Number(crypto.getRandomValues(new BigUint64Array(1))[0]! % BigInt(Number.MAX_SAFE_INTEGER)) + 1;
}
