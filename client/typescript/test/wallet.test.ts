import assert from "node:assert/strict";
import { test } from "node:test";
import { type Block, fingerprintOf } from "../src/block.js";
import { Conn } from "../src/conn.js";
import { Client, type Header, Key, type Outcome, parseGenesis, Signer, type Wallet, type WalletAction } from "../src/index.js";
import { ticketOf, Tracker } from "../src/ticket.js";
import { signWithWallet } from "../src/wallet.js";
import { vectors } from "./support.js";

const genesis = parseGenesis(vectors("verdicts").networks.four.genesis);
const NOW_MS = 1_798_761_600_000;

const OWNER = "0x1a642f0e3c3af545e7acbd38b07251b3990914f1";

interface Signed {
  action: WalletAction;
  signature: string;
}

/** The owner's wallet signed these on Ethereum's chain 1, with the nonce NOW_MS. */
const removal: Signed = {
  action: { kind: "remove_key", name: "bot" },
  signature:
    "0xf42425a220ee951170f8228ed28544ad0eceab7405f65a32308e80ea198399492e373aa8195f5d64d01b697c847fc403217bc1306555e39b973d99a338b2d8491b",
};
const approval: Signed = {
  action: { kind: "approve_key", key: "0x0202020202020202020202020202020202020202", name: "bot" },
  signature:
    "0x037af5a7191f1f9828eee8500b37d8f69c3301ec2f951de7659eafa4bbdfdd311d7078eb4aee81c634245dcac6ccd01cb9a8fe676d384f5f6d733b014d086ae41b",
};

/** How a wallet's action ends if another envelope has an outcome under its ID, and then it has one of its own. */
async function afterARival(signed: Signed): Promise<string> {
  const wallet: Wallet = { request: async ({ method }) => (method === "eth_chainId" ? "0x1" : signed.signature) };
  const envelope = await signWithWallet(genesis, wallet, OWNER, signed.action, NOW_MS);
  const tracker = new Tracker(genesis.rules);
  const [ticket] = tracker.issue(envelope).map(ticketOf);
  for (const [i, fingerprint] of ["0123456789abcdef", fingerprintOf(envelope.bytes)].entries()) {
    const header = { height: i + 1, time: envelope.nonce } as Header;
    const outcome = { id: envelope.nonce, status: "done", reason: "", envelope: fingerprint } as Outcome;
    tracker.apply({ height: header.height, time: header.time, header, lost: false, outcomes: [outcome] });
  }
  return (await ticket!.final).status;
}

test("a wallet's revocation is done even if the key took its ID first, and an approval is not", async () => {
  assert.equal(await afterARival(removal), "done");
  assert.equal(await afterARival(approval), "refused");
});

const HEIGHT = 10;

/** Stands in for a validator's proof that protocol 3 begins at a height. */
const chartersOf =
  (begins: number, provedAtMs = NOW_MS) =>
  async () => ({
    all: [{ number: 2, height: begins, changes: { protocol: 3 } }],
    asOf: { height: HEIGHT, time: provedAtMs * 1000 } as Block,
    height: HEIGHT,
  });

test("actions that a wallet is asked to sign in one millisecond have nonces of their own", async (t) => {
  t.mock.method(Conn.prototype, "charters", chartersOf(1));
  const nonces = new Set<number>();
  const declining: Wallet = {
    async request({ method, params }) {
      if (method === "eth_chainId") return "0x1";
      nonces.add(JSON.parse(params![1] as string).message.time);
      throw new Error("declined");
    },
  };
  const client = new Client({ genesis, endpoints: ["http://127.0.0.1:1"], key: Key.generate(), clock: () => NOW_MS });
  t.after(() => client.close());
  const pay = () => assert.rejects(client.sendWithWallet(declining, { kind: "transfer", to: OWNER, amount: 1n }), /declined/);
  await Promise.all([pay(), pay(), pay()]);
  assert.equal(nonces.size, 3);
});

test("a signer uses no ID of a millisecond that it reserves", () => {
  const signer = new Signer(genesis.chainId, Key.generate());
  const now = NOW_MS * 1000;
  const before = signer.sign([{ kind: "cancel_all" }], now).nonce;
  const reserved = signer.reserveMillisecond(now);
  const after = signer.sign([{ kind: "cancel_all" }], now).nonce;
  assert.ok(before < reserved * 1000 && (reserved + 1) * 1000 <= after, `${before}, ${reserved} and ${after}`);
});

test("a payment has a salt once protocol 3 has begun, and old charters do not deny that", async (t) => {
  const chainUnder = async (charters: ReturnType<typeof chartersOf>) => {
    t.mock.method(Conn.prototype, "charters", charters);
    const client = new Client({ genesis, endpoints: ["http://127.0.0.1:1"], key: Key.generate(), clock: () => NOW_MS });
    t.after(() => client.close());
    const telling: Wallet = {
      async request({ method, params }) {
        if (method === "eth_chainId") return "0x1";
        throw new Error(JSON.parse(params![1] as string).message.hyperliquidChain);
      },
    };
    const said = await client
      .sendWithWallet(telling, { kind: "transfer", to: OWNER, amount: 1n })
      .catch((error) => error.message);
    t.mock.restoreAll();
    return said;
  };
  assert.match(await chainUnder(chartersOf(HEIGHT)), /^Halyard:[^#]+#[0-9a-f]{16}$/);
  assert.equal(await chainUnder(chartersOf(HEIGHT + 2)), `Halyard:${genesis.chainId}`);
  assert.match(await chainUnder(chartersOf(HEIGHT + 2, NOW_MS - 3_600_000)), /answered as of block 10/);
});
