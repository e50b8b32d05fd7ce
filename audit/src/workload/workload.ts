/** Runs the load, then settles it and reads every avatar's final state. */
import { setTimeout as sleep } from "node:timers/promises";
import type { Environment } from "../client/recorded-socket";
import type { AdminApi } from "../cluster/admin-api";
import { ClusterApi } from "../cluster/cluster-api";
import { FIRST_GRANTED_ITEM_ID, type Position } from "../protocol/messages";
import type { Entity } from "../protocol/view-decoder";
import { Random } from "../random";
import { PRIORITY_ROLE } from "../trials/queue-trial";
import { repeatTrial, type TrialName } from "../trials/trials";
import { waitUntil } from "../wait";
import { Extra, MEAN_ABSENCE_MS } from "./extra";
import { FeedReader } from "./feed-reader";
import { Player, type World } from "./player";
import { createPopulation, IDS_PER_SEED } from "./population";
import { createProbes, runProbe } from "./probes";

export const WARMUP_MS = 15_000;
const POLL_INTERVAL_MS = 10;
const STALL_THRESHOLD_MS = 50;
/** The lag of a view, and of `collectObjects`. */
const OBJECT_SEARCH_MS = 2000;
const SETTLE_TIMEOUT_MS = 60_000;
/** Extras stand in a square of twice this size around the field. */
const EXTRA_RADIUS = 7000;
/** The trials' identifiers lie above those of every seed's players. */
const FIRST_TRIAL_ID = 2 ** 39;
const TRIAL_IDS_PER_SEED = 100_000;

export interface WorkloadOptions {
  seed: number;
  avatarCount: number;
  extraCount: number;
  /** Set if the world is new, so that its feed is complete and its settings may be changed. */
  trials?: { names: TrialName[]; environment: Environment };
  /** The revision of the audit's rules that the cluster runs at the start, or 0 if it has none. */
  rulesRevision: number;
}

export class Workload {
  private readonly random: Random;
  private readonly world: World;
  /** By item, the last ground object that a player has seen, for the final pickups. */
  private readonly objectsByItemId = new Map<number, Entity>();
  private readonly extras: Extra[] = [];
  private readonly api: ClusterApi;
  private lastPollMs = 0;

  constructor(
    private readonly environment: Environment,
    private readonly getAdmins: () => AdminApi[],
    private readonly options: WorkloadOptions,
  ) {
    const { seed, avatarCount, rulesRevision } = options;
    this.random = new Random(seed);
    this.api = new ClusterApi(getAdmins, new Random(seed));
    this.world = {
      environment,
      population: createPopulation(seed, avatarCount, this.random),
      players: new Map(),
      dropPositions: new Map(),
      hasRules: rulesRevision > 0,
      isPlaying: true,
    };
  }

  getAvatarIds(): number[] {
    return [...this.world.players.keys()];
  }

  /** Plays until `loadEnd` resolves. */
  async run(loadEnd: Promise<unknown>): Promise<void> {
    const { credentials, recorder } = this.environment;
    const { seed, rulesRevision, trials } = this.options;
    if (trials?.names.includes("queue")) credentials.defaultClaims = { roles: [PRIORITY_ROLE] };
    recorder.writeNote({ type: "run", seed, startUnixMs: recorder.startUnixMs, warmupMs: WARMUP_MS });
    if (rulesRevision > 0) recorder.writeNote({ type: "rules", revision: rulesRevision });
    for (const profile of this.world.population.profiles) {
      const party = profile.partyId ? { party: profile.partyId, members: profile.memberIds } : {};
      const token = await credentials.signToken(profile.avatarId, { ...party, performer: profile.isPerformer });
      this.world.players.set(profile.avatarId, new Player(this.world, profile, token, this.random.createChild()));
    }
    const timers = [
      setInterval(() => this.pollPlayers(), POLL_INTERVAL_MS),
      setInterval(() => this.collectObjects(), 500),
      setInterval(() => this.inviteApplicants(), 6000),
      setInterval(() => this.getAdmins().forEach((admin) => void admin.recordStatus(recorder)), 1000),
    ];
    try {
      const backgroundTasks = [
        this.runProbes(this.random.createChild()),
        this.grantItems(this.random.createChild()),
        this.addExtras(),
        this.runTrials(),
      ];
      const finalState = loadEnd.then(async () => {
        this.world.isPlaying = false;
        await Promise.all(backgroundTasks);
        await this.readFinalState();
      });
      await Promise.all([finalState, trials && this.followFeed(finalState)]);
      recorder.writeNote({ type: "end" });
    } finally {
      this.world.isPlaying = false;
      timers.forEach(clearInterval);
      this.world.players.forEach((player) => player.closeSessions());
      this.extras.forEach((extra) => extra.close());
    }
  }

