// The screen sends no change of an order that it expects a block to drop. The trader hears why at once, and before protocol 4
// the old order would be lost. docs/trading/orders.md has the rules.

import type { api, Order } from "@halyard-exchange/client";
import { shareOf } from "../parts/format";
import { sweep, wouldBeDropped } from "./depth";
import { atIndex, feeOn, MILLION, previewWithFee } from "./margin";
import { estimate, type Setting, termsOf } from "./plan";

/** How far the index may move before the block comes, in millionths. An order must have the margin at either end. */
const LEEWAY = 1000n;

type Resting = Pick<Order, "price" | "size">;

/** Whether the account has the margin for those orders to fill together, which the book asks of all that rest on one side. */
function backsAll(setting: Setting, side: Order["side"], orders: Resting[]): boolean {
  const { market, stake } = setting;
  const terms = termsOf(setting);
  const sign = side === "buy" ? 1n : -1n;
  const leeway = (stake.index * LEEWAY) / MILLION;
  return [stake.index - leeway, stake.index + leeway].every((index) => {
    let [lots, cost] = [0n, 0n];
    for (const { price, size } of orders) {
      const value = market.notional(price, size);
      const loss = sign * (value - market.notional(index, size)) + (market.makerFee > 0n ? feeOn(value, market.makerFee) : 0n);
      lots += size;
      cost += loss > 0n ? loss : 0n;
    }
    const after = previewWithFee(terms, atIndex(terms, stake, index), sign * lots, sign * market.notional(index, lots), cost);
    return after.allowed || after.drainsStalePool; // Stale positions count only against a fill.
  });
}

/** Throws if a block is likely to drop a replacement. `open` has all the account's orders in its market. */
export function checkPlaceable(setting: Setting, order: Order, open: api.OpenOrder[], isCancelOnly: boolean) {
  const { market, depth, index } = setting;
  const { side, size, price, reduceOnly = false, timeInForce = "limit" } = order;
  if (wouldBeDropped(depth, order)) throw new Error("The order is post-only, and this price would trade at once.");
  const isBeyondBand = (side === "buy" ? price - index : index - price) * MILLION > index * (market.band - LEEWAY);
  const taken = sweep(depth, side, price, size).lots;
  if (isBeyondBand && taken < size) throw new Error(`${market.name} trades only within ${shareOf(market.band)} of its index.`);
  if (taken > 0n && isCancelOnly) throw new Error("Blocks are cancel-only, and this price would trade at once.");

  const restsBeside = (other: api.OpenOrder) =>
    other.side === side && !other.reduceOnly && !other.armed && !other.waiting && Number(other.id) !== order.replaces;
  const others = open.filter(restsBeside).map((other) => ({
    price: market.parsePrice(other.price),
    size: market.parseSize(other.size) - market.parseSize(other.filled),
  }));
  const canTake = taken === 0n || estimate(setting, { side, size, reduceOnly, limit: { price, timeInForce } })?.allowed;
  const canRest = reduceOnly || taken === size || backsAll(setting, side, [...others, order]);
  if (!canTake || !canRest)
    throw new Error(
      `Not enough margin for this size${others.length > 0 ? `, beside your other ${side}s of ${market.name}` : ""}.`,
    );
}
