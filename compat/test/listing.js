// A bot that was running before a market was listed trades it, and sees it delisted.

import assert from "node:assert/strict";
import { it } from "node:test";
import { devnet, trader } from "./devnet.js";
import { connect, eventually, has } from "./support.js";

const KITE = "KITE/USDC:USDC";

export default function aMarketThatComesAndGoes() {
  const [maker, taker] = [connect(trader(), 0), connect(trader(), 1)];

  it("is traded by ccxt once it has reloaded the markets", async () => {
    for (const bot of [maker, taker]) assert.equal((await bot.loadMarkets())[KITE], undefined);
    await devnet.decree("--list KITE --tick 0.000001 --lot 1 --price 2 --open-interest-cap 1000000 --initial-margin 20%");
    for (const bot of [maker, taker]) await eventually(async () => assert.ok((await bot.loadMarkets(true))[KITE]));
    has(maker.market(KITE), { baseId: "40", active: true, limits: { leverage: { max: 5 } } });
    await eventually(async () => assert.ok(!(await devnet.native.currentIndex())[40].stale));
    await maker.createOrder(KITE, "limit", "sell", 300, 2);
    await taker.createOrder(KITE, "limit", "buy", 100, 2);
    has(await taker.fetchPosition(KITE), { contracts: 100, entryPrice: 2 });
  });

  it("is known to the native client by proof", async () => {
    assert.throws(() => devnet.native.market("KITE"), /unknown_market/);
    await devnet.native.updateTerms();
    has(devnet.native.market("KITE"), { index: 40, tick: 1n, initialMargin: 200_000n, status: "open" });
  });

  it("is delisted, with its positions closed and its orders gone", async () => {
    await devnet.decree("--settle KITE=2.01");
    await eventually(async () => assert.equal((await taker.loadMarkets(true))[KITE].active, false));
    await eventually(async () => has((await taker.fetchMyTrades(KITE)).at(-1), { price: 2.01, info: { dir: "Settlement" } }));
    assert.deepEqual(await taker.fetchPositions([KITE]), []);
    await eventually(async () => assert.deepEqual(await maker.fetchOpenOrders(KITE), []));
    await assert.rejects(maker.createOrder(KITE, "limit", "sell", 300, 2), /settled/);
  });
}
