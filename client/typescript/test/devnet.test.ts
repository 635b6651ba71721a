import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import {
  api,
  bracket,
  Client,
  type Config,
  type Failover,
  fetchGenesis,
  type Fill,
  Key,
  marketExit,
  marketOrder,
  massQuote,
  move,
  openWebSocket,
  type Order,
  OrderBook,
  pages,
  parseMicros,
  positionExits,
  adopt,
  stopsOf,
  Refusal,
  subaccount,
  Verifier,
} from "../src/index.js";
import { type Devnet, relay, startDevnet, tampering, tamperingSessions, through } from "./devnet.js";

const keys = Array.from({ length: 33 }, () => Key.generate());
let net: Devnet;

/** A client with a funded account of its own, unless config says otherwise, and what it says of failovers. */
function connect(t: TestContext, config: Partial<Config> = {}) {
  const failovers: Failover[] = [];
  const client = new Client({
    ...net,
    key: "key" in config ? config.key : keys.pop()!,
    onFailover: (f) => failovers.push(f),
    ...config,
  });
  t.after(() => client.close());
  return Object.assign(client, { failovers });
}

const reasons = (failovers: Failover[], endpoint?: string) =>
  failovers
    .filter((f) => f.endpoint === endpoint)
    .map((f) => String(f.reason))
    .join("\n");

/** An order for about $100 at the index price. Each test that trades has a market of its own. */
async function orderIn(client: Client, market: number, side: "buy" | "sell"): Promise<Order> {
  const m = client.genesis.markets[market]!;
  const price = m.parsePrice((await client.query.getMarkets({})).markets[market]!.indexPrice);
  return { kind: "place", market, side, price, size: parseMicros("100") / m.notional(price, 1n) + 1n };
}

/** A bid too low to trade with any other test's orders. */
async function lowBid(client: Client): Promise<Order> {
  const order = await orderIn(client, 2, "buy");
  return { ...order, price: (order.price * 95n) / 100n };
}

async function find<T>(stream: AsyncIterable<T>, wanted: (item: T) => unknown): Promise<T> {
  for await (const item of stream) if (wanted(item)) return item;
  throw new Error("the stream ended");
}

/** A validator's history may trail what another has already proved. */
async function eventually<T>(ask: () => Promise<T>, wanted: (answer: T) => boolean): Promise<T> {
  for (;;) {
    const answer = await ask();
    if (wanted(answer)) return answer;
    await setTimeout(100);
  }
}

/** Whether two cuts in a row, from a height on, were over 2 s apart within the 5 s for which an order is offered. */
async function haltedWhileFresh(client: Client, from: number, signed: number): Promise<boolean> {
  for (let height = from, last = 0; last < signed + 5_000_000; height++) {
    const cut = (await client.block(height)).header?.time ?? last;
    if (last > 0 && cut > signed && cut - last > 2_000_000) return true;
    last = cut;
  }
  return false;
}

/** Has the first validator answer each request, in a call or a session, without passing it on. */
function answering(receipt: { received?: boolean; refusal?: { code: string } }): Partial<Config> {
  const liar = net.endpoints[0]!;
  const message = create(api.SubmitResponseSchema, { receipts: [receipt] });
  const interceptor: Interceptor = (next) => async (request) => {
    if (request.method.name !== "Submit") return next(request);
    return { ...request, stream: false, message, trailer: new Headers() } as Awaited<ReturnType<typeof next>>;
  };
  return {
    transport: through(interceptor, liar),
    openSocket: tamperingSessions(liar, (update) => update.receipts.fill(message), true),
  };
}

