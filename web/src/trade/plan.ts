// From what is typed in the order form to an order, and what it is likely to do.

import { type api, type Lots, type Market, marketOrder, type Order, parseMicros } from "@halyard-exchange/client";
import type { Rules, Side, Ticks, TimeInForce } from "@halyard-exchange/client";
import { money, priceOf, sizeOf } from "../parts/format";
import { against, type Depth, sweep } from "./depth";
import { isFarBelow } from "./FarPrice";
import { abs, atIndex, feeOn, lastWhere, MILLION, type Preview, preview, previewWithFee, type Stake, type Terms } from "./margin";

/** How far past the best price a market order may trade, in millionths. */
export const SLIPPAGE = 10_000n;
const MAX_ORDER_LOTS = 500_000_000_000n;
const MAX_ORDER_VALUE = 1_000_000_000_000n * MILLION;

/** All that an estimate rests on. It is one validator's word, and a block old. */
export interface Setting {
  rules: Rules;
  market: Market;
  /** Its latest state, if that is known. */
  state?: api.Market;
  stake: Stake;
  /** As a block proves it. */
  index: Ticks;
  indexIsOld: boolean;
  indexCameAt: number;
  depth: Depth;
  /** What this key's orders pay a builder, in millionths. */
  builderFee?: bigint;
}

export interface Scale {
  first: Ticks;
  last: Ticks;
  rungs: bigint;
}

/** A scale's orders, in the order in which they are sent. They are evenly spaced, and as equal as lots allow. */
export function rungsOf({ first, last, rungs }: Scale, size: Lots): Pick<Order, "price" | "size">[] {
  return Array.from({ length: Number(rungs) }, (_, i) => {
    const rung = BigInt(i);
    return { price: first + ((last - first) * rung) / (rungs - 1n), size: (size * (rung + 1n)) / rungs - (size * rung) / rungs };
  });
}

export interface Intent {
  side: Side;
  size: Lots;
  /** A market order has none. */
  limit?: { price: Ticks; timeInForce: TimeInForce };
  /** For a scale, whose limit is the middle of its prices. */
  scale?: Scale;
  /** For an order that takes liquidity later, by a trigger or a schedule: the price to expect then. */
  later?: Ticks;
  reduceOnly: boolean;
}

export interface Estimate extends Preview {
  /** The size that can fill, and how much of it would at once. */
  lots: Lots;
  taken: Lots;
  /** In micros a contract. */
  averagePrice: bigint;
}

export const maxLeverage = (market: Market) => Number(MILLION / market.initialMargin);

const micros = (text: string | undefined) => parseMicros(text || "0");

export const termsOf = ({ rules, market, state }: Pick<Setting, "rules" | "market" | "state">): Terms => ({
  ...market,
  stepValue: market.notional(1n, 1n),
  volatility: { long: micros(state?.longVolatilityMargin), short: micros(state?.shortVolatilityMargin) },
  dustBelow: rules.minDeposit / 10n,
});

/** The value of an account's cross positions in those markets. */
function valueIn(markets: readonly Market[], account: api.GetAccountResponse | undefined): bigint {
  let value = 0n;
  for (const market of markets) {
    const p = account?.positions.find((p) => p.market === market.name && !p.isolated);
    if (p) value += market.notional(market.parsePrice(p.indexPrice), abs(market.parseSize(p.size)));
  }
  return value;
}

export function stakeOf(
  market: Market,
  account: api.GetAccountResponse | undefined,
  index: Ticks,
  staleMarkets: readonly Market[] = [],
): Stake {
  const isStale = staleMarkets.some(({ name }) => name === market.name);
  const position = account?.positions.find((p) => p.market === market.name);
  const unrealised = account?.positions.reduce((sum, p) => sum + (p.isolated ? 0n : micros(p.unrealizedPnl)), 0n) ?? 0n;
  return {
    // The account was valued at this index, which may be a block away from the other.
    index: position ? market.parsePrice(position.indexPrice) : index,
    equity: micros(account?.equity),
    cross: {
      equity: micros(account?.crossEquity),
      unrealised,
      initial: micros(account?.initialMargin),
      maintenance: micros(account?.maintenanceMargin),
    },
    staleValue: isStale ? 0n : valueIn(staleMarkets, account),
    position: {
      size: market.parseSize(position?.size ?? "0"),
      cost: micros(position?.cost),
      fundingOwed: -micros(position?.funding),
      leverage: BigInt(position && position.leverage !== maxLeverage(market) ? position.leverage : 0),
      isolated: position?.isolated ?? false,
      margin: micros(position?.margin),
    },
  };
}

/**
 * The price from which a market order's slippage counts: the best in the book. The book is one validator's word, so that
 * price counts only as far as the same slippage from the proved index.
 */
function referenceOf({ market, index, depth }: Setting, side: Side): Ticks {
  const best = against(depth, side)[0]?.price ?? index;
  const worst = marketOrder({ market: market.index, side, size: 1n, reference: index, slippage: SLIPPAGE }).price;
  const isTooFar = side === "buy" ? best > worst : best < worst;
  return isTooFar ? worst : best;
}

