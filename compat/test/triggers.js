// Orders that wait, in LINK, whose index stays within 2% of $15.

import assert from "node:assert/strict";
import { it } from "node:test";
import { trader } from "./devnet.js";
import { connect, eventually, has } from "./support.js";

const LINK = "LINK/USDC:USDC";

export default function triggersAndTheDeadManSwitch() {
  const [maker, taker] = [connect(trader(), 1), connect(trader(), 2)];
  const exit = (amount, params) => taker.createOrder(LINK, "market", "sell", amount, 15, { reduceOnly: true, ...params });

  it("arms a stop and a take-profit, off the book", async () => {
    await maker.createOrder(LINK, "limit", "sell", 100, 15.1);
    await maker.createOrder(LINK, "limit", "buy", 100, 14.9);
    has(await taker.createOrder(LINK, "market", "buy", 100, 15), { filled: 100 });
    const [stop, profit] = [await exit(100, { stopLossPrice: 14 }), await exit(100, { takeProfitPrice: 16 })];
    has(await taker.fetchOpenOrders(LINK), [
      { id: stop.id, stopLossPrice: 14, reduceOnly: true, amount: 100 },
      { id: profit.id, takeProfitPrice: 16, reduceOnly: true, amount: 100 },
    ]);
    has(await taker.fetchOrderBook(LINK), { bids: [[14.9, 100]], asks: [] });
    await taker.cancelOrders([stop.id, profit.id], LINK);
    assert.deepEqual(await taker.fetchOpenOrders(LINK), []);
  });

  it("fires those whose price the index has passed", async () => {
    has(await exit(30, { stopLossPrice: 16 }), { filled: 30, average: 14.9 });
    has(await exit(20, { takeProfitPrice: 14 }), { filled: 20, average: 14.9 });
    has(await taker.fetchPosition(LINK), { side: "long", contracts: 50 });
  });

  it("cancels all at the deadline, and not before", async () => {
    await maker.cancelAllOrdersAfter(3_600_000);
    await maker.cancelAllOrdersAfter(0); // it disarms the switch, and must not fire it
    const [bid] = await maker.fetchOpenOrders(LINK);
    const deadline = Date.now() + 5000;
    await maker.cancelAllOrdersAfter(5000);
    const ended = await eventually(async () => {
      const order = await maker.fetchOrder(bid.id, LINK);
      return (has(order, { status: "canceled", filled: 50 }), order);
    });
    assert.ok(ended.lastUpdateTimestamp >= deadline);
    await eventually(async () => has(await taker.fetchOrderBook(LINK), { bids: [], asks: [] }));
  });
}
