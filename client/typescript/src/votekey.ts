import { ed25519 } from "@noble/curves/ed25519.js";
import { breathe } from "./wait.js";

/**
 * A validator's public key, which checks signatures by ZIP-215 as the validators do.
 *
 * WebCrypto is many times faster and works off the page's thread, but is absent from plain-http pages, and is stricter.
 * Whatever it accepts, ZIP-215 does too. So its yes is final, and anything else goes to the slower check.
 */
export class VoteKey {
  readonly #key: Uint8Array<ArrayBuffer>;
  #native?: Promise<CryptoKey>;

  constructor(key: Uint8Array) {
    this.#key = Uint8Array.from(key);
  }

  /** False proves nothing: ask `verify`. */
  async verifyNatively(message: Uint8Array, signature: Uint8Array): Promise<boolean> {
    try {
      this.#native ??= crypto.subtle.importKey("raw", this.#key, "Ed25519", false, ["verify"]);
      return await crypto.subtle.verify("Ed25519", await this.#native, Uint8Array.from(signature), Uint8Array.from(message));
    } catch {
      return false;
    }
  }

  verify(message: Uint8Array, signature: Uint8Array): boolean {
    return signature.length === 64 && ed25519.verify(signature, message, this.#key, { zip215: true });
  }
}

export interface Vote {
  key: VoteKey;
  message: Uint8Array;
  signature: Uint8Array;
}

/** Whether every vote's signature is good. It never holds up the event loop for long. */
export async function allSigned(votes: Vote[]): Promise<boolean> {
  const known = await Promise.all(votes.map((v) => v.key.verifyNatively(v.message, v.signature)));
  for (const { key, message, signature } of votes.filter((_, i) => !known[i])) {
    await breathe();
    if (!key.verify(message, signature)) return false;
  }
  return true;
}
