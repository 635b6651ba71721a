// A copy of a book that is made from StreamBookOrders is the replay's book at every height, by docs/api/desk-feeds.md.
import { micros } from "../wire.mjs";
import { filledAt, sizeAt } from "./amendments.mjs";

export function bookFeed(j) {
  const arrivals = new Map();
  for (const leg of j.record.bookFeeds) {
    const spec = j.record.genesis.markets[leg.market];
    const rested = [...j.actions.values()].filter((o) => o.rests && o.market === leg.market);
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
        if (arrivals.has(key)) j.check(240, arrivals.get(key) === o.arrival, "an order has two arrivals", where);
        arrivals.set(key, o.arrival);
      }
      if (page.more || j.blocks[height - 1].dark) continue;
      compare(j, [...copy.values()], rested, height, where);
      queues(j, [...copy.values()], j.blocks[height], where);
    }
  }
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
