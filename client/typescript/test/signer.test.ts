import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inspect } from "node:util";
import { bytesToHex } from "@noble/hashes/utils.js";
import { encodeAction } from "../src/action.js";
import { REASONS } from "../src/errors.js";
import {
  type Action,
  attest,
  formatMicros,
  Key,
  marketOrder,
  type Order,
  parseGenesis,
  parseMicros,
  Signer,
  subaccount,
} from "../src/index.js";
import { inRepository, vectors } from "./support.js";

const published = vectors("vectors");
const key = Key.fromSeed(published.seed);

/** The action that a vector's fields describe. */
function actionOf(f: any): Action {
  const amount = BigInt(f.amount ?? 0);
  const deposit = { number: f.number, to: f.to, amount };
  const actions: Record<number, Action> = {
    1: {
      kind: "place",
      market: f.market,
      side: f.side ? "sell" : "buy",
      price: BigInt(f.price ?? 0),
      size: BigInt(f.size ?? 0),
      expiry: f.expiry,
      timeInForce: (["limit", "post_only", "ioc", "fok"] as const)[f.time_in_force],
      reduceOnly: f.reduce_only,
      schedule: f.slices && { slices: f.slices, intervalSeconds: f.seconds, slippage: BigInt(f.slippage), uneven: !!f.uneven },
      trigger: f.trigger_price && { kind: f.trigger === 1 ? "stop" : "take_profit", price: BigInt(f.trigger_price) },
      link: ([undefined, "entry", "entry_exit", "position_exit"] as const)[f.link ?? 0],
      replaces: f.replaces,
      clientId: f.client_id,
    },
    2: { kind: "cancel", order: f.id },
    3: { kind: "cancel_by_client_id", clientId: f.client_id },
    4: { kind: "cancel_market", market: f.market },
    5: { kind: "cancel_all" },
    6: { kind: "cancel_after", deadline: f.deadline },
    16: {
      kind: "deposit",
      ...deposit,
      attestations: f.attestations?.map((a: any) => attest(published.chain_id, a.custodian, key, deposit)),
    },
    17: { kind: "withdraw", amount, destination: f.destination },
    18: { kind: "transfer", to: f.to, amount },
    19: { kind: "open_subaccount", number: f.n, amount },
    20: { kind: "grant_key", key: f.address, until: f.until },
    21: { kind: "revoke_key", key: f.address },
    22: { kind: "set_leverage", market: f.market, leverage: f.leverage, isolated: f.isolated },
    23: { kind: "move_margin", market: f.market, amount },
  };
  return actions[f.kind]!;
}

test("keys, actions and envelopes are those of the published vectors", () => {
  assert.equal(bytesToHex(key.publicKey), published.key);
  assert.equal(key.address, published.address);
  assert.equal(subaccount(key.address, 258), published.subaccount_258);
  for (const { fields, encoding } of published.actions) assert.equal(bytesToHex(encodeAction(actionOf(fields))), encoding);
  for (const { account, count, nonce, encoding } of published.envelopes) {
    const actions = published.actions.slice(0, count).map((a: any) => actionOf(a.fields));
    assert.equal(bytesToHex(new Signer(published.chain_id, key, account).sign(actions, nonce).bytes), encoding);
  }
});

test("refusal codes are numbered as the protocol says", () => {
  const table = readFileSync(inRepository("docs/api/refusals.md"), "utf8");
  const rows = [...table.matchAll(/^\| (\d+) \| `(\w+)`/gm)].map(([, number, name]) => [Number(number), name]);
  assert.deepEqual([...REASONS.entries()].slice(1), rows);
});

test("IDs rise even if the clock steps back", () => {
  const signer = new Signer("test", key);
  const two: Action[] = [{ kind: "cancel_all" }, { kind: "cancel_all" }];
  assert.deepEqual(
    [1000, 1000, 500, 2000].map((now) => signer.sign(two, now).nonce),
    [1000, 1002, 1004, 2000],
  );
});

test("nothing is signed that would be read as something else", () => {
  const order: Order = { kind: "place", market: 0, side: "buy", price: 1n, size: 1n, expiry: 1 };
  const changes = [
    { side: "BUY" },
    { timeInForce: "gtc" },
    { trigger: { price: 1n } },
    { price: -1n },
    { price: 1.5 },
    { size: 2n ** 63n },
    { market: 65536 },
    { expiry: undefined },
    { replaces: 0 },
    { clientId: "0".repeat(32) },
    { kind: "buy" },
    { kind: "transfer", to: "0x12", amount: 1n },
    { kind: "transfer", to: key.address, amount: 2n ** 63n },
    { kind: "withdraw", amount: 1n, destination: "é".repeat(65) },
  ];
  const signer = new Signer("test", key);
  for (const change of changes)
    assert.throws(() => signer.sign([{ ...order, ...change } as Action]), { code: "malformed" }, inspect(change));
  assert.throws(() => signer.sign(Array(129).fill(order)), { code: "too_large" });
  assert.throws(() => signer.sign(Array(128).fill({ kind: "withdraw", amount: 1n, destination: "x".repeat(128) })), {
    code: "too_large",
  });
});

test("a market order is priced at its slippage bound", () => {
  const price = (side: "buy" | "sell", slippage: string) =>
    marketOrder({ market: 0, side, size: 1n, reference: 999n, slippage: parseMicros(slippage) }).price;
  assert.deepEqual(
    [price("buy", "0.01"), price("sell", "0.01"), price("sell", "2"), price("buy", "-1")],
    [1008n, 990n, 1n, 999n],
  );
});

test("decimals are exact, and are never rounded", () => {
  for (const text of ["0", "-0.5", "12.000001", "9223372036854.775807"]) assert.equal(formatMicros(parseMicros(text)), text);
  assert.deepEqual([".5", "-.5", "5.", "1.50000000"].map(parseMicros), [500_000n, -500_000n, 5_000_000n, 1_500_000n]);
  for (const text of ["", ".", "-", "1e3", " 1", "0x10", "0.0000001", "9223372036854.775808"]) {
    assert.throws(() => parseMicros(text), { code: "bad_amount" }, text);
  }
  const btc = parseGenesis(vectors("verdicts").networks.four.genesis).markets[0]!;
  assert.deepEqual([btc.parsePrice("65000"), btc.parseSize("0.07")], [65_000n, 7000n]);
  assert.deepEqual(
    [btc.formatPrice(65_000n), btc.formatSize(-7000n), formatMicros(btc.notional(65_000n, 7000n))],
    ["65000", "-0.07", "4550"],
  );
  assert.throws(() => btc.parsePrice("65000.5"), { code: "off_tick" });
  assert.throws(() => btc.parseSize("0.000015"), { code: "bad_size" });
});
