// The requests of Hummingbot 2.16.0's hyperliquid_perpetual connector, made by hand: it is in Python, and has no setting
// for its URLs. They are in DOGE, whose index stays within 2% of $0.15.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, it } from "node:test";
import { signL1Action } from "@nktkas/hyperliquid/signing";
import WebSocket from "ws";
import { trader, wallet } from "./devnet.js";
import { areProven, cloid, connect, eventually, has, post, socketURL } from "./support.js";

const [coin, asset] = ["DOGE", 5];

export default function hummingbot() {
  const [bot, taker] = [trader(), connect(trader(), 0)];
  const user = bot.account.address; // in mixed case
  const info = (query) => post(2, "/info", query);
  const act = async (action, nonce = Date.now()) =>
    post(2, "/exchange", {
      action,
      nonce,
      vaultAddress: null,
      signature: await signL1Action({ wallet: bot.account, action, nonce, isTestnet: true }),
    });
  const order = (b, p, c) => ({
    type: "order",
    orders: [{ a: asset, b, p, s: "1000", r: false, t: { limit: { tif: "Gtc" } }, c }],
    grouping: "na",
    builder: { b: wallet("builder").address, f: 0 },
  });
  const oidOf = (reply) => reply.response.data.statuses[0].resting.oid;
  const messages = [];
  const on = (channel) => messages.filter((m) => m.channel === channel).map((m) => m.data);
  let socket, ask;
  after(() => socket?.close());

  it("starts up", async () => {
    const [meta, contexts] = await info({ type: "metaAndAssetCtxs" });
    has(meta.universe[asset], { name: coin, szDecimals: 0, maxLeverage: 10 });
    assert.equal(contexts.length, meta.universe.length);
    assert.deepEqual(await info({ type: "meta" }), meta);
    assert.deepEqual(await info({ type: "allPerpMetas" }), [meta]);
    assert.equal(await info({ type: "userAbstraction", user }), "disabled");
    assert.equal(await info({ type: "maxBuilderFee", user, builder: wallet("builder").address }), 0);
    has(await info({ type: "spotClearinghouseState", user }), { balances: [] });
    has(await info({ type: "clearinghouseState", user }), {
      crossMarginSummary: { accountValue: "100000.0" },
      withdrawable: "100000.0",
    });
    has(await info({ type: "l2Book", coin }), { coin, levels: [[], []] });
    assert.deepEqual(await info({ type: "userFunding", user, startTime: Date.now() - 3_600_000 }), []);
    has(await act({ type: "updateLeverage", asset, isCross: true, leverage: 3 }), { status: "ok" });

    socket = new WebSocket(socketURL(2)).on("message", (text) => messages.push(JSON.parse(text)));
    await once(socket, "open");
    const topics = [
      ...["trades", "l2Book", "activeAssetCtx"].map((type) => ({ type, coin })),
      ...["orderUpdates", "user"].map((type) => ({ type, user })),
    ];
    for (const subscription of topics) socket.send(JSON.stringify({ method: "subscribe", subscription }));
    socket.send(JSON.stringify({ method: "ping" }));
    await eventually(() => assert.equal(on("pong").length, 1));
    const responses = topics.map((subscription) => ({ subscription }));
    await eventually(() => has(on("subscriptionResponse"), responses)); // A pong does not wait for them.
  });

  it("places and cancels under one nonce, as its bare clock may", async () => {
    const bid = oidOf(await act(order(true, "0.149", cloid(1))));
    const nonce = Date.now();
    const [placed, cancelled] = await Promise.all([
      act(order(false, "0.151", cloid(2)), nonce),
      act({ type: "cancelByCloid", cancels: [{ asset, cloid: cloid(1) }] }, nonce),
    ]);
    ask = oidOf(placed);
    has(cancelled, { response: { data: { statuses: ["success"] } } });
    has(await info({ type: "orderStatus", user, oid: bid }), { order: { status: "canceled", order: { cloid: cloid(1) } } });
  });

  it("matches a fill to its order by oid, and pays no builder", async () => {
    await taker.createOrder("DOGE/USDC:USDC", "market", "buy", 1000, 0.15);
    await eventually(() =>
      has(on("user"), [{ fills: [{ oid: ask, px: "0.151", sz: "1000.0", fee: "0.0151", dir: "Open Short" }] }]),
    );
    const statuses = (c) =>
      on("orderUpdates")
        .flat()
        .flatMap((update) => (update.order.cloid === c ? update.status : []));
    await eventually(() => assert.deepEqual([statuses(cloid(1)), statuses(cloid(2))], [["open", "canceled"], ["open", "filled"]])); // prettier-ignore
    const { assetPositions } = await info({ type: "clearinghouseState", user });
    has(assetPositions, [{ position: { coin, szi: "-1000.0", entryPx: "0.151", leverage: { value: 3 } } }]);
    await areProven(await info({ type: "userFills", user }), bot.address);
  });
}
