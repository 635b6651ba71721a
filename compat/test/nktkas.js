// @nktkas/hyperliquid in LTC, whose index stays within 2% of $90. The maker uses HTTP, and the taker a socket.

import assert from "node:assert/strict";
import { after, it } from "node:test";
import * as hl from "@nktkas/hyperliquid";
import { SymbolConverter } from "@nktkas/hyperliquid/utils";
import { devnet, trader, wallet } from "./devnet.js";
import { areProven, cloid, eventually, has, near, refused, socketURL } from "./support.js";

const [coin, asset] = ["LTC", 11];
const wire = (side, s, p, tif = "Gtc", more) => ({ a: asset, b: side === "buy", p, s, r: false, t: { limit: { tif } }, ...more });
const place = async (client, ...orders) => (await client.order({ orders, grouping: "na" })).response.data.statuses;

export default function nktkas() {
  const began = Date.now();
  const [makerKey, takerKey] = [trader(), trader()];
  const http = new hl.HttpTransport({ apiUrl: devnet.endpoints[1], isTestnet: true });
  const socket = new hl.WebSocketTransport({ url: socketURL(3), isTestnet: true });
  after(() => socket.close());
  const maker = new hl.ExchangeClient({ transport: http, wallet: makerKey.account });
  const taker = new hl.ExchangeClient({ transport: socket, wallet: takerKey.account });
  const [makerInfo, takerInfo] = [new hl.InfoClient({ transport: http }), new hl.InfoClient({ transport: socket })];
  const user = makerKey.address;
  const heard = {};
  let ask, bid;

  it("finds the market, and subscribes", async () => {
    const converter = await SymbolConverter.create({ transport: http });
    assert.deepEqual([converter.getAssetId(coin), converter.getSzDecimals(coin)], [asset, 2]);
    const topics = {
      ...{ l2Book: { coin }, bbo: { coin }, trades: { coin }, candle: { coin, interval: "1M" }, allMids: {} },
      ...{ activeAssetCtx: { coin }, orderUpdates: { user }, userFills: { user }, clearinghouseState: { user } },
    };
    const subscriptions = new hl.SubscriptionClient({ transport: socket });
    for (const [name, topic] of Object.entries({ ...topics, userEvents: { user } })) {
      heard[name] = [];
      await subscriptions[name](topic, (data) => heard[name].push(data));
    }
    await eventually(() => has(heard.userFills, [{ user, isSnapshot: true, fills: [] }]));
    await refused(subscriptions.l2Book({ coin: "NOPE" }, assert.fail), hl.WebSocketRequestError, /no coin is named/);
  });

  it("places a batch, and modifies by id and by client id", async () => {
    const [first, second] = await place(maker, wire("sell", "10", "92", "Alo", { c: cloid(1) }), wire("buy", "10", "88"));
    has(first, { resting: { cloid: cloid(1) } });
    await maker.modify({ oid: second.resting.oid, order: wire("buy", "12", "89", "Gtc", { c: cloid(2) }) });
    await maker.batchModify({ modifies: [{ oid: cloid(1), order: wire("sell", "8", "91", "Alo", { c: cloid(1) }) }] });
    [bid, ask] = (await makerInfo.frontendOpenOrders({ user })).sort((a, b) => a.limitPx - b.limitPx);
    has(bid, { coin, side: "B", limitPx: "89.0", sz: "12.0", tif: "Gtc", cloid: cloid(2) });
    has(ask, { coin, side: "A", limitPx: "91.0", sz: "8.0", tif: "Alo", cloid: cloid(1) });
    has(await makerInfo.orderStatus({ user, oid: cloid(1) }), { order: { status: "open", order: { oid: ask.oid } } });
    has(await makerInfo.orderStatus({ user, oid: first.resting.oid }), { order: { status: "canceled" } });

    const best = [{ px: "89.0", sz: "12.0", n: 1 }, { px: "91.0", sz: "8.0", n: 1 }]; // prettier-ignore
    has(await makerInfo.l2Book({ coin }), { levels: [[best[0]], [best[1]]] });
    await eventually(() => has(heard.l2Book.at(-1), { levels: [[best[0]], [best[1]]] }));
    await eventually(() => has(heard.bbo.at(-1), { bbo: best }));
    await eventually(() => has(heard.allMids.at(-1), { mids: { LTC: "90.0" } }));
  });

  it("trades by an API wallet, which cannot move money, until it is replaced", async () => {
    const key = wallet("agent");
    const agent = new hl.ExchangeClient({ transport: socket, wallet: key.account });
    await refused(place(agent, wire("buy", "3", "95", "Ioc")), hl.ApiRequestError, /does not exist/);
    await taker.approveAgent({ agentAddress: key.address, agentName: "bot" });
    has(await takerInfo.extraAgents({ user: takerKey.address }), [{ address: key.address, name: "bot" }]);

    await agent.updateLeverage({ asset, isCross: false, leverage: 2 });
    has(await place(agent, wire("buy", "3", "95", "Ioc")), [{ filled: { totalSz: "3.0", avgPx: "91.0" } }]);
    await agent.updateIsolatedMargin({ asset, isBuy: true, ntli: 50e6 });
    const [{ position }] = (await takerInfo.clearinghouseState({ user: takerKey.address })).assetPositions;
    has(position, { coin, szi: "3.0", entryPx: "91.0", leverage: { type: "isolated", value: 2 } });
    near(Number(position.marginUsed), (3 * 90) / 2 + 50, 8);

    await refused(agent.usdSend({ destination: user, amount: "10" }), hl.ApiRequestError, /./);
    await refused(agent.withdraw3({ destination: key.address, amount: "10" }), hl.ApiRequestError, /./);
    await taker.approveAgent({ agentAddress: wallet("successor").address, agentName: "bot" });
    await refused(place(agent, wire("buy", "3", "95", "Ioc")), hl.ApiRequestError, /does not exist|key_not_allowed/);
    assert.deepEqual(await takerInfo.userNonFundingLedgerUpdates({ user: takerKey.address, startTime: began }), []);
  });

  it("streams the maker's side from the taker's validator", async () => {
    const fill = { coin, px: "91.0", sz: "3.0", side: "A", oid: ask.oid, cloid: cloid(1), fee: "0.0273", dir: "Open Short" };
    await eventually(() => has(heard.userFills.slice(1), [{ fills: [fill] }]));
    await eventually(() => has(heard.userEvents, [{ fills: [fill] }]));
    await eventually(() => has(heard.trades, [[{ px: "91.0", sz: "3.0", side: "B", users: [takerKey.address, user] }]]));
    await eventually(() => has(heard.candle.at(-1), { o: "91.0", c: "91.0", v: "3.0", n: 1 }));
    await eventually(() => has(heard.activeAssetCtx.at(-1), { ctx: { openInterest: "3.0", dayNtlVlm: "273.0" } }));
    await eventually(() =>
      has(heard.clearinghouseState.at(-1).clearinghouseState.assetPositions, [{ position: { szi: "-3.0" } }]),
    );
  });

  it("answers an IOC with what it filled, and a mixed batch item by item", async () => {
    has(await place(taker, wire("buy", "20", "95", "Ioc")), [{ filled: { totalSz: "5.0", avgPx: "91.0" } }]);
    const error = await place(taker, wire("buy", "1", "85"), wire("sell", "1", "85", "Alo")).then(assert.fail, (e) => e);
    const [rested, crossed] = error.response.response.data.statuses;
    assert.match(crossed.error, /^Post only order would have immediately matched/);
    has(await takerInfo.openOrders({ user: takerKey.address }), [{ oid: rested.resting.oid, limitPx: "85.0" }]);
    await taker.cancel({ cancels: [{ a: asset, o: rested.resting.oid }] });

    await refused(place(taker, wire("buy", "1", "85.00001")), hl.ApiRequestError, /divisible by tick size/);
    await refused(place(taker, wire("buy", "1.001", "85")), hl.ApiRequestError, /invalid size/);
    await refused(taker.twapCancel({ a: asset, t: 1 }), hl.ApiRequestError, /TWAP was never placed/);
    await refused(makerInfo.validatorSummaries(), hl.HttpRequestError, /422/);
  });

  it("arms and disarms the dead-man switch, and cancels by client id", async () => {
    await maker.scheduleCancel({ time: Date.now() + 60_000 });
    await maker.scheduleCancel();
    await maker.cancelByCloid({ cancels: [{ asset, cloid: cloid(2) }] });
    const statuses = (oid) => heard.orderUpdates.flat().flatMap((update) => (update.order.oid === oid ? update.status : []));
    await eventually(() => assert.deepEqual([statuses(ask.oid), statuses(bid.oid)], [["open", "filled"], ["open", "canceled"]])); // prettier-ignore
    await areProven(await makerInfo.userFills({ user }), user);
    await areProven(await takerInfo.userFillsByTime({ user: takerKey.address, startTime: began }), takerKey.address);
  });

  it("opens an account by a transfer, from which the payee withdraws", async () => {
    const key = wallet("payee");
    const payee = new hl.ExchangeClient({ transport: http, wallet: key.account });
    await maker.usdSend({ destination: key.address, amount: "250.25" });
    await refused(payee.usdSend({ destination: user, amount: "251" }), hl.ApiRequestError, /Insufficient balance/);
    await payee.withdraw3({ destination: key.address, amount: "50" });
    has(await makerInfo.clearinghouseState({ user: key.address }), { withdrawable: "200.25" });
    has(await makerInfo.userNonFundingLedgerUpdates({ user: key.address, startTime: began }), [
      { delta: { type: "internalTransfer", usdc: "250.25", user, destination: key.address } },
      { delta: { type: "withdraw", usdc: "50.0" } },
    ]);
  });
}
