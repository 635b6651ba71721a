// TWAP orders in ETC, through @nktkas/hyperliquid, ccxt and Halyard's own client. types.js checks the replies' shapes.

import assert from "node:assert/strict";
import { after, it } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, Key, twapOrder } from "@halyard-exchange/client";
import * as hl from "@nktkas/hyperliquid";
import { devnet, trader } from "./devnet.js";
import { areProven, connect, eventually, has, refused, socketURL } from "./support.js";

const [coin, asset] = ["ETC", 19];
const loaded = Date.now(); // The devnet is older.

export default function twap() {
  const [makerKey, takerKey, ccxtKey] = [trader(), trader(), trader()];
  const transport = new hl.HttpTransport({ apiUrl: devnet.endpoints[0], isTestnet: true });
  const socket = new hl.WebSocketTransport({ url: socketURL(2), isTestnet: true });
  after(() => socket.close());
  const maker = new hl.ExchangeClient({ transport, wallet: makerKey.account });
  const taker = new hl.ExchangeClient({ transport, wallet: takerKey.account });
  const info = new hl.InfoClient({ transport });
  const user = takerKey.address;
  const terms = { a: asset, b: true, s: "11", r: false, m: 5, t: false };
  const heard = { twapStates: [], userTwapHistory: [], userTwapSliceFills: [] };
  let twapId;

  it("starts one, which takes a slice at once and another after 30 s", async () => {
    await devnet.pinIndex(coin, "22");
    await eventually(async () => has(await info.activeAssetData({ user, coin }), { markPx: "22.0" }));
    const ask = (p, s) => ({ a: asset, b: false, p, s, r: false, t: { limit: { tif: "Gtc" } } });
    await maker.order({ orders: [ask("22.1", "1"), ask("22.2", "100")], grouping: "na" });
    const subscriptions = new hl.SubscriptionClient({ transport: socket });
    for (const name of Object.keys(heard)) await subscriptions[name]({ user }, (data) => heard[name].push(data));

    // The schedule runs from the nonce, so an old one spares the test most of the wait.
    // But a validator refuses an old order from before its own start, which may have been held up by a halt.
    await setTimeout(20_000 - (Date.now() - loaded));
    const early = new hl.ExchangeClient({ transport, wallet: takerKey.account, nonceManager: () => Date.now() - 20_000 });
    const reply = await early.twapOrder({ twap: terms });
    twapId = reply.response.data.status.running.twapId;

    const state = { coin, user, side: "B", sz: "11.0", executedSz: "2.0", executedNtl: "44.3", minutes: 5 };
    await eventually(() => has(heard.twapStates.at(-1), { states: [[twapId, state]] }));
    const slices = await info.userTwapSliceFills({ user });
    has(slices, [
      { twapId, fill: { px: "22.2", twapId } },
      { twapId, fill: { px: "22.1" } },
    ]);
    assert.ok(slices[0].fill.time >= Math.floor(twapId / 1000) + 30_000);
    assert.deepEqual(await info.openOrders({ user }), []);
    await areProven(await info.userFills({ user }), user);
  });

  it("cancels it, and tells its history", async () => {
    await taker.twapCancel({ a: asset, t: twapId });
    await refused(taker.twapCancel({ a: asset, t: twapId }), hl.ApiRequestError, /TWAP was never placed, already canceled/);
    const history = await info.twapHistory({ user });
    const ended = { twapId, status: { status: "terminated" }, state: { executedSz: "2.0" } };
    has(history, [ended, { twapId, status: { status: "activated" }, state: { executedSz: "0.0" } }]);
    await eventually(() => has(heard.userTwapHistory.at(-1), { history: [ended] }));
    assert.equal((await info.userTwapSliceFillsByTime({ user, startTime: 1 })).length, 2);
  });

  it("refuses one that could not run, and says why", async () => {
    await refused(taker.twapOrder({ twap: { ...terms, s: "100000" } }), hl.ApiRequestError, /Insufficient margin/);
    await refused(taker.twapOrder({ twap: { ...terms, s: "1", m: 1440 } }), hl.ApiRequestError, /2881 slices must be/);
    await refused(taker.twapOrder({ twap: { ...terms, b: true, r: true } }), hl.ApiRequestError, /[Rr]educe/);
  });

  it("is placed and cancelled by ccxt", async () => {
    const exchange = connect(ccxtKey, 1);
    const symbol = `${coin}/USDC:USDC`;
    const order = await exchange.createTwapOrder(symbol, "buy", 22, 5 * 60_000, { randomize: true });
    await eventually(async () => assert.equal((await exchange.fetchMyTrades(symbol)).length, 1));
    await exchange.cancelTwapOrder(order.id, symbol);
    const [ended] = await eventually(async () => {
      const history = await info.twapHistory({ user: ccxtKey.address });
      assert.equal(history[0].status.status, "terminated");
      return history;
    });
    assert.ok(ended.state.randomize && ended.state.executedSz >= 1.6 && ended.state.executedSz <= 2);
  });

  it("runs to its end for Halyard's own client, with every outcome proved", async (t) => {
    const key = await Key.generate();
    await maker.usdSend({ destination: key.address, amount: "1000" });
    const client = new Client({ genesis: devnet.native.genesis, endpoints: devnet.endpoints, key });
    t.after(() => client.close());
    const size = client.market(coin).parseSize("3");
    const [ticket] = await client.send(twapOrder({ market: asset, side: "buy", size, durationMs: 2000, intervalMs: 1000 }));
    const end = await ticket.final;
    has(end, { status: "filled", filled: size });
    const { order } = await client.query.getOrder({ account: key.address, id: BigInt(ticket.id) });
    has(order, { price: "", trigger: "", schedule: { slices: 3, intervalSeconds: 1, slippage: "0.03" } });
  });
}
