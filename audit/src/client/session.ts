/** One login of one avatar: resending, resuming, resets and fencing, after docs/protocol.md. */
import { randomInt } from "node:crypto";
import { encode } from "../protocol/codec";
import { GatewayClock } from "../protocol/gateway-clock";
import {
  type AccessArea,
  type AvatarState,
  type Cue,
  type Status,
  clientMessage,
  type ClientMessage,
  CloseCode,
  type EntityEvent,
  type GatewayMessage,
  type GroupCursor,
  type Input,
  type Position,
} from "../protocol/messages";
import { type Entity, ViewDecoder } from "../protocol/view-decoder";
import type { Random } from "../random";
import { EntryKind } from "../record/record-file";
import { ConnectionPool } from "./connection-pool";
import type { Environment } from "./recorded-socket";

export interface LoginOptions {
  avatarId: number;
  partyId: number;
  token: string;
  spawn: Position;
  /** Marks the login that reads the avatar's state at the end of the run. */
  isFinal: boolean;
  /** Gets the text of each chat, and each voice frame in hexadecimal. */
  onSpeech?(content: string): void;
}

const MAX_INPUTS_PER_MESSAGE = 128;
const MAX_UNACKNOWLEDGED_INPUTS = 4096;
const MAX_UNRESOLVED_ACTIONS = 64;

export class Session {
  /** Null until the first `Attached`. */
  state: AvatarState | null = null;
  hasEnded = false;
  /** 0 until a gateway has ended the session. */
  closeCode = 0;
  queuePosition: number | null = null;
  accessAreas: AccessArea[] = [];
  cues: Cue[] = [];
  /** When each cue first arrived, by its identifier. */
  readonly cueArrivalsMs = new Map<number, number>();
  /** The cues' clock less the recorder's, from the shortest round trip. */
  clusterClock = { offsetMs: NaN, roundTripMs: Infinity };
  /** The final results, by sequence. */
  readonly results = new Map<number, Status>();
  readonly view: ViewDecoder;
  readonly pinnedIds = new Set<number>();
  /** The sequences of actions without a final result. */
  readonly unresolvedSequences = new Set<number>();
  /** Unacknowledged inputs, from `acknowledgedSequence + 1`. */
  private readonly pendingInputs: Input[] = [];
  /** The sum of the steps of `pendingInputs`. */
  private readonly pendingOffset = { x: 0, y: 0, z: 0 };
  private readonly cursorsByGroupId = new Map<number, GroupCursor>();
  private readonly index: number;
  private readonly sessionId = randomInt(1, 2 ** 48);
  private readonly startMs = performance.now();
  private readonly pool: ConnectionPool;
  private readonly clock = new GatewayClock(0);
  private sessionEpoch = 0;
  private acknowledgedSequence = 0;
  private regionId = 0;
  private settingsVersion = 0;
  private voiceSequence = 0;
  private needsReset = false;
  private isFenced = false;
  private isLoggingOut = false;
  private absentUntilMs = 0;

  constructor(
    private readonly environment: Environment,
    private readonly options: LoginOptions,
    random: Random,
    private readonly onEvent: (event: EntityEvent) => void,
  ) {
    const { avatarId, partyId, isFinal, token } = options;
    this.index = environment.recorder.allocateId();
    environment.recorder.writeNote({ type: "session", avatarId, partyId, isFinal }, this.index);
    this.view = new ViewDecoder(avatarId, {
      onEntity: (entity, _cause, events, sequence) => {
        for (const event of events) if (event.type === "Chatted") options.onSpeech?.(event.text);
        if (sequence !== undefined) this.applyOwnVersion(entity, events, sequence);
      },
    });
    this.pool = new ConnectionPool(environment, this.index, token, random, {
      onSwitch: () => this.attachSession(),
      onFrame: (frame) => {
        const previousSequence = this.acknowledgedSequence;
        this.dateFrame(this.view.decodeFrame(frame).sendTimeMs);
        if (this.isFenced) this.endSession(CloseCode.FENCED, "SessionStarted has a greater epoch");
        else if (this.acknowledgedSequence > previousSequence) this.pool.completeMigration();
      },
      hasUnacknowledgedInputs: () => this.hasUnacknowledgedInputs(),
      onMessage: (message) => this.handleMessage(message),
      onEnd: (code, reason) => this.endSession(code, reason),
    });
  }

