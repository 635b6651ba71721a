// ccxt.pro's streams and socket orders in BNB, whose index stays within 2% of $600.

import assert from "node:assert/strict";
import { after, it } from "node:test";
import ccxt from "ccxt";
import { trader } from "./devnet.js";
import { areProven, connect, eventually, has, near, refused } from "./support.js";

const BNB = "BNB/USDC:USDC";

export default function ccxtOverWebSocket() {
  const [maker, taker] = [connect(trader(), 2, ccxt.pro.hyperliquid), connect(trader(), 3, ccxt.pro.hyperliquid)];
  after(() => Promise.all([maker.close(), taker.close()]));

  /** Calls watch for ever, as a bot does, and keeps a copy of each result. An error ends the list. */
  function record(watch) {
    const results = [];
    (async () => {
      for (;;) results.push(JSON.parse(JSON.stringify(await watch())));
    })().catch((error) => results.push(error));
    return results;
  }
  let books, tickers, candles, balances, positions, ask;

  it("subscribes", async () => {
    for (const exchange of [maker, taker]) await exchange.loadHttpProxyAgent(); // which ccxt needs for plain ws://
    await Promise.all([maker.loadMarkets(), taker.loadMarkets()]);
    record(() => maker.watchOrders());
    record(() => maker.watchMyTrades());
    record(() => taker.watchTrades(BNB));
    candles = record(() => taker.watchOHLCV(BNB, "1M"));
    tickers = record(() => taker.watchTicker(BNB));
    balances = record(() => maker.watchBalance());
    positions = record(() => taker.watchPositions());
    books = record(() => taker.watchOrderBook(BNB));
    // A socket's messages are served in order, so these snapshots show that the subscriptions before them stand.
    await eventually(() => has(balances.at(-1), { USDC: { total: 100_000 } }));
    await eventually(() => has(books.at(-1), { bids: [], asks: [] }));
  });

  it("places on the socket, and the other validator streams the book", async () => {
    ask = await maker.createOrderWs(BNB, "limit", "sell", 2, 605);
    await maker.createOrderWs(BNB, "limit", "buy", 1, 595);
    await eventually(() => has(books.at(-1), { bids: [[595, 1]], asks: [[605, 2]] }));
    await eventually(() => has(tickers.at(-1), { bid: 595, ask: 605 }));
    await eventually(() => has([...maker.orders], [{ id: ask.id, status: "open", price: 605, amount: 2 }, { price: 595 }]));
  });

  it("streams a fill to both sides and to the public", async () => {
    has(await taker.createOrderWs(BNB, "market", "buy", 0.5, 600), { filled: 0.5, average: 605 });
    const trade = { symbol: BNB, price: 605, amount: 0.5 };
    await eventually(() => has([...maker.myTrades], [{ ...trade, side: "sell", order: ask.id, fee: { cost: 0.03025 } }]));
    await eventually(() => has([...taker.trades[BNB]], [{ ...trade, side: "buy", id: maker.myTrades[0].id }]));
    await eventually(() => assert.deepEqual(candles.at(-1).at(-1).slice(1), [605, 605, 605, 605, 0.5]));
    await eventually(() => has(positions.at(-1), [{ symbol: BNB, side: "long", contracts: 0.5, entryPrice: 605 }]));
    await eventually(() => near(balances.at(-1).USDC.used, (0.5 * 600) / 20, 0.5));
    await eventually(() => has(books.at(-1), { asks: [[605, 1.5]] }));
  });

  it("edits and cancels on the socket", async () => {
    const moved = await maker.editOrderWs(ask.id, BNB, "limit", "sell", 1, 606);
    await eventually(() => has(books.at(-1), { asks: [[606, 1]] }));
    await maker.cancelOrderWs(moved.id, BNB);
    const streamed = (id) => maker.orders.find((order) => order.id === id);
    await eventually(() => has(streamed(ask.id), { status: "canceled", filled: 0.5 }));
    await eventually(() => has(streamed(moved.id), { status: "canceled", filled: 0, price: 606 }));
    await eventually(() => has(books.at(-1), { asks: [] }));
  });

  it("refuses on the socket, and the streams go on", async () => {
    await refused(taker.createOrderWs(BNB, "limit", "sell", 1, 590, { postOnly: true }), ccxt.InvalidOrder, /Post only/);
    await refused(taker.createOrderWs(BNB, "limit", "buy", 1e5, 590), ccxt.InsufficientFunds, /Insufficient margin/);
    await taker.createOrderWs(BNB, "market", "sell", 1, 600);
    await eventually(() => has(positions.at(-1), [{ side: "short", contracts: 0.5, entryPrice: 595 }]));
    await eventually(() => has(maker.myTrades[1].info, { dir: "Short > Long", closedPnl: "5.0" }));
  });

  it("streamed just the fills that the native API proves", () =>
    areProven(
      Array.from(maker.myTrades, (trade) => trade.info),
      maker.walletAddress,
    ));
}
