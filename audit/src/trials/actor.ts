/** A scripted avatar, whose steps a trial awaits one at a time. */
import { setTimeout as sleep } from "node:timers/promises";
import type { Claims } from "../client/credentials";
import type { Environment } from "../client/recorded-socket";
import { Session } from "../client/session";
import { type Action, type AvatarState, CloseCode, type Position, type Status, TICK_MS } from "../protocol/messages";
import type { Random } from "../random";
import { requireUntil } from "../wait";

/** The code of a login that was attached. */
export const ATTACHED = 0;

export class Actor {
  session!: Session;
  /** The chats and voice frames that its sessions have received. */
  readonly heard = new Set<string>();
  private timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly environment: Environment,
    readonly avatarId: number,
    private readonly random: Random,
    private readonly claims: Claims,
  ) {}

  get state(): AvatarState {
    return this.session.state!;
  }

  async startLogin(spawn: Position): Promise<void> {
    const { avatarId, claims, environment } = this;
    const token = await environment.credentials.signToken(avatarId, claims);
    this.close();
    const options = {
      avatarId,
      partyId: claims.party ?? 0,
      token,
      spawn,
      isFinal: false,
      onSpeech: (content: string) => this.heard.add(content),
    };
    const session = (this.session = new Session(environment, options, this.random, () => {}));
    this.timer = setInterval(() => {
      session.poll(environment.recorder.getTimeMs());
      if (session.canSendInput()) session.sendInput({ dx: 0, dy: 0, dz: 0, heading: 0, action: null });
    }, 2 * TICK_MS);
  }

  /** Returns `ATTACHED` or the close code. A refusal, which the load's rules judge, is followed by another login. */
  async logIn(spawn: Position): Promise<number> {
    await this.startLogin(spawn);
    await this.waitUntil("the login's answer", async () => {
      if (this.session.closeCode === CloseCode.REFUSED) await sleep(1000).then(() => this.startLogin(spawn));
      return this.session.state !== null || (this.session.hasEnded && this.session.closeCode !== CloseCode.REFUSED);
    });
    return this.session.state ? ATTACHED : this.session.closeCode;
  }

  async logOut(): Promise<void> {
    this.sendAction({ type: "Logout" });
    await this.waitForEnd();
  }

  /** Returns the close code. */
  async waitForEnd(): Promise<number> {
    await this.waitUntil("the session's end", () => this.session.hasEnded);
    return this.session.closeCode;
  }

  /** Returns the input's sequence. */
  sendAction(action: Action): number {
    return this.session.sendInput({ dx: 0, dy: 0, dz: 0, heading: 0, action });
  }

  async waitForResult(sequence: number): Promise<Status> {
    const { results } = this.session;
    await this.waitUntil(`the result of sequence=${sequence}`, () => results.has(sequence));
    return results.get(sequence)!;
  }

  runAction(action: Action): Promise<Status> {
    return this.waitForResult(this.sendAction(action));
  }

  teleportTo(destination: Position): Promise<Status> {
    return this.runAction({ type: "Teleport", destination, withGroup: false });
  }

  /** Returns the position after `count` equal steps. */
  async walkSteps(dx: number, dy: number, dz: number, count: number): Promise<Position> {
    for (let index = 0; index < count; index++) this.session.sendInput({ dx, dy, dz, heading: 0, action: null });
    await this.runAction({ type: "Emote", emoteId: 0 });
    return this.state.position;
  }

  waitUntil(subject: string, condition: () => boolean | Promise<boolean>): Promise<void> {
    return requireUntil(condition, () => `${subject} of avatar=${this.avatarId}, closeCode=${this.session.closeCode}`);
  }

  close(): void {
    clearInterval(this.timer);
    this.session?.close();
  }
}
