/** Which failures an avatar depends on. */
import type { Fault } from "../record/notes";
import type { Context } from "./context";
import { getFailoverEndMs, RECOVERY_MS } from "./fault-timeline";
import type { SessionHistory } from "./history";

/** Returns the failure under whose recovery a wait of the session counts. */
export function findHit(context: Context, session: SessionHistory, startMs: number, endMs: number): Fault | undefined {
  return context.faults.failures.findLast(
    (failure) =>
      failure.startMs <= endMs &&
      (isHitInFailover(context, failure, session, startMs, endMs) ||
        hasConnectedToIsolatedGateway(failure, session, startMs, endMs)),
  );
}

export function getGatewayIds({ gateways }: SessionHistory, startMs: number, endMs: number): number[] {
  return gateways
    .filter(({ timeMs }, index) => timeMs <= endMs && (gateways[index + 1]?.timeMs ?? Infinity) >= startMs)
    .map(({ nodeId }) => nodeId);
}

/** A client that leaves a surviving gateway for a failed one is still a client of a surviving gateway. */
export function isClientOfFailedGateway(
  { faults }: Context,
  failure: Fault,
  session: SessionHistory,
  startMs: number,
  endMs: number,
): boolean {
  const latestStartMs = failure.startMs + 2 * faults.uncertaintyMs;
  return (
    getGatewayIds(session, failure.startMs, latestStartMs).some((id) => failure.nodeIds.includes(id)) ||
    hasConnectedToIsolatedGateway(failure, session, startMs, endMs)
  );
}

function isHitInFailover(
  { history, faults }: Context,
  failure: Fault,
  session: SessionHistory,
  startMs: number,
  endMs: number,
): boolean {
  if (startMs > getFailoverEndMs(failure, faults.uncertaintyMs)) return false;
  const sinceMs = Math.min(startMs, failure.startMs);
  if (getGatewayIds(session, sinceMs, endMs).some((id) => failure.nodeIds.includes(id))) return true;
  const nodeIds = faults.getFailedNodeIds(failure);
  const versions = history.getEntity(session.avatarId).getVersionsBetween(sinceMs, endMs);
  // Clients cannot see who led an empty region, so any node's failover during a handoff counts as a hit.
  return (
    nodeIds.length > 0 &&
    versions.some(({ ownerNodeId, regionId }) => nodeIds.includes(ownerNodeId) || regionId !== versions[0].regionId)
  );
}

/** A client that logs in or returns from an absence cannot know that the gateway which accepts it is partitioned. */
function hasConnectedToIsolatedGateway(
  failure: Fault,
  session: SessionHistory,
  startMs: number,
  endMs: number,
): boolean {
  return (
    failure.action.startsWith("partition") &&
    [session.openedMs, ...session.absences.map((absence) => absence.startMs)]
      .flatMap((sinceMs) => session.gateways.find(({ timeMs }) => timeMs >= sinceMs) ?? [])
      .some(
        ({ timeMs, nodeId }) =>
          failure.nodeIds.includes(nodeId) &&
          timeMs >= Math.max(failure.startMs, startMs - RECOVERY_MS) &&
          timeMs <= Math.min(failure.endMs, endMs),
      )
  );
}
