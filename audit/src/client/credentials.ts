import { readFileSync } from "node:fs";
import { join } from "node:path";
import { webcrypto } from "node:crypto";
import { createSecureContext, type SecureContext } from "node:tls";
import { SignJWT } from "jose";

// Node.js 18 has the Web Crypto API, which jose needs, but not the global.
globalThis.crypto ??= webcrypto as Crypto;

export interface Claims {
  performer?: boolean;
  party?: number;
  members?: number[];
}

/** The credentials directory of docs/security.md. */
export class Credentials {
  readonly secureContext: SecureContext;
  private readonly tokenKey: Buffer;

  constructor(private readonly directory: string) {
    this.secureContext = createSecureContext({ ca: this.readFile("ca.pem") });
    this.tokenKey = Buffer.from(this.readFile("token.key"), "base64");
  }

  readAdminToken(): string {
    return this.readFile("admin.token");
  }

  signToken(avatarId: number, claims: Claims = {}, lifetimeSeconds = 86_400, key = this.tokenKey): Promise<string> {
    return new SignJWT({ ...claims })
      .setProtectedHeader({ alg: "HS256" })
      .setSubject(String(avatarId))
      .setAudience("throng")
      .setExpirationTime(Math.floor(Date.now() / 1000) + lifetimeSeconds)
      .sign(key);
  }

  private readFile(name: string): string {
    return readFileSync(join(this.directory, name), "utf8").trim();
  }
}
