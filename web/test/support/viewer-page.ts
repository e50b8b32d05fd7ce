import type { Page } from "playwright-core";
import type { AvatarState, EntityView } from "../../src/client/index.js";
import { recordView, type ViewRecord } from "./view-recorder.js";

/** A player at the viewer. It acts only through the keyboard and the page's controls. */
export class ViewerPage {
  constructor(
    readonly page: Page,
    readonly avatarId: number,
  ) {}

  async join(url: string): Promise<void> {
    await this.page.goto(url);
    await this.clickButton("Join the crowd");
    await this.page.locator("#status").getByText(`#${this.avatarId}`).waitFor();
  }

  async clickButton(name: string): Promise<void> {
    await this.page.getByRole("button", { name, exact: true }).click();
  }

  async selectAvatar(avatarId: number): Promise<void> {
    await this.page.getByLabel("Selected entity").fill(String(avatarId));
  }

  async sendGroupChat(text: string): Promise<void> {
    await this.page.getByLabel("Chat audience").selectOption("group");
    await this.page.getByLabel("Chat message").fill(text);
    await this.page.keyboard.press("Enter");
  }

  /** Walks along the x axis until the predicted position passes `targetX`. */
  async walkTo(targetX: number): Promise<void> {
    const direction = Math.sign(targetX - (await this.getState()).position.x);
    const key = direction > 0 ? "d" : "a";
    await this.page.keyboard.down(key);
    await this.page.waitForFunction(
      (goal) => (window.throngClient!.getPredictedPose()!.x - goal.targetX) * goal.direction >= 0,
      { targetX, direction },
      { polling: 50 },
    );
    await this.page.keyboard.up(key);
  }

  getState(): Promise<AvatarState> {
    return this.page.evaluate(() => window.throngClient!.getState()!);
  }

  findEntity(entityId = this.avatarId): Promise<EntityView | undefined> {
    return this.page.evaluate((id) => window.throngClient!.findEntity(id), entityId);
  }

  async startRecording(watchedIds: number[]): Promise<void> {
    await this.page.evaluate(`window.record = (${recordView})(window.throngClient, ${JSON.stringify(watchedIds)})`);
  }

  getRecord(): Promise<ViewRecord> {
    return this.page.evaluate("window.record");
  }
}
