import type { SecureContext } from "node:tls";
import { type ClientOptions, WebSocket } from "ws";
import type { Link, LinkListener } from "./link";
import { UdpPath } from "./udp-path";

/** All clients share one thread, which unlimited concurrent TLS handshakes would starve. */
const MAX_HANDSHAKES_PER_ADDRESS = 4;

export class WebSocketLink implements Link {
  private static readonly handshakeCounts = new Map<string, number>();
  private readonly socket: WebSocket;
  private readonly udpPath: UdpPath;
  private isActive = false;

  constructor(
    address: string,
    secureContext: SecureContext,
    private readonly usesUdp: boolean,
    listener: LinkListener,
  ) {
    const options = { secureContext, perMessageDeflate: false, maxPayload: 4 << 20 };
    this.socket = new WebSocket(address, options as ClientOptions);
    this.udpPath = new UdpPath((message) => this.socket.send(message), listener.onMessage);
    let errorMessage = "";
    const { handshakeCounts } = WebSocketLink;
    handshakeCounts.set(address, (handshakeCounts.get(address) ?? 0) + 1);
    let isConnecting = true;
    const endHandshake = () => {
      if (isConnecting) handshakeCounts.set(address, handshakeCounts.get(address)! - 1);
      isConnecting = false;
    };
    this.socket.on("open", endHandshake).on("close", endHandshake);
    this.socket.on("open", () => listener.onOpen());
    this.socket.on("error", (error) => (errorMessage = error.message));
    this.socket.on("message", (message: Buffer) => this.udpPath.receiveFromWebSocket(message));
    this.socket.on("close", (code, reasonBytes) => {
      this.udpPath.close();
      listener.onClose(code, reasonBytes.toString() || errorMessage);
    });
  }

  static canConnect(address: string): boolean {
    return (WebSocketLink.handshakeCounts.get(address) ?? 0) < MAX_HANDSHAKES_PER_ADDRESS;
  }

  send(message: Buffer | string): boolean {
    if (this.socket.readyState !== WebSocket.OPEN) return false;
    if (typeof message === "string") this.socket.send(message);
    else this.udpPath.sendMessage(message);
    return true;
  }

  isOnUdp(): boolean {
    return this.udpPath.isOnUdp;
  }

  setActive(isActive: boolean): void {
    this.isActive = isActive;
    this.udpPath.setEnabled(this.usesUdp && isActive);
  }

  setReading(isReading: boolean): void {
    this.udpPath.setEnabled(this.usesUdp && this.isActive && isReading);
    if (isReading) this.socket.resume();
    else this.socket.pause();
  }

  poll(): void {
    this.udpPath.poll();
  }

  close(): void {
    this.udpPath.close();
    this.socket.terminate();
  }
}
