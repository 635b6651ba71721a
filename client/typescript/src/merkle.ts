// The Merkle trees of RFC 6962, which Halyard and CometBFT both use.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";

export const HASH_BYTES = 32;

const [LEAF, PARENT] = [Uint8Array.of(0), Uint8Array.of(1)];
const leaf = (item: Uint8Array): Uint8Array => sha256(concatBytes(LEAF, item));
const parent = (left: Uint8Array, right: Uint8Array): Uint8Array => sha256(concatBytes(PARENT, left, right));

export function merkleRoot(items: Uint8Array[]): Uint8Array {
  let level = items.map(leaf);
  while (level.length > 1) {
    level = level.flatMap((left, i, row) => (i % 2 === 1 ? [] : [i + 1 < row.length ? parent(left, row[i + 1]!) : left]));
  }
  return level[0] ?? new Uint8Array(HASH_BYTES);
}

/** The root to which path leads from the index-th of count items, or undefined if it is not a path of that shape. */
export function climb(item: Uint8Array, index: number, count: number, path: Uint8Array): Uint8Array | undefined {
  if (!Number.isInteger(index) || index < 0 || index >= count) return undefined;
  let [node, used] = [leaf(item), 0];
  const sibling = () => path.subarray(used, (used += HASH_BYTES));
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    if (index % 2 === 1) node = parent(sibling(), node);
    else if (index + 1 < count) node = parent(node, sibling());
  }
  return used === path.length ? node : undefined;
}
