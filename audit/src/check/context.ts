import type { AvatarLog } from "./avatar-log";
import type { FaultTimeline } from "./fault-timeline";
import type { Findings } from "./findings";
import type { History } from "./history";

/** What every rule reads, and where it reports. */
export interface Context {
  history: History;
  logs: Map<number, AvatarLog>;
  faults: FaultTimeline;
  findings: Findings;
  roundTripMs: number;
}
