import type { ActionStatus, AvatarState, EntityEvent } from "./game.js";
import type { AccessArea } from "./access.js";

import type { Cue } from "./cue-timer.js";
import type { CloseReason } from "./messages.js";
import type { EntityView, ViewListener } from "./view.js";

/** Receives a session's events. */
export interface ClientListener extends ViewListener {
  onLoginPending?(): void;
  /**
   * Reports the position in the queue, from 1. Before `onLoggedIn` it is the login's, which completes by itself.
   * Afterwards it answers `setWaitingForTeleport`, and 0 means that the teleport should be sent again now.
   */
  onQueuePosition?(position: number): void;
  /** Reports, up to four times a second, that the gateway is overloaded. Second tiers and summaries may then slow. */
  onGatewayLate?(): void;
  /** Reports the login. The first input has sequence number `state.lastInputSequence + 1`. */
  onLoggedIn?(state: AvatarState): void;
  /** Reports the own avatar's state after `onViewReset`. */
  onStateReset?(state: AvatarState): void;
  /** Reports an action's final status exactly once, also across a reset, and before it at most one `PENDING`. */
  onActionResult?(sequence: number, status: ActionStatus): void;
  /**
   * Reports a chat to the avatar's group, its own ones too. All members get them in the same order, also across a reset.
   * A listener without this method gets the chat in `onUpdate`, with the version that the speaker already has.
   * A `speaker` that is not in the view, as after its logout, has version 0 and no position.
   */
  onGroupChat?(speaker: EntityView, chat: EntityEvent & { type: "Chatted" }): void;
  /** Reports that chats to the group may have been missed, for example in an absence of over 30 s. */
  onGroupChatGap?(groupId: number): void;
  /** Reports the access areas when they arrive, about with the login, and after each change. */
  onAccessAreas?(areas: readonly AccessArea[]): void;
  /** Starts a cue, once. `lateMs` is the time since its start, as after a late arrival. */
  onCue?(cue: Cue, lateMs: number): void;
  onVoice?(speakerId: number, frame: Uint8Array): void;
  /** Reports the gateway that serves the session from now on: after login, a migration, a failover or a reconnect. */
  onGatewayChange?(nodeId: number): void;
  /** Reports a failed connection or connection attempt, for diagnosis. The session goes on. */
  onConnectionFailure?(address: string, detail: string): void;
  /** Reports the end of the session. No event follows. */
  onClosed?(reason: CloseReason, detail: string): void;
}

type Callbacks = Required<ClientListener>;

const DEFAULT_CALLBACKS: ClientListener = {
  onGroupChat(speaker, chat) {
    this.onUpdate?.(speaker, [chat]);
  },
};

/**
 * Calls every listener that was added before the event and has not been removed. A listener's exception is rethrown
 * later, so that it cannot interrupt a view frame.
 */
export class ListenerSet {
  readonly listeners = new Set<ClientListener>();

  emit<Name extends keyof Callbacks>(name: Name, ...parameters: Parameters<Callbacks[Name]>): void {
    for (const listener of [...this.listeners]) {
      if (!this.listeners.has(listener)) continue;
      try {
        const callback = listener[name] ?? DEFAULT_CALLBACKS[name];
        (callback as ((...values: unknown[]) => void) | undefined)?.apply(listener, parameters);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
}
