import { setTimeout as sleep } from "node:timers/promises";
import { UsageError } from "../usage-error";
import { runAccessTrial } from "./access-trial";
import { runBlockTrial, runErasureTrial, runModerationTrial, runSpeechTrial } from "./command-trials";
import { runCueTrial } from "./cue-trial";
import { runObjectTrial } from "./object-trial";
import { runQueueTrial } from "./queue-trial";
import { Trial, type TrialSetting } from "./trial";

const TRIALS = {
  moderation: runModerationTrial,
  block: runBlockTrial,
  speech: runSpeechTrial,
  erasure: runErasureTrial,
  access: runAccessTrial,
  object: runObjectTrial,
  cue: runCueTrial,
  queue: runQueueTrial,
};
export type TrialName = keyof typeof TRIALS;

export function parseTrials(list: string | undefined): TrialName[] {
  const names = Object.keys(TRIALS) as TrialName[];
  if (list === "all") return names;
  return (list?.split(",") ?? []).map((name) => {
    if (name in TRIALS) return name as TrialName;
    throw new UsageError(`--trials entry=${name} must be one of ${names}`);
  });
}

/** Runs one round after another, each with new avatars, while `isRunning` holds. */
export async function repeatTrial(name: TrialName, setting: TrialSetting, isRunning: () => boolean): Promise<void> {
  while (isRunning()) {
    const trial = new Trial(name, setting);
    try {
      await TRIALS[name](trial);
      await trial.logOutActors();
      trial.expectEqual("completion", null, null);
    } catch (error) {
      trial.expectEqual("completion", null, `${error}`);
    } finally {
      trial.closeActors();
    }
    await sleep(1000);
  }
}