  canSendInput(): boolean {
    return (
      this.state !== null &&
      !this.hasEnded &&
      !this.isLoggingOut &&
      this.pendingInputs.length < MAX_UNACKNOWLEDGED_INPUTS
    );
  }

  canSendAction(): boolean {
    return this.canSendInput() && this.unresolvedSequences.size < MAX_UNRESOLVED_ACTIONS;
  }

  /** Returns the committed position plus the unacknowledged steps. Call it only after the first `Attached`. */
  getPredictedPosition(): Position {
    const { position } = this.state!;
    return {
      x: position.x + this.pendingOffset.x,
      y: position.y + this.pendingOffset.y,
      z: position.z + this.pendingOffset.z,
    };
  }

  hasUnacknowledgedInputs(): boolean {
    return this.pendingInputs.length > 0;
  }

  isAbsent(): boolean {
    return this.absentUntilMs > 0;
  }

  /** Returns the input's sequence. */
  sendInput(input: Input): number {
    const { recorder } = this.environment;
    const firstSequence = this.acknowledgedSequence + this.pendingInputs.push(input);
    this.addPendingStep(input, 1);
    if (input.action) this.unresolvedSequences.add(firstSequence);
    this.isLoggingOut = input.action?.type === "Logout";
    const message = { type: "Inputs" as const, firstSequence, inputs: [input] };
    recorder.writeEntry(this.index, 0, EntryKind.INPUT, encode(clientMessage, message));
    this.pool.send(message);
    return firstSequence;
  }

  requestClock(): void {
    this.pool.send({ type: "ClockRequest", clientTimeMs: Math.floor(this.environment.recorder.getTimeMs()) });
  }

  sendVoice(frame: string): void {
    this.pool.send({ type: "Voice", sequence: ++this.voiceSequence, frame });
  }

  togglePin(avatarId: number): void {
    const pinned = !this.pinnedIds.delete(avatarId);
    if (pinned) this.pinnedIds.add(avatarId);
    this.pool.send({ type: "Pin", avatarId, pinned });
  }

  /** For `durationMs`, stops reading or drops every connection. Inputs are still produced. */
  startAbsence(mode: "stopReading" | "disconnect", durationMs: number): void {
    if (this.absentUntilMs) return;
    const { recorder } = this.environment;
    recorder.writeNote({ type: "absence", durationMs }, this.index);
    this.absentUntilMs = recorder.getTimeMs() + durationMs;
    if (mode === "disconnect") this.pool.closeConnections();
    else this.pool.setReading(false);
  }

  poll(nowMs: number): void {
    if (this.hasEnded || nowMs < this.absentUntilMs) return;
    if (this.absentUntilMs) {
      this.absentUntilMs = 0;
      this.pool.setReading(true);
    }
    this.pool.poll();
  }

  close(): void {
    this.hasEnded = true;
    this.pool.closeConnections();
  }

  endSession(code: number, reason: string): void {
    this.closeCode = code;
    this.environment.recorder.writeNote({ type: "sessionEnded", code, reason }, this.index);
    this.close();
  }

  private attachSession(): void {
    const { sessionId, sessionEpoch, regionId, acknowledgedSequence, pendingInputs, state } = this;
    if (!state) {
      this.cursorsByGroupId.clear();
      const ageMs = Math.floor(performance.now() - this.startMs);
      return this.sendAttachRequest({
        type: "Login",
        sessionId,
        spawn: this.options.spawn,
        ageMs,
        preferSavedPosition: false,
      });
    }
    const cursor = this.needsReset ? "" : this.view.getCursor();
    this.sendAttachRequest({
      type: "Resume",
      sessionId,
      sessionEpoch,
      regionId,
      version: state.version,
      acknowledgedSequence,
      pinnedIds: [...this.pinnedIds],
      cursor,
      groupCursors: [...this.cursorsByGroupId.values()],
    });
    for (let offset = 0; offset < pendingInputs.length; offset += MAX_INPUTS_PER_MESSAGE) {
      const inputs = pendingInputs.slice(offset, offset + MAX_INPUTS_PER_MESSAGE);
      this.pool.send({ type: "Inputs", firstSequence: acknowledgedSequence + 1 + offset, inputs });
    }
  }

  private sendAttachRequest(message: ClientMessage): void {
    this.clock.recordSent(this.environment.recorder.getTimeMs(), message);
    this.pool.send(message);
  }