  private async addExtras(): Promise<void> {
    const { extraCount, avatarCount } = this.options;
    const { field, firstAvatarId } = this.world.population;
    for (let index = 0; index < extraCount; index++) {
      const [x, y] = [field.x, field.y].map((centre) => centre + this.random.nextInteger(-EXTRA_RADIUS, EXTRA_RADIUS));
      const extra = new Extra(
        { ...this.environment, udpPercent: 0 },
        firstAvatarId + avatarCount + index,
        { x, y, z: 0 },
        this.random.createChild(),
      );
      this.extras.push(extra);
      await extra.startLogin(false);
      await sleep(MEAN_ABSENCE_MS / extraCount);
    }
  }

  private async runTrials(): Promise<void> {
    const { seed, trials } = this.options;
    if (!trials) return;
    let lastId = FIRST_TRIAL_ID + (seed % 1_000_000) * TRIAL_IDS_PER_SEED;
    const setting = {
      environment: trials.environment,
      recorder: this.environment.recorder,
      api: this.api,
      random: new Random(seed),
      field: this.world.population.field,
      remoteSite: { x: 100_000, y: 100_000, z: 0 },
      allocateId: () => ++lastId,
    };
    await sleep(WARMUP_MS);
    await Promise.all(trials.names.map((name) => repeatTrial(name, setting, () => this.world.isPlaying)));
  }

  /** Follows the feed until `end` resolves, and then reads it again from its start. */
  private async followFeed(end: Promise<unknown>): Promise<void> {
    const { recorder } = this.environment;
    const liveReader = new FeedReader(this.api, recorder, "live");
    let hasEnded = false;
    void end.finally(() => (hasEnded = true));
    while (!hasEnded) if (await liveReader.readPage(1000)) await sleep(200);
    for (const partitionIndex of [0, 1])
      await new FeedReader(this.api, recorder, "repeated", { partitionIndex, partitionCount: 2 }).readToEnd();
    await liveReader.readToEnd();
  }

  private pollPlayers(): void {
    const { recorder } = this.environment;
    const nowMs = recorder.getTimeMs();
    const durationMs = nowMs - this.lastPollMs;
    this.lastPollMs = nowMs;
    if (durationMs > STALL_THRESHOLD_MS) recorder.writeNote({ type: "stall", durationMs });
    for (const player of this.world.players.values()) {
      player.runDueTicks(nowMs);
      player.pollSessions(nowMs);
    }
    for (const extra of this.extras) extra.poll(nowMs);
  }

  private collectObjects(): void {
    for (const player of this.world.players.values()) {
      for (const entity of player.getSession()?.view.getFirstTier() ?? [])
        if (entity.itemId) this.objectsByItemId.set(entity.itemId, entity);
    }
  }

  /** Invites every applicant at once, so that they race for the large party's last seats. */
  private inviteApplicants(): void {
    const { players, population, isPlaying } = this.world;
    if (!isPlaying) return;
    for (const { avatarId, isApplicant } of population.profiles) {
      if (isApplicant)
        players.get(population.largePartyId)!.queuedActions.push({ type: "InviteToGroup", targetId: avatarId });
    }
  }

