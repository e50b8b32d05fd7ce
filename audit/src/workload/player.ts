/** Plays one avatar through its sessions: movement, actions, voice and session churn. */
import type { Environment } from "../client/recorded-socket";
import { Session } from "../client/session";
import { type Action, CloseCode, getDistance, type Position, TICK_MS } from "../protocol/messages";
import type { Random } from "../random";
import { ActionChooser } from "./actions";
import type { Population, Profile } from "./population";

export interface World {
  environment: Environment;
  population: Population;
  players: Map<number, Player>;
  /** By item, about where it was last dropped. */
  dropPositions: Map<number, Position>;
  /** True if the cluster runs the audit's rules. */
  hasRules: boolean;
  /** False once the load has ended: players then only send queued actions and idle inputs. */
  isPlaying: boolean;
}

const SURGE_PERIOD_MS = 70_000;
const SURGE_START_MS = 20_000;
const SURGE_END_MS = 60_000;
const SITE_RADIUS = 3000;

export class Player {
  readonly queuedActions: Action[] = [];
  /** Every session that has not ended, oldest first. Older ones keep playing until they are fenced. */
  private sessions: Session[] = [];
  private readonly chooser: ActionChooser;
  private readonly formationOffset: Position;
  private waypoint: Position;
  private speed = 7;
  private nextTickMs: number;
  private nextLoginMs: number;
  private nextTeleportMs = 0;
  private speakingUntilMs = 0;
  private isFinal = false;
  private wasRefused = false;

  constructor(
    private readonly world: World,
    readonly profile: Profile,
    private readonly token: string,
    private readonly random: Random,
  ) {
    this.chooser = new ActionChooser(
      profile,
      world.population,
      random,
      (avatarId) => world.players.get(avatarId)?.getSession()?.state,
    );
    this.formationOffset = this.drawPosition({ x: 0, y: 0, z: 0 }, 400);
    this.waypoint = profile.home;
    this.nextLoginMs = profile.loginMs;
    this.nextTickMs = random.nextFraction() * TICK_MS;
  }

  getSession(): Session | undefined {
    return this.sessions.at(-1);
  }

  isSettled(): boolean {
    const session = this.getSession();
    if (this.wasRefused && !session?.state) return true;
    return (
      this.sessions.length === 1 &&
      !!session?.canSendInput() &&
      session.unresolvedSequences.size + session.state!.openTrades.length + this.queuedActions.length === 0
    );
  }

  /** Logs in again to read the avatar's durable state. */
  startFinalLogin(): void {
    this.isFinal = true;
    this.startLogin();
  }

  startLogout(): void {
    this.nextLoginMs = Infinity;
    this.queuedActions.push({ type: "Logout" });
  }

  closeSessions(): void {
    this.sessions.forEach((session) => session.close());
  }

  pollSessions(nowMs: number): void {
    for (const session of this.sessions) session.poll(nowMs);
  }

  runDueTicks(nowMs: number): void {
    for (; this.nextTickMs <= nowMs; this.nextTickMs += TICK_MS) {
      this.wasRefused =
        this.sessions.some((session) => session.closeCode === CloseCode.REFUSED) ||
        (this.wasRefused && !this.getSession()?.state);
      this.sessions = this.sessions.filter((session) => !session.hasEnded);
      if (this.sessions.length > 0)
        this.nextLoginMs = Math.max(this.nextLoginMs, nowMs + this.random.nextInteger(0, 1500));
      else if (nowMs >= this.nextLoginMs) this.startLogin();
      for (const session of this.sessions) if (session.canSendInput()) this.playTick(session, nowMs);
    }
  }

  private startLogin(): void {
    const { avatarId, partyId, home } = this.profile;
    const spawn = this.drawPosition(this.getLeaderPosition() ?? home, partyId ? 400 : SITE_RADIUS);
    const options = { avatarId, partyId, token: this.token, spawn, isFinal: this.isFinal };
    const session: Session = new Session(this.world.environment, options, this.random, (event) => {
      const reply = this.chooser.chooseReply(session, event);
      if (reply) this.queuedActions.push(reply);
    });
    this.sessions.push(session);
  }

  private playTick(session: Session, nowMs: number): void {
    const { isPlaying } = this.world;
    const canAct = session.canSendAction();
    const action = canAct
      ? (this.queuedActions.shift() ?? (isPlaying ? this.chooseAction(session, nowMs) : null))
      : null;
    if (action?.type === "Drop") this.world.dropPositions.set(action.itemId, session.getPredictedPosition());
    const step = isPlaying ? this.chooseStep(session) : { dx: 0, dy: 0, dz: 0 };
    session.sendInput({ ...step, heading: this.random.nextInteger(0, 255), action });
    if (isPlaying && session.canSendInput()) this.useSessionFeatures(session, nowMs);
  }

