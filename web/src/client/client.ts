import type { AccessArea } from "./access.js";
import type { Cue } from "./cue-timer.js";
import type { AvatarState, Input } from "./game.js";
import { MAX_AVATAR_ID, MAX_PIN_COUNT, MAX_VOICE_BYTES, requireRange, TICK_MS } from "./limits.js";
import { type ClientListener, ListenerSet } from "./listener.js";
import { type Pose, PoseInterpolator } from "./motion.js";
import { type LoginOptions, Session } from "./session.js";
import type { EntityView } from "./view.js";

/** One and a half times the interval between updates, which absorbs jitter. */
const INTERPOLATION_MS = { FIRST: 1.5 * TICK_MS, SECOND: 750 };

/** Starts a login, whose outcome is `onLoggedIn` or `onClosed`. It retries while no gateway is reachable. */
export function login(options: LoginOptions, listener: ClientListener = {}): ThrongClient {
  return new ThrongClient(options, listener);
}

/** One avatar's session. */
export class ThrongClient {
  private readonly events = new ListenerSet();
  private readonly session: Session;
  private readonly interpolators = new WeakMap<EntityView, PoseInterpolator>();

  constructor(options: LoginOptions, listener: ClientListener) {
    this.session = new Session(options, this.events);
    this.addListener({ onUpdate: (entity) => this.retarget(entity), onTierChange: (entity) => this.retarget(entity) });
    this.addListener(listener);
  }

  /** Adds a listener, and returns a function that removes it. */
  addListener(listener: ClientListener): () => void {
    this.events.listeners.add(listener);
    return () => void this.events.listeners.delete(listener);
  }

  /**
   * Sends an input and returns its sequence number. The client resends it after a failover or reconnect until it is
   * acknowledged. Throws a RangeError for an invalid input, and an Error unless {@link canSendInput}, or for an action
   * {@link canSendAction}, holds; a rejected input consumes no sequence number.
   */
  sendInput(input: Input): number {
    const sequence = this.session.sendInput(input);
    const ownAvatar = this.session.findOwnEntity();
    if (ownAvatar) this.retarget(ownAvatar);
    return sequence;
  }

  /** Returns whether the session is logged in and open, with fewer than 4,096 unacknowledged inputs. */
  canSendInput(): boolean {
    return this.session.isOpen() && this.session.avatar?.canAddInput() === true;
  }

  /** Returns whether an input can be sent and fewer than 64 actions lack a final result. */
  canSendAction(): boolean {
    return this.session.isOpen() && this.session.avatar?.canAddAction() === true;
  }

  /** Sends an opaque frame of 1..512 bytes to the other members of the group. It is dropped while disconnected. */
  sendVoice(frame: Uint8Array): void {
    requireRange("frame.byteLength", frame.length, 1, MAX_VOICE_BYTES);
    this.session.sendVoice(frame);
  }

  /** Adds an avatar to the first tier, or removes that pin. A session holds up to 64 pins. */
  setPinned(avatarId: number, pinned: boolean): void {
    requireRange("avatarId", avatarId, 1, MAX_AVATAR_ID);
    if (this.session.pinnedIds.has(avatarId) === pinned) return;
    if (pinned) requireRange("pinCount", this.session.pinnedIds.size + 1, 0, MAX_PIN_COUNT);
    this.session.setPinned(avatarId, pinned);
  }

  /** Joins or leaves the queue for teleports, after one was refused. See `ClientListener.onQueuePosition`. */
  setWaitingForTeleport(waiting: boolean): void {
    this.session.queue.setAwaitingTeleport(waiting);
  }

  /** Returns the own avatar's state as of its latest version, or undefined before login. */
  getState(): AvatarState | undefined {
    return this.session.avatar?.state;
  }

  getAccessAreas(): readonly AccessArea[] {
    return this.session.access.areas;
  }

  /** Returns the cues at the avatar's position that have started and not ended. */
  getCurrentCues(): Cue[] {
    return this.session.cues.listCurrentCues(performance.now());
  }

  /** Returns the time on the clock of the cues, and the most by which its measurement was wrong, from the first cue on. */
  findClusterTime(): { timeMs: number; errorMs: number } | undefined {
    return this.session.cues.findClusterTime(performance.now());
  }

  getEntities(): Iterable<EntityView> {
    return this.session.view?.getEntities() ?? [];
  }

  findEntity(entityId: number): EntityView | undefined {
    return this.session.view?.findEntity(entityId);
  }

  /** Returns the own avatar's committed pose plus its unacknowledged inputs, or undefined before login. */
  getPredictedPose(): Pose | undefined {
    return this.session.avatar?.predictPose(this.getAccessAreas());
  }

  /** Returns the pose to draw now: interpolated between updates, and predicted for the own avatar. */
  getPose(entity: EntityView): Pose {
    let interpolator = this.interpolators.get(entity);
    if (!interpolator) this.interpolators.set(entity, (interpolator = new PoseInterpolator(this.getTarget(entity))));
    return interpolator.getPose(performance.now());
  }

  /** Drops every connection, as a network change does, and resumes the session after `delayMs`. */
  reconnect(delayMs = 0): void {
    this.session.reconnect(delayMs);
  }

  /** Closes the connections. Without a `Logout` action, the avatar stays in the world until its timeout. */
  close(): void {
    this.session.end("CLOSED_BY_APPLICATION", "");
  }

  private retarget(entity: EntityView): void {
    this.interpolators.get(entity)?.setTarget(this.getTarget(entity), performance.now(), INTERPOLATION_MS[entity.tier]);
  }

  private getTarget(entity: EntityView): Pose {
    const { avatar } = this.session;
    return entity.id === avatar?.state.avatarId ? avatar.predictPose(this.getAccessAreas()) : entity;
  }
}
