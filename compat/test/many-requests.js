// @nktkas/hyperliquid sends one request at a time for each wallet. These are the ways to get many into a block.

import assert from "node:assert/strict";
import { before, it } from "node:test";
import * as hl from "@nktkas/hyperliquid";
import { devnet, desk, wallet } from "./devnet.js";
import { eventually } from "./support.js";

const [MARKETS, QUOTES_EACH, ORDERS] = [20, 40, 5000];
const [MAX_ORDERS, MAX_CANCELS, WALLETS] = [64, 128, 10];

const times = (count, make) => Array.from({ length: count }, (_, i) => make(i));
const transportTo = (path) => new hl.HttpTransport({ apiUrl: devnet.endpoints[0] + path, isTestnet: true });

/** Deals the items to the clients in batches, all at once, and gives their statuses. */
async function inBatches(clients, items, size, send) {
  const batches = times(Math.ceil(items.length / size), (i) => items.slice(i * size, (i + 1) * size));
  const replies = await Promise.all(batches.map((batch, i) => send(clients[i % clients.length], batch)));
  return replies.flatMap((reply) => reply.response.data.statuses);
}

export default function manyRequests() {
  const transport = transportTo("");
  const info = new hl.InfoClient({ transport });
  let bid;

  before(async () => {
    const [{ universe }, contexts] = await info.metaAndAssetCtxs();
    bid = (i, dollars) => {
      const a = i % MARKETS;
      const p = Number((contexts[a].oraclePx / 2).toPrecision(1));
      const lot = 10 ** -universe[a].szDecimals;
      const s = (dollars / p + lot).toFixed(universe[a].szDecimals);
      return { a, b: true, p: `${p}`, s, r: false, t: { limit: { tif: "Alo" } } };
    };
  });

  /** Each step is timed until the committed book shows it. */
  async function placeMoveAndCancel(t, user, clients) {
    const oidsOf = (statuses) => statuses.map((status) => status.resting.oid);
    async function step(what, act) {
      const began = performance.now();
      const oids = await act();
      const open = async () => (await info.openOrders({ user })).map((order) => order.oid);
      await eventually(async () =>
        assert.ok(`${(await open()).sort()}` === `${oids.toSorted()}`, `${what} has left other orders`),
      );
      t.diagnostic(`${what}: ${Math.round(performance.now() - began)} ms`);
      return oids;
    }
    const placed = await step("placing", async () => {
      const bids = times(ORDERS, (i) => bid(i, 2));
      return oidsOf(await inBatches(clients, bids, MAX_ORDERS, (client, orders) => client.order({ orders })));
    });
    assert.equal(new Set(placed).size, ORDERS);
    const open = await step("moving", async () => {
      const moves = times(MARKETS * QUOTES_EACH, (i) => ({ oid: placed[i], order: bid(i, 3) }));
      const moved = await inBatches(clients, moves, MAX_ORDERS, (client, modifies) => client.batchModify({ modifies }));
      return [...oidsOf(moved), ...placed.slice(moves.length)];
    });
    await step("cancelling", async () => {
      const all = open.map((o, i) => ({ a: i % MARKETS, o }));
      await inBatches(clients, all, MAX_CANCELS, (client, cancels) => client.cancel({ cancels }));
      return [];
    });
  }

  it("ten API wallets move 20 markets and cancel 5,000 orders, with committed answers", async (t) => {
    const { account, address } = desk();
    const owner = new hl.ExchangeClient({ transport, wallet: account });
    const keys = times(WALLETS, (i) => wallet(`one of many ${i}`));
    for (const [i, key] of keys.entries()) await owner.approveAgent({ agentAddress: key.address, agentName: `${i}` });
    const nonces = []; // Each wallet's nth request has the same one, which is the worst case.
    const clients = keys.map((key) => {
      let sent = 0;
      return new hl.ExchangeClient({ transport, wallet: key.account, nonceManager: () => (nonces[sent++] ??= Date.now()) });
    });
    await placeMoveAndCancel(t, address, clients);
  });

  it("so does one key, with early acknowledgements", async (t) => {
    const { account, address } = desk();
    await placeMoveAndCancel(t, address, [new hl.ExchangeClient({ transport: transportTo("/early-all/"), wallet: account })]);
  });
}
