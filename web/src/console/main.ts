import "./console.css";
import { AdminApi, getRoleName, type NodeDescriptor, UnauthorizedError } from "../common/cluster-api.js";
import { createElement, formatCount, getElement, getErrorMessage, updateChildren } from "../common/dom.js";
import { FragmentToken } from "../common/fragment-token.js";
import { type Shard, union } from "../common/regions.js";
import { AvatarDialog } from "./avatar-dialog.js";
import { ClusterModel, type NodeRow } from "./cluster-model.js";
import { WORLD_BOUNDS } from "./map-viewport.js";
import { renderMetricTiles } from "./metric-tiles.js";
import { createReplicaDots, NodePanel } from "./node-panel.js";
import { RegionMap } from "./region-map.js";
import { CueDialog } from "./cue-dialog.js";
import { FeedDialog } from "./feed-dialog.js";
import { ObjectDialog } from "./object-dialog.js";
import { SettingsDialog } from "./settings-dialog.js";
import { TimelinePanel } from "./timeline-panel.js";

const POLL_INTERVAL_MS = 1_000;
/** One more than the failure domains that may be down, which can include this page's own under another name. */
const OFFERED_NODE_COUNT = 3;

const storedToken = new FragmentToken("token");
const model = new ClusterModel();
const followButton = getElement("follow");
const map = new RegionMap(getElement("map"), {
  onSelect: selectShard,
  onFollowChange: (following) => (followButton.ariaPressed = String(following)),
});
const timeline = new TimelinePanel((bounds) => map.showBounds(bounds));
const nodePanel = new NodePanel(({ shards }) => showBusiestShard(shards), toggleDrain);
const settingsDialog = new SettingsDialog(createApi);
let selectedShardId: number | undefined;
let otherNodes: NodeDescriptor[] = [];

function createApi(): AdminApi {
  return new AdminApi(location.href, storedToken.load());
}

function showBusiestShard(shards: Shard[]): void {
  const busiest = shards.filter((shard) => shard.area.length > 0).sort((a, b) => b.avatarCount - a.avatarCount)[0];
  selectShard((busiest ?? shards[0])?.shardId);
  if (busiest) map.showBounds((busiest.occupied.length > 0 ? busiest.occupied : busiest.area).reduce(union));
}

function selectShard(shardId: number | undefined): void {
  selectedShardId = shardId;
  map.update(model.shards, shardId);
  const shard = model.shards.find((candidate) => candidate.shardId === shardId);
  getElement("details").hidden = !shard;
  if (shard) updateChildren(getElement("details"), createDetails(shard));
}

function createDetails(shard: Shard): HTMLElement[] {
  const avatarCounts = shard.leaves.map((leaf) => leaf.avatarCount).sort((left, right) => right - left);
  const fields: [string, string | HTMLElement][] = [
    [shard.home ? "Home shard" : shard.area.length > 0 ? "Region" : "Idle region", String(shard.shardId)],
    ["Leader", shard.unavailable ? "none that can commit" : `node ${shard.leaderNodeId}`],
    ["Avatars by leaf", avatarCounts.map((count) => formatCount(count)).join(" · ") || "no leaf"],
    ["Avatars", `${formatCount(shard.avatarCount)} (${shard.density.toPrecision(2)} per m²)`],
    ["Objects", shard.unavailable ? "unknown" : formatCount(shard.objectCount)],
    ["Replicas", createElement("span", "", createReplicaDots(shard), ` ${shard.memberNodeIds.join(", ")}`)],
  ];
  return fields.flatMap(([name, value]) => [createElement("dt", "muted", name), createElement("dd", "", value)]);
}

function renderOutage(): void {
  const outages = model.listOutages();
  Object.assign(getElement("outage"), { hidden: outages.length === 0, textContent: outages.join(". ") });
  const problems = model.redundancyProblems;
  Object.assign(getElement("redundancy"), {
    hidden: problems.length === 0,
    textContent: `Redundancy: ${problems.join("; ")}`,
  });
}

function showConnection(className: string, text: string): void {
  Object.assign(getElement("connection"), { className, textContent: text });
}

/** Links to the consoles of other nodes, for when this page's node has failed. */
function offerOtherNodes(adminToken: string): void {
  const nodesByDomain = new Map<string, NodeDescriptor>();
  for (const node of otherNodes)
    if (!nodesByDomain.has(node.failureDomain)) nodesByDomain.set(node.failureDomain, node);
  for (const node of [...nodesByDomain.values()].slice(0, OFFERED_NODE_COUNT)) {
    const link = createElement("a", "", `Continue on node ${node.nodeId}`);
    link.href = `${node.adminAddress}/console.html#token=${adminToken}`;
    getElement("connection").append(" ", link);
  }
}

async function pollCluster(): Promise<void> {
  const adminToken = storedToken.load();
  try {
    const report = await createApi().fetchRotatingReport();
    model.update(report);
    otherNodes = report.nodes.map(({ world }) => world.node).filter((node) => node.adminAddress !== location.origin);
    if (report.pendingServerCount > 0) showConnection("warning", `● reading ${report.pendingServerCount} more servers`);
    else showConnection("healthy", "● live");
    renderMetricTiles(getElement("tiles"), model);
    renderOutage();
    nodePanel.update([...model.nodes, ...model.gateways]);
    timeline.update(model.events);
    settingsDialog.updateProgress(model.nodes);
    selectShard(selectedShardId);
  } catch (error) {
    if (error instanceof UnauthorizedError) {
      getElement("login").hidden = false;
      getElement("login-error").textContent = adminToken && error.message;
      getElement<HTMLInputElement>("admin-token").value = "";
      return;
    }
    showConnection("critical", `○ data is out of date: ${getErrorMessage(error)}`);
    offerOtherNodes(adminToken);
  }
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

async function toggleDrain({ node, draining }: NodeRow): Promise<void> {
  // The rows are sorted again with each report, so the question names the one that was hit.
  if (!confirm(`${draining ? "Undrain" : "Drain"} ${getRoleName(node)} ${node.nodeId}?`)) return;
  await createApi()
    .setDraining(node.nodeId, !draining)
    .catch((error: unknown) => alert(getErrorMessage(error)));
}

async function openViewer(): Promise<void> {
  try {
    const { token } = await createApi().createLoginToken(0);
    // Without noopener, the new tab would get a copy of this tab's session storage, with the admin token.
    open(`./#login=${token}`, "_blank", "noopener");
  } catch (error) {
    showConnection("critical", `○ no login token was issued: ${getErrorMessage(error)}`);
  }
}

getElement("outage").addEventListener("click", () =>
  showBusiestShard(model.shards.filter((shard) => shard.unavailable)),
);
new AvatarDialog(createApi);
new ObjectDialog(createApi);
new CueDialog(createApi);
new FeedDialog(createApi);
getElement("open-viewer").addEventListener("click", openViewer);
followButton.addEventListener("click", () => map.setFollowing(followButton.ariaPressed !== "true"));
getElement("show-world").addEventListener("click", () => map.showBounds(WORLD_BOUNDS));
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  storedToken.store(getElement<HTMLInputElement>("admin-token").value);
  getElement("login").hidden = true;
  void pollCluster();
});
void pollCluster();
