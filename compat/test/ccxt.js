// A whole round trip in SOL, whose index stays within 2% of $150. Fees are 0.01% for a maker and 0.035% for a taker.

import assert from "node:assert/strict";
import { it } from "node:test";
import { parseMicros } from "@halyard-exchange/client";
import ccxt from "ccxt";
import { devnet, trader, wallet } from "./devnet.js";
import { areProven, cloid, connect, eventually, has, near, refused } from "./support.js";

const SOL = "SOL/USDC:USDC";
const limit = (side, amount, price, params) => ({ symbol: SOL, type: "limit", side, amount, price, params });
const cash = async (exchange) => (await exchange.fetchBalance()).USDC.total;

export default function ccxtOverHTTP() {
  const began = Date.now();
  const [maker, taker] = [connect(trader(), 0), connect(trader(), 1)];
  let asks, bid, bought;

  it("loads the markets and fees", async () => {
    const markets = Object.values(await maker.loadMarkets());
    assert.equal(markets.filter((market) => market.swap).length, 40);
    has(maker.market(SOL), { baseId: "2", settle: "USDC", linear: true, precision: { amount: 0.001 } });
    has(maker.market(SOL).limits, { leverage: { max: 20 } });
    has(await maker.fetchTradingFee(SOL), { maker: 0.0001, taker: 0.00035 });
    has(await maker.fetchBalance(), { USDC: { total: 100_000, used: 0, free: 100_000 } });
    has(await maker.fetchStatus(), { status: "ok" });
    near(await maker.fetchTime(), Date.now(), 30_000);
  });

  it("places orders, alone and in a batch, which every validator's book then shows", async () => {
    bid = await maker.createOrder(SOL, "limit", "buy", 5, 148, { clientOrderId: cloid(1), postOnly: true });
    has(await maker.fetchOrder(bid.id, SOL), {
      status: "open",
      side: "buy",
      price: 148,
      amount: 5,
      filled: 0,
      postOnly: true,
      clientOrderId: cloid(1),
    });
    asks = await maker.createOrders([limit("sell", 10, 151), limit("sell", 10, 152), limit("sell", 2.5, 152)]);
    const open = await maker.fetchOpenOrders(SOL);
    assert.deepEqual(open.map((order) => order.id).sort(), [bid, ...asks].map((order) => order.id).sort());
    for (const validator of [0, 1, 2, 3]) {
      const reader = connect({}, validator);
      const depth = { bids: [[148, 5]], asks: [[151, 10], [152, 12.5]] }; // prettier-ignore
      await eventually(async () => has(await reader.fetchOrderBook(SOL), depth));
    }
    has(await taker.fetchTicker(SOL), { bid: 148, ask: 151 });
  });

  it("fills a market order at the makers' prices, by price and then time", async () => {
    bought = await taker.createOrder(SOL, "market", "buy", 15, 150);
    has(bought, { filled: 15 });
    near(bought.average, 2270 / 15, 1e-6);
    has(await taker.fetchOrder(bought.id, SOL), { status: "closed", filled: 15, remaining: 0 });
    has(await taker.fetchMyTrades(SOL), [
      { order: bought.id, side: "buy", price: 151, amount: 10, takerOrMaker: "taker", fee: { cost: 0.5285, currency: "USDC" } },
      { order: bought.id, side: "buy", price: 152, amount: 5, takerOrMaker: "taker", fee: { cost: 0.266, currency: "USDC" } },
    ]);
    await eventually(async () =>
      has(await maker.fetchMyTrades(SOL), [
        { order: asks[0].id, side: "sell", price: 151, amount: 10, takerOrMaker: "maker", fee: { cost: 0.151 } },
        { order: asks[1].id, side: "sell", price: 152, amount: 5, takerOrMaker: "maker", fee: { cost: 0.076 } },
      ]),
    );
    await eventually(async () => has(await maker.fetchOrder(asks[1].id, SOL), { status: "open", filled: 5, remaining: 5 }));
  });

  it("values the positions at the mark", async () => {
    const [long, short] = [await taker.fetchPosition(SOL), await maker.fetchPosition(SOL)];
    has([long, short], [{ side: "long", contracts: 15, leverage: 20, marginMode: "cross" }, { side: "short", contracts: 15 }]); // prettier-ignore
    near(long.entryPrice, 2270 / 15, 1e-6);
    near(long.markPrice, 150, 3);
    near(long.unrealizedPnl, 15 * long.markPrice - 2270, 1e-6);
    near(short.unrealizedPnl, 2270 - 15 * short.markPrice, 1e-6);
    near(long.initialMargin, long.notional / 20, 0.02);
    const { info, USDC } = await taker.fetchBalance();
    near(USDC.total, 100_000 - 0.7945 + Number(info.assetPositions[0].position.unrealizedPnl), 1e-6);
    has(await taker.fetchOpenInterest(SOL), { openInterestAmount: 15 });
  });

  it("throws ccxt's own exceptions for refusals", async () => {
    const buy = (amount, price, params) => taker.createOrder(SOL, "limit", "buy", amount, price, params);
    await Promise.all([
      refused(buy(1, 153, { postOnly: true }), ccxt.InvalidOrder, /Post only order would have immediately matched/),
      refused(buy(1, 149, { timeInForce: "IOC" }), ccxt.InvalidOrder, /could not immediately match/),
      refused(buy(1, 140, { reduceOnly: true }), ccxt.InvalidOrder, /Reduce only order would increase position/),
      refused(buy(0.001, 140), ccxt.InvalidOrder, /minimum value/),
      refused(buy(100_000, 140), ccxt.InsufficientFunds, /Insufficient margin/),
      refused(taker.withdraw("USDC", 200_000, taker.walletAddress), ccxt.InsufficientFunds, /for withdrawal/),
      refused(taker.fetchOrder("12345", SOL), ccxt.OrderNotFound, /unknownOid/),
      refused(maker.cancelOrder(asks[0].id, SOL), ccxt.OrderNotFound, /already canceled, or filled/),
      refused(taker.transfer("USDC", 10, "swap", "spot"), ccxt.ExchangeError, /usdClassTransfer/),
      refused(taker.setLeverage(21, SOL), ccxt.ExchangeError, /leverage/),
      refused(connect(wallet("nobody"), 2).createOrder(SOL, "limit", "buy", 1, 140), ccxt.InvalidOrder, /does not exist/),
    ]);
    assert.deepEqual(await taker.fetchOpenOrders(SOL), []);
  });

  it("edits an order, and cancels by id and by client id", async () => {
    const old = bid;
    bid = await maker.editOrder(old.id, SOL, "limit", "buy", 20, 149, { clientOrderId: cloid(2) });
    has(await maker.fetchOrder(old.id, SOL), { status: "canceled" });
    has(await maker.fetchOrder(undefined, SOL, { clientOrderId: cloid(2) }), { id: bid.id, price: 149, amount: 20 });
    await refused(maker.editOrder(old.id, SOL, "limit", "buy", 20, 147), ccxt.OrderNotFound, /already canceled/);

    has(await maker.cancelOrders([asks[1].id, asks[2].id], SOL), [{ status: "success" }, { status: "success" }]);
    has(await maker.fetchOrder(asks[1].id, SOL), { status: "canceled", filled: 5 });
    await maker.createOrder(SOL, "limit", "sell", 1, 160, { clientOrderId: cloid(3) });
    await maker.cancelOrder(undefined, SOL, { clientOrderId: cloid(3) });
    await refused(maker.cancelOrder(undefined, SOL, { clientOrderId: cloid(3) }), ccxt.OrderNotFound, /already canceled/);
    has(await maker.fetchOrderBook(SOL), { bids: [[149, 20]], asks: [] });
  });

  it("clips a reduce-only order to the position, and settles to the micro", async () => {
    has(await taker.createOrder(SOL, "market", "sell", 18, 150, { reduceOnly: true }), { filled: 15, average: 149 });
    assert.deepEqual(await taker.fetchPositions(), []);
    assert.equal(await cash(taker), 99_963.42325); // lost 35, and paid 0.5285 + 0.266 + 0.78225
    await eventually(async () => assert.equal(await cash(maker), 100_034.5495)); // won 35, and paid 0.151 + 0.076 + 0.2235
    has(
      (await taker.fetchMyTrades(SOL)).map((trade) => trade.info),
      [
        { dir: "Open Long", startPosition: "0.0", closedPnl: "0.0" },
        { dir: "Open Long", startPosition: "10.0", closedPnl: "0.0" },
        { dir: "Close Long", startPosition: "15.0", closedPnl: "-35.0" },
      ],
    );
  });

  it("lists candles, and closed and cancelled orders", async () => {
    const candles = await taker.fetchOHLCV(SOL, "1m", began - 60_000);
    const column = (i) => candles.map((candle) => candle[i]);
    const whole = [column(1)[0], Math.max(...column(2)), Math.min(...column(3)), column(4).at(-1)];
    assert.deepEqual([...whole, column(5).reduce((a, b) => a + b)], [151, 152, 149, 149, 30]);
    await eventually(async () => has(await taker.fetchTicker(SOL), { quoteVolume: 2270 + 2235 }));
    await eventually(async () => has(await maker.fetchClosedOrders(SOL), [{ id: asks[0].id, filled: 10 }]));
    assert.equal((await maker.fetchCanceledOrders(SOL)).filter((order) => order.status === "canceled").length, 4);
  });

  it("reports just the fills that the native API proves", async () => {
    for (const exchange of [maker, taker]) {
      await areProven((await exchange.fetchMyTrades()).map((trade) => trade.info), exchange.walletAddress); // prettier-ignore
    }
  });

  it("isolates a position, and moves margin in and out", async () => {
    await taker.setLeverage(5, SOL, { marginMode: "isolated" });
    await taker.createOrder(SOL, "market", "sell", 5, 150);
    const opened = await taker.fetchPosition(SOL);
    has(opened, { side: "short", contracts: 5, entryPrice: 149, leverage: 5, marginMode: "isolated" });
    await taker.addMargin(SOL, 100);
    await taker.reduceMargin(SOL, 40);
    const padded = await taker.fetchPosition(SOL);
    near(padded.initialMargin, opened.initialMargin + 60, 1e-6);
    near(padded.liquidationPrice, (745 + padded.initialMargin) / 5 / 1.025, 0.01); // where equity is 2.5% of its value
    await refused(taker.reduceMargin(SOL, 200), ccxt.ExchangeError, /insufficient/i);
  });

  it("withdraws, for a receipt that the native API proves", async () => {
    const { address } = wallet("elsewhere");
    const exchange = connect(trader(), 2);
    await exchange.withdraw("USDC", 1234.5, address);
    assert.equal(await cash(exchange), 98_765.5);
    has(await exchange.fetchWithdrawals("USDC", began), [{ amount: 1234.5, addressTo: address }]);
    const account = exchange.walletAddress;
    const { transfers } = await eventually(async () => {
      const page = await devnet.native.query.listTransfers({ account });
      return (assert.ok(page.transfers.length), page);
    });
    const { withdrawal } = await devnet.native.withdrawalReceipt(account, Number(transfers[0].id));
    has(withdrawal, { amount: parseMicros("1234.5"), destination: address });
  });
}
