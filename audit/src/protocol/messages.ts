/** The tables of docs/protocol.md. */
import {
  bool,
  byte,
  bytes,
  createArray,
  createEnum,
  createNullable,
  createStruct,
  createTrailingArray,
  createUnion,
  type Decoded,
  int,
  signedByte,
  string,
  varint,
} from "./codec";

export const TICK_MS = 50;
export const PROTOCOL_VERSION = 4;
export const VIEW_FRAME_TAG = 0;
export const WELCOME_TAG = 1;
export const FIRST_SHARED_OBJECT_ID = 4e12;
export const FIRST_GRANTED_ITEM_ID = 2 ** 44;
export const FIRST_OBJECT_ID = 2 ** 52;
export const MAX_GROUP_SIZE = 50;
export const CloseCode = {
  TEXT_MESSAGE: 1003,
  CONNECTION_LOST: 1006,
  OVERSIZED_MESSAGE: 1009,
  LOGGED_OUT: 4000,
  REFUSED: 4001,
  FENCED: 4002,
  EXPIRED: 4003,
  UNAUTHORIZED: 4004,
  PROTOCOL_ERROR: 4005,
  UNSUPPORTED_VERSION: 4006,
  RATE_LIMITED: 4007,
  UNAVAILABLE: 4008,
  BANNED: 4009,
} as const;

const status = createEnum([
  "OK",
  "PENDING",
  "REFUSED",
  "NOT_FOUND",
  "OUT_OF_REACH",
  "ITEM_NOT_OWNED",
  "WRONG_ITEM",
  "INVENTORY_FULL",
  "BUSY",
  "DECLINED",
  "CANCELLED",
  "EXPIRED",
  "GROUP_FULL",
  "NOT_IN_GROUP",
  "ALREADY_IN_GROUP",
  "NOT_INVITED",
  "REJECTED_BY_RULES",
  "FORBIDDEN",
  "RATE_LIMITED",
]);
const ints = createArray(int);
const position = createStruct({ x: int, y: int, z: int });
const endpoint = createStruct({ nodeId: int, failureDomain: string, address: string });
const ticketTarget = createStruct({ gateway: endpoint, host: string, port: int });
const roster = createStruct({ groupId: int, version: int, memberIds: ints });
const trade = createStruct({ offererId: int, offerSequence: int, receiverId: int, itemId: int, requestedItemId: int });
const avatarState = createStruct({
  avatarId: int,
  version: int,
  lastInputSequence: int,
  position,
  heading: int,
  roster,
  itemIds: ints,
  openTrades: createArray(trade),
  recentResults: createArray(createStruct({ sequence: int, status })),
  customState: bytes,
  roles: createArray(string),
  blockedIds: createArray(int),
  muted: bool,
});

const cue = createStruct({
  id: int,
  name: string,
  text: string,
  minX: int,
  minY: int,
  maxX: int,
  maxY: int,
  issueTimeMs: int,
  startTimeMs: int,
  endTimeMs: int,
});

const accessArea = createStruct({
  name: string,
  minX: int,
  minY: int,
  maxX: int,
  maxY: int,
  wall: bool,
  requiredRoles: createArray(string),
  forbiddenActions: createArray(
    createEnum(["CHAT", "EMOTE", "PUSH", "TRADE", "DROP", "PICKUP", "INVITE", "CUSTOM", "TELEPORT"]),
  ),
  exemptRoles: createArray(string),
  floorZ: int,
  ceilingZ: int,
});

export const action = createUnion({
  Emote: [1, { emoteId: int }],
  Chat: [2, { groupOnly: bool, text: string }],
  Teleport: [3, { destination: position, withGroup: bool }],
  Push: [4, { targetId: int, dx: int, dy: int }],
  OfferTrade: [5, { targetId: int, itemId: int, requestedItemId: int }],
  AcceptTrade: [6, { offererId: int, offerSequence: int, itemId: int }],
  DeclineTrade: [7, { offererId: int, offerSequence: int }],
  CancelTrade: [8, { targetId: int, offerSequence: int }],
  Drop: [9, { itemId: int }],
  Pickup: [10, { targetId: int }],
  CreateGroup: [11, {}],
  InviteToGroup: [12, { targetId: int }],
  JoinGroup: [13, { groupId: int }],
  LeaveGroup: [14, {}],
  Logout: [15, {}],
  Custom: [16, { payload: bytes }],
  UseObject: [17, { targetId: int, itemId: int, payload: bytes }],
  Block: [18, { avatarId: int, blocked: bool }],
});

