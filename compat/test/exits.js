// Take-profits and stop-losses that belong to an order or to a position. Each suite holds its market's index where it
// wants it, and gives the trader a maker to trade with.

import assert from "node:assert/strict";
import { after, it } from "node:test";
import * as hl from "@nktkas/hyperliquid";
import ccxt from "ccxt";
import { devnet, trader } from "./devnet.js";
import { areProven, cloid, connect, eventually, has, post, refused, socketURL } from "./support.js";

/** Waits until the validator's book has followed a block with that index, and so has fired what the index reaches. */
async function moveIndex(coin, price, validator) {
  await devnet.pinIndex(coin, String(price));
  await eventually(async () => {
    const [{ universe }, contexts] = await post(validator, "/info", { type: "metaAndAssetCtxs" });
    assert.equal(Number(contexts[universe.findIndex(({ name }) => name === coin)].oraclePx), price);
  });
  const { height } = await devnet.native.head();
  await eventually(async () => assert.ok((await devnet.native.head()).height > height + 1));
}

/** The statuses of an account's orders with a trigger, oldest first, as Hyperliquid names them. */
async function exitsInHistory(user, validator) {
  const orders = await post(validator, "/info", { type: "historicalOrders", user });
  return orders
    .filter(({ order }) => order.isTrigger)
    .sort((a, b) => a.order.oid - b.order.oid)
    .map(({ order, status }) => `${order.orderType} at ${Number(order.triggerPx)}: ${status}`);
}

export function theStopOfAClosedPosition() {
  const ETH = "ETH/USDC:USDC";
  const key = trader();
  const [maker, bot] = [connect(trader(), 1), connect(key, 2)];

  it("does not sell the next position", async () => {
    await moveIndex("ETH", 3200, 2);
    const [bid] = [await maker.createOrder(ETH, "limit", "buy", 5, 3100), await maker.createOrder(ETH, "limit", "sell", 2, 3201)];
    await bot.createOrder(ETH, "market", "buy", 1, 3200);
    const exits = { grouping: "positionTpsl", takeProfit: { triggerPrice: 3400 }, stopLoss: { triggerPrice: 3150 } };
    await bot.createOrder(ETH, "market", "buy", 1, 3200, exits); // with this grouping ccxt sends only the exits
    await bot.createOrder(ETH, "market", "sell", 1, 3160, { stopLossPrice: 3160, reduceOnly: true }); // and a plain stop
    assert.equal((await bot.fetchOpenOrders(ETH)).length, 3);

    await bot.createOrder(ETH, "market", "sell", 1, 3200, { reduceOnly: true });
    assert.deepEqual(await bot.fetchOpenOrders(ETH), []);
    await bot.createOrder(ETH, "market", "buy", 1, 3200);
    await moveIndex("ETH", 3140, 2);

    has(await bot.fetchPosition(ETH), { side: "long", contracts: 1 });
    has(await post(2, "/info", { type: "userFills", user: key.address }), [
      { dir: "Open Long" },
      { dir: "Close Long" },
      { dir: "Open Long" },
    ]);
    assert.deepEqual(await exitsInHistory(key.address, 2), [
      "Take Profit Market at 3400: reduceOnlyCanceled",
      "Stop Market at 3150: reduceOnlyCanceled",
      "Stop Market at 3160: reduceOnlyCanceled",
    ]);
    await maker.cancelOrder(bid.id, ETH);
    await devnet.pinIndex("ETH");
  });
}

