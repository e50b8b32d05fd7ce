/** The faults and operations of a local run, named by `--plan` or drawn from the seed. */
import type { Random } from "../random";
import { DISK_ACTIONS, SERVER_ACTIONS } from "../record/notes";
import { UsageError } from "../usage-error";
import { GATEWAY_OPERATIONS, ONLINE_OPERATIONS, type Operation, OPERATIONS } from "./operations";

const NODE_ACTIONS = [...SERVER_ACTIONS, ...DISK_ACTIONS] as const;
const ZONE_ACTIONS = ["kill", "pause", "partition", "wipe"] as const;

export type LocalAction = (typeof NODE_ACTIONS)[number];
export interface ServerFault {
  action: LocalAction;
  target: "node" | "gateway" | "zone";
}
/** One fault for each of one or two servers, one for a zone, or SIGKILL for every server. */
export type PlannedFault = ServerFault[] | "all";
/** A fault, an operation, or an online operation and a fault during it. */
export interface PlanEntry {
  operation?: Operation;
  fault?: PlannedFault;
}

export function parsePlan(plan: string, hasGateways: boolean, hasZones: boolean, random: Random): PlanEntry[] {
  const faults = new Map<string, ServerFault>(NODE_ACTIONS.map((action) => [action, { action, target: "node" }]));
  if (hasGateways) for (const action of SERVER_ACTIONS) faults.set(`${action}:gateway`, { action, target: "gateway" });
  if (/^\d+$/.test(plan))
    return Array.from({ length: Number(plan) }, () => ({ fault: drawFault([...faults.values()], random) }));
  const operations = [...OPERATIONS, ...ONLINE_OPERATIONS, ...(hasGateways ? GATEWAY_OPERATIONS : [])];

  function parseFault(entry: string): PlannedFault {
    if (entry === "all") return entry;
    const zoneAction = ZONE_ACTIONS.find((action) => entry === `${action}:zone`);
    if (zoneAction && !hasZones) throw new UsageError(`--plan entry=${entry} needs --zones`);
    if (zoneAction) return [{ action: zoneAction, target: "zone" }];
    const names = entry.split("+");
    if (names.length <= 2 && names.every((name) => faults.has(name))) return names.map((name) => faults.get(name)!);
    throw new UsageError(
      !hasGateways && entry.includes(":gateway")
        ? `--plan entry=${entry} needs --gateways`
        : `--plan entry=${entry} must be one of all,${operations}, or one or two of ${[...faults.keys()]} joined by "+"`,
    );
  }

  return plan.split(",").map((entry) => {
    const operation = operations.find((name) => name === entry);
    if (operation) return { operation };
    const onlineOperation = ONLINE_OPERATIONS.find((name) => entry.startsWith(`${name}+`));
    return {
      operation: onlineOperation,
      fault: parseFault(onlineOperation ? entry.slice(onlineOperation.length + 1) : entry),
    };
  });
}

function drawFault(faults: ServerFault[], random: Random): PlannedFault {
  if (random.nextBoolean(0.12)) return "all";
  return Array.from({ length: random.nextBoolean(0.6) ? 2 : 1 }, () => random.pickElement(faults)!);
}
