import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { breathe } from "./wait.js";

const { Point } = ed25519;
const ZIP_215 = true;
/** Of the table of multiples that is kept for each key. */
const WINDOW_BITS = 4;

/**
 * A validator's public key, which checks signatures by ZIP-215 as the validators do.
 *
 * WebCrypto is many times faster and works off the page's thread, but is absent from plain-http pages, and is stricter.
 * Whatever it accepts, ZIP-215 does too. So its yes is final, and anything else goes to the slower check.
 */
export class VoteKey {
  readonly #key: Uint8Array<ArrayBuffer>;
  #native?: Promise<CryptoKey>;
  #point?: typeof Point.BASE;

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

  /** Checks that 8(SB - R - kA) is zero. The library's own `verify` is the same, but starts afresh with the key each time. */
  verify(message: Uint8Array, signature: Uint8Array): boolean {
    const [r, s] = [signature.subarray(0, 32), bytesToNumberLE(signature.subarray(32))];
    if (signature.length !== 64 || s >= Point.Fn.ORDER) return false;
    const k = bytesToNumberLE(sha512(concatBytes(r, this.#key, message))) % Point.Fn.ORDER;
    try {
      this.#point ??= Point.fromBytes(this.#key, ZIP_215).precompute(WINDOW_BITS);
      return Point.BASE.multiplyUnsafe(s)
        .subtract(Point.fromBytes(r, ZIP_215))
        .subtract(this.#point.multiplyUnsafe(k))
        .clearCofactor()
        .is0();
    } catch {
      return false; // R, or the key, is not a point
    }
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
