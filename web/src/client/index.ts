export { type AccessArea, constrainMove, isAreaClosed } from "./access.js";
export { login, type ThrongClient } from "./client.js";
export type { Socket } from "./connection.js";
export type { Cue } from "./cue-timer.js";
export type { Action, ActionStatus, AvatarState, EntityEvent, Input, Position, Roster, Trade } from "./game.js";
export {
  isSharedObject,
  MAX_AVATAR_ID,
  MAX_CHAT_BYTES,
  MAX_PIN_COUNT,
  MAX_STEP,
  TICK_MS,
  WORLD_HEIGHT,
  WORLD_SIZE,
} from "./limits.js";
export type { ClientListener } from "./listener.js";
export type { CloseReason } from "./messages.js";
export { getShortestTurn, type Pose } from "./motion.js";
export type { LoginOptions } from "./session.js";
export type { CrowdSummary, EntityView, Tier } from "./view.js";
