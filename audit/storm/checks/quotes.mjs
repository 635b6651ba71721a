// Mass quotes, protection and the switch for quotes, by docs/trading/quotes.md. Each ends an account's quotes below some ID.
import { POST_ONLY } from "../wire.mjs";
import { lotValue } from "./arithmetic.mjs";

const isQuote = (order) => order.style === POST_ONLY && !order.trigger && !order.reduceOnly && !order.link;

const RULES = {
  replaced: { promise: 193, name: "a mass quote" },
  protection: { promise: 194, name: "protection" },
  dead_man: { promise: 195, name: "the switch for quotes" },
};

export function quotes(j) {
  for (const account of j.accounts.values()) {
    const endings = endingsOf(j, account.address);
    for (const order of endings.length ? account.orders.filter(isQuote) : [])
      for (const reason in RULES) {
        const reaches = (e) =>
          e.reason === reason && order.id < limitFor(e, order) && (e.market ?? order.market) === order.market;
        const ending = endings.find((e) => reaches(e) && !(order.outcomes[0]?.height > e.resetAt));
        if (ending) judge(j, order, ending);
        else if (order.since && endings.some(reaches)) j.excuse("reset");
      }
  }
}

// limitFor is the ID below which an ending reaches orders, once the settings up to an order's first block have shortened its pause.
const limitFor = ({ below, shortenings = [] }, order) =>
  shortenings.reduce((limit, s) => (s.height <= order.outcomes[0]?.height ? Math.min(limit, s.below) : limit), below);

function judge(j, order, { reason, height, sequence = -1 }) {
  if (order.end?.height < height || order.gone <= height || !order.outcomes.length) return;
  const { promise, name } = RULES[reason];
  const where = () => `order ${order.account}:${order.id}, ended from block ${height}`;
  const fillsLater = order.fills.some((f) => f.height > height || (f.height === height && f.sequence > sequence));
  j.check(promise, !fillsLater, `a quote filled after ${name} had ended it`, where);
  j.check(promise, !order.since || order.end?.height === height, `a quote is open after ${name}`, where);
  order.mayEndBy.add(reason);
}

// endingsOf lists what ended an account's quotes, oldest first. One with a `sequence` came after that fill of its block.
function endingsOf(j, address) {
  const endings = [];
  const pauseEnd = ({ pause }, { time }) => time + Math.max(pause, j.record.genesis.rules.nonce_ahead_us) + 1;
  let deadline = 0;
  let protection = new Protection();
  for (const { height, header, outcomes, fills } of j.blocks.filter((b) => b.header)) {
    if (header.reset) {
      [deadline, protection] = [0, new Protection()];
      // The pause ends with its setting, so it does not reach an order that a later block reads.
      for (const e of endings) if (e.reason === "protection") e.resetAt ??= height;
    }
    const done = outcomes.filter((o) => o.account === address && o.status === "done").sort((a, b) => a.id - b.id);
    for (const a of done.flatMap((o) => j.actions.get(`${address}:${o.id}`) ?? [])) {
      if (a.kind === "quote") endings.push({ reason: "replaced", height, below: a.id, market: a.market });
      if (a.kind === "quotes_after") deadline = a.deadline;
      if (a.kind !== "protect") continue;
      protection.terms = a;
      for (const e of endings) e.shortenings?.push({ height, below: pauseEnd(a, header) });
    }
    if (deadline && header.time >= deadline) {
      endings.push({ reason: "dead_man", height, below: deadline });
      j.figure("switches for quotes that fired");
      deadline = 0;
    }
    let pulledAfter = -1;
    for (const fill of fills.filter((f) => f.maker.account === address)) {
      const counts = fill.sequence > pulledAfter && isQuote(j.actions.get(`${address}:${fill.maker.order}`) ?? {});
      if (!counts || !protection.isReached(fill.size * lotValue(j.record.genesis.markets[fill.market], fill.price), header.time))
        continue;
      pulledAfter = fills.findLastIndex((f) => f.taker.account === fill.taker.account && f.taker.order === fill.taker.order);
      endings.push({
        reason: "protection",
        height,
        sequence: pulledAfter,
        below: pauseEnd(protection.terms, header),
        shortenings: [],
      });
      j.figure("protections that pulled");
    }
  }
  return endings;
}

class Protection {
  terms = { limit: 0 };
  windowEnd = 0;
  tally = 0n;

  // isReached counts a fill of a quote.
  isReached(value, time) {
    if (!this.terms.limit) return false;
    if (time >= this.windowEnd) [this.windowEnd, this.tally] = [time + this.terms.window, 0n];
    this.tally += value;
    if (this.tally < this.terms.limit) return false;
    this.windowEnd = 0;
    return true;
  }
}
