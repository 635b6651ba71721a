// Ties a block that retired keys could have signed to one that they could not: see protocol/spec/old-blocks.md.

import { bytesToHex } from "@noble/hashes/utils.js";
import { parseHeader, type SignedHeader } from "./commit.js";
import { badProof, HalyardError } from "./errors.js";

/** The most headers that a node gives at once. */
export const MAX_ANCESTRY = 256;
/** Bounds a Lineage's memory. */
const MAX_HASHES = 8192;
const HASH_BYTES = 32;
const STRIDE = 32;
/** Each link names the last earlier block whose height is a multiple of its span. */
const SPANS = [1, 2, 3, 4].map((power) => STRIDE ** power);

/** Retired keys could have signed a block, and no node has tied it to a later one. It may yet be true. */
export class Outlived extends HalyardError {
  constructor(
    readonly height: number,
    why = "",
    /** The handovers disagree with it. */
    readonly isDisputed = false,
  ) {
    const detail = `block ${height}: its signers have retired, and no later block has been shown to descend from it`;
    super("outlived", why ? `${detail}: ${why}` : detail);
  }
}

/** The hashes that have been proved of the ancestors of one trusted block. They rest on no signature of theirs. */
export class Lineage {
  readonly #chainId: string;
  readonly #hashes = new Map<number, string>();

  constructor(
    chainId: string,
    readonly anchor: SignedHeader,
  ) {
    this.#chainId = chainId;
    this.#note(anchor);
  }

  hashAt(height: number): string | undefined {
    return this.#hashes.get(height);
  }

  /** The lowest height whose hash is known, from the given one up. Unless it is that one, its header is needed next. */
  nearest(height: number): number {
    return Math.min(...[...this.#hashes.keys()].filter((known) => known >= height));
  }

  /** Learns the hashes that some headers name. Each must be of a block whose own hash is known by then. */
  extend(headers: Uint8Array[]): void {
    if (headers.length > MAX_ANCESTRY) throw badProof(`${headers.length} headers are too many`);
    for (const encoded of headers) {
      const header = parseHeader(this.#chainId, encoded);
      if (this.hashAt(header.height) !== header.hash)
        throw badProof(`no later header names the one given for height ${header.height}`);
      if (this.#hashes.size >= MAX_HASHES) this.#thin();
      this.#note(header);
    }
  }

  /** Takes the hash of a block to which no headers lead, on the word of the sitting validators. */
  affirm(height: number, hash: string): void {
    if (this.#hashes.has(height)) return;
    if (this.#hashes.size >= MAX_HASHES) this.#thin();
    this.#hashes.set(height, hash);
  }

  #note({ height, hash, parent, appHash }: SignedHeader): void {
    this.#hashes.set(height, hash).set(height - 1, parent);
    if (appHash.length < HASH_BYTES * (1 + SPANS.length)) return; // Protocol 1 has no links.
    for (const [i, span] of SPANS.entries()) {
      const link = appHash.subarray(HASH_BYTES * (1 + i), HASH_BYTES * (2 + i));
      if (link.some((byte) => byte !== 0)) this.#hashes.set(height - 1 - ((height - 1) % span), bytesToHex(link));
    }
  }

  /** Forgets the hashes that take the fewest headers to prove again. */
  #thin(): void {
    for (let span = STRIDE; this.#hashes.size > MAX_HASHES / 2; span *= STRIDE)
      for (const height of this.#hashes.keys()) if (height % span !== 0) this.#hashes.delete(height);
    this.#note(this.anchor);
  }
}
