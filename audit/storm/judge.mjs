// The five promises of the brief, as a pure function of a recorded history. The arithmetic is that of docs/trading.md.
import { DEADLINE, FOK, IOC, POST_ONLY, micros } from "./wire.mjs";

export const LONGEST_GAP_MS = 10_000,
  LONGEST_RESTART_MS = 30_000;
const MILLION = 1_000_000n,
  TRADE = 0,
  ENDS = ["filled", "cancelled", "expired", "dropped"];
const abs = (n) => (n < 0n ? -n : n);
const max = (a, b) => (a > b ? a : b);
export const floor = (a, b) => (a >= 0n ? a / b : -((-a + b - 1n) / b));
const ceil = (a, b) => -floor(-a, b);
export const share = (amount, rate) => ceil(amount * micros(rate), MILLION);
export const lotValue = (spec, price) => (price * micros(spec.tick) * micros(spec.lot)) / MILLION;
const nameOf = (party) => `${party.account}:${party.order}`;
const sidesOf = (fill) => [
  [fill.maker, 1 - fill.takerSide, "maker_fee"],
  [fill.taker, fill.takerSide, "taker_fee"],
];

export function judge(history) {
  const broken = [...history.faultsSeen],
    figures = {};
  const fail = (promise, rule, detail) => broken.push({ promise, rule, detail });
  const count = (name) => {
    figures[name] = (figures[name] ?? 0) + 1;
  };
  const blocks = [...history.blocks.values()].sort((a, b) => a.height - b.height);
  for (const check of [agreement, orders, money, progress]) check(history, blocks, fail, count, figures);
  return { broken, figures };
}

// Promises 1 and 4: one chain, and the same fills from every validator, before and after each fault.
function agreement(history, blocks, fail) {
  let ledger;
  blocks.forEach((block, i) => {
    if (block.height !== i + 1) return;
    if (i > 0 && block.previous !== blocks[i - 1].hash) fail(4, "fork", `block ${block.height} does not follow block ${i}`);
    if (block.header && ledger && block.header.parent !== ledger)
      fail(1, "ledger chain", `block ${block.height} starts from another ledger`);
    ledger = block.header?.ledger ?? ledger;
  });
  if (blocks.length !== blocks.at(-1)?.height) fail(1, "hole", "no validator served some height");
  for (const seen of history.sightings) {
    const first = history.blocks.get(seen.height),
      where = `validator ${seen.validator} at height ${seen.height}`;
    if (seen.hash !== first?.hash) fail(4, "fork", `${where} proved another block`);
    if (seen.fills !== first?.digest) fail(1, "different fills", where);
  }
  for (const { validator, reached, why } of history.rereads) {
    if (reached < history.lastHeight)
      fail(1, "lost fills", `validator ${validator} serves only ${reached} of ${history.lastHeight} blocks at the end: ${why}`);
  }
}

