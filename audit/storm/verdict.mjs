// The storm's verdict, as a pure function of its record. The numbers are those of the list of promises.
import { answers } from "./answers.mjs";
import { amendments, noteAmendments, sizeAt } from "./checks/amendments.mjs";
import { floor, lotValue, share } from "./checks/arithmetic.mjs";
import { bookFeed } from "./checks/book-feed.mjs";
import { cancels } from "./checks/cancels.mjs";
import { claims } from "./checks/claims.mjs";
import { EXCUSES } from "./checks/excuses.mjs";
import { handovers } from "./checks/handovers.mjs";
import { charters, marketsAt } from "./checks/charters.mjs";
import { contents } from "./checks/contents.mjs";
import { effects } from "./checks/effects.mjs";
import { exported } from "./checks/exports.mjs";
import { fees, ratesOf, volumes, withdrawalFeeAt } from "./checks/fees.mjs";
import { funds } from "./checks/funds.mjs";
import { lies } from "./checks/lies.mjs";
import { LONGEST_CANCEL_ONLY_US } from "./checks/limits.mjs";
import { Payroll, servedPay } from "./checks/pay.mjs";
import { lackedQuorum, progress } from "./checks/progress.mjs";
import { quotes } from "./checks/quotes.mjs";
import { fetched, forged, receipts, verified } from "./checks/receipts.mjs";
import { REWARDS, Rewards, servedRewards } from "./checks/rewards.mjs";
import { rollout } from "./checks/rollout.mjs";
import { spells } from "./checks/spells.mjs";
import { accountFeed, indexFeed } from "./checks/streams.mjs";
import { timelines } from "./checks/timelines.mjs";
import { VAULTS, Vaults, servedVaults } from "./checks/vaults.mjs";
import { misledClients, misledObservers } from "./checks/victims.mjs";
import {
  DEADLINE,
  ENTRY_EXIT,
  FOK,
  IOC,
  MONEY,
  POST_ONLY,
  REASONS,
  STOP,
  isCancel,
  isQuorum,
  micros,
  reportsIn,
  seatsAt,
  trust,
} from "./wire.mjs";

export const ENDS = ["filled", "cancelled", "expired", "dropped"];
const abs = (n) => (n < 0n ? -n : n);

// cancelsHaveFlowed says whether a block's body has a quorum's fresh reports that they are settled, so that a long gap was no halt.
function cancelsHaveFlowed(record, body, height, time) {
  const since = time - Math.min(2e6, record.genesis.rules.halt_gap_us / 2);
  const settled = reportsIn(body).filter((r) => r.isSettled && r.time >= since);
  return isQuorum(seatsAt(trust(record), height), settled);
}

export function verdict(record) {
  const cases = {},
    broken = {},
    figures = {},
    excuses = Object.fromEntries(Object.keys(EXCUSES).map((name) => [name, 0]));
  const fail = (promise, rule, detail) => {
    const b = (broken[`P${promise} ${rule}`] ??= { count: 0, first: [] });
    if (b.count++ < 4) b.first.push(detail);
  };
  const j = {
    record,
    fail,
    tried: new Set(), // each promise and each rule that has had a case
    when: (ms) => `${((ms - record.began) / 1000).toFixed(1)} s`,
    figure(name, n = 1) {
      figures[name] = (figures[name] ?? 0) + n;
    },
    most(name, n) {
      figures[name] = Math.max(figures[name] ?? 0, n);
    },
    excuse(name) {
      if (!(name in excuses)) throw new Error(`no excuse is named ${name}`);
      excuses[name]++;
      return true;
    },
    check(promise, ok, rule, detail) {
      j.tried.add(promise).add(rule);
      cases[promise] = (cases[promise] ?? 0) + 1;
      if (!ok) fail(promise, rule, detail());
      return ok;
    },
  };
  for (const { promise, rule, detail } of record.notes) fail(promise, rule, detail);
  // Each of these leaves facts for the steps after it.
  for (const step of [spells, chain, volumes, replay, amendments, quotes]) step(j);
  for (const step of [contents, effects, cancels, receipts, funds, fees, charters, handovers, lies, progress]) step(j);
  for (const step of [accountFeed, answers, bookFeed, indexFeed, exported, fetched, verified, forged]) step(j);
  for (const step of [servedVaults, servedRewards, servedPay, misledClients, misledObservers, rollout, claims]) step(j);
  return { flags: record.flags, bouts: record.bouts, cases, broken, figures, excuses };
}

