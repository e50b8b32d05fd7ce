/** Decodes a record's bytes into observations. Nothing that the live client concluded is trusted. */
import { decode, ProtocolError } from "../protocol/codec";
import {
  clientMessage,
  type ClientMessage,
  type EntityEvent,
  gatewayMessage,
  type GatewayMessage,
  type Input,
  VIEW_FRAME_TAG,
} from "../protocol/messages";
import {
  type CrowdSummary,
  type EntityState,
  type FrameHeader,
  type UpdateCause,
  ViewDecoder,
} from "../protocol/view-decoder";
import type { Note } from "./notes";
import { type Entry, EntryKind, readEntries } from "./record-file";

export interface EntityObservation {
  type: "entity";
  /** Valid during the call only. */
  state: EntityState;
  cause: UpdateCause;
  tier: 1 | 2;
  isShadow: boolean;
  events: readonly EntityEvent[];
  lastInputSequence: number | undefined;
}

export type Observation =
  | Note
  | EntityObservation
  | { type: "input"; sequence: number; input: Input }
  | { type: "sent"; message: ClientMessage }
  | { type: "received"; message: GatewayMessage }
  | { type: "leave"; id: number }
  | { type: "demote"; id: number }
  | { type: "mark"; id: number; marked: boolean }
  | { type: "crowd"; summary: CrowdSummary }
  | { type: "frameEnd"; header: FrameHeader }
  | { type: "malformed"; detail: string };

export type Observer = (timeMs: number, session: number, observation: Observation) => void;
/** Passes every observation of a run, in time order, to the observer. It can be called repeatedly. */
export type Replay = (observer: Observer) => void;

export function replayRecord(path: string, observer: Observer): void {
  const decoders = new Map<number, ViewDecoder>();
  let current: Entry;
  const emit = (observation: Observation) => observer(current.timeMs, current.session, observation);

  function replayNote(note: Note): void {
    emit(note);
    if (note.type === "sessionEnded") decoders.delete(current.session);
    if (note.type !== "session") return;
    const decoder = new ViewDecoder(note.avatarId, {
      onEntity: (state, cause, events, lastInputSequence) =>
        emit({
          type: "entity",
          state,
          cause,
          tier: state.tier,
          isShadow: state.displayed !== null,
          events,
          lastInputSequence,
        }),
      onLeave: (id) => emit({ type: "leave", id }),
      onDemote: (id) => emit({ type: "demote", id }),
      onMark: (id, marked) => emit({ type: "mark", id, marked }),
      onCrowd: (summary) => emit({ type: "crowd", summary }),
    });
    decoders.set(current.session, decoder);
  }

  function replayMessage({ kind, payload }: Entry, decoder: ViewDecoder): void {
    if (kind === EntryKind.RECEIVED && payload[0] === VIEW_FRAME_TAG) {
      emit({ type: "frameEnd", header: decoder.decodeFrame(payload) });
    } else if (kind === EntryKind.RECEIVED) {
      const message = decode(gatewayMessage, payload);
      if (message.type === "Attached") decoder.dropEntities();
      emit({ type: "received", message });
    } else if (kind !== EntryKind.IGNORED) {
      const message = decode(clientMessage, payload);
      if (message.type !== "Inputs") emit({ type: "sent", message });
      else if (kind === EntryKind.INPUT)
        emit({ type: "input", sequence: message.firstSequence, input: message.inputs[0] });
    }
  }

  for (current of readEntries(path)) {
    const decoder = decoders.get(current.session);
    try {
      if (current.kind === EntryKind.NOTE) replayNote(JSON.parse(current.payload.toString()));
      else if (decoder) replayMessage(current, decoder);
    } catch (error) {
      if (!(error instanceof ProtocolError)) throw error;
      emit({ type: "malformed", detail: `${error.message}: ${current.payload.toString("hex", 0, 100)}` });
    }
  }
}
