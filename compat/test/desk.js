// A desk's routines, in ATOM: a native maker amends among stock clients' orders, and an owner replaces its API wallet.

import assert from "node:assert/strict";
import { before, it } from "node:test";
import { Client, Key, move } from "@halyard-exchange/client";
import * as hl from "@nktkas/hyperliquid";
import { devnet, trader, wallet } from "./devnet.js";
import { eventually, has } from "./support.js";

const coin = "ATOM";

export default function aDesksRoutines() {
  const market = devnet.native.market(coin);
  const transport = new hl.HttpTransport({ apiUrl: devnet.endpoints[0], isTestnet: true });
  const info = new hl.InfoClient({ transport });
  const stock = ({ account, address }) => Object.assign(new hl.ExchangeClient({ transport, wallet: account }), { user: address });
  const wire = (side, s, p, t) => ({ a: market.index, b: side === "buy", p, s, r: "trigger" in t, t });
  const place = (client, side, size, price, tif) => client.order({ orders: [wire(side, size, price, { limit: { tif } })] });
  const position = async ({ user }) => Number((await info.clearinghouseState({ user })).assetPositions[0]?.position.szi ?? 0);

  before(async () => {
    await devnet.pinIndex(coin, "6");
    await eventually(async () => has(await info.allMids(), { [coin]: "6.0" }));
  });

  it("a move buys no more than the quote, and a smaller quote keeps its place", async (t) => {
    const [owner, rival, taker] = [trader(), trader(), trader()].map(stock);
    const key = Key.generate();
    await owner.approveAgent({ agentAddress: key.address, agentName: "native" });
    const maker = new Client({ genesis: devnet.native.genesis, endpoints: devnet.endpoints, key, account: owner.user });
    t.after(() => maker.close());
    const bid = (price) => ({
      kind: "place",
      market: market.index,
      side: "buy",
      price: market.parsePrice(price),
      size: market.parseSize("100"),
    });

    const first = await maker.do(bid("5.94"));
    await place(taker, "sell", "90", "5.9", "Ioc");
    const [, moved] = await maker.send(...move(first.id, bid("5.93")));
    await moved.first;
    await place(taker, "sell", "200", "5.9", "Ioc");
    assert.equal(await position(owner), 100);

    const ahead = await maker.do(bid("5.94"));
    await place(rival, "buy", "100", "5.94", "Gtc");
    await maker.do({ kind: "shrink", order: ahead.id, size: market.parseSize("50") });
    await place(taker, "sell", "10", "5.9", "Ioc");
    assert.deepEqual([await position(owner), await position(rival)], [110, 0]);
  });

  it("a stop that the owner adopts outlasts its API wallet, and the answer names one that does not", async () => {
    const [owner, seller, oldKey] = [trader(), trader(), wallet("old key")].map(stock);
    await owner.approveAgent({ agentAddress: oldKey.user, agentName: "bot" });
    await place(seller, "sell", "100", "6", "Gtc");
    await place(oldKey, "buy", "100", "6.1", "Ioc");
    const stop = (triggerPx) => wire("sell", "50", "5.5", { trigger: { isMarket: true, triggerPx, tpsl: "sl" } });
    const [kept, forgotten] = (await oldKey.order({ orders: [stop("5.7"), stop("5.6")] })).response.data.statuses;

    await owner.batchModify({ modifies: [{ oid: kept.resting.oid, order: stop("5.7") }] });
    const answer = await owner.approveAgent({ agentAddress: wallet("new key").address, agentName: "bot" });
    has(answer.endedStops, [{ oid: forgotten.resting.oid, coin, triggerPx: "5.6" }]);
    has(await info.frontendOpenOrders({ user: owner.user }), [{ triggerPx: "5.7", sz: "50.0" }]);
  });
}