// Promises 2 and 5: every fill and outcome against what was signed, and the books against the outcomes.
function orders(history, blocks, fail, count, figures) {
  const filled = new Map(),
    ended = new Map(),
    cancelledBelow = new Map(),
    answered = new Set(),
    open = new Map();
  const asked = new Set(),
    askedBelow = new Map();
  for (const a of history.actions.values()) {
    if (a.kind === "cancel_all") askedBelow.set(a.account, Math.max(a.id, askedBelow.get(a.account) ?? 0));
    else if (a.target ?? a.replaces) asked.add(`${a.account}:${a.target ?? a.replaces}`);
  }
  let floorID = 0,
    whole = true;

  for (const { height, header, fills } of blocks) {
    if (!header) continue;
    const outcomes = history.outcomes.get(height) ?? [];
    if (header.reset) {
      count("book resets");
      open.clear();
      whole = true;
      floorID = header.time + history.genesis.rules.nonce_ahead_us;
    }
    if (header.statements.count > 0 && outcomes.length === 0) {
      count("blocks whose outcomes no validator served");
      whole = false;
    }
    // A block runs its cancels first, so they bind its own fills too.
    const cancelledNow = new Set();
    for (const o of outcomes) {
      const name = `${o.account}:${o.id}`;
      if (o.status === "cancelled") cancelledNow.add(name);
      if (o.status === "done" && history.actions.get(name)?.kind === "cancel_all")
        cancelledBelow.set(o.account, Math.max(o.id, cancelledBelow.get(o.account) ?? 0));
    }

    fills.forEach((fill, sequence) => {
      count(["trades", "liquidations", "deleverages"][fill.kind]);
      for (const [party, side] of sidesOf(fill)) {
        if (fill.kind === 2 || (fill.kind === 1 && party === fill.taker)) continue;
        const name = nameOf(party),
          order = history.actions.get(name),
          where = `fill ${height}/${sequence}, order ${name}`;
        if (order?.kind !== "place") {
          fail(2, "unsigned", where);
          continue;
        }
        filled.set(name, (filled.get(name) ?? 0n) + fill.size);
        if (order.market !== fill.market || order.side !== side || fill.size <= 0n) fail(2, "other terms", where);
        if (filled.get(name) > order.size) fail(2, "beyond size", where);
        if (side ? fill.price < order.price : fill.price > order.price) fail(2, "beyond limit", where);
        if (party === fill.maker && (fill.price !== BigInt(order.price) || order.style === IOC || order.style === FOK))
          fail(2, "other terms", where);
        if (party === fill.taker && order.style === POST_ONLY) fail(2, "other terms", where);
        if ((order.expiry >= DEADLINE ? header.time : height) > order.expiry) fail(2, "after expiry", where);
        if (order.expiry === height) count("fills at the very height of expiry");
        if (cancelledNow.has(name) || ended.get(name) === "cancelled" || order.id < cancelledBelow.get(order.account))
          fail(2, "after cancel", where);
        else if (ended.has(name) || order.id <= floorID) fail(2, "after its end", where);
        if (asked.has(name) && party === fill.maker) count("fills that beat a cancel");
      }
    });

    for (const o of outcomes) {
      const name = `${o.account}:${o.id}`,
        action = history.actions.get(name),
        where = `${o.status} at height ${height}, action ${name}`;
      answered.add(name);
      if (!action) {
        fail(5, "unsigned outcome", where);
        continue;
      }
      if (action.kind !== "place") continue;
      if (ended.has(name)) fail(5, "ended twice", where);
      if (o.status === "resting") open.set(name, { ...action, since: height });
      if (!ENDS.includes(o.status)) continue;
      count(o.status === "dropped" && o.reason === 16 ? "orders dropped for margin" : `orders ${o.status}`);
      ended.set(name, o.status);
      open.delete(name);
      const total = filled.get(name) ?? 0n;
      if (o.filled !== total || (o.status === "filled") !== (total === BigInt(action.size)))
        fail(5, "false outcome", `${where} says ${o.filled} filled, and the fills ${total}`);
      if (o.status === "cancelled" && !asked.has(name) && !(o.id < askedBelow.get(o.account)))
        fail(5, "false outcome", `${where}: nobody asked`);
      if (
        o.status === "expired" &&
        (action.expiry >= DEADLINE ? header.time + history.genesis.rules.block_interval_us : height + 1) <= action.expiry
      )
        fail(5, "false outcome", `${where}: too early`);
      if (action.style === FOK && total !== 0n && total !== BigInt(action.size))
        fail(2, "other terms", `${where}: a partial fill-or-kill`);
    }
    if (!whole) continue;
    if (header.bookOrders !== open.size)
      fail(5, "book", `block ${height} counts ${header.bookOrders} orders, and the outcomes ${open.size}`);

    // An order that rested all through the block must not be better, or as good and older, than a maker that filled.
    const best = new Map();
    for (const order of open.values()) {
      const key = 2 * order.market + order.side;
      if (order.since < height && (!best.has(key) || ahead(order, best.get(key)))) best.set(key, order);
    }
    fills.forEach((fill, sequence) => {
      const maker = history.actions.get(nameOf(fill.maker)),
        other = maker && best.get(2 * maker.market + maker.side);
      if (other && fill.kind !== 2 && ahead(other, { ...maker, since: maker.restedAt ?? height }))
        fail(2, "priority", `fill ${height}/${sequence} passed over ${other.account}:${other.id}`);
    });
    for (const o of outcomes) {
      const action = history.actions.get(`${o.account}:${o.id}`);
      if (action && o.status === "resting") action.restedAt = height;
    }
    for (const book of history.books.filter((b) => b.height === height)) {
      const mine = [...open.values()]
        .filter((o) => o.account === book.account)
        .map((o) => o.id)
        .sort((a, b) => a - b);
      count("lists of open orders compared");
      if (String(mine) !== String(book.ids))
        fail(5, "book", `validator ${book.validator} lists other open orders of ${book.account} at height ${height}`);
    }
  }

  const placed = [...history.actions].filter(([, a]) => a.kind === "place");
  figures["orders signed"] = placed.length;
  figures["cancels signed"] = history.actions.size - placed.length;
  figures["orders received but never in a block"] = placed.filter(([name, a]) => a.received && !answered.has(name)).length;
}