export function bracketsInCcxt() {
  const AAVE = "AAVE/USDC:USDC";
  const key = trader();
  const [maker, bot] = [connect(trader(), 0), connect(key, 3)];
  const exits = { takeProfit: { triggerPrice: 204 }, stopLoss: { triggerPrice: 195, type: "market" } };
  let entry;

  it("places an entry whose exits wait for it", async () => {
    await moveIndex("AAVE", 200, 3);
    entry = await bot.createOrder(AAVE, "limit", "buy", 2, 199, exits);
    const open = await bot.fetchOpenOrders(AAVE);
    has(
      open.sort((a, b) => a.id - b.id),
      [
        { id: entry.id, side: "buy", info: { children: [{ orderType: "Take Profit Limit" }, { orderType: "Stop Market" }] } },
        { side: "sell", amount: 2, takeProfitPrice: 204, reduceOnly: true },
        { side: "sell", amount: 2, stopLossPrice: 195, reduceOnly: true },
      ],
    );
  });

  it("keeps them through an edit, and takes the profit once the entry has filled", async () => {
    await maker.createOrder(AAVE, "limit", "sell", 2, 200);
    has(await bot.editOrder(entry.id, AAVE, "limit", "buy", 2, 200), { filled: 2 });
    await maker.createOrder(AAVE, "limit", "buy", 2, 204);
    await moveIndex("AAVE", 204, 3);
    assert.deepEqual(await bot.fetchPositions([AAVE]), []);
    assert.deepEqual(await bot.fetchOpenOrders(AAVE), []);
    assert.deepEqual(await exitsInHistory(key.address, 3), [
      "Take Profit Limit at 204: filled",
      "Stop Market at 195: siblingFilledCanceled",
    ]);
    has(await bot.fetchOrder(String(Number(entry.id) + 2), AAVE), { status: "canceled" });
  });

  it("refuses exits for a position that is not there", async () => {
    const params = { grouping: "positionTpsl", stopLoss: { triggerPrice: 195 } };
    await refused(bot.createOrder(AAVE, "market", "buy", 1, 200, params), ccxt.InvalidOrder, /Reduce only/);
  });

  it("stops out the whole position, which has grown since its exits were placed", async () => {
    await maker.createOrder(AAVE, "limit", "sell", 3, 204);
    await bot.createOrder(AAVE, "market", "buy", 1, 204);
    const params = { grouping: "positionTpsl", takeProfit: { triggerPrice: 210 }, stopLoss: { triggerPrice: 198 } };
    await bot.createOrder(AAVE, "market", "buy", 1, 204, params);
    const whole = { amount: 0, info: { isPositionTpsl: true } };
    has(await bot.fetchOpenOrders(AAVE), [whole, whole]);
    await bot.createOrder(AAVE, "market", "buy", 2, 204);
    await maker.createOrder(AAVE, "limit", "buy", 10, 197);
    await moveIndex("AAVE", 198, 3);
    assert.deepEqual(await bot.fetchPositions([AAVE]), []);
    const fills = await post(3, "/info", { type: "userFills", user: key.address });
    has(await bot.fetchOrder(String(fills[0].oid), AAVE), { status: "closed", filled: 3, stopLossPrice: 198 });
    assert.deepEqual((await exitsInHistory(key.address, 3)).slice(-2), [
      "Take Profit Market at 210: siblingFilledCanceled",
      "Stop Market at 198: filled",
    ]);
    await areProven(fills, key.address);
  });
}

