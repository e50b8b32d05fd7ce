import type { EntityView, ThrongClient } from "../client/index.js";
import type { MapRegion } from "../common/cluster-api.js";
import { createElement, formatCount, getElement, updateChildren } from "../common/dom.js";
import { AreaLayer } from "./area-layer.js";
import { AreaNotices } from "./area-notices.js";
import { ChatPanel } from "./chat-panel.js";
import { CrowdLayer } from "./crowd-layer.js";
import { CueLayer } from "./cue-layer.js";
import { EntityLayer } from "./entity-layer.js";
import { GroupVoice } from "./group-voice.js";
import { bindKeyboardFocus } from "./keyboard-focus.js";
import { LabelLayer } from "./label-layer.js";
import type { MapSource } from "./map-source.js";
import { appendLog } from "./message-log.js";
import { Player } from "./player.js";
import { ACTION_NAMES } from "./player-text.js";
import { RegionLayer } from "./region-layer.js";
import { SocialPanel } from "./social-panel.js";
import type { Stage } from "./stage.js";
import { reportSeparatedMembers } from "./teleport-notices.js";

const PANEL_INTERVAL_MS = 200;
const OVERLAY_INTERVAL_MS = 1_000;
const PICK_RADIUS_PIXELS = 36;
const MAX_TAP_TRAVEL_PIXELS = 8;
const CHEER_EMOTE_ID = 1;

/** Connects one session, which has logged in, to the scene and the panels. */
export class Viewer {
  private readonly canvas = getElement<HTMLCanvasElement>("scene");
  private readonly entityLayer: EntityLayer;
  private readonly crowdLayer: CrowdLayer;
  private readonly regionLayer: RegionLayer;
  private readonly labelLayer: LabelLayer;
  private readonly areaLayer: AreaLayer;
  private readonly areaNotices = new AreaNotices();
  private readonly cueLayer = new CueLayer();
  private readonly player: Player;
  private readonly panel: SocialPanel;
  private readonly voice: GroupVoice;
  private overlayVisible = false;
  private regions: MapRegion[] = [];

  constructor(
    private readonly client: ThrongClient,
    private readonly stage: Stage,
    private readonly mapSource: MapSource,
    private gatewayNodeId: number,
  ) {
    this.entityLayer = new EntityLayer(stage);
    this.crowdLayer = new CrowdLayer(stage);
    this.regionLayer = new RegionLayer(stage);
    this.areaLayer = new AreaLayer(stage);
    this.voice = new GroupVoice(client);
    this.labelLayer = new LabelLayer(stage, getElement("labels"), (avatarId) => this.voice.isSpeaking(avatarId));
    this.player = new Player(client, () => this.stage.yaw);
    this.panel = new SocialPanel(client, this.player);
    new ChatPanel(client, this.player);
    reportSeparatedMembers(client, this.player);
    client.addListener({
      onGatewayChange: (nodeId) => (this.gatewayNodeId = nodeId),
      onViewReset: () => appendLog("warning", "The view was reset: some updates were missed."),
      onCrowdSummary: (summary) => {
        const state = client.getState();
        if (state) this.crowdLayer.setSummary(summary, client.getEntities(), state.position);
      },
      onUpdate: (entity, events) => {
        for (const event of events) {
          if (event.type === "MuteChanged")
            appendLog(
              "warning",
              event.muted ? "An operator has muted your chat and voice." : "You are no longer muted.",
            );
          if (event.type === "Emoted") this.entityLayer.playEmote(entity, performance.now());
          if (event.type === "Chatted") this.labelLayer.showSpeech(entity, event.text, performance.now());
        }
      },
    });
    this.bindControls();
    setInterval(() => this.renderPanels(), PANEL_INTERVAL_MS);
    void this.pollOverlay();
    this.renderFrame();
  }

  private bindControls(): void {
    const bindButton = (id: string, keyCode: string, onClick: (button: HTMLElement) => unknown) => {
      const button = getElement(id);
      button.addEventListener("click", () => onClick(button));
      addEventListener("keydown", (event) => {
        const modified = event.repeat || event.ctrlKey || event.metaKey || event.altKey;
        if (event.code === keyCode && !modified && !(event.target instanceof HTMLInputElement)) button.click();
      });
    };
    bindButton(
      "dance",
      "KeyF",
      (button) => (button.ariaPressed = String((this.player.dancing = !this.player.dancing))),
    );
    bindButton(
      "overlay",
      "KeyO",
      (button) => (button.ariaPressed = String((this.overlayVisible = !this.overlayVisible))),
    );
    bindButton("cheer", "KeyE", () => this.player.performAction({ type: "Emote", emoteId: CHEER_EMOTE_ID }));
    bindButton("talk", "KeyV", () => this.voice.toggleMicrophone());
    bindButton("teleport", "KeyT", () => this.teleportToCrowd());
    bindKeyboardFocus(getElement("chat-text"));
    let pressX = 0;
    let pressY = 0;
    this.canvas.addEventListener("pointerdown", (event) => ([pressX, pressY] = [event.offsetX, event.offsetY]));
    this.canvas.addEventListener("click", ({ offsetX, offsetY }) => {
      if (Math.hypot(offsetX - pressX, offsetY - pressY) < MAX_TAP_TRAVEL_PIXELS)
        this.panel.setTargetId(this.pickEntity(offsetX, offsetY)?.id);
    });
  }