function ahead(a, b) {
  if (a.price === b.price) return a.since < b.since;
  return a.side ? a.price < b.price : a.price > b.price;
}

// Promise 3: replay every fill from the genesis, and compare the result with each validator's accounts.
function money(history, blocks, fail, count, figures) {
  const { markets, accounts: funded } = history.genesis;
  const accounts = new Map(funded.map((a) => [a.address.slice(2), { balance: micros(a.collateral), positions: new Map() }]));
  const standing = (account, index) => {
    let equity = account.balance,
      initial = 0n,
      maintenance = 0n;
    for (const [m, { size, cost }] of account.positions) {
      const value = lotValue(markets[m], index[m]);
      equity += size * value - cost;
      const least = size ? micros(markets[m].min_margin) : 0n;
      initial += max(abs(size) * share(value, markets[m].initial_margin), 2n * least);
      maintenance += max(abs(size) * share(value, markets[m].maintenance_margin), least);
    }
    return { equity, initial, maintenance };
  };

  for (const { height, fills } of blocks) {
    if (fills.length && !history.indexes.has(height)) fail(3, "no index", `no validator proved the index of block ${height}`);
    const indexes = history.indexes.has(height) ? [history.indexes.get(height)] : [],
      liquidated = new Set();
    fills.forEach((fill, sequence) => {
      const spec = markets[fill.market],
        value = lotValue(spec, fill.price);
      for (const [party, side, rate] of sidesOf(fill)) {
        const account = accounts.get(party.account),
          where = `fill ${height}/${sequence}, account ${party.account}`;
        if (!account) {
          fail(3, "unfunded", where);
          continue;
        }
        const before = indexes.map((index) => standing(account, index));
        const { size, cost } = account.positions.get(fill.market) ?? { size: 0n, cost: 0n };
        const change = side ? -fill.size : fill.size,
          next = size + change,
          paid = cost + change * value;
        const reduces = size * change < 0n && abs(change) <= abs(size);
        const nextCost = reduces ? floor(cost * abs(next), abs(size)) : size * next < 0n ? next * value : paid;
        account.balance += nextCost - paid - party.fee;
        account.positions.set(fill.market, { size: next, cost: nextCost });
        const after = indexes.map((index) => standing(account, index));

        if (after.every((s) => s.equity < 0n)) fail(3, "negative equity", `${where}: ${after[0]?.equity} micros`);
        if (account.balance < 0n) count("fills that left cash, though not equity, below zero");
        // A liquidation goes on to 1.5 times maintenance, so only its first fill needs the account to be due.
        if (fill.kind === 1 && party === fill.taker && !liquidated.has(account)) {
          liquidated.add(account);
          if (before.every((s) => s.equity >= s.maintenance)) fail(3, "liquidated while sound", where);
        }
        if (fill.kind !== TRADE) continue;
        if (party.fee !== share(fill.size * value, spec[rate])) fail(3, "fee", where);
        if (history.actions.get(nameOf(party))?.reduceOnly && !reduces)
          fail(2, "other terms", `${where}: a reduce-only order did not reduce`);
        const backed = (s, i) =>
          s.equity >= s.initial ||
          (reduces && s.equity * before[i].maintenance >= before[i].equity * s.maintenance) ||
          (reduces &&
            s.equity >= s.maintenance &&
            before[i].equity - s.equity <= fill.size * share(lotValue(spec, indexes[i][fill.market]), spec.maintenance_margin));
        if (!after.some(backed)) fail(3, "margin rule", where);
      }
    });
  }

  figures["account balances compared"] = history.balances.length;
  for (const { validator, address, answer } of history.balances) {
    const mine = accounts.get(address),
      theirs = new Map((answer?.positions ?? []).map((p) => [p.market, p]));
    const same =
      mine.balance === micros(answer?.balance ?? "0") &&
      markets.every((spec, m) => {
        const { size, cost } = mine.positions.get(m) ?? { size: 0n, cost: 0n },
          p = theirs.get(spec.name);
        return size * micros(spec.lot) === micros(p?.size ?? "0") && cost === micros(p?.cost ?? "0");
      });
    if (micros(answer?.collateral ?? "0") < 0n)
      fail(3, "negative equity", `validator ${validator} gives ${address} a collateral of ${answer.collateral}`);
    if (!same)
      fail(3, "balance", `validator ${validator} gives ${address} ${answer?.balance}, and the fills ${mine.balance} micros`);
  }
}