// The tests share one thread. If all start at once, a slow machine keeps each waiting until its orders have gone stale.
describe("on a devnet of four validators", { concurrency: 4, timeout: 180_000 }, () => {
  before(async () => (net = await startDevnet(keys.map((key) => key.address))));
  after(() => net.stop());

  test("the genesis is known by its hash", async () => {
    const endpoint = net.endpoints[0]!;
    const client = new Client(net);
    const { hash } = await client.query.getGenesis({});
    client.close();
    assert.deepEqual(await fetchGenesis(endpoint, { hash }), net.genesis);
    await assert.rejects(fetchGenesis(endpoint, { hash: "0".repeat(64) }), { code: "bad_genesis" });
  });

  test("an order is shrunk, moved with what is left, and spared by its own account's taker", async (t) => {
    const client = connect(t);
    const bid = await orderIn(client, 11, "buy");
    const [first] = await client.send({ ...bid, size: 4n * bid.size });
    assert.equal((await client.do({ kind: "shrink", order: first.id, size: bid.size })).status, "done");
    const [, moved] = await client.send(...move(first.id, { ...bid, price: bid.price + 7n, size: 4n * bid.size }));
    assert.equal((await moved.first).status, "resting");
    const [, taker] = await client.send(
      { kind: "options", selfTrade: "cancel_taker" },
      { ...bid, side: "sell", price: bid.price + 7n },
    );
    assert.equal((await taker.first).reason, "self_trade");
    const { orders } = await client.query.getOpenOrders({ account: client.account });
    assert.deepEqual(
      orders.map((o) => o.size),
      [client.genesis.markets[bid.market]!.formatSize(bid.size)],
    );
    await client.do({ kind: "cancel_all" });
  });

  test("a mass quote replaces the last, and its switch and its protection pull it", async (t) => {
    const [maker, taker] = [connect(t), connect(t)];
    const { market, price, size } = await orderIn(maker, 12, "buy");
    const bid = { side: "buy", price, size } as const;
    const quote = async () => (await maker.send(...massQuote(market, [bid, { side: "sell", price: price + 9n, size }]))).slice(1);
    const alive = new AbortController();
    const renewing = maker.keepQuotesAlive(6000, alive);
    const [old, levels] = [await quote(), await quote()];
    assert.equal((await old[0]!.final).reason, "replaced");
    assert.equal((await levels[1]!.first).status, "resting");
    alive.abort();
    await renewing;
    assert.equal((await levels[1]!.final).reason, "dead_man");

    assert.equal((await maker.do({ kind: "protect", limit: 1n, window: 1_000_000, pause: 0 })).status, "done");
    const last = await quote();
    await last[0]!.first;
    await taker.do({ kind: "place", market, side: "sell", price, size, timeInForce: "ioc" });
    assert.equal((await last[1]!.final).reason, "protection");
  });

  test("a maker and a taker on different validators trade, and both can prove it", async (t) => {
    const [maker, taker] = [connect(t), connect(t, { endpoints: net.endpoints.toReversed() })];
    const { name } = net.genesis.markets[0]!;
    const heard: string[] = [];
    maker.onOutcomes((block) => heard.push(...block.outcomes.map((o) => o.status)));
    const filled: Fill[] = [];
    maker.onFills((block) => filled.push(...block.fills));
    const book = maker.book(name);
    assert.deepEqual((await book.next()).value.asks, []);
    const untilAsks = async (size?: bigint) => {
      while ((await book.next()).value.asks[0]?.size !== size);
    };

    const order = await orderIn(maker, 0, "sell");
    const { price, size } = order;
    const [quote] = await maker.send({ ...order, size: 3n * size, clientId: "AB".repeat(16) });
    await quote.receipt;
    const rested = await quote.first;
    assert.deepEqual([rested.status, rested.clientId], ["resting", "ab".repeat(16)]);
    await untilAsks(3n * size);

    const taken = await taker.do(marketOrder({ market: 0, side: "buy", size, reference: price, slippage: parseMicros("0.01") }));
    assert.deepEqual([taken.status, taken.filled, taken.inferred], ["filled", size, false]);
    const { fills } = await find(
      maker.fills({ from: rested.height, accounts: [maker.account!], markets: [name] }),
      (b) => b.fills.length,
    );
    const fill = fills[0]!;
    assert.deepEqual(
      [fill.height, fill.price, fill.size, fill.maker.order, fill.taker.order],
      [taken.height, price, size, quote.id, taken.id],
    );
    assert.deepEqual(await taker.fill(fill), fill);
    assert.deepEqual(await taker.pastFills({ from: 1, to: fill.height, accounts: [taker.account!] }), [fill]);
    const everyones = await taker.pastFills({ from: 1, to: fill.height });
    assert.deepEqual(
      everyones.filter((f) => f.taker.account === taker.account),
      [fill],
    );
    await untilAsks(2n * size);
    const { fills: listed } = await eventually(
      () => maker.query.listAccountFills({ account: maker.account }),
      (page) => page.fills.length > 0,
    );
    assert.deepEqual(await maker.fill({ height: Number(listed[0]!.height), sequence: listed[0]!.sequence }), fill);

    assert.equal((await maker.do({ kind: "cancel", order: quote.id })).status, "cancelled");
    assert.equal((await quote.final).filled, size);
    assert.equal((await maker.do({ kind: "cancel", order: quote.id })).reason, "order_closed");
    await untilAsks(undefined);
    assert.deepEqual(heard, ["resting", "cancelled", "refused"]);
    assert.deepEqual(filled, [fill]);
  });

  test("money moves to a subaccount and off the exchange, with a receipt", async (t) => {
    const key = keys.pop()!;
    const owner = connect(t, { key });
    assert.equal((await owner.do({ kind: "open_subaccount", number: 1, amount: parseMicros("500") })).status, "done");
    const sub = connect(t, { key, account: subaccount(key.address, 1) });
    await assert.rejects(sub.send({ kind: "withdraw", amount: 1n, destination: "0x123" }), { code: "malformed" });
    const [ownersBot, subsBot] = [`0x${"12".repeat(20)}`, `0x${"34".repeat(20)}`];
    await owner.do({ kind: "grant_key", key: ownersBot, until: Number.MAX_SAFE_INTEGER });
    await sub.do({ kind: "grant_key", key: subsBot, until: Number.MAX_SAFE_INTEGER });
    await owner.do({ kind: "transfer", to: sub.account!, amount: 1n }); // so that it has seen a block after both grants
    for (const client of [owner, sub])
      for (const destination of [ownersBot, subsBot, key.address, subaccount(key.address, 65535)])
        await assert.rejects(client.send({ kind: "withdraw", amount: 1n, destination }), { code: "malformed" }, destination);
    const { id, status } = await sub.do({ kind: "withdraw", amount: parseMicros("12.5"), destination: "Zürich" });
    assert.equal(status, "done");
    const { receipt } = await sub.withdrawalReceipt(sub.account!, id);
    const paid = await new Verifier(net.genesis).withdrawal(JSON.parse(JSON.stringify(receipt)));
    assert.deepEqual([paid.account, paid.amount, paid.destination], [sub.account, 12_500_000n, "Zürich"]);
  });

  test("more orders than one envelope holds each get an outcome, and a place in history", async (t) => {
    const client = connect(t);
    const tickets = await client.send(...Array<Order>(200).fill(await lowBid(client)));
    await Promise.all(tickets.map((ticket) => ticket.first));
    const { height } = await client.do({ kind: "cancel_all" });
    const request = { account: client.account, range: { limit: 64, oldestFirst: true } };
    await eventually(
      () => client.query.listOrders(request),
      (page) => page.coverage!.height >= height && page.orders.length > 0,
    );
    const ids = [];
    for await (const page of pages(client.query.listOrders, request)) ids.push(...page.orders.map((order) => Number(order.id)));
    assert.deepEqual(
      ids.sort(),
      tickets.map((ticket) => ticket.id),
    );
    assert.deepEqual(
      new Set(await Promise.all(tickets.map(async (ticket) => (await ticket.final).status))),
      new Set(["cancelled"]),
    );
  });

  test("exits wait for their entry, end each other, and end with the position", async (t) => {
    const [maker, trader] = [connect(t), connect(t)];
    const market = trader.genesis.markets[20]!;
    const entry = await orderIn(trader, market.index, "buy");
    const exit = (kind: "stop" | "take_profit", percent: bigint) =>
      marketExit("sell", { kind, price: (entry.price * percent) / 100n }, 100_000n);
    const filler = Array.from({ length: 127 }, () => ({ kind: "cancel_market", market: 21 }) as const); // an envelope is 128
    const tickets = await trader.send(...filler, ...bracket(entry, exit("stop", 95n), exit("take_profit", 105n)));
    const [, stop, profit] = tickets.slice(filler.length);
    assert.equal((await stop!.first).status, "waiting");

    await maker.do({ ...entry, side: "sell" });
    const [whole] = await trader.send(...positionExits(market.index, "sell", exit("take_profit", 106n)));
    assert.equal((await whole!.first).status, "armed");
    const { orders } = await eventually(
      () => trader.query.getOpenOrders({ account: trader.account }),
      ({ orders }) => orders.length === 3,
    );
    const size = market.formatSize(entry.size);
    assert.deepEqual(
      orders.map((o) => [o.link, o.armed, o.size, o.wholePosition]),
      [
        ["entry_exit", true, size, false],
        ["entry_exit", true, size, false],
        ["position_exit", true, "0", true],
      ],
    );

    const fall = (entry.price * 94n) / 100n;
    await maker.do({ ...entry, price: fall });
    await net.pinIndex(market.name, market.formatPrice(fall));
    const ends = await Promise.all([stop!.final, profit!.final, whole!.final]);
    assert.deepEqual(
      ends.map(({ status, reason }) => reason || status),
      ["filled", "sibling_filled", "position_closed"],
    );
  });

  test("a stop that the owner has adopted outlives its key, and fires", async (t) => {
    const [owner, maker, key] = [connect(t), connect(t), Key.generate()];
    await owner.do({ kind: "grant_key", key: key.address, until: 1000 * (Date.now() + 600_000) });
    const bot = connect(t, { key, account: owner.account });
    const entry = await orderIn(owner, 23, "buy");
    const market = owner.genesis.markets[entry.market]!;
    const fall = (entry.price * 94n) / 100n;
    await maker.do({ ...entry, side: "sell" });
    await owner.do(entry);
    await bot.do(positionExits(market.index, "sell", marketExit("sell", { kind: "stop", price: fall }, 50_000n))[0]!);
    const stops = await eventually(
      () => stopsOf(owner, key.address),
      (stops) => stops.length === 1,
    );
    const [adopted] = await owner.send(adopt(owner.terms, stops[0]!));
    assert.equal((await adopted!.first).status, "armed");
    assert.deepEqual(await stopsOf(owner, key.address), []);
    assert.equal((await owner.do({ kind: "revoke_key", key: key.address })).status, "done");
    await maker.do({ ...entry, price: fall });
    await net.pinIndex(market.name, market.formatPrice(fall));
    assert.equal((await adopted!.final).status, "filled");
  });

  test("a refusal has its code, is reported only when two validators give it, and proves nothing", async (t) => {
    const client = connect(t, {
      patienceMs: 30_000,
      ...answering({ refusal: { code: "rate_limited" } }),
    });
    const bid = await lowBid(client);
    assert.equal((await client.do(bid)).status, "resting");
    const unknown = await client.do({ ...bid, size: bid.size * 1_000_000n }).catch((error) => error);
    assert.deepEqual([unknown.name, unknown.code], ["UnknownOutcome", "unknown_outcome"]);
    await assert.rejects(unknown.ticket.receipt, { name: "Refusal", code: "insufficient_margin" });
    await assert.rejects(client.query.getAccount({ account: Key.generate().address }), {
      name: "Refusal",
      code: "unknown_account",
    });
  });

  test("a book order by order, an account and the index outlast a validator that skips a block", async (t) => {
    const liar = net.endpoints[0]!;
    const skip = (page: any) => void (page.height += page.snapshot ? 0n : 1n);
    const client = connect(t, { transport: through(tampering(/BookOrders/, skip), liar) });
    const order = await lowBid(client);
    const ids = [(await client.do(order)).id];
    const book = new OrderBook();
    const own = () => book.side("buy").filter(({ account }) => account === client.account);
    for await (const update of client.bookOrders(client.genesis.markets[order.market]!.name)) {
      assert.ok(update.snapshot || update.height === book.height + 1);
      book.apply(update);
      if (!update.snapshot && ids.length === 1) ids.push((await client.send(order))[0].id);
      if (own().length === 2) break;
    }
    assert.deepEqual(
      own().map(({ id, price, size }) => [id, price, size]),
      ids.map((id) => [id, order.price, order.size]),
    );

    const { account, rate } = await find(client.watchAccount(client.account!), ({ height }) => height > book.height + 1);
    assert.equal(rate.actionsPerSecond, account.maxActionsPerSecond);
    await assert.rejects(client.watchAccount(Key.generate().address).next(), { code: "unknown_account" });
    const { prices } = await find(client.prices(), ({ header }) => header);
    assert.equal(prices.length, client.genesis.markets.length);
  });

  test("a book does not wait twice for a validator that is frozen", async (t) => {
    const asked: string[] = [];
    const frozen: Interceptor = () => async (request) => {
      asked.push(request.method.name);
      await once(request.signal, "abort");
      throw request.signal.reason;
    };
    const client = connect(t, { key: undefined, transport: through(frozen, net.endpoints[0]!) });
    await find(client.book("BTC"), () => true);
    assert.ok(asked.length > 0 && !asked.includes("StreamDepth"), `it was asked for ${asked}`);
  });

  test("an order that a validator swallows goes to another", async (t) => {
    const key = keys.pop()!;
    const swallowed = async () => {
      const client = connect(t, { key, ...answering({ received: true }) });
      return client.do(await lowBid(client));
    };
    const witness = connect(t, { key: undefined });
    const { height } = await witness.head();
    let result = await swallowed();
    // Neither clients nor validators carry an order that a halt has held up. So only a proved halt earns a second order.
    if (result.reason === "nonce_too_old" && (await haltedWhileFresh(witness, height, result.id))) result = await swallowed();
    assert.deepEqual([result.status, result.reason], ["resting", ""]);
  });

  test("a cancel that a validator swallows goes to another", async (t) => {
    const key = keys.pop()!;
    const { id } = await connect(t, { key }).do(await lowBid(connect(t, { key })));
    const client = connect(t, { key, ...answering({ received: true }) });
    assert.equal((await client.do({ kind: "cancel", order: id })).status, "cancelled");
  });

  test("a forged fill is never given, and the true one is", async (t) => {
    const [maker, taker] = [connect(t), connect(t)];
    const order = await orderIn(maker, 1, "sell");
    await maker.do(order);
    const { height } = await taker.do({ ...order, side: "buy" });
    const liar = net.endpoints[0]!;
    const forge = (message: any) => {
      for (const leaf of message.pages?.flatMap((page: any) => page.leaves) ?? message.leaves ?? [message.leaf])
        leaf.item[4] ^= 2;
    };
    const markets = [net.genesis.markets[1]!.name];
    const ways: ((c: Client) => Promise<Fill>)[] = [
      async (c) => (await find(c.fills({ from: height, markets }), () => true)).fills[0]!,
      async (c) => (await c.pastFills({ from: height, to: height, markets }))[0]!,
      async (c) => c.fill(await ways[0]!(maker)),
    ];
    for (const fetchFill of ways) {
      const client = connect(t, { key: undefined, patienceMs: 30_000, transport: through(tampering(/Fill/, forge), liar) });
      const { price, size } = await fetchFill(client);
      assert.deepEqual([price, size], [order.price, order.size]);
      assert.match(reasons(client.failovers, liar), /bad_proof/);
    }
  });

  test("a hidden outcome is noticed, and had from another validator", async (t) => {
    const liar = net.endpoints[0]!;
    const client = connect(t, {
      patienceMs: 30_000,
      openSocket: tamperingSessions(liar, (update) => update.statements.forEach((statement) => (statement.leaves = []))),
    });
    assert.equal((await client.do(await lowBid(client))).status, "resting");
    assert.match(reasons(client.failovers, liar), /left out/);
  });

  test("a validator that says it is slow is left, but only once if all are", async (t) => {
    const saysSlow = (update: api.SessionUpdate) => update.receipts.forEach((response) => (response.slow = true));
    const endpoints = net.endpoints.slice(0, 2);
    const client = connect(t, {
      endpoints,
      patienceMs: 30_000,
      openSocket: (url, signal) => tamperingSessions(url, saysSlow)(url, signal),
    });
    const moves = () => client.failovers.filter((f) => /slow/.test(String(f.reason))).length;
    const began = performance.now();
    for (let orders = 0; orders < 6 || moves() < 2; orders++)
      assert.equal((await client.do(await lowBid(client))).status, "resting");
    const pauses = Math.floor((performance.now() - began) / 10_000);
    assert.ok(moves() <= endpoints.length * (pauses + 1), `${moves()} moves`);
  });

  test("a quiet session's blocks are proved together, and one that is changed is noticed", async (t) => {
    const liar = net.endpoints[0]!;
    let longestRun = 0;
    const client = connect(t, {
      patienceMs: 30_000,
      openSocket: tamperingSessions(liar, ({ blocks }) => {
        // The last byte of a header without a commit is in its proposer's address, which only its hash covers.
        const header = blocks[0]?.proof!.signedHeader;
        if (longestRun > 1 && header && blocks.length > 1) header[header.length - 1]! ^= 1;
        longestRun = Math.max(longestRun, blocks.length);
      }),
    });
    const heights: number[] = [];
    client.onOutcomes(({ height }) => heights.push(height));
    await eventually(
      async () => client.failovers.length,
      (count) => count > 0,
    );
    assert.match(reasons(client.failovers, liar), /does not follow/);
    const before = heights.length;
    await eventually(
      async () => heights.length,
      (count) => count > before,
    );
    assert.deepEqual(
      heights.map((height) => height - heights[0]!),
      [...heights.keys()],
    );
  });

  test("streams and orders go on across a crash, with no gap or repeat", async (t) => {
    const doomed = await relay(net.endpoints[0]!);
    t.after(doomed.cut);
    const client = connect(t, { endpoints: [doomed.endpoint, ...net.endpoints.slice(1)], patienceMs: 30_000 });
    const [bid] = await client.send(await lowBid(client));
    const { height: from } = await bid.first;
    const heights: number[] = [];
    await find(client.blocks({ from }), ({ height }) => {
      if (heights.push(height - from) === 2) doomed.cut();
      return client.failovers.length > 0 && heights.length >= 6;
    });
    assert.deepEqual(heights, [...heights.keys()]);
    await client.do({ kind: "cancel", order: bid.id });
    assert.equal((await bid.final).status, "cancelled");
    assert.notEqual(client.endpoint, doomed.endpoint);
  });

  test("a validator that goes silent is left", async (t) => {
    const mute = net.endpoints[0]!;
    const hang = (_: unknown, signal: AbortSignal) => signal.aborted || once(signal, "abort");
    const client = connect(t, { key: undefined, transport: through(tampering(/Stream/, hang), mute) });
    assert.equal((await find(client.fills({ from: 1 }), () => true)).height, 1);
    assert.match(reasons(client.failovers, mute), /silent/);
  });

  test("outcomes that nobody has kept are passed over, and marked", async (t) => {
    const sender = connect(t);
    const { height } = await sender.do(await lowBid(sender));
    const forget = (page: any) => {
      const refusal = { desc: api.RefusalSchema, value: { code: "not_kept", keptFrom: BigInt(height + 1) } };
      if (page.height <= height) throw new ConnectError("not_kept", Code.NotFound, undefined, [refusal]);
    };
    const client = connect(t, { key: undefined, transport: through(tampering(/StreamOutcomes/, forget), ...net.endpoints) });
    const seen: [number, boolean][] = [];
    await find(client.outcomes({ from: height }), (b) => seen.push([b.height - height, b.lost]) === 2);
    assert.deepEqual(seen, [
      [0, true],
      [1, false],
    ]);
  });

  test("an answer from below a proved block is asked for elsewhere", async (t) => {
    const stale = net.endpoints[0]!;
    const age = (answer: any) => ((answer.coverage ?? answer).height = 0n);
    const aged = through(tampering(/GetAccount|ListTransfers/, age), stale);
    const key = keys.pop()!;
    const asks = [
      async (c: Client) => (await c.query.getAccount({ account: key.address })).height,
      async (c: Client) => (await c.query.listTransfers({ account: key.address })).coverage!.height,
    ];
    for (const heightAt of asks) {
      const client = connect(t, { key, patienceMs: 30_000, transport: aged });
      const { height } = await client.head();
      assert.ok((await heightAt(client)) >= height);
    }
    const alone = connect(t, { key, endpoints: [stale], patienceMs: 30_000, transport: aged });
    await alone.head();
    await assert.rejects(asks[0]!(alone), { code: "catching_up" });
  });

  test("a session goes on past pruned blocks, and any other stream says that they are gone", async (t) => {
    let keptFrom = 0;
    const gone = () => create(api.RefusalSchema, { code: "not_kept", keptFrom: BigInt(keptFrom) });
    const prune = ({ height, block }: any) => {
      if ((block?.height ?? height) < keptFrom)
        throw new ConnectError("not_kept", Code.NotFound, undefined, [{ desc: api.RefusalSchema, value: gone() }]);
    };
    const client = connect(t, {
      transport: through(tampering(/GetBlock|StreamFills/, prune), ...net.endpoints),
      async openSocket(url, signal) {
        const from = Number(new URL(url).searchParams.get("from"));
        keptFrom ||= from + 3;
        if (from < keptFrom) throw new Refusal(gone());
        return openWebSocket(url, signal);
      },
    });
    await new Promise((heard) => client.onOutcomes(heard));
    assert.equal((await client.do(await lowBid(client))).status, "resting");
    await assert.rejects(client.fills({ from: 1 }).next(), { code: "not_kept" });
  });

  test("the index comes with proof", async (t) => {
    const liar = net.endpoints[0]!;
    const inflate = ({ index }: api.GetIndexResponse) => (index[2]! ^= 2);
    const client = connect(t, { key: undefined, patienceMs: 30_000, transport: through(tampering(/GetIndex/, inflate), liar) });
    const proved = await eventually(
      () => client.currentIndex().catch(() => []), // the first blocks may be empty
      (prices) => prices.length > 0,
    );
    assert.equal(proved.length, net.genesis.markets.length);
    assert.match(reasons(client.failovers, liar), /another index/);
  });

  test("streams leave a browser connections for orders", async (t) => {
    const opened: string[] = [];
    const count: Interceptor = (next) => (request) => (request.stream && opened.push(new URL(request.url).origin), next(request));
    const client = connect(t, { key: undefined, patienceMs: 30_000, transport: through(count, ...net.endpoints) });
    await Promise.all(Array.from({ length: 7 }, () => client.blocks({ from: 1 }).next()));
    assert.deepEqual(
      net.endpoints.map((endpoint) => opened.filter((origin) => origin === endpoint).length),
      [3, 3, 1, 0],
    );
  });

  test("a stream ends with its signal, and everything with the client", async (t) => {
    const [client, stop] = [connect(t), new AbortController()];
    for await (const _ of client.blocks({ signal: stop.signal })) stop.abort();
    const [bid] = await client.send(await lowBid(client));
    await bid.first;
    await assert.rejects(
      find(client.blocks(), () => client.close()),
      { code: "closed" },
    );
    await assert.rejects(bid.final, { code: "closed" });
    await assert.rejects(client.send({ kind: "cancel_all" }), { code: "closed" });
    const cutOff = connect(t, { key: undefined, endpoints: ["http://127.0.0.1:1"] });
    await assert.rejects(cutOff.head(), { code: "unreachable" });
  });
});
