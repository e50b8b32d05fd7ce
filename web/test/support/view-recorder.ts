import type { EntityView, ThrongClient } from "../../src/client/index.js";

export interface ViewRecord {
  /** Skipped first-tier versions, resets and the end of the session. */
  gaps: string[];
  /** The value of each version of the watched avatars, by `id:version`. */
  values: Record<string, string>;
  /** Where the own avatar must be once its inputs so far are applied exactly once. */
  expectedX: number;
  expectedY: number;
  gatewayNodeIds: number[];
}

/** Records a client's view. It runs inside a page too, so it refers to nothing outside itself. */
export function recordView(client: ThrongClient, watchedIds: number[]): ViewRecord {
  const { x, y } = client.getPredictedPose()!;
  const record: ViewRecord = { gaps: [], values: {}, expectedX: x, expectedY: y, gatewayNodeIds: [] };
  const versions = new Map([...client.getEntities()].map((entity) => [entity.id, entity.version]));
  const sendInput = client.sendInput.bind(client);
  client.sendInput = (input) => {
    record.expectedX += input.dx;
    record.expectedY += input.dy;
    return sendInput(input);
  };
  client.addListener({
    // Without this method, a group chat would repeat its speaker's version in `onUpdate`.
    onGroupChat() {},
    onEnter(entity) {
      versions.set(entity.id, entity.version);
    },
    onTierChange(entity) {
      versions.set(entity.id, entity.version);
      if (watchedIds.includes(entity.id)) record.gaps.push(`id=${entity.id} changed to tier=${entity.tier}`);
    },
    onUpdate({ id, version, tier, x, y, heading, ownerNodeId, regionId }: EntityView) {
      if (tier === "FIRST" && version !== versions.get(id)! + 1)
        record.gaps.push(`id=${id} went from version=${versions.get(id)} to ${version}`);
      versions.set(id, version);
      if (watchedIds.includes(id)) record.values[`${id}:${version}`] = [x, y, heading, ownerNodeId, regionId].join();
    },
    onLeave(entity) {
      if (watchedIds.includes(entity.id)) record.gaps.push(`id=${entity.id} left the view`);
    },
    onViewReset() {
      record.gaps.push("view was reset");
    },
    onClosed(reason, detail) {
      record.gaps.push(`session ended with reason=${reason}: ${detail}`);
    },
    onGatewayChange(nodeId) {
      record.gatewayNodeIds.push(nodeId);
    },
  });
  return record;
}
