/** Who plays, and where. Everything derives from the seed, so runs with different seeds can share a world. */
import type { Position } from "../protocol/messages";
import type { Random } from "../random";

export interface Profile {
  avatarId: number;
  /** 0 for an avatar that logs in alone. */
  partyId: number;
  /** The party's members in ascending order, or the avatar alone. The first one leads. */
  memberIds: number[];
  /** Invited to the large party, which has fewer free seats than there are applicants. */
  isApplicant: boolean;
  isPerformer: boolean;
  isSlowReader: boolean;
  actionsPerSecond: number;
  home: Position;
  loginMs: number;
}

export interface Population {
  profiles: Profile[];
  /** Where the crowd surges to. */
  field: Position;
  largePartyId: number;
  firstAvatarId: number;
}

export const IDS_PER_SEED = 10_000;
const LARGE_PARTY_SIZE = 48;
const APPLICANT_COUNT = 4;
export const MIN_AVATAR_COUNT = 60;
const MAX_ACTIONS_PER_SECOND = 10;

export function createPopulation(seed: number, avatarCount: number, random: Random): Population {
  const createSite = () => ({
    x: random.nextInteger(300_000, 6_100_000),
    y: random.nextInteger(300_000, 6_100_000),
    z: 2000,
  });
  const field = createSite();
  // The first town is in the field's crowd summary; the others are usually in other top-level regions.
  const towns = [{ ...field, x: field.x + 30_000 }, createSite(), createSite()];
  const firstAvatarId = (seed + 1) * IDS_PER_SEED;
  const activityRanks = random.shuffleElements(Array.from({ length: avatarCount }, (_, index) => index + 1));
  const profiles: Profile[] = [];
  while (profiles.length < avatarCount) {
    const firstIndex = profiles.length;
    const isApplicant = firstIndex >= LARGE_PARTY_SIZE && firstIndex < LARGE_PARTY_SIZE + APPLICANT_COUNT;
    const drawnSize = isApplicant || random.nextBoolean(0.75) ? 1 : random.nextInteger(2, 7);
    const size = firstIndex === 0 ? LARGE_PARTY_SIZE : Math.min(drawnSize, avatarCount - firstIndex);
    const memberIds = Array.from({ length: size }, (_, index) => firstAvatarId + firstIndex + index);
    const home = firstIndex === 0 || isApplicant ? towns[0] : random.pickZipfElement(towns)!;
    const loginMs = random.nextInteger(0, 8000);
    for (const avatarId of memberIds) {
      const index = profiles.length;
      profiles.push({
        avatarId,
        memberIds,
        isApplicant,
        home,
        loginMs,
        partyId: size > 1 ? memberIds[0] : 0,
        isPerformer: index === avatarCount - 1,
        isSlowReader: index % 40 === 17,
        actionsPerSecond: 0.1 + MAX_ACTIONS_PER_SECOND / activityRanks[index],
      });
    }
  }
  return { profiles, field, largePartyId: firstAvatarId, firstAvatarId };
}
