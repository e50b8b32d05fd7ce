/** The session messages of docs/protocol.md. */

import { accessAreaCodec } from "./access.js";
import { boolean, bytes, type Codec, type Decoded, int, listOf, long, recordOf, string, unionOf } from "./codec.js";
import { cueCodec } from "./cue-timer.js";
import { avatarStateCodec, type Input, inputCodec, positionCodec } from "./game.js";
import { MAX_VOICE_BYTES } from "./limits.js";

export const PROTOCOL_VERSION = 4;
export const VIEW_FRAME_TAG = 0;

const endpointCodec = recordOf({ nodeId: int, failureDomain: string(), address: string() });
export type Endpoint = Decoded<typeof endpointCodec>;

const groupCursorCodec = recordOf({ groupId: long, sequence: long, joinRosterVersion: long });
export type GroupCursor = Decoded<typeof groupCursorCodec>;

const varint: Codec<number> = {
  write: (writer, value) => writer.writeVarint(value),
  read: (reader) => reader.readVarint(),
};

/** Inputs up to the end of the message. */
const trailingInputs: Codec<Input[]> = {
  write: (writer, inputs, name) => inputs.forEach((input) => inputCodec.write(writer, input, name)),
  read(reader) {
    const inputs = [];
    while (reader.getRemainingCount() > 0) inputs.push(inputCodec.read(reader));
    return inputs;
  },
};

export const clientMessageCodec = unionOf("ClientMessage", {
  Inputs: [1, { firstSequence: varint, inputs: trailingInputs }],
  Hello: [2, { version: int, token: string() }],
  Login: [3, { sessionId: long, spawn: positionCodec, ageMs: int, preferSavedPosition: boolean }],
  Resume: [
    4,
    {
      sessionId: long,
      sessionEpoch: long,
      regionId: int,
      version: long,
      acknowledgedSequence: long,
      pinnedIds: listOf(long),
      cursor: bytes(),
      groupCursors: listOf(groupCursorCodec),
    },
  ],
  Release: [5, {}],
  Prepare: [6, {}],
  WaitForTeleport: [11, {}],
  Ping: [7, {}],
  Pin: [8, { avatarId: long, pinned: boolean }],
  Voice: [9, { sequence: long, frame: bytes(1, MAX_VOICE_BYTES) }],
  ClockRequest: [10, { clientTimeMs: long }],
});
export type ClientMessage = Decoded<typeof clientMessageCodec>;

export const gatewayMessageCodec = unionOf("GatewayMessage", {
  Welcome: [1, { avatarId: long, gateway: endpointCodec }],
  LoginPending: [2, {}],
  Attached: [3, { sessionEpoch: long, state: avatarStateCodec }],
  Resumed: [4, {}],
  ResetRequired: [5, {}],
  Redirect: [6, { gateway: endpointCodec, alternativeIds: listOf(int) }],
  StandbyCandidates: [7, { gateways: listOf(endpointCodec), delayMs: int }],
  Ready: [8, {}],
  Health: [9, { connected: boolean, padding: bytes() }],
  Voice: [10, { speakerId: long, sessionEpoch: long, sequence: long, frame: bytes() }],
  ClockReply: [11, { clientTimeMs: long, gatewayTimeMs: long }],
  GroupPosition: [100, { cursor: groupCursorCodec, gap: boolean }],
  GroupChat: [101, { groupId: long, sequence: long, speakerId: long, inputSequence: long, text: string() }],
  GroupEnded: [102, { groupId: long, gap: boolean }],
  Late: [103, {}],
  QueuePosition: [104, { position: int }],
  AccessAreas: [160, { settingsVersion: long, areas: listOf(accessAreaCodec) }],
  Cues: [170, { cues: listOf(cueCodec) }],
  ClusterTime: [171, { clientTimeMs: long, clusterTimeMs: long }],
});
export type GatewayMessage = Decoded<typeof gatewayMessageCodec>;

/** The close codes that end a session, from 4000 up. */
const FINAL_CLOSE_REASONS = [
  "LOGGED_OUT",
  "REFUSED",
  "FENCED",
  "EXPIRED",
  "UNAUTHORIZED",
  "PROTOCOL_ERROR",
  "UNSUPPORTED_VERSION",
  "RATE_LIMITED",
  undefined,
  "BANNED",
] as const;

/** Why a session has ended. */
export type CloseReason = NonNullable<(typeof FINAL_CLOSE_REASONS)[number]> | "KICKED" | "CLOSED_BY_APPLICATION";

/** Returns the reason for a WebSocket close code, or undefined if the session may go on elsewhere. */
export function findCloseReason(code: number): CloseReason | undefined {
  return FINAL_CLOSE_REASONS[code - 4000];
}
