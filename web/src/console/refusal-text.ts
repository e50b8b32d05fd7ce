import type { Refusal } from "../common/cluster-api.js";

const KIND_TEXTS: Record<Refusal["kind"], string> = {
  LOGIN: "login",
  QUEUED_LOGIN: "queued login",
  TELEPORT: "teleport",
};

const REASON_TEXTS: Record<Refusal["reason"], string> = {
  GATEWAYS_FULL: "The gateways are full; add gateways",
  NODES_FULL: "The nodes are full; add nodes",
  HOTSPOT_FULL: "The nodes are too full for this hotspot; add nodes",
  QUEUE: "Earlier logins wait in the queue",
  NO_NODE: "No single node had room for the group in time",
};

/** In centimetres, around the refused position. */
const SHOWN_RADIUS = 25_000;

/** Returns what was refused, where and why. */
export function describeRefusal({
  kind,
  reason,
  position: { x, y },
  seatCount,
  clusterLoad,
  clusterCapacity,
}: Refusal) {
  return {
    summary: `${KIND_TEXTS[kind]} of ${seatCount}`,
    reason: `At (${Math.round(x / 100)}, ${Math.round(y / 100)}) m. ${REASON_TEXTS[reason]}. clusterLoad=${clusterLoad} clusterCapacity=${clusterCapacity}`,
    bounds: { minX: x - SHOWN_RADIUS, minY: y - SHOWN_RADIUS, maxX: x + SHOWN_RADIUS, maxY: y + SHOWN_RADIUS },
  };
}
