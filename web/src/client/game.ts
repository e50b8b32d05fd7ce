/** The game's values and their encodings. Distances are centimetres. */

import {
  boolean,
  bytes,
  type Codec,
  type Decoded,
  enumOf,
  int,
  integerIn,
  listOf,
  long,
  recordOf,
  string,
  unionOf,
} from "./codec.js";
import {
  MAX_CHAT_BYTES,
  MAX_CUSTOM_BYTES,
  MAX_PUSH,
  MAX_STEP,
  requireRange,
  WORLD_HEIGHT,
  WORLD_SIZE,
} from "./limits.js";

export const positionCodec = recordOf({
  x: integerIn(0, WORLD_SIZE),
  y: integerIn(0, WORLD_SIZE),
  z: integerIn(0, WORLD_HEIGHT),
});
export type Position = Decoded<typeof positionCodec>;

export const rosterCodec = recordOf({ groupId: long, version: long, memberIds: listOf(long) });
/** A friend group's members, online or not. `groupId` is 0 outside a group. */
export type Roster = Decoded<typeof rosterCodec>;

const tradeCodec = recordOf({
  offererId: long,
  offerSequence: long,
  receiverId: long,
  itemId: long,
  requestedItemId: long,
});
/** An open offer, identified by `offererId` and `offerSequence`. */
export type Trade = Decoded<typeof tradeCodec>;

const actionStatusCodec = enumOf([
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
/** The outcome of an action. All but `PENDING` are final. */
export type ActionStatus = Decoded<typeof actionStatusCodec>;

const pushComponent = integerIn(-MAX_PUSH, MAX_PUSH);

export const actionCodec = unionOf("Action", {
  Emote: [1, { emoteId: int }],
  Chat: [2, { groupOnly: boolean, text: string(1, MAX_CHAT_BYTES) }],
  Teleport: [3, { destination: positionCodec, withGroup: boolean }],
  Push: [4, { targetId: long, dx: pushComponent, dy: pushComponent }],
  OfferTrade: [5, { targetId: long, itemId: long, requestedItemId: long }],
  AcceptTrade: [6, { offererId: long, offerSequence: long, itemId: long }],
  DeclineTrade: [7, { offererId: long, offerSequence: long }],
  CancelTrade: [8, { targetId: long, offerSequence: long }],
  Drop: [9, { itemId: long }],
  Pickup: [10, { targetId: long }],
  CreateGroup: [11, {}],
  InviteToGroup: [12, { targetId: long }],
  JoinGroup: [13, { groupId: long }],
  LeaveGroup: [14, {}],
  Logout: [15, {}],
  Custom: [16, { payload: bytes(0, MAX_CUSTOM_BYTES) }],
  Block: [18, { avatarId: long, blocked: boolean }],
  UseObject: [17, { targetId: long, itemId: long, payload: bytes(0, MAX_CUSTOM_BYTES) }],
});
/** What an input does besides moving. */
export type Action = Decoded<typeof actionCodec>;

const actionResultFields = { sequence: long, status: actionStatusCodec };

export const entityEventCodec = unionOf("EntityEvent", {
  Emoted: [1, { emoteId: int }],
  Chatted: [2, { sequence: long, groupId: long, text: string() }],
  Pushed: [3, { actorId: long, actorSequence: long, dx: int, dy: int }],
  Teleported: [4, { actorId: long, actorSequence: long, dx: int, dy: int, dz: int }],
  CustomStateChanged: [5, { state: bytes() }],
  ActionResult: [6, actionResultFields],
  ItemAdded: [7, { itemId: long }],
  ItemRemoved: [8, { itemId: long }],
  TradeOpened: [9, { trade: tradeCodec }],
  TradeClosed: [10, { offererId: long, offerSequence: long, status: actionStatusCodec }],
  Invited: [11, { groupId: long, inviterId: long }],
  GroupChanged: [12, { roster: rosterCodec }],
  SessionStarted: [13, { sessionEpoch: long }],
  RolesChanged: [160, { roles: listOf(string()) }],
  BlockChanged: [170, { avatarId: long, blocked: boolean }],
  MuteChanged: [171, { muted: boolean }],
  Kicked: [161, { banned: boolean, reason: string() }],
});
/** Something that happened in one version of an entity. */
export type EntityEvent = Decoded<typeof entityEventCodec>;

export const avatarStateCodec = recordOf({
  avatarId: long,
  version: long,
  lastInputSequence: long,
  position: positionCodec,
  heading: int,
  roster: rosterCodec,
  itemIds: listOf(long),
  openTrades: listOf(tradeCodec),
  recentResults: listOf(recordOf(actionResultFields)),
  customState: bytes(),
  roles: listOf(string()),
  blockedIds: listOf(long),
  muted: boolean,
});
/** Everything that an avatar's own client may know, as of `version`. */
export type AvatarState = Decoded<typeof avatarStateCodec>;

/** One step of an avatar. */
export interface Input {
  dx: number;
  dy: number;
  dz: number;
  /** 0..255 for a full turn, anticlockwise from the x axis. */
  heading: number;
  action?: Action | undefined;
}

export const inputCodec: Codec<Input> = {
  write(writer, input) {
    for (const name of ["dx", "dy", "dz"] as const) {
      requireRange(name, input[name], -MAX_STEP, MAX_STEP);
      writer.writeByte(input[name]);
    }
    if (input.dx ** 2 + input.dy ** 2 + input.dz ** 2 > MAX_STEP ** 2) {
      throw new RangeError(`step (${input.dx}, ${input.dy}, ${input.dz}) is longer than maxStep=${MAX_STEP}`);
    }
    requireRange("heading", input.heading, 0, 255);
    writer.writeByte(input.heading);
    writer.writeByte(input.action ? 1 : 0);
    if (input.action) actionCodec.write(writer, input.action, "action");
  },
  read: (reader) => ({
    dx: reader.readSignedByte(),
    dy: reader.readSignedByte(),
    dz: reader.readSignedByte(),
    heading: reader.readByte(),
    ...(boolean.read(reader) && { action: actionCodec.read(reader) }),
  }),
};
