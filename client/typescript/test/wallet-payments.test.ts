import assert from "node:assert/strict";
import { test } from "node:test";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { fingerprintOf } from "../src/block.js";
import { type Header, type Outcome, parseGenesis, type Wallet, type WalletAction } from "../src/index.js";
import { ticketOf, Tracker } from "../src/ticket.js";
import { signWithWallet } from "../src/wallet.js";
import { vectors } from "./support.js";

const genesis = parseGenesis(vectors("verdicts").networks.four.genesis);
const NOW_MS = 1_798_761_600_000;
const SECRET = new Uint8Array(32).fill(1);
const OWNER = "0x1a642f0e3c3af545e7acbd38b07251b3990914f1";

const hashText = (text: string) => keccak_256(utf8ToBytes(text));

function hashStruct(name: string, members: { name: string; type: string }[], values: Record<string, string>) {
  const words = members.map(({ name, type }) =>
    type === "string" ? hashText(values[name]!) : hexToBytes(BigInt(values[name]!).toString(16).padStart(64, "0")),
  );
  return keccak_256(concatBytes(hashText(`${name}(${members.map((m) => `${m.type} ${m.name}`)})`), ...words));
}

/** Like any real one, it signs equal messages alike. */
const wallet: Wallet = {
  async request({ method, params }) {
    if (method === "eth_chainId") return "0x1";
    const { types, primaryType, domain, message } = JSON.parse(params![1] as string);
    const hashes = [hashStruct("EIP712Domain", types.EIP712Domain, domain), hashStruct(primaryType, types[primaryType], message)];
    const digest = keccak_256(concatBytes(Uint8Array.of(0x19, 0x01), ...hashes));
    const signed = secp256k1.sign(digest, SECRET, { prehash: false, format: "recovered" });
    return `0x${bytesToHex(concatBytes(signed.subarray(1), signed.subarray(0, 1)))}`;
  },
};

test("of two equal payments that a wallet signs in one millisecond, neither takes the other's outcome", async () => {
  const payment: WalletAction = { kind: "transfer", to: "0x0202020202020202020202020202020202020202", amount: 1n };
  const sign = () => signWithWallet(genesis, wallet, OWNER, payment, NOW_MS, true);
  const [made, lost] = [await sign(), await sign()];
  assert.notEqual(fingerprintOf(made.bytes), fingerprintOf(lost.bytes), "two requests to a wallet made one envelope");

  for (const envelope of [made, lost]) {
    const tracker = new Tracker(genesis.rules);
    const [ticket] = tracker.issue(envelope).map(ticketOf);
    const done = { id: made.nonce, status: "done", reason: "", envelope: fingerprintOf(made.bytes) } as Outcome;
    for (const [i, outcomes] of [[done], []].entries()) {
      const header = { height: i + 1, time: made.nonce + i * 2 * genesis.rules.nonceBehind } as Header;
      tracker.apply({ height: header.height, time: header.time, header, lost: false, outcomes });
    }
    assert.equal((await ticket!.final).status === "done", envelope === made);
  }
});
