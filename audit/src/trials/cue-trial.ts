/** The cues of docs/cues.md. */
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { Actor } from "./actor";
import type { Trial } from "./trial";

const MAX_CLOCK_DIFFERENCE_MS = 50;
const DELAY_MS = 3000;
/** Within this round trip, the two directions of a path cannot differ by more than the manual allows. */
const MAX_CLOCK_ROUND_TRIP_MS = 40;
const CLOCK_REQUEST_INTERVAL_MS = 100;

export async function runCueTrial(trial: Trial): Promise<void> {
  const { api, field, remoteSite } = trial.setting;
  const actors = await Promise.all([field, field, remoteSite].map((site) => trial.addActor(site)));
  const request = { requestId: randomUUID(), name: "trial", text: "<b>é</b>", delayMs: DELAY_MS, durationMs: 600_000 };
  const sinceMs = trial.getTimeMs();
  const cue = await api.callForBody("POST", "/api/cues", request);
  const startMs = trial.getTimeMs();
  const findCue = ({ session }: Actor) => session.cues.find(({ id }) => id === cue.id);
  // A restart of the whole cluster cancels the cue and forgets its request, so no expectation holds across an outage.
  const isStored = async () => (await api.callForBody("GET", "/api/cues")).cues.some(({ id }: any) => id === cue.id);
  const waitForCue = (actor: Actor) =>
    actor.waitUntil(
      "the cue",
      async () => !!findCue(actor) || (trial.getTimeMs() - startMs >= DELAY_MS && !(await isStored())),
    );
  await Promise.all(actors.map(waitForCue));
  for (const { session } of actors)
    trial.expectWithin("cue arrives before its start", DELAY_MS, startMs, session.cueArrivalsMs.get(cue.id));
  actors.push(await trial.addActor(field));
  await waitForCue(actors.at(-1)!);

  await Promise.all(actors.map(measureClock));
  const offsetsMs = actors.map(({ session }) => session.clusterClock.offsetMs);
  trial.expectEqual(
    `clocks agree at offsetsMs=${offsetsMs}`,
    true,
    Math.max(...offsetsMs) - Math.min(...offsetsMs) <= MAX_CLOCK_DIFFERENCE_MS,
    sinceMs,
  );
  const shownCues = actors.map(findCue);
  const repetition = await api.callForBody("POST", "/api/cues", request);
  trial.expectEqual("repeated cue", cue, repetition, sinceMs);
  for (const shown of shownCues)
    trial.expectEqual(
      "delivered cue",
      [request.text, cue.startTimeMs, cue.endTimeMs],
      [shown?.text, shown?.startTimeMs, shown?.endTimeMs],
      sinceMs,
    );
  await api.callRoute("POST", `/api/cues/${repetition.id}/cancel`, {});
  for (const actor of actors)
    await actor.waitUntil("the cancellation", () => findCue(actor)?.endTimeMs !== cue.endTimeMs);
}

function measureClock(actor: Actor): Promise<void> {
  return actor.waitUntil("the cluster's time", async () => {
    actor.session.requestClock();
    await sleep(CLOCK_REQUEST_INTERVAL_MS);
    return actor.session.clusterClock.roundTripMs <= MAX_CLOCK_ROUND_TRIP_MS;
  });
}
