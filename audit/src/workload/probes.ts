/** Invalid messages, each of which must close its own connection with the documented code. */
import { randomBytes, randomInt } from "node:crypto";
import { UnsecuredJWT } from "jose";
import type { Claims } from "../client/credentials";
import { type Environment, RecordedSocket } from "../client/recorded-socket";
import { encode } from "../protocol/codec";
import {
  clientMessage,
  type ClientMessage,
  CloseCode,
  type Input,
  PROTOCOL_VERSION,
  WELCOME_TAG,
} from "../protocol/messages";

export interface Probe {
  name: string;
  expectedCode: number;
  /** The handshake that precedes the messages. */
  stage: "connected" | "welcomed" | "attached";
  messages: (Buffer | string)[];
}

const ATTACHED_TAG = 3;
const PROBE_TIMEOUT_MS = 10_000;
const SPAWN = { x: 50_000, y: 50_000, z: 0 };

const encodeMessage = (message: ClientMessage) => encode(clientMessage, message);
const encodeHello = (token: string, version = PROTOCOL_VERSION) => encodeMessage({ type: "Hello", version, token });
const encodeInput = (input: Partial<Input>) =>
  encodeMessage({
    type: "Inputs",
    firstSequence: 1,
    inputs: [{ dx: 0, dy: 0, dz: 0, heading: 0, action: null, ...input }],
  });

export async function createProbes({ credentials }: Environment, avatarId: number): Promise<Probe[]> {
  const { PROTOCOL_ERROR, UNAUTHORIZED } = CloseCode;
  const ping = encodeMessage({ type: "Ping" });
  const pins = Array.from({ length: 65 }, (_, index) =>
    encodeMessage({ type: "Pin", avatarId: index + 1, pinned: true }),
  );
  const encodeClaims = async (claims: Claims) => encodeHello(await credentials.signToken(avatarId, claims));
  const unsignedToken = new UnsecuredJWT({ sub: String(avatarId), aud: "throng" }).setExpirationTime("1d").encode();
  const table: [string, number, Probe["stage"], ...Probe["messages"]][] = [
    ["text message", CloseCode.TEXT_MESSAGE, "welcomed", "text"],
    ["oversized message", CloseCode.OVERSIZED_MESSAGE, "welcomed", Buffer.alloc(41 << 10, 1)],
    ["malformed token", UNAUTHORIZED, "connected", encodeHello("abc")],
    ["expired token", UNAUTHORIZED, "connected", encodeHello(await credentials.signToken(avatarId, {}, -3600))],
    [
      "token with another key",
      UNAUTHORIZED,
      "connected",
      encodeHello(await credentials.signToken(avatarId, {}, 3600, randomBytes(32))),
    ],
    ["unsigned token", UNAUTHORIZED, "connected", encodeHello(unsignedToken)],
    ["admin token", UNAUTHORIZED, "connected", encodeHello(credentials.readAdminToken())],
    ["token for another audience", UNAUTHORIZED, "connected", await encodeClaims({ aud: "other" })],
    ["token without exp", UNAUTHORIZED, "connected", await encodeClaims({ exp: undefined })],
    [
      "token before its nbf",
      UNAUTHORIZED,
      "connected",
      await encodeClaims({ nbf: Math.floor(Date.now() / 1000) + 80_000 }),
    ],
    ["token for an object", UNAUTHORIZED, "connected", await encodeClaims({ sub: String(2 ** 52) })],
    ["party without its sub", UNAUTHORIZED, "connected", await encodeClaims({ party: 1, members: [1] })],
    [
      "unsupported version",
      CloseCode.UNSUPPORTED_VERSION,
      "connected",
      encodeHello(await credentials.signToken(avatarId), 99),
    ],
    ["oversized token", PROTOCOL_ERROR, "connected", encodeHello("a".repeat(4097))],
    ["Ping before Hello", PROTOCOL_ERROR, "connected", ping],
    ["empty message", PROTOCOL_ERROR, "welcomed", Buffer.alloc(0)],
    ["unknown tag", PROTOCOL_ERROR, "welcomed", Buffer.of(200)],
    ["trailing byte", PROTOCOL_ERROR, "welcomed", Buffer.of(...ping, 0)],
    ["truncated Login", PROTOCOL_ERROR, "welcomed", Buffer.of(3, 0x80)],
    ["Inputs before Login", PROTOCOL_ERROR, "welcomed", encodeInput({})],
    [
      "spawn outside the world",
      PROTOCOL_ERROR,
      "welcomed",
      encodeMessage({
        type: "Login",
        sessionId: 1,
        spawn: { ...SPAWN, x: -1 },
        ageMs: 0,
        preferSavedPosition: false,
      }),
    ],
    ["message rate", CloseCode.RATE_LIMITED, "welcomed", ...new Array<Buffer>(3000).fill(ping)],
    ["step over 125 cm", PROTOCOL_ERROR, "attached", encodeInput({ dx: 100, dy: 100 })],
    [
      "push over 200 cm",
      PROTOCOL_ERROR,
      "attached",
      encodeInput({ action: { type: "Push", targetId: 1, dx: 201, dy: 0 } }),
    ],
    [
      "chat over 256 bytes",
      PROTOCOL_ERROR,
      "attached",
      encodeInput({ action: { type: "Chat", groupOnly: false, text: "é".repeat(129) } }),
    ],
    [
      "teleport outside the world",
      PROTOCOL_ERROR,
      "attached",
      encodeInput({ action: { type: "Teleport", destination: { ...SPAWN, z: 30_001 }, withGroup: false } }),
    ],
    [
      "oversized voice frame",
      PROTOCOL_ERROR,
      "attached",
      encodeMessage({ type: "Voice", sequence: 1, frame: "00".repeat(513) }),
    ],
    ["65 pins", PROTOCOL_ERROR, "attached", ...pins],
  ];
  return table.map(([name, expectedCode, stage, ...messages]) => ({ name, expectedCode, stage, messages }));
}

/** Records the close code, or 0 if the gateway kept the connection open. Records nothing if the handshake failed. */
export function runProbe(environment: Environment, address: string, token: string, probe: Probe): Promise<void> {
  const { name, expectedCode, stage } = probe;
  return new Promise((resolve) => {
    let hasSent = false;
    let hasTimedOut = false;
    const sendMessages = () => {
      hasSent = true;
      probe.messages.forEach((message) => socket.send(message));
    };
    const timer = setTimeout(() => {
      hasTimedOut = true;
      socket.close();
    }, PROBE_TIMEOUT_MS);
    const socket: RecordedSocket = new RecordedSocket(
      environment,
      0,
      { address, usesUdp: false },
      {
        onOpen: () => (stage === "connected" ? sendMessages() : socket.send(encodeHello(token))),
        onMessage([tag]) {
          if (hasSent) return;
          if (tag === (stage === "welcomed" ? WELCOME_TAG : ATTACHED_TAG)) sendMessages();
          else if (tag === WELCOME_TAG)
            socket.send(
              encodeMessage({
                type: "Login",
                sessionId: randomInt(1, 2 ** 48),
                spawn: SPAWN,
                ageMs: 0,
                preferSavedPosition: false,
              }),
            );
        },
        onClose(code) {
          clearTimeout(timer);
          if (hasSent)
            environment.recorder.writeNote({ type: "probe", name, expectedCode, actualCode: hasTimedOut ? 0 : code });
          resolve();
        },
      },
    );
  });
}