  private dateFrame(sendTimeMs: number): void {
    const nowMs = this.environment.recorder.getTimeMs();
    this.clock.dateFrame(nowMs, sendTimeMs);
    if (this.clock.takeRequest(nowMs)) this.requestClock();
  }

  private handleMessage(message: GatewayMessage): void {
    this.clock.recordReceived(message);
    if (message.type === "Attached") {
      this.state = message.state;
      this.sessionEpoch = message.sessionEpoch;
      this.needsReset = false;
      this.view.dropEntities();
      this.acknowledgeInputs(message.state.lastInputSequence);
      for (const result of message.state.recentResults) this.resolveAction(result);
    } else if (message.type === "ResetRequired") {
      this.needsReset = true;
      this.attachSession();
    } else if (message.type === "GroupPosition") {
      this.cursorsByGroupId.set(message.cursor.groupId, message.cursor);
    } else if (message.type === "Voice") {
      this.options.onSpeech?.(message.frame);
    } else if (message.type === "GroupChat") {
      this.options.onSpeech?.(message.text);
      const cursor = this.cursorsByGroupId.get(message.groupId);
      if (cursor) cursor.sequence = message.sequence;
    } else if (message.type === "GroupEnded") {
      this.cursorsByGroupId.delete(message.groupId);
    } else if (message.type === "QueuePosition") {
      this.queuePosition = message.position;
    } else if (message.type === "AccessAreas" && message.settingsVersion > this.settingsVersion) {
      this.settingsVersion = message.settingsVersion;
      this.accessAreas = message.areas;
    } else if (message.type === "Cues") {
      this.cues = message.cues;
      for (const { id } of message.cues)
        if (!this.cueArrivalsMs.has(id)) this.cueArrivalsMs.set(id, this.environment.recorder.getTimeMs());
    } else if (message.type === "ClusterTime") {
      const roundTripMs = this.environment.recorder.getTimeMs() - message.clientTimeMs;
      const offsetMs = Math.round(message.clusterTimeMs - message.clientTimeMs - roundTripMs / 2);
      if (roundTripMs < this.clusterClock.roundTripMs) this.clusterClock = { offsetMs, roundTripMs };
    }
  }

  private resolveAction({ sequence, status }: { sequence: number; status: Status }): void {
    this.unresolvedSequences.delete(sequence);
    this.results.set(sequence, status);
  }

  private acknowledgeInputs(sequence: number): void {
    if (sequence <= this.acknowledgedSequence) return;
    for (const input of this.pendingInputs.splice(0, sequence - this.acknowledgedSequence))
      this.addPendingStep(input, -1);
    this.acknowledgedSequence = sequence;
  }

  private addPendingStep({ dx, dy, dz }: Input, sign: 1 | -1): void {
    this.pendingOffset.x += sign * dx;
    this.pendingOffset.y += sign * dy;
    this.pendingOffset.z += sign * dz;
  }

  private applyOwnVersion(
    { version, regionId, x, y, z }: Entity,
    events: readonly EntityEvent[],
    sequence: number,
  ): void {
    this.isFenced ||= events.some((event) => event.type === "SessionStarted" && event.sessionEpoch > this.sessionEpoch);
    if (this.isFenced || !this.state) return;
    this.regionId = regionId;
    this.state.version = version;
    this.state.position = { x, y, z };
    this.acknowledgeInputs(sequence);
    for (const event of events) {
      if (event.type === "ActionResult" && event.status !== "PENDING") this.resolveAction(event);
      applyEvent(this.state, event);
      this.onEvent(event);
    }
  }
}

function applyEvent(state: AvatarState, event: EntityEvent): void {
  switch (event.type) {
    case "ItemAdded":
      state.itemIds.push(event.itemId);
      break;
    case "ItemRemoved":
      state.itemIds = state.itemIds.filter((itemId) => itemId !== event.itemId);
      break;
    case "TradeOpened":
      state.openTrades.push(event.trade);
      break;
    case "TradeClosed":
      state.openTrades = state.openTrades.filter(
        (trade) => trade.offererId !== event.offererId || trade.offerSequence !== event.offerSequence,
      );
      break;
    case "MuteChanged":
      state.muted = event.muted;
      break;
    case "GroupChanged":
      state.roster = event.roster;
  }
}
