// Holds every answer to a question, and all that streams and sockets sent, against the replay in verdict.mjs.
import { filledAt, sizeAt } from "./checks/amendments.mjs";
import { lotValue } from "./checks/arithmetic.mjs";
import { LONGEST_RECOVERY_MS } from "./checks/limits.mjs";
import { losesBook, losesData } from "./checks/spells.mjs";
import { REASONS, decodeFill, decodeStatement, micros } from "./wire.mjs";

// An answer takes in every block that was seen before its question was sent. A socket's push answers no question.
const PUSH_AGE_MS = 4400,
  SNAPSHOT_ITEMS = 100,
  OPEN = ["resting", "armed", "waiting"];
const USUAL_FAILURES = "catching_up not_kept unknown_account unknown_vault timeout ECONNRESET EPIPE overloaded".split(" ");
const bare = (address) => address.slice(2).toLowerCase(),
  same = (a, b) => a.length === b.length && a.every((x, i) => x === b[i]);
const differ = (got, want) =>
  `got ${got.length}, wanted ${want.length}; lacks ${want.filter((x) => !got.includes(x)).slice(0, 3)}; extra ${got.filter((x) => !want.includes(x)).slice(0, 3)}`;

const excerpt = (a, b) => {
  const at = [...a].findIndex((c, i) => c !== b[i]);
  return a.slice(Math.max(0, at - 60), at + 60);
};

// numbered tells apart the items of a list that have one key, as the fees of two withdrawals in one block do.
function numbered(keyOf) {
  const counts = new Map();
  return (item) => {
    const key = keyOf(item);
    return `${key}#${counts.set(key, (counts.get(key) ?? 0) + 1).get(key)}`;
  };
}

// withFlatCandles gives each quiet interval between two candles one at the last close, by docs/api/hyperliquid-calls.md.
function withFlatCandles(keys, span) {
  const startOf = (key) => Number(key.split(":")[0]);
  return keys.flatMap((key, i) => {
    const close = key.split("/")[3];
    const length = keys[i + 1] ? (startOf(keys[i + 1]) - startOf(key)) / span - 1 : 0;
    return [key, ...Array.from({ length }, (_, n) => `${startOf(key) + (n + 1) * span}:${Array(4).fill(close).join("/")}/0/0`)];
  });
}

// isLatest says whether a snapshot is the end of the past. Where the storm does not know the order within a block,
// a snapshot that begins in the middle of one may have any of that block's items, once each.
function isLatest(snapshot, past, isOrderKnown) {
  if (snapshot.length > past.length) return false;
  const want = past.slice(past.length - snapshot.length);
  const isOfCutBlock = (x) => !isOrderKnown && snapshot.length === SNAPSHOT_ITEMS && x.height === want[0].height;
  const unused = past.filter(isOfCutBlock).map((x) => x.key);
  const take = (key) => unused.includes(key) && unused.splice(unused.indexOf(key), 1);
  return snapshot.every((key, i) => (isOfCutBlock(want[i]) ? take(key) : key === want[i].key));
}

// A node's history may take so long to open, or to read a block.
const HISTORY_LAG_MS = 15_000;

// fundingPayments lists the blocks that paid funding.
function fundingPayments({ record, blocks }) {
  const founded = 1000 * Date.parse(record.genesis.time),
    period = (time) => Math.floor(time / record.genesis.rules.funding_interval_us),
    cuts = blocks.filter((b) => b.header && !b.header.reset);
  return cuts.filter((block, i) => period(block.header.time) > period(i ? cuts[i - 1].header.time : founded));
}

// mayLackFunding is whether a node has a cause, by internal/serve/hlapi/doc.go, not to know an account's funding of all time.
function mayLackFunding(j, q, height) {
  j.payments ??= fundingPayments(j);
  const since = q.sentAt - HISTORY_LAG_MS,
    statuses = j.record.statuses.filter((s) => s.node === q.node),
    wasCurrent = statuses.some((s) => s.at < since && s.current),
    saidBehind = !wasCurrent || statuses.some((s) => !s.current && s.at > since && s.at < q.doneAt),
    longAgo = since - LONGEST_RECOVERY_MS,
    hadCause = since < j.record.loadFrom || [q.node, ...j.validators].some((v) => j.faulty(v, longAgo, q.doneAt));
  if (j.faulty(q.node, since, q.doneAt) || (saidBehind && hadCause)) return true;
  // It may not have read the last payment, or may have read one that is later than the answer's height.
  const readsInTimeMs = Math.min(HISTORY_LAG_MS, j.record.genesis.rules.funding_interval_us / 2000);
  if (j.payments.some((b) => b.seenAt > q.sentAt - readsInTimeMs && b.seenAt < q.doneAt + 1000)) return true;
  // It has missed payments only if it has lost its disk, or has been far enough behind to jump.
  if (!j.payments.some((b) => b.height <= height)) return false;
  const lostItsDisk = j.spells.some((s) => s.node === q.node && losesData(s) && s.from < q.doneAt),
    farBehind = Number(j.record.flags["sync-after"]) / 2;
  const reliedOn = [q.node, ...(j.record.nodes[q.node].followed ?? [])],
    wasStruck = (until) => reliedOn.some((v) => j.faulty(v, until - LONGEST_RECOVERY_MS, until)),
    isJump = (s, i) => s.at < q.doneAt && s.height - (statuses[i - 1]?.height ?? 0) > farBehind && wasStruck(s.at);
  return lostItsDisk || statuses.some(isJump);
}