export function bracketsInNktkas() {
  const [coin, asset] = ["ZEC", 39];
  const [makerKey, key] = [trader(), trader()];
  const user = key.address;
  const transport = new hl.WebSocketTransport({ url: socketURL(0), isTestnet: true });
  after(() => transport.close());
  const [maker, bot] = [makerKey, key].map(({ account }) => new hl.ExchangeClient({ transport, wallet: account }));
  const info = new hl.InfoClient({ transport });

  const limit = (side, s, p, tif = "Gtc") => ({ a: asset, b: side === "buy", p, s, r: false, t: { limit: { tif } } });
  const exit = (tpsl, s, triggerPx, more) => ({
    ...{ a: asset, b: false, p: "42", s, r: true, t: { trigger: { isMarket: true, triggerPx, tpsl } } },
    ...more,
  });
  const place = async (client, grouping, ...orders) => (await client.order({ orders, grouping })).response.data.statuses;
  const statusOf = async (oid) => (await info.orderStatus({ user, oid })).order.status;
  const position = async () => Number((await info.clearinghouseState({ user })).assetPositions[0]?.position.szi ?? 0);
  const updates = [];

  it("lists waiting exits under their entry, and cancels them with it", async () => {
    await moveIndex(coin, 45, 0);
    await new hl.SubscriptionClient({ transport }).orderUpdates({ user }, (batch) => updates.push(...batch));
    const statuses = await place(bot, "normalTpsl", limit("buy", "4", "44"), exit("tp", "4", "47.5"), exit("sl", "4", "43.5"));
    const { oid } = statuses[0].resting;
    assert.deepEqual(statuses.slice(1), ["waitingForFill", "waitingForFill"]);
    const profit = { oid: oid + 1, triggerCondition: "Price above 47.5", isPositionTpsl: false, children: [] };
    const stop = { oid: oid + 2, triggerCondition: "Price below 43.5", isPositionTpsl: false, children: [] };
    const entry = { oid, triggerCondition: "N/A", children: [profit, stop] };
    has(await info.frontendOpenOrders({ user }), [stop, profit, entry]);
    has(await info.orderStatus({ user, oid }), { order: { status: "open", order: entry } });

    await bot.cancel({ cancels: [{ a: asset, o: oid }] });
    assert.deepEqual(await info.frontendOpenOrders({ user }), []);
    assert.equal(await statusOf(stop.oid), "canceled");
  });

  it("places no entry whose exits are wrong", async () => {
    const orders = [limit("buy", "4", "44"), exit("sl", "4", "43.5", { b: true })];
    await refused(bot.order({ orders, grouping: "normalTpsl" }), hl.ApiRequestError, /on the other side/);
    assert.deepEqual(await info.frontendOpenOrders({ user }), []);
  });

  it("arms the exits of an entry that fills at once, and keeps an edited one in its bracket", async () => {
    await place(maker, "na", limit("sell", "10", "45"), limit("buy", "100", "44.5"));
    await place(bot, "na", limit("buy", "6", "45", "Ioc"));
    const orders = [limit("buy", "4", "45", "Ioc"), exit("tp", "4", "46"), exit("sl", "4", "43.5", { c: cloid(1) })];
    const statuses = await place(bot, "normalTpsl", ...orders);
    has(statuses, [{ filled: {} }, "waitingForTrigger", "waitingForTrigger"]);
    await bot.modify({ oid: cloid(1), order: exit("sl", "4", "44.8", { c: cloid(2) }) });
    await moveIndex(coin, 44.8, 0);
    assert.equal(await position(), 6);
    assert.equal(await statusOf(cloid(2)), "filled");
    assert.equal(await statusOf(statuses[0].filled.oid + 1), "siblingFilledCanceled");
  });

  it("edits and cancels the exits of a whole position, which end when it turns round", async () => {
    const exits = [exit("tp", "0", "47.5", { c: cloid(3) }), exit("sl", "0", "43.5", { c: cloid(4) })];
    assert.deepEqual(await place(bot, "positionTpsl", ...exits), ["waitingForTrigger", "waitingForTrigger"]);
    await bot.cancelByCloid({ cancels: [{ asset, cloid: cloid(3) }] });
    await bot.modify({ oid: cloid(4), order: exit("sl", "0", "43.9", { c: cloid(5) }) });
    const open = await info.frontendOpenOrders({ user });
    has(open, [{ cloid: cloid(5), isPositionTpsl: true, triggerCondition: "Price below 43.9" }]);
    assert.equal(Number(open[0].sz), 0);

    await place(bot, "na", limit("sell", "8", "44", "Ioc"));
    assert.equal(await position(), -2);
    assert.equal(await statusOf(cloid(5)), "reduceOnlyCanceled");
    await eventually(() => has(updates.at(-1), { order: { cloid: cloid(5) }, status: "reduceOnlyCanceled" }));
  });
}
