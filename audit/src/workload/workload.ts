/** Runs the load, then settles it and reads every avatar's final state. */
import { setTimeout as sleep } from "node:timers/promises";
import type { Environment } from "../client/recorded-socket";
import type { AdminApi } from "../cluster/admin-api";
import type { Entity } from "../protocol/view-decoder";
import { Random } from "../random";
import { waitUntil } from "../wait";
import { Player, type World } from "./player";
import { createPopulation, IDS_PER_SEED } from "./population";
import { createProbes, runProbe } from "./probes";

export const WARMUP_MS = 15_000;
const POLL_INTERVAL_MS = 10;
const STALL_THRESHOLD_MS = 50;
const SETTLE_TIMEOUT_MS = 60_000;
const FIRST_GRANTED_ITEM_ID = 2 ** 44;

export interface WorkloadOptions {
  seed: number;
  avatarCount: number;
  /** The revision of the audit's rules that the cluster runs at the start, or 0 if it has none. */
  rulesRevision: number;
}

export class Workload {
  private readonly random: Random;
  private readonly world: World;
  /** Every ground object that a player has seen, for the final pickups. */
  private readonly objects = new Map<number, Entity>();
  private lastPollMs = 0;

  constructor(
    private readonly environment: Environment,
    private readonly getAdmins: () => AdminApi[],
    private readonly options: WorkloadOptions,
  ) {
    const { seed, avatarCount, rulesRevision } = options;
    this.random = new Random(seed);
    this.world = {
      environment,
      population: createPopulation(seed, avatarCount, this.random),
      players: new Map(),
      hasRules: rulesRevision > 0,
      isPlaying: true,
    };
  }

  /** Plays until `loadEnd` resolves. */
  async run(loadEnd: Promise<unknown>): Promise<void> {
    const { credentials, recorder } = this.environment;
    const { seed, rulesRevision } = this.options;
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
      const backgroundTasks = [this.runProbes(this.random.createChild()), this.grantItems(this.random.createChild())];
      await loadEnd;
      this.world.isPlaying = false;
      await Promise.all(backgroundTasks);
      await this.readFinalState();
      recorder.writeNote({ type: "end" });
    } finally {
      this.world.isPlaying = false;
      timers.forEach(clearInterval);
      this.world.players.forEach((player) => player.closeSessions());
    }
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
  }

  private collectObjects(): void {
    for (const player of this.world.players.values()) {
      for (const entity of player.getSession()?.view.getFirstTier() ?? [])
        if (entity.itemId) this.objects.set(entity.id, entity);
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

  private async readFinalState(): Promise<void> {
    const players = [...this.world.players.values()];
    const waitForPlayers = (condition: (player: Player) => boolean) =>
      waitUntil(() => players.every(condition), SETTLE_TIMEOUT_MS);
    const settlePlayers = () => waitForPlayers((player) => player.isSettled());
    await settlePlayers();
    // An item that nobody holds must be on the ground, which a pickup at its last object's position proves.
    const heldItemIds = new Set(players.flatMap((player) => player.getSession()?.state?.itemIds ?? []));
    const lastObjects = new Map([...this.objects.values()].map((object) => [object.itemId, object]));
    const objects = [...lastObjects.values()].filter(({ itemId }) => !heldItemIds.has(itemId));
    while (objects.length > 0) {
      const online = players.filter((player) => player.getSession()?.canSendInput());
      if (online.length === 0) break;
      const visits = objects.splice(0, online.length).map((object, index) => ({ object, player: online[index] }));
      for (const {
        object: { x, y, z },
        player,
      } of visits)
        player.queuedActions.push({ type: "Teleport", destination: { x, y, z }, withGroup: false });
      if (!(await settlePlayers())) break;
      for (const { object, player } of visits) player.queuedActions.push({ type: "Pickup", targetId: object.id });
      await settlePlayers();
    }
    for (const player of players) {
      player.startFinalLogin();
      await sleep(20);
    }
    await settlePlayers();
    players.forEach((player) => player.startLogout());
    await waitForPlayers((player) => !player.getSession());
  }
}
