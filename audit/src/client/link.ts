export interface LinkListener {
  onOpen(): void;
  /** Called for each message or fragment. */
  onMessage(message: Buffer): void;
  onClose(code: number, reason: string): void;
}

/** The transport of one connection to a gateway. */
export interface Link {
  /** Returns false if the connection is not open. */
  send(message: Buffer | string): boolean;
  isOnUdp(): boolean;
  /** Says whether the connection carries the session. */
  setActive(isActive: boolean): void;
  setReading(isReading: boolean): void;
  poll(): void;
  close(): void;
}
