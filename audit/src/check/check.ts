import type { Fault } from "../record/notes";
import type { Replay } from "../record/replay";
import { checkActions } from "./action-rules";
import { createAvatarLogs } from "./avatar-log";
import { checkGroupChats } from "./chat-rules";
import { checkCluster } from "./cluster-rules";
import type { Context } from "./context";
import { checkCustomRules } from "./custom-rules";
import { FaultTimeline } from "./fault-timeline";
import { checkFeed } from "./feed-rules";
import { Findings, type Report } from "./findings";
import { checkGroupOwners, VoiceRules } from "./group-rules";
import { HistoryBuilder } from "./history-builder";
import { checkInputs } from "./input-rules";
import { checkItems } from "./item-rules";
import { checkSessions } from "./session-rules";
import { ViewRules } from "./view-rules";

export interface CheckOptions {
  readExternalFaults(startUnixMs: number): Fault[];
  /** How far the recorded time of a fault may be from its real time. */
  faultUncertaintyMs: number;
  roundTripMs: number;
}

/** The first pass collects what all clients saw, and the second judges each client's view against it. */
export function checkRun(
  replay: Replay,
  { readExternalFaults, faultUncertaintyMs, roundTripMs }: CheckOptions,
): Report {
  const findings = new Findings();
  const builder = new HistoryBuilder(findings);
  replay((timeMs, session, observation) => builder.observe(timeMs, session, observation));
  builder.extendLongAbsences();
  findings.addEvidence("comparedUpdates", builder.comparisonCount);

  const { history } = builder;
  const faults = new FaultTimeline(
    history,
    readExternalFaults(history.getNotes("run")[0]?.startUnixMs ?? 0),
    faultUncertaintyMs,
  );
  const context: Context = { history, logs: createAvatarLogs(history, findings), faults, findings, roundTripMs };
  for (const check of [
    checkInputs,
    checkActions,
    checkGroupChats,
    checkItems,
    checkFeed,
    checkCustomRules,
    checkSessions,
    checkGroupOwners,
    checkCluster,
  ])
    check(context);

  const [views, voice] = [new ViewRules(context), new VoiceRules(context)];
  replay((timeMs, session, observation) => {
    views.observe(timeMs, session, observation);
    voice.observe(timeMs, session, observation);
  });
  views.checkTotals();
  voice.checkLatency();
  return findings.createReport();
}
