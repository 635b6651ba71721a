// What someone who has seen a signed request can do with it. In AVAX, whose index stays within 2% of $28.

import assert from "node:assert/strict";
import { it } from "node:test";
import ccxt from "ccxt";
import { trader, wallet } from "./devnet.js";
import { areProven, cloid, connect, eventually, has, post, refused } from "./support.js";

const AVAX = "AVAX/USDC:USDC";
const CURVE_ORDER = 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141n;
const VALIDATORS = [0, 1, 2, 3];

/** The other signature that recovers to the same signer. */
const twin = ({ r, s, v }) => ({ r, s: `0x${(CURVE_ORDER - BigInt(s)).toString(16)}`, v: 55 - v });

export default function replaysAndForgeries() {
  const [maker, taker] = [connect(trader(), 0), connect(trader(), 3)];
  const signBuy = () => taker.createOrdersRequest([{ symbol: AVAX, type: "market", side: "buy", amount: 1, price: 28 }]);
  const sendToAll = (request) => Promise.all(VALIDATORS.map((validator) => post(validator, "/exchange", request)));
  let ask;

  /** Each validator answers an order of its own first, so any copy that it had passed on has met the book too. */
  async function assertBought(times) {
    for (const validator of VALIDATORS) {
      const prober = connect({ address: maker.walletAddress, privateKey: maker.privateKey }, validator);
      await prober.createOrder(AVAX, "limit", "buy", 1, 26);
      has(await prober.fetchOrder(ask.id, AVAX), { filled: times });
    }
  }

  it("fills a replayed order once, at the same validator or another", async () => {
    ask = await maker.createOrder(AVAX, "limit", "sell", 100, 28.5);
    await taker.loadMarkets();
    const request = signBuy();
    has(await taker.privatePostExchange(request), { response: { data: { statuses: [{ filled: { totalSz: "1.0" } }] } } });
    await refused(taker.privatePostExchange(request), ccxt.ExchangeError, /duplicate nonce/);
    // A validator that has yet to see the fill would take a copy for the first, and truly answer that it has filled.
    for (const validator of VALIDATORS) {
      await eventually(async () => has(await post(validator, "/info", { type: "userFills", user: taker.walletAddress }), [{}]));
    }
    has(await maker.fetchOrder(ask.id, AVAX), { filled: 1 });
    await refused(maker.privatePostExchange(request), ccxt.ExchangeError, /duplicate nonce/);
    for (const reply of await sendToAll({ ...request, signature: twin(request.signature) })) {
      assert.match(JSON.stringify(reply), /duplicate nonce/);
    }
    await assertBought(1);
  });

  it("fills once an order that is sent to all four at once", async () => {
    const request = signBuy();
    const replies = await sendToAll(request);
    assert.ok(replies.some((reply) => reply.response.data?.statuses[0].filled));
    for (const reply of replies) assert.match(JSON.stringify(reply), /"totalSz":"1\.0"|duplicate nonce/);
    await assertBought(2);
  });

  it("refuses a request with any part changed", async () => {
    const request = signBuy();
    const changes = [
      (r) => (r.action.orders[0].s = "2"),
      (r) => (r.action.orders[0].p = "29"),
      (r) => (r.action.orders[0].b = false),
      (r) => (r.action.orders[0].a = 9),
      (r) => r.action.orders.push(r.action.orders[0]),
      (r) => r.nonce++,
      (r) => (r.expiresAfter = Date.now() + 60_000),
      (r) => (r.vaultAddress = maker.walletAddress),
      (r) => (r.signature.v = 55 - r.signature.v),
    ];
    for (const [i, change] of changes.entries()) {
      const forged = structuredClone(request);
      change(forged);
      const reply = await post(i % 4, "/exchange", forged);
      has(reply, { status: "err" });
      assert.match(reply.code, /unknown_account|key_not_allowed/, `${change}`);
    }
    has(await post(0, "/exchange", JSON.stringify(request).slice(0, -9)), { status: "err", code: "malformed" });
    await assertBought(2);
    has(await taker.privatePostExchange(request), { status: "ok" }); // the forgeries have not spoilt the original
    await assertBought(3);
    await areProven((await taker.fetchMyTrades()).map((trade) => trade.info), taker.walletAddress); // prettier-ignore
  });

  it("never fills an order that is held back until its client id has been cancelled", async () => {
    const params = { clientOrderId: cloid(1) };
    const request = taker.createOrdersRequest([{ symbol: AVAX, type: "market", side: "buy", amount: 1, price: 28, params }]);
    await refused(taker.cancelOrder(undefined, AVAX, params), ccxt.OrderNotFound, /never placed.*the cancel is in force/);
    await refused(taker.privatePostExchange(request), ccxt.ExchangeError, /cancelled in block \d+, with nothing filled/);
    await assertBought(3);
  });

  it("pays a replayed withdrawal once, and a redirected one never", async () => {
    const owner = connect(trader(), 1);
    await owner.withdraw("USDC", 100, owner.walletAddress);
    const request = JSON.parse(owner.last_request_body);
    // A validator that has yet to see the withdrawal would take a copy for the first, and truly answer that it was made.
    const account = { type: "clearinghouseState", user: owner.walletAddress };
    for (const validator of VALIDATORS) {
      await eventually(async () => has(await post(validator, "/info", account), { marginSummary: { accountValue: "99900.0" } }));
    }
    // The outer nonce of an account action is not signed.
    for (const reply of [...(await sendToAll(request)), ...(await sendToAll({ ...request, nonce: Date.now() }))]) {
      has(reply, { status: "err" });
    }
    const redirected = { ...request, action: { ...request.action, destination: wallet("thief").address } };
    has(await post(2, "/exchange", redirected), { status: "err", code: "unknown_account" });
    await assertBought(3);
    has(await owner.fetchBalance(), { USDC: { total: 99_900 } });
  });
}
