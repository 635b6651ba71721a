// The npm package "hyperliquid" in UNI. It has no setting for its URLs, but exports the constants that hold them.

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { after, it } from "node:test";
import { devnet, trader } from "./devnet.js";
import { eventually, has, socketURL } from "./support.js";

// Before Node 22, only its CommonJS build can find a WebSocket.
const { BASE_URLS, WSS_URLS, Hyperliquid } = createRequire(import.meta.url)("hyperliquid");

const coin = "UNI-PERP";

export default function npmHyperliquid() {
  BASE_URLS.TESTNET = devnet.endpoints[1];
  WSS_URLS.TESTNET = socketURL(1);
  const [makerKey, takerKey] = [trader(), trader()];
  // An answer that comes after disconnect would start the refresh again, and keep this process alive for minutes.
  const settings = { testnet: true, disableAssetMapRefresh: true };
  const maker = new Hyperliquid({ ...settings, privateKey: makerKey.privateKey, enableWs: false });
  const taker = new Hyperliquid({ ...settings, privateKey: takerKey.privateKey });
  after(() => [maker, taker].forEach((sdk) => sdk.disconnect()));
  const user = takerKey.address;
  const heard = {};
  const hears = (name, expected) => eventually(() => has(heard[name].at(-1), expected));
  const place = (sdk, is_buy, sz, limit_px) =>
    sdk.exchange.placeOrder({ coin, is_buy, sz, limit_px, order_type: { limit: { tif: "Gtc" } }, reduce_only: false });

  it("subscribes to all that it has for perpetuals", async () => {
    await devnet.pinIndex("UNI", "8");
    await taker.connect();
    // Until the package has the markets, it asks for them again at each message, and orders then wait in its throttle.
    await taker.info.getAllMids();
    // subscribeToUserEvents is left out. It listens on a channel "userEvents", and Hyperliquid's is "user".
    const topics = {
      AllMids: [],
      L2Book: [coin],
      Bbo: [coin],
      Trades: [coin],
      Candle: [coin, "1d"],
      ActiveAssetCtx: [coin],
      OrderUpdates: [user],
      UserFills: [user],
      UserFundings: [user],
      UserNonFundingLedgerUpdates: [user],
      UserActiveAssetData: [user, "UNI"],
      WebData2: [user],
      Notification: [user],
    };
    for (const [name, topic] of Object.entries(topics)) {
      heard[name] = [];
      await taker.subscriptions[`subscribeTo${name}`](...topic, (data) => heard[name].push(data));
    }
    await hears("UserFundings", { isSnapshot: true, fundings: [] });
    await hears("WebData2", { clearinghouseState: { marginSummary: { accountValue: 100_000 } }, openOrders: [] });
    await hears("ActiveAssetCtx", { coin, ctx: { markPx: 8 } });
  });

  it("hears of the book, and of a trade", async () => {
    await place(maker, false, 30, 8.5);
    await place(maker, false, 20, 8.5);
    await place(maker, true, 10, 7.9);
    const [bid, ask] = [{ px: 7.9, sz: 10, n: 1 }, { px: 8.5, sz: 50, n: 2 }]; // prettier-ignore
    await hears("L2Book", { levels: [[bid], [ask]] });
    await hears("Bbo", { bbo: [bid, ask] });
    await hears("AllMids", { [coin]: 8.2 });

    has(await place(taker, true, 10, 8.5), { response: { data: { statuses: [{ filled: { totalSz: "10.0" } }] } } });
    await hears("Trades", [{ coin, side: "buy", px: 8.5, sz: 10 }]);
    await hears("Candle", { c: 8.5, v: 10 });
    await hears("UserFills", { fills: [{ coin, px: 8.5, dir: "Open Long" }] });
    await hears("OrderUpdates", [{ status: "filled", order: { coin, origSz: 10 } }]);
    await hears("UserActiveAssetData", { coin, leverage: { value: 5 } });
    await hears("WebData2", { clearinghouseState: { assetPositions: [{ position: { coin, szi: 10 } }] } });
  });

  it("hears of funding, a transfer, and an order that a rule ended", async () => {
    await place(maker, true, 3000, 8.4); // a premium, so that longs pay
    await hears("UserFundings", { fundings: [{ coin, szi: 10 }] });
    assert.ok(heard.UserFundings.at(-1).fundings[0].usdc < 0);

    await maker.exchange.usdTransfer(user, 25);
    await hears("UserNonFundingLedgerUpdates", { nonFundingLedgerUpdates: [{ delta: { type: "internalTransfer", usdc: 25 } }] });

    await place(taker, false, 1, 8.45);
    await place(taker, true, 1, 8.45);
    await eventually(() => assert.match(heard.Notification.at(-1).notification, /a newer order of the same account/));
  });

  it("shows its user why a query was refused", async () => {
    await assert.rejects(taker.info.getL2Book("NOPE"), /no coin is named "NOPE"/);
  });
}
