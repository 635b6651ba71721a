// Each block cuts the reduce-only orders that rest on one side to add up to the position, the best price first.
// The screen signs only a size that can rest, so that every list shows the order as it is.

import type { api, Lots, Order } from "@halyard-exchange/client";
import { sizeOf } from "../parts/format";
import { closable, type Setting } from "./plan";

interface Fit {
  /** How much of the order can rest. */
  size: Lots;
  /** Why that is not all of it. */
  limit?: string;
  /** What it does to other orders. */
  warning?: string;
}

/** Fits a reduce-only order beside the account's `open` orders in its market. It throws if those leave it no room. */
export function fitReducing(
  { market, stake }: Pick<Setting, "market" | "stake">,
  order: Pick<Order, "side" | "price" | "size" | "replaces">,
  open: api.OpenOrder[],
): Fit {
  const { side, price, replaces } = order;
  const position = closable(stake, side);
  if (position === 0n) return { size: order.size };
  const coins = (lots: Lots) => `${sizeOf(market, lots)} ${market.name}`;
  const leftOf = (orders: api.OpenOrder[]) =>
    orders.reduce((sum, other) => sum + market.parseSize(other.size) - market.parseSize(other.filled), 0n);
  const restsBeside = (other: api.OpenOrder) =>
    other.side === side && other.reduceOnly && !other.armed && !other.waiting && Number(other.id) !== replaces;
  const isAhead = (other: api.OpenOrder) => (market.parsePrice(other.price) - price) * (side === "buy" ? 1n : -1n) >= 0n;

  const others = open.filter(restsBeside);
  const room = position - leftOf(others.filter(isAhead));
  if (room <= 0n) throw new Error(`Your other reduce-only ${side}s come before this price, and already cover the position.`);
  const size = order.size < room ? order.size : room;
  const displaced = leftOf(others) + size - position;
  const cause = room < position ? `your other reduce-only ${side}s cover the rest of the position` : "that is the whole position";
  return {
    size,
    limit: size < order.size ? `Only ${coins(size)} can rest, since ${cause}.` : undefined,
    warning:
      displaced > 0n ? `This takes ${coins(displaced)} off your other reduce-only ${side}s, which may end them.` : undefined,
  };
}
