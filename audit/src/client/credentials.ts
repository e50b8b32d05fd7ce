import { readFileSync } from "node:fs";
import { join } from "node:path";
import { webcrypto } from "node:crypto";
import { createSecureContext, type SecureContext } from "node:tls";
import { type JWTPayload, SignJWT } from "jose";

// Node.js 18 has the Web Crypto API, which jose needs, but not the global.
globalThis.crypto ??= webcrypto as Crypto;

export interface Claims extends JWTPayload {
  performer?: boolean;
  roles?: string[];
  party?: number;
  members?: number[];
}

/** The credentials directory of docs/security.md. */
export class Credentials {
  readonly secureContext: SecureContext;
  /** The claims of every token that does not name them itself. */
  defaultClaims: Claims = {};
  private readonly tokenKey: Buffer;

  constructor(private readonly directory: string) {
    this.secureContext = createSecureContext({ ca: this.readFile("ca.pem") });
    this.tokenKey = Buffer.from(this.readFile("token.key"), "base64");
  }

  readAdminToken(): string {
    return this.readFile("admin.token");
  }

  signToken(avatarId: number, claims: Claims = {}, lifetimeSeconds = 86_400, key = this.tokenKey): Promise<string> {
    const exp = Math.floor(Date.now() / 1000) + lifetimeSeconds;
    return new SignJWT({ sub: String(avatarId), aud: "throng", exp, ...this.defaultClaims, ...claims })
      .setProtectedHeader({ alg: "HS256" })
      .sign(key);
  }

  private readFile(name: string): string {
    return readFileSync(join(this.directory, name), "utf8").trim();
  }
}
