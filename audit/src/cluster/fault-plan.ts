/** The faults and operations of a local run, named by `--plan` or drawn from the seed. */
import type { Random } from "../random";
import { DISK_ACTIONS, SERVER_ACTIONS } from "../record/notes";
import { UsageError } from "../usage-error";
import { GATEWAY_OPERATIONS, type Operation, OPERATIONS } from "./operations";

const NODE_ACTIONS = [...SERVER_ACTIONS, ...DISK_ACTIONS] as const;

export type LocalAction = (typeof NODE_ACTIONS)[number];
export interface ServerFault {
  action: LocalAction;
  target: "node" | "gateway";
}
/** One fault for each of one or two servers, or SIGKILL for every server. */
export type PlannedFault = ServerFault[] | "all";
export type PlanEntry = PlannedFault | Operation;

export function parsePlan(plan: string, hasGateways: boolean, random: Random): PlanEntry[] {
  const faults = new Map<string, ServerFault>(NODE_ACTIONS.map((action) => [action, { action, target: "node" }]));
  if (hasGateways) for (const action of SERVER_ACTIONS) faults.set(`${action}:gateway`, { action, target: "gateway" });
  if (/^\d+$/.test(plan)) return Array.from({ length: Number(plan) }, () => drawFault([...faults.values()], random));
  const singleEntries = ["all", ...OPERATIONS, ...(hasGateways ? GATEWAY_OPERATIONS : [])] as const;
  return plan.split(",").map((entry) => {
    const names = entry.split("+");
    if (names.length <= 2 && names.every((name) => faults.has(name))) return names.map((name) => faults.get(name)!);
    const singleEntry = singleEntries.find((name) => name === entry);
    if (singleEntry) return singleEntry;
    throw new UsageError(
      !hasGateways && entry.includes(":gateway")
        ? `--plan entry=${entry} needs --gateways`
        : `--plan entry=${entry} must be one of ${singleEntries}, or one or two of ${[...faults.keys()]} joined by "+"`,
    );
  });
}

function drawFault(faults: ServerFault[], random: Random): PlannedFault {
  if (random.nextBoolean(0.12)) return "all";
  return Array.from({ length: random.nextBoolean(0.6) ? 2 : 1 }, () => random.pickElement(faults)!);
}
