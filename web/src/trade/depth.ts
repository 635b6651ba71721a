import type { Level, Lots, Order, Side, Ticks } from "@halyard-exchange/client";

/** A market's best levels, best first. */
export interface Depth {
  bids: Level[];
  asks: Level[];
}

/** The levels that an order on this side would take. */
export const against = (depth: Depth, side: Side) => (side === "buy" ? depth.asks : depth.bids);

/** How much of an order would trade at once, and the sum of its lots times their prices, once the best `gone` lots are taken. */
export function sweep(depth: Depth, side: Side, limit: Ticks, size: Lots, gone: Lots = 0n): { lots: Lots; steps: bigint } {
  let [lots, steps] = [0n, 0n];
  for (const level of against(depth, side)) {
    if (lots === size || (side === "buy" ? level.price > limit : level.price < limit)) break;
    const left = level.size > gone ? level.size - gone : 0n;
    gone -= level.size - left;
    const taken = left < size - lots ? left : size - lots;
    lots += taken;
    steps += taken * level.price;
  }
  return { lots, steps };
}

/** Whether an order is post-only and would trade at once. */
export const wouldBeDropped = (depth: Depth, { timeInForce, side, price, size }: Order) =>
  timeInForce === "post_only" && sweep(depth, side, price, size).lots > 0n;

/** The price of the row that a price falls in. */
export const rowOf = (price: Ticks, step: Ticks, side: Side) => ((side === "buy" ? price : price + step - 1n) / step) * step;

export interface Row extends Level {
  /** With all the better rows. */
  total: Lots;
}

/** Joins levels into rows `step` ticks apart, rounding away from the spread. */
export function group(levels: Level[], step: Ticks, side: Side, most: number): Row[] {
  const rows: Row[] = [];
  let total = 0n;
  for (const level of levels) {
    const price = rowOf(level.price, step, side);
    if (rows.at(-1)?.price !== price) {
      if (rows.length === most) break;
      rows.push({ price, size: 0n, total });
    }
    const row = rows.at(-1)!;
    row.size += level.size;
    row.total = total += level.size;
  }
  return rows;
}
