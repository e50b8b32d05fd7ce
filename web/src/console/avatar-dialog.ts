import type { AdminApi, AvatarCommand, AvatarDescription } from "../common/cluster-api.js";
import { bindSingleClick, formatCount, getElement } from "../common/dom.js";
import { AreaListing } from "./area-listing.js";
import { formatPosition, readField, readIdentifier, runRequest, showDetails } from "./dialog-parts.js";

/** Finds an avatar, and applies commands to the one that it shows. */
export class AvatarDialog {
  private readonly dialog = getElement<HTMLDialogElement>("avatar");
  private readonly controls = getElement<HTMLFieldSetElement>("avatar-controls");
  private avatar: AvatarDescription | undefined;
  /** The command whose outcome is unknown. Repeating it reuses its identifier, so that it applies once. */
  private unanswered: { key: string; requestId: string } | undefined;

  constructor(private readonly createApi: () => AdminApi) {
    const listing = new AreaListing("avatar", "online", (area, afterId) => createApi().listAvatars(area, afterId));
    bindSingleClick(getElement("open-avatar"), () => {
      this.dialog.showModal();
      listing.loadAreas(createApi());
    });
    bindSingleClick(getElement("avatar-erase"), () => {
      const avatarId = this.avatar?.avatarId;
      if (avatarId && confirm(`Erase avatar ${avatarId}? Its items and state are destroyed for ever.`))
        void this.sendCommand(avatarId, { type: "erase" });
    });
    bindSingleClick(
      getElement("avatar-grant"),
      () => this.avatar && this.showResult(this.grantItem(this.avatar.avatarId), "Done."),
    );
    bindSingleClick(getElement("avatar-close"), () => this.dialog.close());
    this.dialog.addEventListener("submit", (event) => {
      event.preventDefault();
      if (this.controls.disabled) return;
      this.showAvatar(undefined);
      void this.showResult(createApi().fetchAvatar(Number(readField("avatar-id").replace("#", ""))), "");
    });
    const commands: Record<string, (avatar: AvatarDescription) => AvatarCommand> = {
      "avatar-set-roles": () => ({ type: "setRoles", roles: readField("avatar-roles").match(/[^\s,]+/g) ?? [] }),
      "avatar-mute": ({ muted }) => ({ type: muted ? "unmute" : "mute" }),
      "avatar-kick": () => ({ type: "kick", reason: readField("avatar-reason") }),
      "avatar-ban": ({ banned }) => (banned ? { type: "unban" } : { type: "ban", reason: readField("avatar-reason") }),
      "avatar-ungroup": () => ({ type: "removeFromGroup" }),
      "avatar-revoke": () => ({ type: "revokeItem", itemId: Number(readField("avatar-item")) }),
    };
    for (const [id, createCommand] of Object.entries(commands))
      bindSingleClick(
        getElement(id),
        () => this.avatar && this.sendCommand(this.avatar.avatarId, createCommand(this.avatar)),
      );
  }

  private async sendCommand(avatarId: number, command: AvatarCommand): Promise<void> {
    const key = JSON.stringify([avatarId, command]);
    if (this.unanswered?.key !== key)
      this.unanswered = { key, requestId: crypto.getRandomValues(new Uint32Array(4)).join("-") };
    const answered = await this.showResult(
      this.createApi().sendCommand(avatarId, this.unanswered.requestId, command),
      "Done.",
    );
    if (answered) this.unanswered = undefined;
  }

  private async grantItem(avatarId: number): Promise<AvatarDescription> {
    await this.createApi().grantItem(avatarId, readIdentifier("avatar-item", "The item"));
    return this.createApi().fetchAvatar(avatarId);
  }

  /** Returns whether the outcome is known. */
  private showResult(request: Promise<AvatarDescription>, successText: string): Promise<boolean> {
    const showAnswer = async () => this.showAvatar(await request);
    return runRequest(getElement("avatar-message"), [this.controls], showAnswer, successText);
  }

  private showAvatar(avatar: AvatarDescription | undefined): void {
    this.avatar = avatar;
    this.controls.hidden = !avatar;
    if (!avatar) return;
    const states = [
      avatar.online ? "online" : "offline",
      avatar.muted && "muted",
      avatar.erased && "erased",
      avatar.banned && `banned: ${avatar.banReason}`,
    ];
    showDetails(getElement("avatar-details"), [
      [`#${avatar.avatarId}`, states.filter(Boolean).join(", ")],
      ["Position", formatPosition(avatar.position)],
      ["Group", String(avatar.groupId || "none")],
      ["Roles", avatar.roles.join(", ") || "none"],
      [`${formatCount(avatar.itemCount)} items`, avatar.itemIds.join(", ")],
    ]);
    getElement<HTMLInputElement>("avatar-roles").value = avatar.commandRoles.join(", ");
    getElement("avatar-mute").textContent = avatar.muted ? "Unmute" : "Mute";
    getElement("avatar-ban").textContent = avatar.banned ? "Unban" : "Ban";
  }
}
