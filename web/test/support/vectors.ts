import { readFileSync } from "node:fs";

/** Reads a file of the test vectors that the Java client passes too. */
export function readVectors<T>(fileName: string, reviver?: (key: string, value: unknown) => unknown): T {
  return JSON.parse(
    readFileSync(new URL(`../../../protocol/src/test/resources/${fileName}`, import.meta.url), "utf8"),
    reviver,
  );
}

export function parseHex(hex: string): Uint8Array {
  return new Uint8Array(Buffer.from(hex.replaceAll(" ", ""), "hex"));
}

export function formatHex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}
