// A copy of a book that is made from StreamBookOrders or l4Book is the replay's book at every height, by docs/api/streams.md.
import { micros } from "../wire.mjs";
import { filledAt, sizeAt } from "./amendments.mjs";

export function bookFeed(j) {
  const arrivals = new Map();
  for (const leg of [...j.record.bookFeeds, ...j.record.l4Feeds.map((leg) => asNative(j, leg))]) {
    const market = j.record.genesis.markets.findIndex((m) => m.name === leg.query.market);
    const spec = j.record.genesis.markets[market];
    const rested = [...j.actions.values()].filter((o) => o.rests && o.market === market);
    const copy = new Map();
    let last;
    for (const page of leg.pages.filter((p) => p.height < j.blocks.length)) {
      const height = Number(page.height);
      const where = () => `the stream of ${j.about(leg.node, leg.openedAt)}, at height ${height}`;
      if (last) j.check(240, height === Number(last.height) + (last.more ? 0 : 1), "a block was skipped", where);
      last = page;
      for (const o of page.orders ?? []) {
        const left = micros(o.size) / micros(spec.lot);
        const key = `${o.account.slice(2)}:${o.id}`;
        if (!left) {
          copy.delete(o.arrival);
          continue;
        }
        const level = `${o.side === "buy" ? 0 : 1}@${micros(o.price) / micros(spec.tick)}`;
        copy.set(o.arrival, { key, level, left, arrival: BigInt(o.arrival) });
        if (leg.messages) continue;
        if (arrivals.has(key)) j.check(240, arrivals.get(key) === o.arrival, "an order has two arrivals", where);
        arrivals.set(key, o.arrival);
      }
      if (page.more || j.blocks[height - 1].dark) continue;
      compare(j, [...copy.values()], rested, height, where);
      queues(j, [...copy.values()], j.blocks[height], where);
    }
  }
}

// asNative rewrites the messages of l4Book as pages. They have no arrivals, so orders are numbered as they are first listed.
function asNative(j, leg) {
  const known = new Map();
  const keyOf = ({ user, oid }) => `${user}:${oid}`;
  const listed = (o) => {
    const side = o.side === "B" ? "buy" : "sell";
    const order = { arrival: `${known.size}`, account: o.user, id: o.oid, side, price: o.limitPx, size: o.sz };
    return known.set(keyOf(o), order).get(keyOf(o));
  };
  const changed = (diff, { height, order_statuses }) => {
    const change = diff.raw_book_diff;
    const status = change.new && order_statuses.find((s) => keyOf(s.order) === keyOf(diff));
    const old = status ? listed(status.order) : known.get(keyOf(diff));
    const follows = old && old.price === diff.px && old.size === (change.new?.sz ?? change.update?.origSz ?? old.size);
    const where = () => `the socket of ${j.about(leg.node, leg.openedAt)}, at height ${height}: ${JSON.stringify(diff)}`;
    if (!j.check(240, follows, "a diff does not follow from the copy", where)) return [];
    return known.set(keyOf(diff), { ...old, size: change.new?.sz ?? change.update?.newSz ?? "0" }).get(keyOf(diff));
  };
  const pageOf = ({ Snapshot, Updates }) =>
    Snapshot
      ? { height: Snapshot.height, orders: Snapshot.levels.flat().map(listed) }
      : { height: Updates.height, orders: Updates.book_diffs.flatMap((diff) => changed(diff, Updates)) };
  return { ...leg, pages: leg.messages.map(pageOf) };
}

function compare(j, copy, rested, height, where) {
  const isShown = (o) => o.rests <= height && !(o.end?.height <= height) && !(o.gone <= height) && o.expiry > height;
  const line = (o) => `${o.account}:${o.id} ${o.side}@${o.price} ${sizeAt(o, height) - filledAt(o, height)}`;
  const want = new Set(rested.filter(isShown).map(line));
  const extra = copy.map((o) => `${o.key} ${o.level} ${o.left}`).filter((text) => !want.delete(text));
  j.check(240, !extra.length && !want.size, "the copy differs", () => `${where()}: has ${extra[0]}, lacks ${[...want][0]}`);
}

// The next block fills no order while one with a lower arrival stays at its price.
function queues(j, copy, { height, fills }, where) {
  for (const { maker } of fills) {
    const filled = copy.find((o) => o.key === `${maker.account}:${maker.order}`);
    const isPassed = (o) =>
      o.level === filled.level && o.arrival < filled.arrival && j.actions.get(o.key)?.end?.height !== height;
    if (filled) j.check(240, !copy.some(isPassed), "orders did not fill as the copy ranked them", where);
  }
}