// mayHaveGap is whether a node's history can lack blocks at a time. One that was only away must mend that, unless its peers prune.
function mayHaveGap(j, node, at) {
  const { observer, followed = [] } = j.record.nodes[node],
    prunes = Number(j.record.flags["keep-blocks"]) > 0,
    lasts = (s) => prunes || losesBook(s) || s.to > at - LONGEST_RECOVERY_MS;
  return (prunes && observer) || j.spells.some((s) => [node, ...followed].includes(s.node) && s.from < at && lasts(s));
}

export function answers(j) {
  const { record, check, blocks } = j,
    { markets } = record.genesis,
    marketOf = (name) => markets.findIndex((m) => m.name === name),
    top = blocks.length;
  const NOBODY = { states: [], fills: [], ended: [], payments: [], orders: [] },
    accountOf = (address) => j.accounts.get(bare(address)) ?? NOBODY;
  const stateAt = (address, height) => accountOf(address).states.findLast((s) => s.height <= height);
  const isOpen = (o, height) => o.since <= height && !(o.end?.height <= height) && !(o.gone <= height);
  const lots = (market, size) => micros(size) / micros(markets[market].lot),
    ticks = (market, price) => micros(price) / micros(markets[market].tick);
  const allFills = blocks.flatMap((b) => b.fills),
    plain = [...j.actions.values()].filter((o) => o.rests && o.market === 0),
    depths = new Map();
  const depthAt = (height) => {
    if (!depths.has(height)) {
      const levels = new Map();
      for (const o of plain)
        if (isOpen(o, height) && !(o.expiry <= height))
          levels.set(
            `${o.side}@${o.price}`,
            (levels.get(`${o.side}@${o.price}`) ?? 0n) + sizeAt(o, height) - filledAt(o, height),
          );
      depths.set(height, [...levels].map(([key, size]) => `${key}=${size}`).sort());
    }
    return depths.get(height);
  };
  const isOwedTime = (time) => j.isOwedBlock(blocks.findLast((b) => b.header?.time <= Number(time))?.height ?? 0);
  const darkIn = (low, high) => blocks.slice(Math.max(0, low - 1), high).some((b) => b.dark);
  const place = (f) => `${f.height}/${f.sequence ?? 0}`,
    seen = new Map(),
    cursors = new Map();
  // agree requires that all nodes give one value for one fact.
  const agree = (promise, key, value, q) => {
    const text = JSON.stringify(value),
      first = seen.get(key) ?? seen.set(key, { text, q }).get(key);
    if (first.q !== q)
      check(
        promise,
        first.text === text,
        "two nodes differ about one fact",
        () =>
          `${key}: ${j.about(first.q.node, first.q.sentAt)} ${excerpt(first.text, text)} but ${j.about(q.node, q.sentAt)} ${excerpt(text, first.text)}`,
      );
  };

  for (const q of [...record.questions, ...j.streamedAnswers]) {
    const { method, query, answer } = q,
      name = query.type ?? method,
      who = () => `${j.about(q.node, q.sentAt)}, ${name} ${JSON.stringify(query)}`;
    const oldest = j.heightAt(q.sentAt - 1),
      newest = Math.min(top, j.heightAt(q.doneAt + 1000) + 1);
    const spell = j.spells.findLast((s) => s.node === q.node && s.from <= q.doneAt),
      recovering = spell && losesData(spell) && q.sentAt < spell.to + 5000;
    const fresh = (promise, height) => {
      const age = q.sentAt - (blocks[height]?.seenAt ?? Infinity);
      j.most("oldest answer about the present, ms", age);
      if (recovering) check(62, age <= 0, "answered before it had caught up", () => `${who()}: height ${height}, ${age} ms old`);
      return check(
        promise,
        age <= 0,
        `stale ${name}`,
        () => `${who()}: height ${height}, which the chain had left ${age} ms before`,
      );
    };
    const anyHeight = (fits) => {
      for (let h = newest; h >= oldest; h--) if (fits(h)) return true;
      return darkIn(oldest, newest);
    };
    if (q.error || q.status > 200) {
      const code = q.error?.split(":")[0] ?? answer.code;
      j.figure(`question refused with ${code}`);
      if (recovering && code === "catching_up") check(62, true);
      if (code === "unknown_account") check(65, !stateAt(query.account, oldest), "unknown_account", who);
      const hasVault = (h) => j.vaults.states.get(h)?.has(bare(query.vault));
      if (code === "unknown_vault") check(290, !hasVault(oldest) || !hasVault(newest), "unknown_vault", who);
      if (method === "GetWithdrawal" && q.final)
        check(
          36,
          !j.actions.get(`${bare(query.account)}:${query.id}`).done.length,
          "a receipt is not served at the end",
          () => `${who()}: ${q.error}`,
        );
      const isUsual = USUAL_FAILURES.includes(code),
        admitsFailure = code === "internal" || code?.startsWith("the validator failed");
      if (!isUsual && !(admitsFailure && j.hadBadDisk(q.node, q.sentAt, q.doneAt) && j.excuse("badDisk")))
        j.fail(45, `a question failed with ${code}`, `${who()}: ${q.error ?? answer.response}`);
      continue;
    }
    const height = Number(answer.height ?? answer.coverage?.height ?? answer.block?.height ?? 0);
    if (height > top || record.typists?.includes(bare(query.account ?? ""))) continue;

    // page judges a page of history. Each of `truth` has a `key`, a `time` and a `height`, oldest first.
    const page = (promise, got, truth) => {
      const { from = 0, to, limit, oldestFirst, after } = query.range,
        gaps = answer.coverage.gaps ?? [],
        subject = `${name} ${query.account ?? query.market} ${oldestFirst}`;
      let want = truth.filter((x) => x.time >= from && (!to || x.time <= to));
      if (!oldestFirst) want.reverse();
      // A cursor is opaque. It stands for the last item of the page that gave it.
      const cursor = after && cursors.get(`${subject} ${after}`),
        at = want.findIndex((x) => x.key === cursor);
      if (answer.coverage.next) cursors.set(`${subject} ${answer.coverage.next}`, got.at(-1));
      if (after && at < 0) return;
      if (after) want = promise === 75 ? want.slice(at).filter((x) => x.height !== want[at].height) : want.slice(at + 1);
      if (after && promise !== 75)
        check(
          77,
          got.every((k) => want.some((x) => x.key === k) || !truth.some((x) => x.key === k)),
          "an item is repeated",
          who,
        );
      const keys = new Set(truth.map((x) => x.key)),
        have = new Set(got),
        inGap = (x) => gaps.some((g) => x.time >= Number(g.from ?? 0) && (!Number(g.to) || x.time <= Number(g.to)));
      if (gaps.length === 0 && (oldestFirst ? !answer.coverage.next : !after))
        fresh(61, to && blocks.findLast((b) => b.height <= height && b.header)?.header.time >= to ? top : height);
      if (promise === 73 && blocks.some((b) => b.dark && b.header?.time >= from - 1e6 && (!to || b.header.time <= to)))
        got = got.filter((k) => keys.has(k));
      check(
        promise,
        got.every((k) => keys.has(k)) && have.size >= got.length,
        "a false or repeated item",
        () => `${who()}: ${differ(got, [...keys])}`,
      );
      const last = want.findLastIndex((x) => have.has(x.key)),
        covered = answer.coverage.next
          ? want.slice(
              0,
              promise === 75
                ? Math.max(
                    0,
                    want.findIndex((x) => x.height === want[last]?.height),
                  )
                : last + 1,
            )
          : want;
      const lacking = covered.filter((x) => !have.has(x.key) && !inGap(x));
      check(
        cursor ? 77 : promise,
        !lacking.some((x) => x.height <= height),
        "an item is left out, and no gap says so",
        () =>
          `${who()}: lacks ${lacking.slice(0, 3).map((x) => `${x.key}@${x.height}`)} (${lacking.length}); ${JSON.stringify(answer.coverage)}`,
      );
      // A range that ended before the question was sent has one right answer.
      const settled = lacking.filter((x) => x.height > height && blocks[x.height - 1].seenAt < q.sentAt - 1000);
      if (to)
        check(
          promise,
          settled.length === 0,
          "a closed range is called whole by a node that has not reached its end",
          () =>
            `${who()}: lacks ${settled.length}, committed up to ${q.sentAt - blocks[settled[0].height - 1].seenAt} ms before; ${JSON.stringify(answer.coverage)}`,
        );
      if (gaps.length) j.figure("pages with gaps");
      if (q.final)
        check(
          promise === 72 ? 48 : record.nodes[q.node].observer ? 121 : 96,
          !gaps.some((g) => g.cause === "missed" && isOwedTime(g.to)),
          "history is still missing at the end",
          () => `${who()}: ${JSON.stringify(gaps)}`,
        );
      if (limit < got.length) j.fail(promise, "over the limit", who());
    };
    // list judges one of Hyperliquid's lists with a start, which has no place for a gap.
    const list = (got, truth, { startTime, endTime }) => {
      const want = truth.filter((x) => x.time >= startTime * 1000 && (!endTime || x.time < endTime * 1000 + 1000)),
        have = new Set(got),
        keys = new Set(want.map((x) => x.key));
      const lacking = got.length >= 2000 ? [] : want.filter((x) => !have.has(x.key) && x.height <= oldest);
      check(88, got.every((k) => keys.has(k)) || newest === top, "a false item", () => `${who()}: ${differ(got, [...keys])}`);
      check(
        88,
        lacking.length === 0,
        `${name} is not whole${startTime ? "" : ", from a startTime of 0"}`,
        () =>
          `${who()}: ${got.length} items, lacking ${lacking.length} of blocks ${lacking[0].height} to ${lacking.at(-1).height}`,
      );
    };
    const candles = (market, seconds, from, to, upTo) => {
      const out = new Map(),
        span = seconds * 1e6;
      for (const f of allFills) {
        const start = f.time - (f.time % span);
        if (f.market !== market || f.height > upTo || start + span <= from || (to && start > to)) continue;
        const c =
          out.get(start) ?? out.set(start, { open: f.price, high: f.price, low: f.price, volume: 0n, trades: 0 }).get(start);
        Object.assign(c, {
          high: f.price > c.high ? f.price : c.high,
          low: f.price < c.low ? f.price : c.low,
          close: f.price,
          volume: c.volume + f.size,
          trades: c.trades + 1,
        });
      }
      return [...out].map(([start, c]) => `${start}:${c.open}/${c.high}/${c.low}/${c.close}/${c.volume}/${c.trades}`);
    };
    const candleKey = (m, start, prices, volume, trades) =>
      `${start}:${prices.map((p) => ticks(m, p)).join("/")}/${lots(m, volume)}/${trades}`;
    const paymentsOf = (address, key) => accountOf(address).payments.map((p) => ({ ...p, key: key(p) }));

    switch (name) {
      case "GetStatus":
        if (!answer.catchingUp) fresh(63, height);
        break;
      case "GetBlock":
        fresh(61, height);
        break;
      case "GetMarkets":
        fresh(61, height);
        agree(64, `markets@${height}`, answer, q);
        check(
          13,
          micros(answer.custody) === blocks[height - 1].custody,
          "custody",
          () => `${who()}: ${answer.custody} at ${height}, and the replay ${blocks[height - 1].custody}`,
        );
        break;
      case "GetAccount":
      case "clearinghouseState": {
        const native = name === "GetAccount",
          address = query.account ?? query.user,
          want =
            stateAt(address, height) ?? (native ? null : { balance: 0n, positions: markets.map(() => ({ size: 0n, cost: 0n })) });
        const sizes = markets.map((m, i) =>
          lots(
            i,
            (native
              ? answer.positions?.find((p) => p.market === m.name)?.size
              : answer.assetPositions.find((p) => p.position.coin === m.name)?.position.szi) ?? "0",
          ),
        );
        const index = record.indexes.get(blocks.findLast((b) => b.height <= height && b.header)?.height),
          funded = record.flags.funding && accountOf(address).fills.length;
        const equity =
          index && want?.positions.reduce((sum, p, m) => sum + p.size * lotValue(markets[m], index[m]) - p.cost, want.balance);
        fresh(native ? 61 : 90, height);
        // A node that has missed a payment of funding says that its allTime is partial. All else must still agree.
        const certain = JSON.stringify(answer, (key, value) => (["allTime", "partialFunding"].includes(key) ? undefined : value));
        if (!native) agree(64, `${name} ${address}@${height} but for allTime`, JSON.parse(certain), q);
        if (answer.assetPositions?.some((p) => p.position.partialFunding))
          check(64, mayLackFunding(j, q, height) && j.excuse("partialFunding"), "funding is called partial with no cause", who);
        else agree(64, `${name} ${address}@${height}`, answer, q);
        check(65, true);
        if (native) check(11, micros(answer.collateral) >= 0n, "negative collateral", who);
        if (native && want && !accountOf(address).fills.length)
          check(15, micros(answer.equity) >= want.balance, "an idle account lost money", who);
        check(
          12,
          want &&
            same(
              sizes,
              want.positions.map((p) => p.size),
            ) &&
            (funded ||
              !index ||
              (native
                ? micros(answer.balance) === want.balance && micros(answer.equity) === equity
                : micros(answer.marginSummary.accountValue) === equity)),
          "balance",
          () =>
            `${who()} at ${height}: ${answer.balance ?? answer.marginSummary.accountValue} ${sizes}, and the replay ${want?.balance} ${equity} ${want?.positions.map((p) => p.size)}`,
        );
        break;
      }
      case "GetDepth": {
        const got = [answer.bids ?? [], answer.asks ?? []]
          .flatMap((side, s) => side.map((l) => `${s}@${ticks(0, l.price)}=${lots(0, l.size)}`))
          .sort();
        fresh(61, height);
        if (!darkIn(height, height))
          check(14, same(got, depthAt(height)), "depth", () => `${who()} at ${height}: ${differ(got, depthAt(height))}`);
        break;
      }
      case "l2Book":
        fresh(
          90,
          height ||
            (blocks.findLast((b) => b.header?.time < answer.time * 1000 + 1000 || (!b.header && b.seenAt < answer.time + 1000))
              ?.height ??
              0),
        );
        break;
      case "GetOpenOrders": {
        const got = (answer.orders ?? []).map((o) => `${o.id}=${lots(marketOf(o.market), o.filled)}`),
          want = accountOf(query.account)
            .orders.filter((o) => isOpen(o, height))
            .map((o) => `${o.id}=${filledAt(o, height)}`);
        fresh(61, height);
        agree(14, `open ${query.account}@${height}`, answer, q);
        if (!darkIn(height, height))
          check(14, same(got, want), "open orders", () => `${who()} at ${height}: ${differ(got, want)}`);
        break;
      }
      case "openOrders": {
        const got = answer.map((o) => o.oid).sort(),
          orders = accountOf(query.user).orders;
        check(
          89,
          anyHeight((h) =>
            same(
              got,
              orders
                .filter((o) => isOpen(o, h))
                .map((o) => o.id)
                .sort(),
            ),
          ),
          "openOrders fits no recent height",
          () =>
            `${who()}: ${differ(
              got,
              orders.filter((o) => isOpen(o, newest)).map((o) => o.id),
            )}`,
        );
        break;
      }
      case "GetOrder":
      case "orderStatus": {
        const native = name === "GetOrder",
          wanted = query.id ?? query.clientId ?? query.oid,
          promise = native ? 76 : 89,
          got = answer.order;
        const o = accountOf(query.account ?? query.user).orders.find(
          (x) => x.id === wanted || x.name === String(wanted).replace("0x", ""),
        );
        if (!o) break;
        const told = () =>
          `${who()}: ${JSON.stringify(answer).slice(0, 200)}; outcomes ${o.outcomes.map((x) => `${x.status}@${x.height}`)}, reset ${o.gone}; the chain was at ${j.heightAt(q.sentAt)}`;
        const had = o.outcomes.find((x) => o.id === wanted || x.name)?.height ?? o.fills[0]?.height;
        const neverPlaced = answer.inForce && o.end?.status === "cancelled" && REASONS[o.end.reason] === "order_closed";
        if (!got) check(promise, neverPlaced || !(had <= oldest), "no such order", told);
        else if (OPEN.includes(got.status) || got.status === "open")
          check(
            promise,
            anyHeight((h) => isOpen(o, h)),
            "called open",
            told,
          );
        else if (o.end || !blocks.some((b) => b.dark))
          check(
            promise,
            Number(got.height) === o.end?.height &&
              (native ? got.status === o.end.status : (got.status === "filled") === (o.end.status === "filled")),
            "a false end",
            told,
          );
        break;
      }
      case "ListAccountFills": {
        const truth = accountOf(query.account).fills.map((f) => ({
            ...f,
            key: `${place(f)}:${f.price}x${f.size}:${f.order?.id}:${f.fee}`,
          })),
          byPlace = new Map(truth.map((f) => [place(f), f]));
        page(
          72,
          (answer.fills ?? []).map(
            (f) =>
              `${place(f)}:${ticks(marketOf(f.market), f.price)}x${lots(marketOf(f.market), f.size)}:${f.orderId}:${micros(f.fee)}`,
          ),
          truth,
        );
        for (const f of (answer.fills ?? []).filter((x) => x.detailed && byPlace.has(place(x)))) {
          const want = byPlace.get(place(f));
          check(
            78,
            lots(want.market, f.startPosition) === want.start &&
              micros(f.closedPnl) === want.pnl &&
              (f.clientId ?? "") === (want.order.name ?? ""),
            "details",
            () => `${who()}: ${JSON.stringify(f)}; wanted ${want.start} ${want.pnl} ${want.order.name}`,
          );
        }
        break;
      }
      case "ListTrades":
        page(
          72,
          (answer.trades ?? []).map(place),
          allFills.filter((f) => f.market === marketOf(query.market)).map((f) => ({ ...f, key: place(f) })),
        );
        break;
      case "ListOrders":
        page(
          73,
          (answer.orders ?? []).map(
            (o) => `${o.id}:${o.status}@${place(o)}:${o.market ? lots(marketOf(o.market), o.filled) : 0n}`,
          ),
          accountOf(query.account).ended.map((o) => ({
            ...o.end,
            key: `${o.id}:${o.end.status}@${place(o.end)}:${o.end.filled}`,
          })),
        );
        break;
      case "ListTransfers":
        page(
          75,
          (answer.transfers ?? []).map(numbered((t) => `${t.kind}:${t.id}:${micros(t.amount)}@${t.height}`)),
          paymentsOf(
            query.account,
            numbered((p) => `${p.action.kind}:${p.action.id}:${p.action.amount}@${p.height}`),
          ),
        );
        break;
      case "ListFunding":
        for (const f of answer.funding ?? []) agree(75, `funding ${query.account} ${f.market}@${f.height}`, f, q);
        if (q.final && !answer.coverage.gaps.length)
          agree(
            75,
            `all funding of ${query.account}`,
            (answer.funding ?? []).filter((f) => Number(f.time) < record.finalAt * 1000 - 2e6).length,
            q,
          );
        break;
      case "ListCandles":
      case "GetDay": {
        if (answer.coverage.gaps.length || query.range?.after) break;
        const { from = 0, to } = query.range ?? {},
          one = (m, c, start = c.start) => candleKey(m, start, [c.open, c.high, c.low, c.close], c.volume, c.trades);
        const got =
          name === "GetDay"
            ? answer.markets.flatMap((c, m) => (c.open ? [one(m, c, 0)] : []))
            : (answer.candles ?? []).map((c) => one(marketOf(query.market), c));
        const want =
          name === "GetDay"
            ? markets.flatMap((_, m) => candles(m, 4e9, 0, 0, height))
            : candles(marketOf(query.market), query.intervalSeconds, from, to, height);
        check(
          74,
          same(got, answer.coverage.next ? want.slice(0, got.length) : want),
          "candles",
          () => `${who()} at ${height}: ${differ(got, want)}`,
        );
        break;
      }
      case "candleSnapshot": {
        const { coin, startTime, endTime } = query.req,
          m = marketOf(coin),
          got = answer.map((c) => candleKey(m, c.t * 1000, [c.o, c.h, c.l, c.c], c.v, c.n)),
          at = (h) => withFlatCandles(candles(m, 60, startTime * 1000, endTime ? endTime * 1000 + 999 : 0, h), 60e6);
        let fits = false;
        for (let h = newest; h >= oldest - 8 && !fits; h--) fits = same(got, at(h));
        check(
          88,
          fits,
          `candleSnapshot is not whole${startTime ? "" : ", from a startTime of 0"}`,
          () => `${who()}: ${differ(got, at(newest))}`,
        );
        break;
      }
      case "userFillsByTime":
        list(
          answer.map(place),
          accountOf(query.user).fills.map((f) => ({ ...f, key: place(f) })),
          query,
        );
        break;
      case "userNonFundingLedgerUpdates":
        list(
          answer.map((u) => `${u.time}:${micros(u.delta.usdc)}`),
          paymentsOf(query.user, (p) => `${Math.floor(p.time / 1000)}:${p.action.amount}`),
          query,
        );
        break;
      case "userFills":
      case "historicalOrders": {
        const account = accountOf(query.user),
          have = new Set(answer.map((x) => (name === "userFills" ? place(x) : x.order.oid)));
        const lacking =
          answer.length >= 2000
            ? []
            : name === "userFills"
              ? account.fills.filter((f) => f.height <= oldest && !have.has(place(f)))
              : account.ended.filter((o) => o.end.height <= oldest && o.fills.length && !have.has(o.id));
        check(
          89,
          lacking.length === 0,
          `${name} silently leaves some out`,
          () => `${who()}: ${answer.length} items, lacking ${lacking.length} that traded`,
        );
        break;
      }
      case "GetWithdrawal": {
        const w = answer.withdrawal,
          a = j.actions.get(`${bare(w.account)}:${w.id}`);
        check(36, a?.done.includes(Number(w.height)) && micros(w.amount) === a.amount, "a false receipt", who);
        break;
      }
      case "ListFills":
      case "ListOutcomes": {
        const from = query.from.height,
          to = Number(answer.next.height),
          address = bare(query.accounts[0]),
          fills = name === "ListFills";
        if (to > top || (!fills && darkIn(from, to))) break;
        const got = (answer.pages ?? []).flatMap((p) => (p.fills ?? p.outcomes ?? []).map(place));
        const want = fills
          ? accountOf(query.accounts[0])
              .fills.filter((f) => f.height >= from && f.height < to)
              .map(place)
          : blocks.slice(from - 1, to - 1).flatMap((b) => (b.outcomes ?? []).filter((o) => o.account === address).map(place));
        check(67, same(got, want), `${name} differs`, () => `${who()} to ${to}: ${differ(got, want)}`);
        if (!answer.more)
          check(
            65,
            !(blocks[to - 1].seenAt < q.sentAt),
            `${name} says that no blocks remain`,
            () =>
              `${who()}: next ${to}, which committed ${q.sentAt - blocks[to - 1].seenAt} ms before; the chain was at ${j.heightAt(q.sentAt)}`,
          );
        break;
      }
    }
  }

  for (const s of record.sessions) {
    const who = (h) => () => `the session of ${s.account} at node ${s.node} from ${s.from}, height ${h}`;
    check(69, !s.extraReceipt, "a receipt for nothing", who(s.from));
    s.blocks.forEach((b, i) => {
      if (b.height > top) return;
      const want = blocks[b.height - 1].fills.filter((f) => f.maker.account === s.account || f.taker.account === s.account);
      check(
        68,
        b.height === s.from + i &&
          same(
            b.fills.map((l) => `${l.index}:${decodeFill(l.item).size}`),
            want.map((f) => `${f.sequence}:${f.size}`),
          ),
        "fills",
        who(b.height),
      );
    });
    s.statements.forEach((leaves, i) => {
      const all = record.statements.get(s.from + i),
        accounts = all?.map((x) => x.account);
      if (!all) return;
      const at = accounts.indexOf(s.account),
        after = accounts.filter((a) => a < s.account).length,
        want = at >= 0 ? [at] : [after - 1, after].filter((k) => k >= 0 && k < all.length);
      check(
        68,
        same(
          leaves.map((l) => l.index),
          want,
        ) && leaves.every((l) => decodeStatement(l.item).length === all[l.index].length),
        "statement",
        who(s.from + i),
      );
    });
  }

  for (const { method, filter, legs } of record.roams) {
    let copy = new Map(),
      last = { height: 1, sequence: 0 };
    // These levels changed in empty blocks whose pages were incomplete. Each is excused until a page or a match gives its size.
    const unheard = new Set(),
      levelOf = (line) => line.split("=")[0],
      heardOf = (lines) => lines.filter((line) => !unheard.has(levelOf(line)));
    for (const leg of legs) {
      if (leg.from.height !== last.height) copy = null;
      last = leg.from;
      for (const p of leg.pages) {
        const who = () => `${method} at node ${leg.node} from ${place(leg.from)}, height ${p.height}`,
          block = blocks[p.height - 1],
          whole = p.next.height > p.height;
        check(66, p.height === last.height, "a height was passed over", who);
        if (block && method === "StreamDepth") {
          if (p.incomplete) {
            j.figure("pages of depth that were incomplete");
            check(70, !block.header, "a block that is not empty is called incomplete", who);
            check(70, p.items.length === 0, "an incomplete page has changes", who);
            for (const line of depthAt(p.height - 1)) if (!depthAt(p.height).includes(line)) unheard.add(levelOf(line));
          }
          if (block.header) unheard.clear();
          if (p.reset && last.sequence === 0) copy = new Map();
          for (const c of copy ? p.items : []) {
            const key = `${c.side === "buy" ? 0 : 1}@${ticks(0, c.price)}`;
            unheard.delete(key);
            if (micros(c.size)) copy.set(key, lots(0, c.size));
            else copy.delete(key);
          }
          if (copy && whole && !block.dark) {
            const got = heardOf([...copy].map(([key, size]) => `${key}=${size}`).sort()),
              want = heardOf(depthAt(p.height));
            if (!check(70, same(got, want), "the copy of the book", () => `${who()}: ${differ(got, want)}`)) copy = null;
          }
        } else if (block) {
          const all =
            method === "StreamFills"
              ? block.fills
              : (block.outcomes ?? []).filter((o) => filter.accounts.includes(`0x${o.account}`));
          const want = all
              .filter((x) => x.sequence >= last.sequence && (whole || x.sequence < p.next.sequence))
              .map((x) => x.sequence),
            got = p.items.map((x) => x.sequence ?? 0);
          if (method === "StreamFills" || record.statements.has(p.height))
            check(67, same(got, want), "missed or repeated", () => `${who()}: ${differ(got, want)}`);
        }
        last = p.next;
      }
    }
  }

  // A socket's items must be one unbroken run of the truth, which reaches as far as any of its channels does.
  for (const feed of record.feeds) {
    const on = (channel) => feed.messages.filter((m) => m.channel === channel),
      who = () => `the socket of ${j.about(feed.node, feed.openedAt)} until ${j.when(feed.closedAt)}`;
    const subscribed = (type) => on("subscriptionResponse").find((m) => m.data.subscription.type === type),
      heard = on("trades").slice(1).at(-1)?.data[0].height ?? 0;
    const run = (type, snapshot, live, truth, first = []) => {
      const ack = subscribed(type);
      if (!ack || heard > top) return;
      const keys = truth.map((x) => x.key),
        from = j.heightAt(ack.at) + 4,
        owed = truth.filter((x) => x.height > from && x.height < heard).map((x) => x.key),
        start = keys.indexOf(live[0]);
      check(
        87,
        (live.length === 0 || same(live, keys.slice(start, start + live.length))) &&
          owed.every((k) => live.includes(k) || first.includes(k)),
        `${type} skips or repeats`,
        () => `${who()}: ${differ(live, start < 0 ? owed : keys.slice(start, start + live.length))}`,
      );
      j.figure("items heard on sockets", live.length);
      if (!snapshot || live.length === 0 || start < 0) return;
      check(
        87,
        isLatest(snapshot, truth.slice(0, start), type === "userFills") && snapshot.length >= Math.min(start, 80),
        `the snapshot of ${type} is not the latest`,
        () => `${who()}: ${differ(snapshot, keys.slice(Math.max(0, start - 100), start))}`,
      );
    };
    // A channel's first message is held to be its snapshot, unless the socket has said that it refuses that, which needs a cause.
    const snapshotFirst = (channel) => {
      const refusal = on("error").find((m) => m.data.includes("not_kept") && m.data.includes(`"${channel}"`));
      if (refusal)
        check(
          87,
          mayHaveGap(j, feed.node, refusal.at) && j.excuse("gap"),
          "a snapshot is refused with no cause",
          () => `${who()}: ${refusal.data}`,
        );
      return refusal && !on(channel)[0]?.data.isSnapshot ? [undefined, ...on(channel)] : on(channel);
    };
    const trades = on("trades").flatMap((m) => m.data.map(place)),
      backlog = on("trades")[0]?.data.length ?? 0,
      fills = snapshotFirst("userFills"),
      updates = snapshotFirst("userNonFundingLedgerUpdates");
    // The first message of trades is a backlog only if there had been any.
    run(
      "trades",
      null,
      trades.slice(backlog),
      allFills.filter((f) => f.market === 1).map((f) => ({ ...f, key: place(f) })),
      trades.slice(0, backlog),
    );
    run(
      "userFills",
      fills[0]?.data.fills.map(place),
      fills.slice(1).flatMap((m) => m.data.fills.map(place)),
      accountOf(`0x${feed.user}`).fills.map((f) => ({ ...f, key: place(f) })),
    );
    const sorted = (items) => items.map((u) => `${u.time}:${micros(u.delta.usdc)}`).sort();
    run(
      "userNonFundingLedgerUpdates",
      updates[0] && sorted(updates[0].data.nonFundingLedgerUpdates),
      sorted(updates.slice(1).flatMap((m) => m.data.nonFundingLedgerUpdates)),
      accountOf(`0x${feed.payer}`)
        .payments.map((p) => ({ ...p, key: `${Math.floor(p.time / 1000)}:${p.action.amount}` }))
        .sort((a, b) => (a.key < b.key ? -1 : 1)),
    );
    const ends = on("orderUpdates")
      .flatMap((m) => m.data)
      .filter((u) => u.status !== "open" && !blocks[u.height - 1]?.dark)
      .map((u) => `${u.order.oid}@${u.height}`);
    const known = new Set(ends),
      ended = accountOf(`0x${feed.user}`).ended.map((o) => ({ o, height: o.end.height, key: `${o.id}@${o.end.height}` }));
    run(
      "orderUpdates",
      null,
      ends,
      ended.filter((x) => !blocks[x.height - 1].dark && (known.has(x.key) || x.o.outcomes[0].envelope)),
    );
    const ack = subscribed("orderUpdates"),
      reset = ack && blocks.find((b) => b.header?.reset && b.seenAt > ack.at + 1000);
    if (reset) check(87, heard <= reset.height, "open across a reset", who);
    for (const m of on("l2Book")) {
      const next = blocks.find((b) => b.header?.time >= m.data.time * 1000 + 1000),
        left = next?.seenAt ?? Infinity,
        age = m.at - left,
        ageAtLeast = m.after - left;
      j.most("oldest book that was pushed, ms", age);
      // The message came between m.after and m.at. A run fails either way, but only the first proves the node to be at fault.
      check(
        90,
        age <= PUSH_AGE_MS,
        ageAtLeast > PUSH_AGE_MS ? "a stale l2Book was pushed" : "an l2Book was stale when the storm got round to reading it",
        () => `${who()}: read at ${j.when(m.at)}; it came ${ageAtLeast} to ${age} ms after the chain had left it`,
      );
    }
  }
}
