/** The limits of the game. Distances are centimetres. */

export const TICK_MS = 50;
export const WORLD_SIZE = 6_400_000;
export const WORLD_HEIGHT = 30_000;
/** The longest displacement of one input. */
export const MAX_STEP = 125;
export const MAX_PUSH = 200;
export const MAX_UNRESOLVED_ACTIONS = 64;
export const MAX_CHAT_BYTES = 256;
export const MAX_CUSTOM_BYTES = 256;
export const MAX_UNACKNOWLEDGED_INPUTS = 4_096;
export const MAX_INPUTS_PER_MESSAGE = 128;
export const MAX_VOICE_BYTES = 512;
export const MAX_PIN_COUNT = 64;
export const MAX_AVATAR_ID = 2 ** 40 - 1;

export function isSharedObject(entityId: number): boolean {
  return entityId >= 4e12 && entityId < 5e12;
}

/** Throws a RangeError unless `value` is an integer in `min..max`. */
export function requireRange(name: string, value: number, min: number, max: number): void {
  if (!Number.isInteger(value) || value < min || value > max) {
    throw new RangeError(`${name}=${value} must be an integer in ${min}..${max}`);
  }
}
