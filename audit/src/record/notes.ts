/** What a record holds besides wire bytes. */
import type { AvatarState } from "../protocol/messages";

/** The faults that a local run can inject into any server, and those that need a node's disk. */
export const SERVER_ACTIONS = [
  "kill",
  "pause",
  "partition",
  "partitionOneWay",
  "cutLink",
  "slowCpu",
  "slowNetwork",
  "clockSkew",
  "restart",
] as const;
export const DISK_ACTIONS = ["wipe", "rollback"] as const;
export const FAULT_ACTIONS = [...SERVER_ACTIONS, ...DISK_ACTIONS, "powerCut", "drain"] as const;
export type FaultAction = (typeof FAULT_ACTIONS)[number];

export interface Fault {
  action: FaultAction;
  /** Nodes and dedicated gateways; for `cutLink`, both ends. */
  nodeIds: number[];
  /** If set, these count towards an outage instead of `nodeIds`. */
  failureDomains?: string[];
  /** If set, the servers are this whole zone, whose loss is one failure with longer deadlines. */
  zone?: string;
  startMs: number;
  endMs: number;
}

/** The part of `GET /api/status` that the audit uses. */
export interface NodeStatus {
  nodeId: number;
  ready: boolean;
  /** 0 for a dedicated gateway. */
  capacity: number;
  sessionCount: number;
  removable: boolean;
  load: number;
  maxNeighbourSkewMicros: number;
  shards: { shardId: number; avatarCount: number; healthyNodeIds: number[] }[];
  counters: Record<"splits" | "merges" | "tickOverruns" | "stateDivergences", number>;
}

export interface FeedEvent {
  id: string;
  order: number;
  type: string;
  moves?: { itemId: number; fromId: number; toId: number }[];
  [field: string]: unknown;
}

/** The feed is read during the run, again from its start in two partitions, and from a restored backup. */
export type FeedReaderName = "live" | "repeated" | "restored";

export type Note =
  | { type: "run"; seed: number; startUnixMs: number; warmupMs: number }
  | { type: "session"; avatarId: number; partyId: number; isFinal: boolean }
  | { type: "gateway"; nodeId: number; hasTicket?: boolean }
  | { type: "connectionClosed"; code: number; reason: string }
  | { type: "sessionEnded"; code: number; reason: string }
  /** The client stops reading, or drops its connections, on purpose. */
  | { type: "absence"; durationMs: number }
  /** The audit's own event loop was blocked for the preceding `durationMs`. */
  | { type: "stall"; durationMs: number }
  | { type: "probe"; name: string; expectedCode: number; actualCode: number }
  | { type: "grant"; avatarId: number; itemId: number; confirmed: boolean }
  | { type: "access"; name: string; expected: number | boolean; actual: number | boolean }
  /** With `sinceMs`, it concerns state that an outage after that time may cancel. */
  | {
      type: "expectation";
      trial: string;
      subject: string;
      avatarIds: number[];
      expected: unknown;
      actual: unknown;
      sinceMs?: number;
    }
  | { type: "trialWait"; trial: string; subject: string; startMs: number; endMs: number; limitMs: number }
  | {
      type: "feedPage";
      reader: FeedReaderName;
      isRestart: boolean;
      events: FeedEvent[];
      gaps: { shardId: number; lastSequence: number }[];
    }
  /** An online backup that started at `startMs` is complete. */
  | { type: "backup"; startMs: number }
  | { type: "restoredAvatar"; state: AvatarState }
  /** Later actions get this revision of the audit's rules. After a deployment, so may those since `startMs`. */
  | { type: "rules"; revision: number; startMs?: number }
  /** Every node has been stopped since `stoppedMs`, and its data directory has been restored from a backup. */
  | { type: "restore"; stoppedMs: number }
  | { type: "fault"; fault: Fault }
  | { type: "status"; status: NodeStatus }
  | { type: "clusterFailure"; detail: string }
  | { type: "end" };
