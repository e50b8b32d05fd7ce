/** An avatar that fills the other players' views at little cost: it connects only to take one step every 45 s. */
import type { Environment } from "../client/recorded-socket";
import { Session } from "../client/session";
import type { Position } from "../protocol/messages";
import type { Random } from "../random";

export const MEAN_ABSENCE_MS = 45_000;

export class Extra {
  private session: Session | undefined;
  private sequence = 0;

  constructor(
    private readonly environment: Environment,
    private readonly avatarId: number,
    private readonly spawn: Position,
    private readonly random: Random,
  ) {}

  async startLogin(isFinal: boolean): Promise<void> {
    const { avatarId, spawn, environment } = this;
    const token = await environment.credentials.signToken(avatarId);
    this.session?.endSession(0, "closed by the client");
    this.session = new Session(environment, { avatarId, partyId: 0, token, spawn, isFinal }, this.random, () => {});
    this.sequence = 0;
  }

  isAttached(): boolean {
    return !!this.session?.state;
  }

  poll(nowMs: number): void {
    const { session, random } = this;
    session?.poll(nowMs);
    if (!session?.canSendInput() || session.isAbsent()) return;
    if (this.sequence === 0) {
      const [dx, dy] = [random.nextInteger(-80, 80), random.nextInteger(-80, 80)];
      this.sequence = session.sendInput({ dx, dy, dz: 0, heading: random.nextInteger(0, 255), action: null });
    } else if (!session.hasUnacknowledgedInputs()) {
      this.sequence = 0;
      session.startAbsence("disconnect", MEAN_ABSENCE_MS + random.nextInteger(-5000, 5000));
    }
  }

  close(): void {
    this.session?.close();
  }
}
