import type { EntityView, Position, ThrongClient } from "../client/index.js";
import type { MapRegion } from "../common/cluster-api.js";
import { createElement, formatCount, getElement, getErrorMessage, updateChildren } from "../common/dom.js";
import { CrowdLayer } from "./crowd-layer.js";
import { EntityLayer } from "./entity-layer.js";
import { bindKeyboardFocus } from "./keyboard-focus.js";
import { LabelLayer } from "./label-layer.js";
import { Player } from "./player.js";
import { RegionLayer } from "./region-layer.js";
import { SocialPanel } from "./social-panel.js";
import { Stage } from "./stage.js";

const PANEL_INTERVAL_MS = 200;
const OVERLAY_INTERVAL_MS = 1_000;
const PICK_RADIUS_PIXELS = 36;
const CHEER_EMOTE_ID = 1;

/** What the viewer knows of the world beyond its own view. */
export interface MapSource {
  fetchRegions(): Promise<MapRegion[]>;
  findCrowdPosition(): Promise<Position>;
}

/** Connects one session to the scene and the panels. */
export class Viewer {
  private readonly canvas = getElement<HTMLCanvasElement>("scene");
  private readonly stage = new Stage(this.canvas);
  private readonly entityLayer = new EntityLayer(this.stage);
  private readonly crowdLayer = new CrowdLayer(this.stage);
  private readonly regionLayer = new RegionLayer(this.stage);
  private readonly labelLayer = new LabelLayer(this.stage, getElement("labels"));
  private readonly player: Player;
  private readonly panel: SocialPanel;
  private overlayVisible = false;
  private regions: MapRegion[] = [];
  private gatewayNodeId = 0;

  constructor(
    private readonly client: ThrongClient,
    private readonly mapSource: MapSource,
  ) {
    this.player = new Player(client, () => this.stage.yaw);
    this.panel = new SocialPanel(client, this.player);
    client.addListener({
      onGatewayChange: (nodeId) => (this.gatewayNodeId = nodeId),
      onViewReset: () => this.panel.appendLog("warning", "The view was reset: some updates were missed."),
      onCrowdSummary: (summary) => {
        const state = client.getState();
        if (state) this.crowdLayer.setSummary(summary, client.getEntities(), state.position);
      },
      onUpdate: (entity, events) => {
        for (const event of events) {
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
    bindButton("cheer", "KeyE", () => this.panel.perform({ type: "Emote", emoteId: CHEER_EMOTE_ID }));
    bindButton("teleport", "KeyT", () => this.teleportToCrowd());
    bindKeyboardFocus(getElement("chat-text"));
    let pressX = 0;
    let pressY = 0;
    this.canvas.addEventListener("pointerdown", (event) => ([pressX, pressY] = [event.offsetX, event.offsetY]));
    this.canvas.addEventListener("click", ({ offsetX, offsetY }) => {
      if (Math.hypot(offsetX - pressX, offsetY - pressY) < 4)
        this.panel.setTargetId(this.pickEntity(offsetX, offsetY)?.id);
    });
  }

  private async teleportToCrowd(): Promise<void> {
    try {
      const destination = await this.mapSource.findCrowdPosition();
      await this.panel.perform({
        type: "Teleport",
        destination,
        withGroup: this.client.getState()?.roster.groupId !== 0,
      });
    } catch (error) {
      this.panel.appendLog("critical", `Teleport: ${getErrorMessage(error)}`);
    }
  }

  private async pollOverlay(): Promise<void> {
    // An unavailable map draws no borders; avatars keep their owner colours, which come from the view.
    if (this.overlayVisible) this.regions = await this.mapSource.fetchRegions().catch(() => []);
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
    this.crowdLayer.update();
    this.stage.render();
  }

  private renderPanels(): void {
    this.panel.render();
    const own = this.findOwnAvatar();
    if (!own) return;
    const entities = [...this.client.getEntities()];
    const formatMatchCount = (matches: (entity: EntityView) => boolean) => formatCount(entities.filter(matches).length);
    const fields = [
      ["Avatar", `#${own.id}`],
      ["Position", `${formatCount(own.x / 100)} / ${formatCount(own.y / 100)} m`],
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
