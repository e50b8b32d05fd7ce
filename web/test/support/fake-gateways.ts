import { EventEmitter } from "node:events";
import type { TestContext } from "node:test";
import { ByteWriter } from "../../src/client/bytes.js";
import { decode, encode } from "../../src/client/codec.js";
import { entityEventCodec } from "../../src/client/game.js";
import { type AvatarState, type EntityEvent, login, type Socket, type ThrongClient } from "../../src/client/index.js";
import {
  type ClientMessage,
  clientMessageCodec,
  type Endpoint,
  type GatewayMessage,
  gatewayMessageCodec,
} from "../../src/client/messages.js";

export const INITIAL_STATE: AvatarState = {
  avatarId: 7,
  version: 2,
  lastInputSequence: 10,
  position: { x: 100, y: 100, z: 0 },
  heading: 0,
  roster: { groupId: 0, version: 0, memberIds: [] },
  itemIds: [112],
  openTrades: [],
  recentResults: [],
  customState: new Uint8Array(),
  roles: [],
  blockedIds: [],
  muted: false,
};

/** Nodes 1 and 2 share a failure domain, as do 3 and 4, and 5 and 6. */
export const ENDPOINTS: Endpoint[] = [1, 2, 3, 4, 5, 6].map((nodeId) => ({
  nodeId,
  failureDomain: `rack-${Math.ceil(nodeId / 2)}`,
  address: `fake://${nodeId}`,
}));

export function listAddresses(count: number): string[] {
  return ENDPOINTS.slice(0, count).map(({ address }) => address);
}

/** It leads to node 1, unless `onConnect` replaces the socket's endpoint. */
export const BALANCER_ADDRESS = "fake://balancer";

/** The gateway's end of a connection. While responsive, it answers `Hello`, `Release`, `Ping` and `ClockRequest`. */
export class FakeSocket implements Socket {
  binaryType = "";
  bufferedAmount = 0;
  closed = false;
  responsive = true;
  /** A gateway that is cut off from the cluster answers a `Ping` as disconnected. */
  partitioned = false;
  isHandshakeBlocked = () => false;
  readonly received: ClientMessage[] = [];
  /** The mock clock's time at the receipt of each `Login`. */
  readonly loginTimesMs: number[] = [];
  private readonly emitter = new EventEmitter();

  constructor(public endpoint: Endpoint) {
    const open = () => (this.isHandshakeBlocked() ? setTimeout(open, 5) : this.closed || this.emitter.emit("open"));
    setTimeout(open, 1);
  }

  addEventListener(type: string, listener: (event: never) => void): void {
    this.emitter.on(type, listener as (event: unknown) => void);
  }

  send(bytes: Uint8Array): void {
    const message = decode(clientMessageCodec, bytes);
    this.received.push(message);
    if (message.type === "Login") this.loginTimesMs.push(performance.now());
    setTimeout(() => {
      if (!this.responsive) return;
      if (message.type === "Hello" || message.type === "Release")
        this.deliver({ type: "Welcome", avatarId: 7, gateway: this.endpoint });
      if (message.type === "Ping") this.deliverHealth(!this.partitioned);
      if (message.type === "ClockRequest")
        this.deliver({ type: "ClockReply", clientTimeMs: message.clientTimeMs, gatewayTimeMs: performance.now() });
    }, 1);
  }

  close(code = 1000, reason = ""): void {
    this.closed = true;
    this.emitter.emit("close", { code, reason });
  }

  /** A browser reports an incomplete close handshake as an error before the close. */
  closeUncleanly(code: number): void {
    this.emitter.emit("error");
    this.close(code);
  }

  listReceived<Type extends ClientMessage["type"]>(type: Type) {
    return this.received.filter((message): message is ClientMessage & { type: Type } => message.type === type);
  }

  deliver(message: GatewayMessage): void {
    this.deliverBytes(encode(gatewayMessageCodec, message));
  }

  deliverHealth(connected: boolean): void {
    this.deliver({ type: "Health", connected, padding: new Uint8Array() });
  }

  deliverBytes(bytes: Uint8Array): void {
    this.emitter.emit("message", { data: bytes.buffer });
  }