export function orderOf(setting: Setting, { side, size, limit, reduceOnly }: Intent): Order {
  const { market } = setting;
  if (limit) return { kind: "place", market: market.index, side, size, ...limit, reduceOnly };
  const reference = referenceOf(setting, side);
  return { ...marketOrder({ market: market.index, side, size, reference, slippage: SLIPPAGE }), reduceOnly };
}

/** Throws if no block could take an order of this size. A TWAP's slices are valued at the index. `scale` is that of which it is part. */
export function checkSize(rules: Rules, market: Market, order: Order, index: Ticks | undefined, scale?: Scale) {
  const { price, size, reduceOnly, schedule } = order;
  const least = money(rules.minOrderValue);
  const isTooSmall = (price: Ticks, size: Lots) => !reduceOnly && market.notional(price, size) < rules.minOrderValue;
  const value = market.notional(price, size);
  if (size > MAX_ORDER_LOTS) throw new Error(`Size: An order is for at most ${sizeOf(market, MAX_ORDER_LOTS)} ${market.name}.`);
  if (schedule) {
    const slice = size / BigInt(schedule.slices);
    if (slice === 0n || (index && isTooSmall(index, slice)))
      throw new Error(
        `Size: Each of the ${schedule.slices} slices must be ${reduceOnly ? "at least a lot" : `worth at least ${least}`}. Trade more, or for less time.`,
      );
    return;
  }
  const culprit = index && market.notional(index, size) <= MAX_ORDER_VALUE ? "Price" : "Size";
  if (value > MAX_ORDER_VALUE) throw new Error(`${culprit}: An order may be worth at most ${money(MAX_ORDER_VALUE)}.`);
  if (!isTooSmall(price, size)) return;
  if (index && isFarBelow(order, index) && !isTooSmall(index, size))
    throw new Error(`Price: ${priceOf(market, price)} is far below the index, and leaves the order worth less than ${least}.`);
  if (scale) throw new Error(`Size: Each of the ${scale.rungs} orders must be worth at least ${least}. Trade more, or in fewer.`);
  throw new Error(`Size: An order must be worth at least ${least}.`);
}

/** How much of the position an order on this side would close. */
export const closable = ({ position }: Stake, side: Side) => (position.size < 0n === (side === "buy") ? abs(position.size) : 0n);

/** Supposes that the order fills in full: from the book as far as that goes, and the rest at its own price. */
export function estimate(setting: Setting, intent: Intent): Estimate | undefined {
  const likely = estimateWithNoBuilder(setting, intent);
  // A builder is paid only from margin that is free, so its fee never stops an order.
  return likely && { ...likely, fee: likely.fee + (likely.value * (setting.builderFee ?? 0n)) / MILLION };
}

function estimateWithNoBuilder(setting: Setting, intent: Intent): Estimate | undefined {
  const { market, stake, depth } = setting;
  const { side, price, timeInForce } = orderOf(setting, intent);
  const size = intent.reduceOnly && closable(stake, side) < intent.size ? closable(stake, side) : intent.size;
  if (size === 0n) return undefined;
  const terms = termsOf(setting);
  const sign = side === "buy" ? 1n : -1n;
  if (intent.later) {
    const paid = sign * market.notional(intent.later, size);
    const then = { ...atIndex(terms, stake, intent.later), staleValue: 0n }; // It waits until no market is stale.
    const after = preview(terms, then, sign * size, paid, market.takerFee);
    return { ...after, lots: size, taken: 0n, averagePrice: intent.later * market.tick };
  }
  const orders = intent.scale ? rungsOf(intent.scale, size) : [{ price, size }];
  let [taken, takenValue, leftValue] = [0n, 0n, 0n];
  for (const order of orders) {
    const { lots, steps } = sweep(depth, side, order.price, order.size, taken);
    taken += lots;
    takenValue += steps * terms.stepValue;
    leftValue += market.notional(order.price, order.size - lots);
  }
  const value = takenValue + leftValue;
  const mayRest = timeInForce === "limit" || timeInForce === "post_only";
  const fee = mayRest ? feeOn(takenValue, market.takerFee) + feeOn(leftValue, market.makerFee) : feeOn(value, market.takerFee);
  // An order that rests is met when the market has come to its price.
  const at = mayRest && taken === 0n ? atIndex(terms, stake, price) : stake;
  const after = previewWithFee(terms, at, sign * size, sign * value, fee);
  // But it is accepted only if it could fill now, at the index and with no fee.
  const atOnce = preview(terms, stake, sign * size, sign * size * stake.index * terms.stepValue, 0n);
  const accepted = atOnce.allowed || atOnce.drainsStalePool; // Stale positions count only against a fill.
  return {
    ...after,
    allowed: after.allowed && accepted,
    lots: size,
    taken,
    averagePrice: (value * MILLION) / (size * market.lot),
  };
}

/** The largest order that margin allows, less 1% in case prices move first. */
export function maxSize(setting: Setting, intent: Omit<Intent, "size">): Lots {
  if (intent.reduceOnly) return closable(setting.stake, intent.side);
  return (lastWhere(MAX_ORDER_LOTS, (size) => estimate(setting, { ...intent, size })!.allowed) * 99n) / 100n;
}