  private chooseAction(session: Session, nowMs: number): Action | null {
    if (this.occursEvery(150)) return { type: "Logout" };
    if (this.occursEvery(1 / this.profile.actionsPerSecond)) return this.chooser.chooseAction(session);
    if (this.world.hasRules && this.occursEvery(2 / this.profile.actionsPerSecond))
      return this.chooser.chooseCustomAction();
    return nowMs >= this.nextTeleportMs && this.occursEvery(3) ? this.chooseTeleport(session, nowMs) : null;
  }

  /** Leaders follow the surge with their parties, stragglers rejoin, and anyone may jump elsewhere. */
  private chooseTeleport(session: Session, nowMs: number): Action | null {
    const { field, profiles } = this.world.population;
    const phaseMs = nowMs % SURGE_PERIOD_MS;
    const leaderPosition = this.getLeaderPosition();
    const isFollower = this.profile.memberIds[0] !== this.profile.avatarId;
    const site = phaseMs >= SURGE_START_MS && phaseMs < SURGE_END_MS ? field : this.profile.home;
    let destination: Position;
    if (this.random.nextBoolean(0.03)) {
      destination = this.drawPosition(this.random.pickElement(profiles)!.home, SITE_RADIUS);
    } else if (getDistance(session.state!.position, leaderPosition ?? site) > 2 * SITE_RADIUS) {
      destination = leaderPosition ? this.drawPosition(leaderPosition, 400) : this.drawPosition(site, SITE_RADIUS);
    } else {
      return null;
    }
    this.nextTeleportMs = nowMs + 2000;
    return { type: "Teleport", destination, withGroup: !isFollower && !this.profile.isApplicant };
  }

  private chooseStep(session: Session): { dx: number; dy: number; dz: number } {
    const { x, y, z } = session.getPredictedPosition();
    const leader = this.getLeaderPosition();
    const distanceToWaypoint = getDistance({ x, y }, this.waypoint);
    if (leader) {
      this.waypoint = { x: leader.x + this.formationOffset.x, y: leader.y + this.formationOffset.y, z };
      this.speed = 60;
    } else if (distanceToWaypoint < 100 || distanceToWaypoint > 3 * SITE_RADIUS) {
      const site = [this.world.population.field, this.profile.home].find(
        (centre) => getDistance(centre, { x, y }) < 3 * SITE_RADIUS,
      );
      this.waypoint = this.drawPosition(site ?? { x, y, z }, SITE_RADIUS);
      this.speed = this.random.pickElement(this.profile.partyId ? [7, 20] : [7, 20, 40, 115])!;
    }
    const scale = Math.min(1, this.speed / Math.max(1, getDistance({ x, y }, this.waypoint)));
    const dz = this.random.nextBoolean(0.1)
      ? Math.sign(this.profile.home.z - z || 1) * this.random.nextInteger(1, 40)
      : 0;
    return { dx: Math.trunc((this.waypoint.x - x) * scale), dy: Math.trunc((this.waypoint.y - y) * scale), dz };
  }

  private useSessionFeatures(session: Session, nowMs: number): void {
    const { random } = this;
    const { roster } = session.state!;
    if (roster.groupId && this.occursEvery(10 * roster.memberIds.length)) this.speakingUntilMs = nowMs + 1000;
    if (nowMs < this.speakingUntilMs)
      session.sendVoice(
        random
          .nextInteger(0, 2 ** 31)
          .toString(16)
          .padStart(120, "0"),
      );
    if (this.occursEvery(40)) {
      const [pinnedId] = session.pinnedIds;
      session.togglePin(pinnedId ?? random.pickElement(this.world.population.profiles)!.avatarId);
    }
    if (this.occursEvery(100)) session.startAbsence("disconnect", random.nextInteger(0, 3500));
    if (this.occursEvery(1000)) session.startAbsence("disconnect", random.nextInteger(6000, 15_000));
    // Long enough for the session to expire, and early enough to end before a short run does.
    if (nowMs < SURGE_END_MS / 2 && this.occursEvery(800))
      session.startAbsence("disconnect", random.nextInteger(58_000, 66_000));
    if (this.profile.isSlowReader && this.occursEvery(8))
      session.startAbsence("stopReading", random.nextInteger(1000, 15_000));
    if (this.sessions.length === 1 && this.occursEvery(150)) {
      this.startLogin();
      if (random.nextBoolean(0.3)) this.startLogin();
    }
  }

  /** Returns the position of the party's leader, unless this avatar leads or the leader is offline. */
  private getLeaderPosition(): Position | undefined {
    const [leaderId] = this.profile.memberIds;
    return leaderId === this.profile.avatarId
      ? undefined
      : this.world.players.get(leaderId)!.getSession()?.state?.position;
  }

  /** Called once per tick, returns true once per `meanSeconds` on average. */
  private occursEvery(meanSeconds: number): boolean {
    return this.random.nextBoolean(TICK_MS / 1000 / meanSeconds);
  }

  private drawPosition({ x, y, z }: Position, radius: number): Position {
    return { x: x + this.random.nextInteger(-radius, radius), y: y + this.random.nextInteger(-radius, radius), z };
  }
}
