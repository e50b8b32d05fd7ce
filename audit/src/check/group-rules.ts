/** P3 and P6: members that stand together share an owner, and voice reaches the members, and only them. */
import { getDistance } from "../protocol/messages";
import type { Observation } from "../record/replay";
import type { Context } from "./context";
import { describeSession, getOrCreate, getPercentile, isPresent, type Version } from "./history";

const SAMPLE_INTERVAL_MS = 250;
/** The promised 2 s, and two samples in a row with different owners. */
const TOGETHER_MS = 2500;
const TOGETHER_DISTANCE = 2900;
const VOICE_P99_MS = 150;
const LOST_VOICE_MS = 1000;
/** How long a change of roster may take to reach the other members. */
export const MEMBERSHIP_LAG_MS = 3000;

export function checkGroupOwners({ history, logs, faults, findings }: Context): void {
  const pairs = new Map<number, { leaderId: number; sinceMs: number; apartCount: number }>();
  for (let timeMs = 0; timeMs < history.durationMs; timeMs += SAMPLE_INTERVAL_MS) {
    const leaders = new Map<number, Version>();
    for (const avatarId of [...logs.keys()].sort((a, b) => a - b)) {
      const member = history.getEntity(avatarId).findVersionAt(timeMs);
      const isOnline = history.isOnline(avatarId, timeMs, timeMs);
      const leader = member?.groupId && isOnline ? getOrCreate(leaders, member.groupId, () => member) : undefined;
      if (!member || !leader || leader === member || getDistance(member, leader) > TOGETHER_DISTANCE) {
        pairs.delete(avatarId);
        continue;
      }
      if (pairs.get(avatarId)?.leaderId !== leader.id)
        pairs.set(avatarId, { leaderId: leader.id, sinceMs: timeMs, apartCount: 0 });
      const pair = pairs.get(avatarId)!;
      if (timeMs - pair.sinceMs < TOGETHER_MS || !faults.isSteady(timeMs - TOGETHER_MS, timeMs)) continue;
      findings.addEvidence("togetherSamples");
      // An avatar without inputs gets no new version, so its last one can name its region's previous leader.
      const hasSameOwner = member.ownerNodeId === leader.ownerNodeId || member.regionId === leader.regionId;
      pair.apartCount = hasSameOwner ? 0 : pair.apartCount + 1;
      if (pair.apartCount !== 2) continue;
      const owners = [leader, member].map(
        ({ id, version, regionId, ownerNodeId }) =>
          `avatar=${id} version=${version} region=${regionId} node=${ownerNodeId}`,
      );
      findings.reportDeadline(
        "P6",
        "group-has-two-owners",
        timeMs,
        `group=${member.groupId}, together for ${timeMs - pair.sinceMs} ms: ${owners.join(" and ")}`,
      );
    }
  }
}

export class VoiceRules {
  constructor(private readonly context: Context) {}

  observe(timeMs: number, index: number, observation: Observation): void {
    if (observation.type !== "received" || observation.message.type !== "Voice") return;
    const { history, faults, findings } = this.context;
    const { speakerId, sessionEpoch, sequence, frame } = observation.message;
    const listener = history.sessions.get(index)!;
    const sent = history.sessionsByAvatar
      .get(speakerId)
      ?.find(({ epoch }) => epoch === sessionEpoch)
      ?.sentVoice.get(sequence);
    const describe = () =>
      `${describeSession(listener)} got sequence=${sequence} of speaker=${speakerId} epoch=${sessionEpoch}`;
    if (sent?.frame !== frame) return findings.reportSafety("P3", "wrong-voice-frame", timeMs, describe());
    if (!sent.receivedMs.has(listener.avatarId)) sent.receivedMs.set(listener.avatarId, timeMs);
    const [startMs, endMs] = [sent.timeMs - MEMBERSHIP_LAG_MS, timeMs + MEMBERSHIP_LAG_MS];
    const getGroupIds = (id: number) =>
      new Set(
        history
          .getEntity(id)
          .getVersionsBetween(startMs, endMs)
          .map(({ groupId }) => groupId),
      );
    const listenerGroupIds = getGroupIds(listener.avatarId);
    if (
      ![...getGroupIds(speakerId)].some((groupId) => groupId && listenerGroupIds.has(groupId)) &&
      faults.isInService(startMs, endMs)
    ) {
      findings.reportSafety("P3", "voice-to-non-member", timeMs, describe());
    }
  }

  checkLatency(): void {
    const { history, faults, findings, roundTripMs } = this.context;
    const delays: number[] = [];
    const losses = new Map<string, number[]>();
    for (const speaker of history.sessions.values()) {
      for (const { timeMs, receivedMs } of speaker.sentVoice.values()) {
        const [startMs, endMs] = [timeMs - MEMBERSHIP_LAG_MS, timeMs + LOST_VOICE_MS];
        const groupId = history.getSteadyGroupId(speaker.avatarId, startMs, endMs);
        if (!groupId || !isPresent(speaker, startMs, endMs) || !faults.isSteady(timeMs, timeMs + VOICE_P99_MS))
          continue;
        for (const listener of history.sessions.values()) {
          if (listener.avatarId === speaker.avatarId || !isPresent(listener, startMs, endMs)) continue;
          if (history.getSteadyGroupId(listener.avatarId, startMs, endMs) !== groupId) continue;
          delays.push((receivedMs.get(listener.avatarId) ?? endMs) - timeMs);
          if (receivedMs.has(listener.avatarId)) continue;
          findings.addEvidence("lostVoiceFrames");
          getOrCreate(losses, `session=${speaker.index} to session=${listener.index}`, () => []).push(timeMs);
        }
      }
    }
    const p99Ms = getPercentile(delays, 0.99);
    findings.addEvidence("voiceFrames", delays.length);
    findings.recordMaximum("voiceP99Ms", p99Ms);
    if (p99Ms <= VOICE_P99_MS + roundTripMs) return;
    const worst = [...losses].sort((a, b) => b[1].length - a[1].length).slice(0, 5);
    const examples = worst.map(([pair, times]) => `${times.length} frames of ${pair} from ${Math.round(times[0])} ms`);
    findings.reportDeadline(
      "P3",
      "voice-p99",
      history.durationMs,
      `p99=${Math.round(p99Ms)} ms; lost: ${examples.join(", ")}`,
    );
  }
}
