import { readFileSync } from "node:fs";
import { type Fault, FAULT_ACTIONS } from "../record/notes";
import { UsageError } from "../usage-error";

/** Reads the fault list of docs/load-testing.md, in which `atUnixSeconds` may replace `atSeconds`. */
export function readFaultFile(path: string, startUnixMs: number): Fault[] {
  const { faults } = JSON.parse(readFileSync(path, "utf8"));
  if (!Array.isArray(faults)) throw new UsageError(`${path}: faults must be an array`);
  return faults.map(({ action, nodeIds, failureDomains, atSeconds, atUnixSeconds, durationSeconds }, index) => {
    const startMs = atUnixSeconds === undefined ? atSeconds * 1000 : atUnixSeconds * 1000 - startUnixMs;
    const endMs = startMs + durationSeconds * 1000;
    if (!FAULT_ACTIONS.includes(action) || !Array.isArray(nodeIds) || !(endMs >= startMs)) {
      throw new UsageError(
        `${path}: faults[${index}] needs nodeIds, atSeconds or atUnixSeconds, durationSeconds, and an action among ${FAULT_ACTIONS}`,
      );
    }
    return { action, nodeIds, failureDomains, startMs, endMs };
  });
}
