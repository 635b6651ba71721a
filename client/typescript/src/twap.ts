// Orders that trade in slices over time. docs/trading/stops.md has their rules.

import type { Order, Schedule } from "./action.js";
import { malformed } from "./errors.js";
import { type Lots, MAX_INT64, type Side, type Ticks } from "./unit.js";

const DEFAULT_INTERVAL_MS = 30_000;
const DEFAULT_SLIPPAGE = 30_000n;
/** How long a TWAP outlives its last slice's time, in case the block that takes that slice is late. */
const GRACE_MS = 60_000;

export interface Twap {
  /** The market's index. */
  market: number;
  side: Side;
  /** Of all the slices together. */
  size: Lots;
  /** From the first slice, which is at once, to the last. It is rounded down to whole intervals. */
  durationMs: number;
  /** From one slice to the next, in whole seconds. 30 s by default. */
  intervalMs?: number;
  /** The share of the index by which a fill may be worse than it, in millionths. 3% by default. */
  slippage?: bigint;
  /** The worst price at which it may trade, wherever the index goes. None by default. */
  limit?: Ticks;
  reduceOnly?: boolean;
  /** Varies the slices' sizes by up to a fifth. */
  uneven?: boolean;
}

/**
 * An order that the validators trade in slices, so the client need not stay connected. It is `armed` while it runs, and
 * says so again after each slice that trades. Cancel it as any other order.
 */
export function twapOrder(twap: Twap): Order {
  const { market, side, size, durationMs, limit, reduceOnly, uneven } = twap;
  const { intervalMs = DEFAULT_INTERVAL_MS, slippage = DEFAULT_SLIPPAGE } = twap;
  if (!(intervalMs >= 1000 && intervalMs % 1000 === 0)) throw malformed("a TWAP's interval is a whole number of seconds");
  if (!(durationMs >= intervalMs)) throw malformed("a TWAP lasts at least one interval");
  const schedule = { slices: 1 + Math.floor(durationMs / intervalMs), intervalSeconds: intervalMs / 1000, slippage, uneven };
  const price = limit ?? (side === "buy" ? MAX_INT64 : 1n);
  return { kind: "place", market, side, size, price, timeInForce: "ioc", reduceOnly, schedule };
}

/** The lifetime of a TWAP that is sent with no expiry. */
export const twapLifetimeMs = ({ slices, intervalSeconds }: Schedule) => (slices - 1) * intervalSeconds * 1000 + GRACE_MS;