  private async runProbes(random: Random): Promise<void> {
    const avatarId = this.world.population.firstAvatarId + IDS_PER_SEED - 1;
    const token = await this.environment.credentials.signToken(avatarId);
    const probes = await createProbes(this.environment, avatarId);
    for (let index = 0; this.world.isPlaying; index++) {
      await sleep(1500);
      await runProbe(
        this.environment,
        random.pickElement(this.environment.addresses)!,
        token,
        probes[index % probes.length],
      );
    }
  }

  /** Repeats each grant on random nodes until two calls were answered. Most go to one avatar, to fill its inventory. */
  private async grantItems(random: Random): Promise<void> {
    if (this.getAdmins().length === 0) return;
    const { profiles, firstAvatarId } = this.world.population;
    const [busiest] = profiles.toSorted((a, b) => b.actionsPerSecond - a.actionsPerSecond);
    await sleep(WARMUP_MS);
    for (let index = 0; this.world.isPlaying && index < IDS_PER_SEED; index++) {
      const { avatarId } = random.nextBoolean(0.7) ? busiest : random.pickElement(profiles)!;
      const grant = { avatarId, itemId: FIRST_GRANTED_ITEM_ID + firstAvatarId + index };
      const statusCodes: number[] = [];
      while (
        statusCodes.filter((code) => code !== 0 && code !== 503).length < 2 &&
        (this.world.isPlaying || statusCodes.length < 6)
      ) {
        const admin = random.pickElement(this.getAdmins().filter(({ isNode }) => isNode));
        statusCodes.push((await admin?.post("/api/items", grant)) ?? 0);
        await sleep(100);
      }
      this.environment.recorder.writeNote({ type: "grant", ...grant, confirmed: statusCodes.includes(200) });
    }
  }

  private waitForPlayers(condition: (player: Player) => boolean): Promise<boolean> {
    return waitUntil(() => [...this.world.players.values()].every(condition), SETTLE_TIMEOUT_MS);
  }

  private settlePlayers(): Promise<boolean> {
    return this.waitForPlayers((player) => player.isSettled());
  }

  /** An item that nobody holds must be on the ground, which a pickup at its position proves. */
  private async pickUpItems(positionsByItemId: Map<number, Position>, lookMs: number): Promise<void> {
    const players = [...this.world.players.values()];
    const heldItemIds = new Set(players.flatMap((player) => player.getSession()?.state?.itemIds ?? []));
    const sites = [...positionsByItemId].filter(([itemId]) => !heldItemIds.has(itemId));
    while (sites.length > 0) {
      const online = players.filter((player) => player.getSession()?.canSendInput());
      if (online.length === 0) return;
      const visits = sites.splice(0, online.length);
      visits.forEach(([, { x, y, z }], index) =>
        online[index].queuedActions.push({ type: "Teleport", destination: { x, y, z }, withGroup: false }),
      );
      if (!(await this.settlePlayers())) return;
      await sleep(lookMs);
      visits.forEach(([itemId], index) => {
        const object = this.objectsByItemId.get(itemId);
        if (object) online[index].queuedActions.push({ type: "Pickup", targetId: object.id });
      });
      await this.settlePlayers();
    }
  }

  private async readFinalState(): Promise<void> {
    const players = [...this.world.players.values()];
    await this.settlePlayers();
    await this.pickUpItems(this.objectsByItemId, 0);
    // Nobody has seen an object whose dropper left with all its observers in the same tick.
    await this.pickUpItems(this.world.dropPositions, OBJECT_SEARCH_MS);
    await this.pickUpItems(this.objectsByItemId, 0);
    for (const player of players) {
      player.startFinalLogin();
      await sleep(20);
    }
    for (const extra of this.extras) {
      await extra.startLogin(true);
      await sleep(25);
    }
    await waitUntil(() => this.extras.every((extra) => extra.isAttached()), SETTLE_TIMEOUT_MS);
    await this.settlePlayers();
    players.forEach((player) => player.startLogout());
    await this.waitForPlayers((player) => !player.getSession());
  }
}