export function report({ bouts, cases, broken, figures, excuses }) {
  for (const [rule, { count, first }] of Object.entries(broken))
    console.log(`BROKEN: ${rule} (${count} times)\n${first.map((d) => `    ${d}`).join("\n")}`);
  console.log(`bouts: ${bouts}`);
  console.log(
    `cases: ${Object.entries(cases)
      .map(([p, n]) => `P${p} ${n}`)
      .join(", ")}`,
  );
  console.log(
    `figures: ${Object.entries(figures)
      .map(([name, n]) => `${name}: ${n}`)
      .join("; ")}`,
  );
  console.log("excuses:");
  for (const [name, count] of Object.entries(excuses)) console.log(`${String(count).padStart(7)}  ${EXCUSES[name]}`);
  console.log(Object.keys(broken).length ? `FAILED: ${Object.keys(broken).length} rules were broken` : "PASSED");
  return Object.keys(broken).length ? 1 : 0;
}

// HOLD is how long a trigger that has fallen due trades only near the index, and stays armed if it cannot.
const HOLD = 5e6;
// An order in a request may be so much older than the nonce window.
const COUNTER_LAG_US = 300e6;

const isReached = (o, index) => ((o.trigger === STOP) === (o.side === 0) ? index >= o.triggerPrice : index <= o.triggerPrice);

// hasQuoteNearIndex is whether an order from before a block, and still open, is within the reach of a trigger that is held.
function hasQuoteNearIndex(trigger, open, height, market, index) {
  const reach = Math.floor((Number(index) * Number(micros(market.maintenance_margin))) / 2e6),
    accepts = (price) =>
      trigger.side
        ? price >= Math.max(trigger.price, Number(index) - reach)
        : price <= Math.min(trigger.price, Number(index) + reach);
  return [...open].some((o) => o.rests < height && o.market === trigger.market && o.side !== trigger.side && accepts(o.price));
}

// cancelWentAhead is whether an earlier block carried out only the cancel in this request's replacement of an order.
// A validator that sheds the placement asks for that, and the new order is placed if the request later comes whole.
function cancelWentAhead(j, old, request) {
  const REPLACED = 26,
    end = old?.end,
    cameFirst = (attempt) => attempt.sentAt <= j.blocks[end.height - 1].seenAt;
  return end?.status === "cancelled" && end.reason === REPLACED && request.attempts.some(cameFirst);
}

function chain(j) {
  const { record, check } = j;
  j.blocks = [];
  for (let h = 1; h <= record.top && record.blocks.has(h); h++) j.blocks.push(record.blocks.get(h));
  check(3, j.blocks.length >= record.lastHeight, "a height is gone", () => `no node serves height ${j.blocks.length + 1}`);
  j.blocks.forEach(
    (b, i) => i && check(4, b.previous === j.blocks[i - 1].hash, "fork", () => `block ${b.height} does not follow block ${i}`),
  );
  timelines(j);
  for (const s of record.sightings) {
    check(1, true);
    check(
      s.list === "fills" ? 2 : 20,
      s.hash === (record.blocks.get(s.height) ?? s).hash,
      "another block",
      () => `node ${s.node} at height ${s.height}`,
    );
    if (record.nodes[s.node].observer) check(79, true);
  }
  for (const r of record.rereads)
    for (const p of [3, 48])
      check(
        p,
        r.reached >= record.lastHeight,
        "fills not served at the end",
        () => `node ${r.node} serves ${r.reached} of ${record.lastHeight}: ${r.why}`,
      );
  // A block was committed no later than any block after it was seen.
  for (let i = j.blocks.length - 2; i >= 0; i--) j.blocks[i].seenAt = Math.min(j.blocks[i].seenAt, j.blocks[i + 1].seenAt);
  j.heightAt = (ms) => j.blocks.findLast((b) => b.seenAt <= ms)?.height ?? 0;
  j.figure("blocks", j.blocks.length);

  // A devnet may prune within a run. It then owes at the end only its newest blocks, and the outcomes that its status claims.
  const keepBlocks = Number(record.flags["keep-blocks"] ?? 0);
  j.isOwedBlock = (height) => !keepBlocks || height > record.top - keepBlocks || !j.excuse("pruned");
  j.isOwedOutcomes = (block) =>
    !keepBlocks || block.seenAt > record.outcomesReadAt.get(block.height) - record.outcomesKeptMs + 1000 || !j.excuse("pruned");
}

