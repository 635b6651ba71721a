// Checks the validators' word on the hash of a block to which no headers lead: see protocol/spec/old-blocks.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { type Charters, seatsOf } from "./charter.js";
import type { Genesis } from "./genesis.js";
import { allSigned, VoteKey } from "./votekey.js";
import { Reader, Writer } from "./wire.js";

const ABOUT_HASH = 2;
const HASH_BYTES = 32;
const SIGNATURE_BYTES = 64;

/** Gives that hash, in hex. It throws unless over two thirds of those who sit at the charters' block have signed it. */
export async function vouchedHash(
  genesis: Pick<Genesis, "chainId" | "validators">,
  charters: Charters,
  height: number,
  encoded: Uint8Array,
): Promise<string> {
  const { answer, signers } = Reader.decode(encoded, (r) => ({
    answer: r.bytes(HASH_BYTES),
    signers: r.list(() => ({ number: r.uint(), signature: r.raw(SIGNATURE_BYTES) })),
  }));
  const signed = new Writer().text("halyard/vouch").text(genesis.chainId).raw(sha256(answer));
  const message = signed.uint(ABOUT_HASH).uint(height).finish();
  const seats = seatsOf(genesis, charters);
  const numbers = new Set(signers.map(({ number }) => number));
  const votes = signers.map(({ number, signature }) => {
    const seat = seats[number];
    if (!seat || numbers.size < signers.length) throw new Error("a signer is unknown or repeated");
    return { key: new VoteKey(hexToBytes(seat.nodeKey ?? seat.key)), message, signature };
  });
  let [total, vouching] = [0n, 0n];
  for (const [number, { from, until = Infinity, power }] of seats.entries()) {
    if (charters.asOf.height < from || charters.asOf.height >= until) continue;
    total += power;
    if (numbers.has(number)) vouching += power;
  }
  if (3n * vouching <= 2n * total || !(await allSigned(votes))) throw new Error(`too few validators vouch for block ${height}`);
  return bytesToHex(answer);
}
