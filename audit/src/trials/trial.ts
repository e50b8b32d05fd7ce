/** One round of a script with known answers, beside the load and its faults. `check/cluster-rules.ts` compares them. */
import { randomUUID } from "node:crypto";
import type { Claims } from "../client/credentials";
import type { Environment } from "../client/recorded-socket";
import type { Answer, ClusterApi } from "../cluster/cluster-api";
import type { Position } from "../protocol/messages";
import type { Random } from "../random";
import type { Recorder } from "../record/record-file";
import { Actor, ATTACHED } from "./actor";

export interface TrialSetting {
  /** Its recorder gets the actors' messages, which the rules for the load must not judge. */
  environment: Environment;
  /** The run's recorder, which gets the expectations. */
  recorder: Recorder;
  api: ClusterApi;
  random: Random;
  /** The load's field, where regions split and merge. */
  field: Position;
  /** A position outside the load's range. */
  remoteSite: Position;
  allocateId(): number;
}

export class Trial {
  private readonly actors: Actor[] = [];

  constructor(
    private readonly name: string,
    readonly setting: TrialSetting,
  ) {}

  createActor(claims: Claims = {}, avatarId = this.setting.allocateId()): Actor {
    const actor = new Actor(this.setting.environment, avatarId, this.setting.random.createChild(), claims);
    this.actors.push(actor);
    return actor;
  }

  async addActor(spawn: Position, claims: Claims = {}): Promise<Actor> {
    const actor = this.createActor(claims);
    const closeCode = await actor.logIn(spawn);
    if (closeCode !== ATTACHED) throw new Error(`the login of avatar=${actor.avatarId} got closeCode=${closeCode}`);
    return actor;
  }

  sendCommand({ avatarId }: Actor, command: object, requestId: string = randomUUID()): Promise<Answer> {
    return this.setting.api.callRoute("POST", `/api/avatars/${avatarId}/commands`, { requestId, ...command });
  }

  /** Returns the avatar's fields after a command that must be committed. */
  async applyCommand(actor: Actor, command: object, requestId?: string): Promise<any> {
    const { statusCode, body } = await this.sendCommand(actor, command, requestId);
    this.expectEqual(`status of ${JSON.stringify(command)}`, 200, statusCode);
    return body;
  }

  /** Returns the avatar's items from the admin API, in ascending order. */
  async getItemIds({ avatarId }: Actor): Promise<number[]> {
    return sortIds((await this.setting.api.callForBody("GET", `/api/avatars/${avatarId}`)).itemIds);
  }

  getTimeMs(): number {
    return this.setting.recorder.getTimeMs();
  }

  /** With `sinceMs`, an outage after that time excuses a mismatch. No other fault does. */
  expectEqual(subject: string, expected: unknown, actual: unknown, sinceMs?: number): void {
    const avatarIds = this.actors.map(({ avatarId }) => avatarId);
    this.setting.recorder.writeNote({
      type: "expectation",
      trial: this.name,
      subject,
      avatarIds,
      expected,
      actual,
      sinceMs,
    });
  }

  /** The wait may last `limitMs`, apart from the time that it spends in failovers. */
  expectWithin(subject: string, limitMs: number, startMs: number, endMs = this.getTimeMs()): void {
    this.setting.recorder.writeNote({ type: "trialWait", trial: this.name, subject, startMs, endMs, limitMs });
  }

  async logOutActors(): Promise<void> {
    await Promise.all(this.actors.filter(({ session }) => session?.canSendInput()).map((actor) => actor.logOut()));
  }

  closeActors(): void {
    this.actors.forEach((actor) => actor.close());
  }
}

export function sortIds(ids: number[]): number[] {
  return ids.toSorted((a, b) => a - b);
}
