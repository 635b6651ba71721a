// A mass quote is a `quote` action and its ladder: the plain post-only orders that follow it.

import type { Action, Order } from "./action.js";
import type { Writer } from "./wire.js";

export type QuoteLevel = Pick<Order, "side" | "price" | "size">;

/**
 * Replaces all the account's quotes in a market with post-only orders at those levels, of which 127 reach the book together.
 * A quote is a post-only order that has no trigger, is not reduce-only and is in no bracket. Pass all the actions to one `send`.
 */
export function massQuote(market: number, levels: QuoteLevel[]): [Action, ...Order[]] {
  const orderAt = ({ side, price, size }: QuoteLevel): Order => ({
    kind: "place",
    market,
    side,
    price,
    size,
    timeInForce: "post_only",
  });
  return [{ kind: "quote", market }, ...levels.map(orderAt)];
}

/** The ladder of the action at that index: as many of the next as are its levels, and none unless it is a `quote`. */
export function ladderAfter(actions: Action[], index: number): Order[] {
  const quote = actions[index]!;
  const levels: Order[] = [];
  while (quote.kind === "quote") {
    const o = actions[index + 1 + levels.length];
    if (o?.kind !== "place" || o.timeInForce !== "post_only" || Number(o.market) !== Number(quote.market)) break;
    if (o.reduceOnly || o.trigger || o.link || o.replaces !== undefined || o.clientId !== undefined) break;
    if (Number(o.expiry ?? 0) !== Number((levels[0] ?? o).expiry ?? 0)) break;
    levels.push(o);
  }
  return levels;
}

export function writeLadder(w: Writer, levels: Order[]): void {
  w.uint(levels.length);
  if (levels[0]) w.uint(levels[0].expiry!);
  let previous = 0n;
  for (const { side, price, size } of levels) {
    w.int(BigInt(price) - previous).uint(2n * BigInt(size) + (side === "sell" ? 1n : 0n), 2n ** 64n - 1n);
    previous = BigInt(price);
  }
}