// carriedOut lists those of some requests' actions that a block has carried out, in its order. Its body has their signatures.
function carriedOut(j, requests, { height, seenAt, outcomes }, body) {
  const isDone = (r) => outcomes.some((o) => o.id === r.id && o.account === r.account && o.status === "done");
  const places = requests.filter((r) => r.at <= seenAt).map((r) => [r, body ? body.indexOf(r.mark) : isDone(r) ? r.n : -1]);
  return places
    .filter(([, place]) => place >= 0)
    .sort((a, b) => a[1] - b[1])
    .map(([{ actions }]) => {
      const [a] = actions;
      j.check(34, a.done.push(height) === 1, "twice", () => `block ${height}: ${a.kind} ${a.id}`);
      return a;
    });
}

// replay goes through the blocks, and leaves on each action what became of it, and on each account its states.
function replay(j) {
  const { record, check } = j,
    { markets, rules } = record.genesis;
  j.actions = new Map(
    record.requests.flatMap((r) =>
      r.actions.map((a) => [
        `${a.account}:${a.id}`,
        Object.assign(a, { outcomes: [], fills: [], done: [], mayEndBy: new Set() }),
      ]),
    ),
  );
  j.accounts = new Map();
  const accountOf = (address) =>
    j.accounts.get(address) ??
    j.accounts
      .set(address, {
        address,
        balance: 0n,
        positions: markets.map(() => ({ size: 0n, cost: 0n })),
        states: [],
        fills: [],
        ended: [],
        payments: [],
        orders: [],
        open: new Set(),
        sweeps: [],
        revoked: new Set(),
      })
      .get(address);
  const save = (account, height) =>
    account.states.push({ height, balance: account.balance, positions: account.positions.map((p) => ({ ...p })) });
  for (const a of record.genesis.accounts) {
    accountOf(a.address.slice(2)).balance = micros(a.collateral);
    save(accountOf(a.address.slice(2)), 0);
  }
  // pay moves money in the block at hand. An end that is missing lies outside the accounts.
  let current;
  const pay = (action, from) => {
    for (const [address, change] of [
      [from, -action.amount],
      [action.to, action.amount],
    ]) {
      if (!address) continue;
      accountOf(address).balance += change;
      accountOf(address).payments.push({ height: current.height, time: current.time, action });
      current.touched.add(accountOf(address));
    }
  };
  const vaults = (j.vaults = new Vaults(j, { accountOf, pay })),
    rewards = (j.rewards = new Rewards(j, { pay })),
    payroll = (j.payroll = new Payroll(j, { pay })),
    dealings = record.requests.filter((r) => [...VAULTS, ...REWARDS].includes(r.actions[0].kind));
  const cancelsOf = new Map(),
    payments = record.requests.filter((r) => MONEY.includes(r.actions[0].kind) || r.actions[0].kind === "revoke"),
    credited = new Map();
  for (const a of j.actions.values()) {
    const key = a.kind === "cancel_name" ? a.name : `${a.account}:${a.target ?? a.replaces}`;
    if (a.kind === "place") accountOf(a.account).orders.push(a);
    if (a.kind === "cancel_name" || a.target || a.replaces) cancelsOf.set(key, [...(cancelsOf.get(key) ?? []), a]);
  }
  j.cancelsOf = (o) => [...(cancelsOf.get(`${o.account}:${o.id}`) ?? []), ...(cancelsOf.get(o.name) ?? [])];
  const reaches = (sweep, o) =>
    o.id < sweep.id &&
    (sweep.kind === "cancel_all" || (sweep.kind === "cancel_market" ? sweep.market === o.market : sweep.name === o.name));
  j.reaches = reaches;
  const totalOf = (o) => o.fills.reduce((sum, f) => sum + f.size, 0n),
    open = new Set();
  let floorID = 0,
    dark = false,
    withdrawals = 0,
    lastTime = 0,
    lastGap = 0,
    reopened = 0,
    cancelOnlySince = 0,
    haltedFor = 0,
    custody = [...j.accounts.values()].reduce((sum, a) => sum + a.balance, 0n);

  for (const block of j.blocks) {
    const { height, header, fills } = block;
    Object.assign(block, { dark, custody });
    if (!header) continue;
    const time = header.time,
      index = record.indexes.get(height),
      body = record.bodies.get(height),
      touched = new Set(),
      at = `block ${height} (${j.when(block.seenAt)})`;
    const lost = header.statements.count > 0 && !record.statements.has(height),
      outcomes = (record.statements.get(height) ?? []).flat();
    block.outcomes = outcomes;
    current = { height, time, touched };
    vaults.begin(block, index);
    payroll.begin(block, body);
    if (header.reset) {
      j.figure("resets");
      for (const o of open) {
        o.gone = height;
        accountOf(o.account).open.delete(o);
      }
      open.clear();
      for (const a of j.accounts.values()) if (a.deadMan) a.deadMan.reset = height;
      [dark, floorID] = [false, time + rules.nonce_ahead_us];
    }
    block.dark = dark ||= lost;
    if (lost) j.figure("blocks whose outcomes no node has");
    if (!body) j.excuse("noBody");
    if (header.statements.count)
      check(28, !lost, "outcomes that no node has", () => `${at}: ${header.statements.count} statements`);
    if (header.statements.count && !lost && record.kept && j.isOwedOutcomes(block))
      check(
        71,
        record.kept.has(height),
        "outcomes that were served are gone from every node",
        () => `${at}: ${outcomes.length} outcomes`,
      );
    const followsGap = lastTime && time - lastTime > rules.halt_gap_us;
    if (header.cancelOnly) {
      // P52 owes a halt its cancel-only blocks however long it lasts, so the time stands still while no quorum can vote.
      if (!cancelOnlySince) [cancelOnlySince, haltedFor] = [time, 0];
      else if (followsGap && lackedQuorum(j, lastTime / 1000, time / 1000)) haltedFor += time - lastTime;
      const stretch = time - cancelOnlySince;
      const isInTime = stretch < LONGEST_CANCEL_ONLY_US || (stretch - haltedFor < LONGEST_CANCEL_ONLY_US && j.excuse("halt"));
      j.most("longest stretch of cancel-only blocks less its halts, ms", Math.round((stretch - haltedFor) / 1000));
      check(
        53,
        fills.every((f) => f.kind === 2) && isInTime,
        "cancel-only block",
        () => `${at}: ${fills.length} fills, ${stretch / 1e6} s into the stretch, ${haltedFor / 1e6} s of it halted`,
      );
    } else if (!header.reset) {
      const mayBeSlow = lastGap && lastTime - lastGap <= 20e6 && time - lastTime <= 20e6;
      if (followsGap && !(mayBeSlow && body && cancelsHaveFlowed(record, body, height, time) && j.excuse("slowBlock")))
        check(52, false, "no cancel-only block after a halt", () => `${at}, ${(time - lastTime) / 1e6} s after the last cut`);
      if (cancelOnlySince) {
        check(52, true);
        [reopened, cancelOnlySince] = [time, 0];
      }
      if (lastTime && time - lastTime > 1.5e6) reopened = time;
    }
    if (followsGap) lastGap = time;
    lastTime = time;

    // Account actions. A block's body carries the signatures of those that succeeded.
    for (const r of payments) {
      const [a] = r.actions,
        said = outcomes.find((o) => o.id === a.id && o.account === a.account);
      if (r.at > block.seenAt || (!said && r.at < block.seenAt - 120_000)) continue;
      const applied = body ? body.includes(r.mark) : said?.status === "done";
      if (body && said)
        check(
          21,
          applied === (said.status === "done"),
          "the body and the outcome disagree",
          () => `${at}: ${a.kind} ${a.id} is ${said.status}`,
        );
      if (!applied) continue;
      a.done.push(height);
      check(26, a.id >= time - rules.nonce_behind_us && a.id > floorID, "too late", () => `${at}: ${a.kind} ${a.id}`);
      if (a.kind === "revoke") {
        accountOf(a.account).revoked.add(a.key);
        continue;
      }
      check(
        { withdrawal: 35, deposit: 37 }[a.kind] ?? 34,
        a.done.length === 1 && !(a.number && credited.has(a.number)),
        "twice",
        () => `${at}: ${a.kind} ${a.id}`,
      );
      if (!dark) check(28, Boolean(said), "a payment with no outcome", () => `${at}: ${a.kind} ${a.id}`);
      else if (!said) j.figure("payments made whose outcomes no node has");
      if (a.number) credited.set(a.number, height);
      custody += a.kind === "deposit" ? a.amount : a.kind === "withdrawal" ? -a.amount : 0n;
      pay(a, a.kind !== "deposit" && a.account);
      if (a.kind === "withdrawal") {
        const fee = withdrawalFeeAt(record, height);
        accountOf(a.account).balance -= fee;
        if (fee)
          accountOf(a.account).payments.push({ height, time, action: { kind: "transfer", id: 0, amount: fee, isFee: true } });
        const mine = (record.withdrawals.get(height) ?? []).filter((w) => w.account === a.account && w.id === a.id);
        check(
          fee ? 251 : 35,
          mine.length === 1 && mine[0].amount === a.amount && mine[0].destination.toLowerCase() === a.destination,
          "receipt",
          () => `${at}: withdrawal ${a.id} has ${mine.length} receipts`,
        );
      }
    }
    block.custody = custody;
    for (const a of carriedOut(j, dealings, block, body)) {
      if (VAULTS.includes(a.kind)) vaults.act(a);
      else rewards.act(a, height);
    }
    for (const w of record.withdrawals.get(height) ?? [])
      check(
        35,
        w.number === ++withdrawals && j.actions.get(`${w.account}:${w.id}`)?.done.includes(height),
        "number",
        () => `${at}: receipt ${w.number}`,
      );

    // Cancels come before the block's fills.
    const cancelled = new Set();
    for (const o of outcomes) {
      const a = j.actions.get(`${o.account}:${o.id}`),
        account = accountOf(o.account);
      if (
        record.typists?.includes(o.account) ||
        !check(17, Boolean(a), "an outcome of nothing that was signed", () => `${at}: ${o.account}:${o.id} ${o.status}`)
      )
        continue;
      // Protection alone acts between fills. checks/quotes.mjs judges the very fill after which it does.
      if (o.status === "cancelled" && REASONS[o.reason] !== "protection") cancelled.add(a);
      if (o.status === "done" && ["cancel_all", "cancel_market", "cancel_name"].includes(a.kind)) account.sweeps.push(a);
      if (o.status === "done" && a.kind === "cancel_after" && !(account.deadMan?.id > a.id))
        account.deadMan = { id: a.id, deadline: a.deadline, height };
    }

    noteAmendments(j, height, outcomes);

    const before = [...open];
    const applyFill = (fill, sequence) => {
      const spec = marketsAt(record, height)[fill.market],
        value = lotValue(spec, fill.price),
        where = () => `fill ${height}/${sequence}`;
      Object.assign(fill, { height, sequence, time });
      j.figure("fills");
      for (const [party, side, role] of [
        [fill.maker, 1 - fill.takerSide, "maker"],
        [fill.taker, fill.takerSide, "taker"],
      ]) {
        const account = accountOf(party.account),
          o = j.actions.get(`${party.account}:${party.order}`),
          position = account.positions[fill.market],
          { size, cost } = position;
        const change = side ? -fill.size : fill.size,
          next = size + change,
          paid = cost + change * value,
          reduces = size * change < 0n && abs(change) <= abs(size);
        Object.assign(position, {
          size: next,
          cost: reduces ? floor(cost * abs(next), abs(size)) : size * next < 0n ? next * value : paid,
        });
        account.balance += position.cost - paid - party.fee;
        account.fills.push({ ...fill, side, order: o, start: size, pnl: position.cost - paid, fee: party.fee });
        touched.add(account);
        if (index)
          check(
            11,
            account.positions.reduce((sum, p, m) => sum + p.size * lotValue(markets[m], index[m]) - p.cost, account.balance) >=
              0n,
            "negative equity",
            where,
          );
        const rates = ratesOf(j, party.account, spec, height);
        party.builderFee = rewards.builderFee(party.account, fill.size * value, index?.stale[fill.market]);
        if (party === fill.taker && vaults.open.has(party.account) && !party.order) {
          check(290, party.fee === floor(fill.size * value * rates.taker, 1_000_000n), "a withdrawal's fee", where);
          continue;
        }
        if (!check(6, o?.kind === "place" && o.market === fill.market && o.side === side, "not signed", where)) continue;
        o.fills.push(fill);
        vaults.noteFill(party, { market: fill.market, change, value, reduces }, where);
        const rate = fill.taker.order || rates[role] > 0n ? rates[role] : 0n; // A withdrawal's maker gets no rebate.
        const isRight = party.fee === share(fill.size * value, rate) + party.builderFee;
        if (party.builderFee) check(291, isRight, "a builder's fee", where);
        else check(rates.tier ? 250 : 12, isRight, "fee", where);
        check(7, totalOf(o) <= o.size && (side ? fill.price >= o.price : fill.price <= o.price), "beyond size or limit", where);
        check(9, (o.expiry >= DEADLINE ? time : height) <= o.expiry, "after expiry", where);
        check(
          8,
          !cancelled.has(o) && o.end?.status !== "cancelled" && !account.sweeps.some((s) => reaches(s, o)),
          "after its cancel",
          where,
        );
        check(19, !o.end, "after its end", where);
        if (floorID) check(27, o.id > floorID, "from before a reset", where);
        check(
          18,
          (party === fill.maker ? o.style < IOC && fill.price === BigInt(o.price) : o.style !== POST_ONLY) &&
            (!o.reduceOnly || reduces) &&
            fill.maker.account !== fill.taker.account,
          "terms",
          where,
        );
        if (account.revoked.size) check(16, !account.revoked.has(record.requests[o.request].signer), "a revoked key", where);
        if (o.trigger && index) check(54, isReached(o, index[o.market]), "not triggered", where);
        if (o.link === ENTRY_EXIT) {
          const [entry, ...exits] = record.requests[o.request].actions;
          check(56, entry.fills.length > 0 && !exits.some((x) => x !== o && totalOf(x) === BigInt(x.size)), "exit", where);
        }
        if (o.twap && index) {
          const due = Math.min(o.twap.slices, 1 + Math.floor((time - o.id) / 1e6 / o.twap.seconds)),
            slip = (index[o.market] * BigInt(o.twap.slippage)) / 1_000_000n;
          check(
            57,
            totalOf(o) <= Math.floor((o.size * due) / o.twap.slices) &&
              (side ? index[o.market] - fill.price : fill.price - index[o.market]) <= slip,
            "slice",
            where,
          );
        }
      }
      rewards.shareFees(fill);
    };
    let next = 0;
    const applyNext = () => (applyFill(fills[next], next), fills[next++]);
    vaults.beginTrades();
    while (fills[next]?.taker.order) applyNext();
    vaults.endTrades(outcomes);
    if (!header.reset && !header.cancelOnly) vaults.serveQueue((vault) => fills[next]?.taker.account === vault && applyNext());
    while (fills[next]) {
      const { sequence } = applyNext();
      j.fail(6, "a fill with no order, and for no withdrawal", `fill ${height}/${sequence}`);
    }
    vaults.end();
    payroll.end(block, rewards.end(height));
    for (const account of touched) save(account, height);

    for (const o of outcomes) {
      const a = j.actions.get(`${o.account}:${o.id}`),
        account = accountOf(o.account),
        where = () => `${at}: ${a.kind} ${a.id} is ${o.status} (${o.reason})`;
      if (!a) continue;
      const r = record.requests[a.request],
        first = a.outcomes.length === 0;
      a.outcomes.push(Object.assign(o, { height, time }));
      if (o.envelope) {
        if (r.fingerprint) check(31, o.envelope === r.fingerprint, "fingerprint", where);
        check(a.kind === "place" ? 33 : 21, first, "taken twice", where);
        const window = rules.nonce_behind_us + (r.body && a.kind === "place" ? COUNTER_LAG_US : 0);
        if (!isCancel(a)) check(26, a.id >= time - window && a.id > floorID, "too late", where);
      }
      if (a.kind !== "place") continue;
      check(19, !a.end && o.filled <= totalOf(a), "ended twice, or a false total", where);
      const metTheBook = !ENDS.includes(o.status) || o.filled > 0n;
      if (first && a.replaces && metTheBook) {
        const old = j.actions.get(`${a.account}:${a.replaces}`);
        check(
          58,
          cancelled.has(old) || (cancelWentAhead(j, old, r) && j.excuse("shedPlacement")),
          "a replacement that ended nothing",
          where,
        );
        if (old) {
          check(58, !old.successor, "two replacements of one order were placed", where);
          old.successor = a;
        }
      }
      if (!ENDS.includes(o.status)) {
        a.since ??= height;
        if (o.status === "resting") a.rests ??= height;
        if (o.status === "armed") a.armed ??= height;
        open.add(a);
        account.open.add(a);
        continue;
      }
      a.end = o;
      account.ended.push(a);
      open.delete(a);
      account.open.delete(a);
      check(
        19,
        o.filled === totalOf(a) &&
          (a.reduceOnly || (o.status === "filled") === (o.filled === sizeAt(a, height))) &&
          (a.style !== FOK || [0n, BigInt(a.size)].includes(o.filled)),
        "false total",
        where,
      );
      if (a.trigger && a.armed && !a.link)
        check(
          55,
          ![24, 50].includes(o.reason) && !([17, 19].includes(o.reason) && (time < reopened + 5e6 || (a.wasSeenNotDue && !dark))),
          "a stop was ended",
          where,
        );
      if (a.trigger && o.reason === 19)
        j.figure(
          time < reopened + 15e6
            ? "stops ended for want of quotes within 15 s of a reopening"
            : "stops ended for want of quotes otherwise",
        );
    }
    if (dark) continue;

    check(
      29,
      header.bookOrders === open.size,
      "the count of open orders",
      () => `${at} counts ${header.bookOrders}, and the outcomes ${open.size}`,
    );
    for (const fill of fills) {
      const maker = j.actions.get(`${fill.maker.account}:${fill.maker.order}`);
      const passed =
        maker &&
        before.find(
          (o) =>
            !o.end &&
            o.rests < height &&
            o.market === maker.market &&
            o.side === maker.side &&
            (o.price === maker.price
              ? o.rests < (maker.rests ?? height)
              : o.side
                ? o.price < maker.price
                : o.price > maker.price),
        );
      check(10, !passed, "priority", () => `fill ${height}/${fill.sequence} passed over ${passed.id}`);
    }
    for (const o of open) {
      const account = accountOf(o.account);
      if (account.sweeps.length)
        check(60, !account.sweeps.slice(-30).some((s) => reaches(s, o)), "still open", () => `${at}: order ${o.id}`);
      const mayFire = o.trigger && o.armed < height && index && !header.cancelOnly,
        isDue = mayFire && isReached(o, index[o.market]);
      o.dueSince = isDue ? (o.dueSince ?? time) : undefined;
      if (mayFire && time >= reopened + 5e6) {
        const isHeld = isDue && time < o.dueSince + HOLD,
          mayWait = isHeld && (o.style === FOK || !hasQuoteNearIndex(o, open, height, markets[o.market], index[o.market]));
        check(54, !isDue || mayWait, "due, and still armed", () => `${at}: order ${o.id}`);
      }
      o.wasSeenNotDue = mayFire && !isDue;
      if (o.link === ENTRY_EXIT && o.armed)
        check(
          56,
          account.positions[o.market].size * (o.side ? 1n : -1n) > 0n,
          "an exit outlives its position",
          () => `${at}: order ${o.id}`,
        );
    }
    for (const account of j.accounts.values()) {
      const set = account.deadMan;
      if (!set || time < set.deadline || header.reset) continue;
      const left = [...account.open].filter((o) => o.id < set.deadline);
      check(
        set.reset ? 94 : 59,
        left.length === 0,
        set.reset ? "a dead-man switch did not fire after a reset" : "a dead-man switch did not fire",
        () => `${at}: ${left.length} orders stay; the switch was set in block ${set.height}`,
      );
      account.deadMan = null;
    }
  }
  j.credited = credited;
  j.tookEffect = (a) =>
    a.done.length > 0 ||
    a.fills.length > 0 ||
    a.outcomes.some((o) => o.envelope && o.status !== "refused" && (a.kind !== "place" || !ENDS.includes(o.status)));
}