// Promise 4: blocks and trades go on with at most f faults, stop with more, and then resume.
function progress(history, blocks, fail, _, figures) {
  const percentile = (sorted, p) => sorted[Math.ceil(p * sorted.length) - 1];
  const answeredAt = new Map();
  for (const block of blocks)
    for (const fill of block.fills) if (!answeredAt.has(nameOf(fill.taker))) answeredAt.set(nameOf(fill.taker), block.seenAt);

  // The book here is thin, so after a jump a block may rightly find nothing for a taker. That is an answer, and is timed as one.
  for (const block of blocks) {
    for (const o of history.outcomes.get(block.height) ?? [])
      if (!answeredAt.has(`${o.account}:${o.id}`)) answeredAt.set(`${o.account}:${o.id}`, block.seenAt);
  }

  figures.phases = history.phases.map(({ name, expect, from, to }) => {
    const within = blocks.filter((b) => b.seenAt >= from && b.seenAt < to),
      times = [from, ...within.map((b) => b.seenAt), to];
    const gap = Math.max(...times.slice(1).map((t, i) => t - times[i])),
      fills = within.reduce((sum, b) => sum + b.fills.length, 0);
    // A block whose votes were already cast may still be seen just after the fault.
    if (expect === "halt" && within.some((b) => b.seenAt > from + 2000))
      fail(4, "no halt", `${name}: blocks went on without a quorum`);
    if (expect !== "halt" && gap > (expect === "live" ? LONGEST_GAP_MS : LONGEST_RESTART_MS))
      fail(4, "stall", `${name}: no block for ${gap} ms`);
    if (expect !== "halt" && fills === 0) fail(4, "stall", `${name}: nothing traded`);
    const waits = [...history.actions]
      .filter(([, a]) => a.crossing && a.sentAt >= from && a.sentAt < to)
      .map(([key, a]) => (answeredAt.get(key) ?? Infinity) - a.sentAt)
      .sort((a, b) => (a > b) - (a < b));
    return {
      name,
      seconds: (to - from) / 1000,
      blocks: within.length,
      gap,
      fills,
      takers: waits.length,
      missed: waits.filter((w) => w === Infinity).length,
      p50: percentile(waits, 0.5),
      p99: percentile(waits, 0.99),
    };
  });
}