  private async teleportToCrowd(): Promise<void> {
    const destination = await this.mapSource.fetchCrowdPosition();
    await this.player.performAction({
      type: "Teleport",
      destination,
      withGroup: this.client.getState()?.roster.groupId !== 0,
    });
  }

  private async pollOverlay(): Promise<void> {
    if (this.overlayVisible) this.regions = await this.mapSource.refreshRegions();
    setTimeout(() => this.pollOverlay(), OVERLAY_INTERVAL_MS);
  }

  private findOwnAvatar(): EntityView | undefined {
    return this.client.findEntity(this.client.getState()?.avatarId ?? 0);
  }

  private pickEntity(pixelX: number, pixelY: number): EntityView | undefined {
    const ownAvatar = this.findOwnAvatar();
    let nearest: EntityView | undefined;
    let nearestPixels = PICK_RADIUS_PIXELS;
    for (const entity of this.client.getEntities()) {
      const pixel = this.stage.toScreen(this.client.getPose(entity), entity.itemId === 0 ? 1.1 : 0.35);
      const distancePixels = pixel ? Math.hypot(pixel.x - pixelX, pixel.y - pixelY) : Infinity;
      if (entity !== ownAvatar && distancePixels < nearestPixels) [nearest, nearestPixels] = [entity, distancePixels];
    }
    return nearest;
  }

  private renderFrame(): void {
    requestAnimationFrame(() => this.renderFrame());
    const ownAvatar = this.findOwnAvatar();
    if (!ownAvatar) return;
    const nowMs = performance.now();
    const origin = this.client.getPose(ownAvatar);
    const highlights = { ownAvatar, targetId: this.panel.getTargetId(), colorByOwner: this.overlayVisible };
    this.stage.setOrigin(origin);
    this.entityLayer.update(this.client, highlights, nowMs);
    this.labelLayer.update(this.client, highlights, nowMs);
    this.regionLayer.update(this.overlayVisible ? this.regions : [], origin);
    this.areaLayer.update(this.client.getAccessAreas(), this.client.getState()!.roles, origin);
    this.crowdLayer.update();
    this.cueLayer.update(this.client);
    this.stage.render();
  }

  private renderConnection(): void {
    const names = this.player.listWaitingActions().map(({ type }) => ACTION_NAMES[type]);
    const text = `Connection lost. Reconnecting…${names.length > 0 ? ` Waiting to be sent: ${names.join(", ")}` : ""}`;
    const banner = getElement("connection");
    banner.hidden = !this.player.isOffline();
    // A screen reader announces each assignment.
    if (banner.textContent !== text) banner.textContent = text;
  }

  private renderPanels(): void {
    this.renderConnection();
    this.panel.render();
    this.areaNotices.update(this.client);
    const own = this.findOwnAvatar();
    if (!own) return;
    const entities = [...this.client.getEntities()];
    const formatMatchCount = (matches: (entity: EntityView) => boolean) => formatCount(entities.filter(matches).length);
    const fields = [
      ["Avatar", `#${own.id}`],
      ["Position", `${formatCount(own.x / 100)} / ${formatCount(own.y / 100)} m`],
      ["Roles", this.client.getState()!.roles.join(", ") || "none"],
      ["Owner", `node ${own.ownerNodeId}, region ${own.regionId}`],
      ["Gateway", `node ${this.gatewayNodeId}`],
      ["Every version", formatMatchCount((entity) => entity.tier === "FIRST")],
      ["At 2 Hz", formatMatchCount((entity) => entity.tier === "SECOND")],
      ["In summary", formatCount(this.crowdLayer.avatarCount)],
      ["Stale", formatMatchCount((entity) => entity.stale)],
    ] as const;
    updateChildren(
      getElement("status"),
      fields.flatMap(([name, value]) => [createElement("dt", "muted", name), createElement("dd", "", value)]),
    );
  }
}