  deliverFrame(...commands: number[]): void {
    const header = new ByteWriter();
    header.writeVarint(performance.now());
    this.deliverBytes(Uint8Array.of(0, 0, ...header.toBytes(), ...commands));
  }

  /** Attaches the session and starts a view in region 65. */
  deliverAttached(state: AvatarState): void {
    const { version, position, lastInputSequence } = state;
    this.deliver({ type: "Attached", sessionEpoch: 1, state });
    const numberOf = (value: number): BitField[] => [
      [24, 6],
      [value, 24],
    ];
    const enter = packBits(
      ...numberOf(7),
      [0, 1],
      ...numberOf(version),
      [24, 5],
      [position.x, 24],
      [position.y, 24],
      ...numberOf(0),
      [0, 8],
      ...numberOf(65),
      ...numberOf(1),
      [0, 2],
      ...numberOf(lastInputSequence),
    );
    this.deliverFrame(1, 2, 0, 2, ...enter);
  }

  deliverOwnVersion(dx: number, lastInputSequence: number, ...events: EntityEvent[]): void {
    this.deliverFrame(
      8,
      ...events.flatMap((event) => [1, ...encode(entityEventCodec, event)]),
      ...packBits([63, 6], [dx, 8], [0, 22], [24, 6], [lastInputSequence, 24]),
    );
  }
}

type BitField = [value: number, width: number];

function packBits(...fields: BitField[]): number[] {
  const bytes: number[] = [];
  fields
    .flatMap(([value, width]) => Array.from({ length: width }, (_, index) => (value >> index) & 1))
    .forEach((bit, index) => (bytes[index >> 3] = (bytes[index >> 3] ?? 0) | (bit << (index & 7))));
  return bytes;
}

/** A client under a mock clock, whose sockets are {@link FakeSocket}s. */
export class FakeGateways {
  readonly sockets: FakeSocket[] = [];
  readonly events: string[] = [];
  readonly client: ThrongClient;
  onConnect: (socket: FakeSocket) => void = () => {};
  /** Not 0, so that a test can distinguish a duration from a timestamp. */
  private nowMs = 1_000;

  constructor(
    private readonly context: TestContext,
    gatewayAddresses = listAddresses(1),
  ) {
    context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    context.mock.method(performance, "now", () => this.nowMs);
    const createSocket = (address: string) => {
      const socket = new FakeSocket(ENDPOINTS.find((endpoint) => endpoint.address === address) ?? ENDPOINTS[0]!);
      this.sockets.push(socket);
      this.onConnect(socket);
      return socket;
    };
    this.client = login(
      { gatewayAddresses, createSocket, getToken: async () => "token", spawn: INITIAL_STATE.position },
      {
        onActionResult: (sequence, status) => this.events.push(`result ${sequence} ${status}`),
        onViewReset: () => this.events.push("reset"),
        onVoice: (speakerId, frame) => this.events.push(`voice ${speakerId} ${frame}`),
        onClosed: (reason) => this.events.push(`closed ${reason}`),
      },
    );
  }

  /** Returns a logged-in client with its standbys. `sockets[0]` is active, on node 1. */
  static async createLoggedIn(context: TestContext, candidates = ENDPOINTS): Promise<[FakeGateways, FakeSocket]> {
    const gateways = new FakeGateways(context);
    await gateways.advance(20);
    const active = gateways.sockets[0]!;
    active.deliverAttached(INITIAL_STATE);
    active.deliver({ type: "StandbyCandidates", delayMs: 0, gateways: candidates });
    await gateways.advance(250, active);
    return [gateways, active];
  }

  /** Advances the clock. Meanwhile `streamingSocket` delivers empty view frames. */
  async advance(durationMs: number, streamingSocket?: FakeSocket): Promise<void> {
    for (const endMs = this.nowMs + durationMs; this.nowMs < endMs;) {
      await new Promise(setImmediate);
      this.nowMs += 5;
      this.context.mock.timers.tick(5);
      if (this.nowMs % 50 === 0 || this.nowMs === endMs) streamingSocket?.deliverFrame();
    }
  }

  /** Lets time pass without running any timer, as a blocked main thread does. */
  block(durationMs: number): void {
    this.nowMs += durationMs;
  }

  listResumedSockets(): FakeSocket[] {
    return this.sockets.filter((socket) => socket.listReceived("Resume").length > 0);
  }
}