export const entityEvent = createUnion({
  Emoted: [1, { emoteId: int }],
  Chatted: [2, { sequence: int, groupId: int, text: string }],
  Pushed: [3, { actorId: int, actorSequence: int, dx: int, dy: int }],
  Teleported: [4, { actorId: int, actorSequence: int, dx: int, dy: int, dz: int }],
  CustomStateChanged: [5, { state: bytes }],
  ActionResult: [6, { sequence: int, status }],
  ItemAdded: [7, { itemId: int }],
  ItemRemoved: [8, { itemId: int }],
  TradeOpened: [9, { trade }],
  TradeClosed: [10, { offererId: int, offerSequence: int, status }],
  Invited: [11, { groupId: int, inviterId: int }],
  GroupChanged: [12, { roster }],
  SessionStarted: [13, { sessionEpoch: int }],
  RolesChanged: [160, { roles: createArray(string) }],
  BlockChanged: [170, { avatarId: int, blocked: bool }],
  MuteChanged: [171, { muted: bool }],
  Kicked: [161, { banned: bool, reason: string }],
});

const input = createStruct({
  dx: signedByte,
  dy: signedByte,
  dz: signedByte,
  heading: byte,
  action: createNullable(action),
});

const groupCursor = createStruct({ groupId: int, sequence: int, joinRosterVersion: int });

export const clientMessage = createUnion({
  Inputs: [1, { firstSequence: varint, inputs: createTrailingArray(input) }],
  Hello: [2, { version: int, token: string }],
  Login: [3, { sessionId: int, spawn: position, ageMs: int, preferSavedPosition: bool }],
  Resume: [
    4,
    {
      sessionId: int,
      sessionEpoch: int,
      regionId: int,
      version: int,
      acknowledgedSequence: int,
      pinnedIds: ints,
      cursor: bytes,
      groupCursors: createArray(groupCursor),
    },
  ],
  Release: [5, {}],
  Prepare: [6, {}],
  WaitForTeleport: [11, {}],
  Ping: [7, {}],
  Pin: [8, { avatarId: int, pinned: bool }],
  Voice: [9, { sequence: int, frame: bytes }],
  ClockRequest: [10, { clientTimeMs: int }],
  TicketRequest: [41, { token: string }],
});

export const gatewayMessage = createUnion({
  Welcome: [1, { avatarId: int, gateway: endpoint }],
  LoginPending: [2, {}],
  Attached: [3, { sessionEpoch: int, state: avatarState }],
  Resumed: [4, {}],
  ResetRequired: [5, {}],
  Redirect: [6, { gateway: endpoint, alternativeIds: createArray(int) }],
  StandbyCandidates: [7, { gateways: createArray(endpoint), delayMs: int }],
  Ready: [8, {}],
  Health: [9, { connected: bool, padding: bytes }],
  Voice: [10, { speakerId: int, sessionEpoch: int, sequence: int, frame: bytes }],
  ClockReply: [11, { clientTimeMs: int, gatewayTimeMs: int }],
  Grant: [42, { ticket: bytes, secret: bytes, lifetimeMs: int }],
  Targets: [43, { targets: createArray(ticketTarget) }],
  Close: [44, { code: int, reason: string }],
  GroupPosition: [100, { cursor: groupCursor, gap: bool }],
  GroupChat: [101, { groupId: int, sequence: int, speakerId: int, inputSequence: int, text: string }],
  GroupEnded: [102, { groupId: int, gap: bool }],
  Late: [103, {}],
  QueuePosition: [104, { position: int }],
  AccessAreas: [160, { settingsVersion: int, areas: createArray(accessArea) }],
  Cues: [170, { cues: createArray(cue) }],
  ClusterTime: [171, { clientTimeMs: int, clusterTimeMs: int }],
});

export type Status = Decoded<typeof status>;
export type Position = Decoded<typeof position>;
export type Endpoint = Decoded<typeof endpoint>;
export type Roster = Decoded<typeof roster>;
export type AvatarState = Decoded<typeof avatarState>;
export type TicketTarget = Decoded<typeof ticketTarget>;
export type Ticket = Extract<GatewayMessage, { type: "Grant" }>;
export type Cue = Decoded<typeof cue>;
export type AccessArea = Decoded<typeof accessArea>;
export type Action = Decoded<typeof action>;
export type EntityEvent = Decoded<typeof entityEvent>;
export type Input = Decoded<typeof input>;
export type GroupCursor = Decoded<typeof groupCursor>;
export type ClientMessage = Decoded<typeof clientMessage>;
export type GatewayMessage = Decoded<typeof gatewayMessage>;

/** The horizontal distance in centimetres. */
export function getDistance(first: { x: number; y: number }, second: { x: number; y: number }): number {
  return Math.sqrt((first.x - second.x) ** 2 + (first.y - second.y) ** 2);
}
