/** The protocol's codes, in words for a player. */

import type { Action, ActionStatus, CloseReason } from "../client/index.js";

export const ACTION_NAMES: Record<Action["type"], string> = {
  Emote: "Cheer",
  Chat: "Chat",
  Teleport: "Teleport",
  Push: "Push",
  OfferTrade: "Trade",
  AcceptTrade: "Accept",
  DeclineTrade: "Decline",
  CancelTrade: "Cancel",
  Drop: "Drop",
  Pickup: "Pick up",
  CreateGroup: "New group",
  InviteToGroup: "Invite",
  JoinGroup: "Join group",
  LeaveGroup: "Leave group",
  Logout: "Log out",
  UseObject: "Use",
  Block: "Block",
  Custom: "Action",
};

export const STATUS_TEXTS: Record<ActionStatus, string> = {
  OK: "done",
  PENDING: "waiting",
  REFUSED: "the destination is full",
  NOT_FOUND: "that is no longer here",
  OUT_OF_REACH: "too far away",
  ITEM_NOT_OWNED: "you do not have that item",
  WRONG_ITEM: "the offer asks for another item",
  INVENTORY_FULL: "you cannot carry more",
  BUSY: "try again in a moment",
  DECLINED: "declined",
  CANCELLED: "cancelled",
  EXPIRED: "expired",
  GROUP_FULL: "the group is full",
  NOT_IN_GROUP: "you are not in a group",
  ALREADY_IN_GROUP: "you are in a group already",
  NOT_INVITED: "the invitation is no longer valid",
  REJECTED_BY_RULES: "the game does not allow that",
  FORBIDDEN: "not allowed",
  RATE_LIMITED: "you are sending too fast",
};

export const CLOSE_TEXTS: Record<CloseReason, string> = {
  LOGGED_OUT: "You have logged out.",
  REFUSED: "There is no room for you now. Try again in a moment.",
  FENCED: "Your avatar has joined in another tab or on another device.",
  EXPIRED: "You were away for too long.",
  UNAUTHORIZED: "Wrong token: it has expired, or is not a login token.",
  PROTOCOL_ERROR: "This page and the server did not understand each other.",
  UNSUPPORTED_VERSION: "This page is older or newer than the server.",
  RATE_LIMITED: "This page sent too much.",
  KICKED: "An operator has removed you.",
  BANNED: "You are banned.",
  CLOSED_BY_APPLICATION: "The page has closed the connection.",
};
