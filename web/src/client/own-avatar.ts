import type { AccessArea } from "./access.js";
import { MalformedMessageError } from "./bytes.js";
import { decode, encode } from "./codec.js";
import { type ActionStatus, type AvatarState, type EntityEvent, type Input, inputCodec } from "./game.js";
import { MAX_INPUTS_PER_MESSAGE, MAX_UNACKNOWLEDGED_INPUTS, MAX_UNRESOLVED_ACTIONS } from "./limits.js";
import type { ClientMessage } from "./messages.js";
import { type Pose, predictPose } from "./motion.js";
import type { EntityView } from "./view.js";

export interface ActionResult {
  sequence: number;
  status: ActionStatus;
}

/** The own avatar's committed state, and the inputs and actions that the server has not yet answered. */
export class OwnAvatar {
  /** Whether a `Logout` action has the result `OK`. */
  loggedOut = false;
  private logoutSequence: number | undefined;
  /** The inputs that follow `state.lastInputSequence`. */
  private readonly inputs: Input[] = [];
  /** Whether PENDING has been reported, by the sequence of each action without a final result. */
  private readonly unresolvedActions = new Map<number, boolean>();

  /** `state` is replaced on each change, never modified. */
  constructor(public state: AvatarState) {}

  /** Returns the sequence number of the oldest unacknowledged input, or 0 if there is none. */
  findOldestPendingSequence(): number {
    return this.inputs.length === 0 ? 0 : this.state.lastInputSequence + 1;
  }

  canAddInput(): boolean {
    return this.inputs.length < MAX_UNACKNOWLEDGED_INPUTS;
  }

  canAddAction(): boolean {
    return this.canAddInput() && this.unresolvedActions.size < MAX_UNRESOLVED_ACTIONS;
  }

  /** Validates and retains a copy of the input, and returns its sequence number. */
  addInput(input: Input): number {
    const copy = decode(inputCodec, encode(inputCodec, input));
    if (!this.canAddInput()) throw new Error(`unacknowledgedInputCount has reached max=${MAX_UNACKNOWLEDGED_INPUTS}`);
    if (input.action && !this.canAddAction())
      throw new Error(`unresolvedActionCount has reached max=${MAX_UNRESOLVED_ACTIONS}`);
    const sequence = this.state.lastInputSequence + this.inputs.push(copy);
    if (copy.action) this.unresolvedActions.set(sequence, false);
    if (copy.action?.type === "Logout") this.logoutSequence ??= sequence;
    return sequence;
  }

  createResendMessages(): ClientMessage[] {
    const messages: ClientMessage[] = [];
    for (let index = 0; index < this.inputs.length; index += MAX_INPUTS_PER_MESSAGE) {
      const inputs = this.inputs.slice(index, index + MAX_INPUTS_PER_MESSAGE);
      messages.push({ type: "Inputs", firstSequence: this.state.lastInputSequence + 1 + index, inputs });
    }
    return messages;
  }

  predictPose(areas: readonly AccessArea[]): Pose {
    return predictPose({ ...this.state.position, heading: this.state.heading }, this.inputs, areas, this.state.roles);
  }

  /** Applies the next version, and returns the results to report. */
  applyVersion(
    { version, x, y, z, heading }: EntityView,
    lastInputSequence: number,
    events: readonly EntityEvent[],
  ): ActionResult[] {
    this.acknowledge(lastInputSequence);
    this.state = events.reduce(applyEvent, {
      ...this.state,
      version,
      lastInputSequence,
      position: { x, y, z },
      heading,
    });
    return this.resolveActions(events.filter((event) => event.type === "ActionResult"));
  }

  /** Replaces the state after a view reset, and returns the results that were missed. */
  reset(state: AvatarState): ActionResult[] {
    this.acknowledge(state.lastInputSequence);
    this.state = state;
    return this.resolveActions(state.recentResults);
  }

  private acknowledge(sequence: number): void {
    const acknowledgedCount = sequence - this.state.lastInputSequence;
    if (acknowledgedCount < 0 || acknowledgedCount > this.inputs.length) {
      throw new MalformedMessageError(
        `lastInputSequence=${sequence} must be in ${this.state.lastInputSequence}..${this.state.lastInputSequence + this.inputs.length}`,
      );
    }
    this.inputs.splice(0, acknowledgedCount);
  }

  private resolveActions(results: readonly ActionResult[]): ActionResult[] {
    this.loggedOut ||= results.some(({ sequence, status }) => sequence === this.logoutSequence && status === "OK");
    return results.filter(({ sequence, status }) => {
      if (status !== "PENDING") return this.unresolvedActions.delete(sequence);
      const firstPending = this.unresolvedActions.get(sequence) === false;
      if (firstPending) this.unresolvedActions.set(sequence, true);
      return firstPending;
    });
  }
}

function applyEvent(state: AvatarState, event: EntityEvent): AvatarState {
  switch (event.type) {
    case "CustomStateChanged":
      return { ...state, customState: event.state };
    case "ActionResult": {
      if (event.status === "PENDING") return state;
      const result = { sequence: event.sequence, status: event.status };
      return { ...state, recentResults: [...state.recentResults, result].slice(-MAX_UNRESOLVED_ACTIONS) };
    }
    case "ItemAdded":
      return { ...state, itemIds: [...state.itemIds, event.itemId] };
    case "ItemRemoved":
      return { ...state, itemIds: state.itemIds.filter((itemId) => itemId !== event.itemId) };
    case "TradeOpened":
      return { ...state, openTrades: [...state.openTrades, event.trade] };
    case "TradeClosed": {
      const openTrades = state.openTrades.filter(
        (trade) => trade.offererId !== event.offererId || trade.offerSequence !== event.offerSequence,
      );
      return { ...state, openTrades };
    }
    case "BlockChanged": {
      const otherIds = state.blockedIds.filter((id) => id !== event.avatarId);
      return { ...state, blockedIds: event.blocked ? [...otherIds, event.avatarId] : otherIds };
    }
    case "MuteChanged":
      return { ...state, muted: event.muted };
    case "RolesChanged":
      return { ...state, roles: event.roles };
    case "GroupChanged":
      return { ...state, roster: event.roster };
    default:
      return state;
  }
}
