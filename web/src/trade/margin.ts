// What a fill would do to an account, by the ledger's own rules and rounding
// (docs/trading/margin.md). test/margin.spec.ts holds it against the ledger.
//
// Money is in micros, prices in ticks, sizes in lots and rates in millionths.

export const MILLION = 1_000_000n;
/** It gives each market its highest price. */
const MAX_LOT_VALUE = 10_000_000n * MILLION;

export interface Terms {
  /** The value of one lot at a price of one tick. */
  stepValue: bigint;
  initialMargin: bigint;
  maintenanceMargin: bigint;
  /** The margins of the part of a position that is worth more than `above`, smallest first. */
  tiers: readonly { above: bigint; initialMargin: bigint; maintenanceMargin: bigint }[];
  /** A position's least maintenance margin, and half its least initial margin. */
  minMargin: bigint;
  volatility: Volatility;
  /** The last of an account's money, which no price that is worse than the index may take. */
  dustBelow: bigint;
}

/** The least initial margin of one lot on each side: what it would lose if the index went back to where it has lately been. */
export interface Volatility {
  long: bigint;
  short: bigint;
}

/** An account as it bears on one market, valued at `index`. */
export interface Stake {
  index: bigint;
  /** Of all pools together. */
  equity: bigint;
  cross: Health;
  /** The value of the cross pool's positions in other markets that are stale. It is 0 if this market is stale itself. */
  staleValue: bigint;
  position: Position;
}

export interface Position {
  size: bigint;
  cost: bigint;
  fundingOwed: bigint;
  /** 0 for the market's own initial margin. */
  leverage: bigint;
  isolated: boolean;
  /** An isolated position's own balance. */
  margin: bigint;
}

export interface Health {
  equity: bigint;
  unrealised: bigint;
  initial: bigint;
  maintenance: bigint;
}

export interface Preview {
  /** Whether the margin rule lets the fill happen. */
  allowed: boolean;
  /** Whether it is refused only because the cross pool must keep enough to cover its stale positions. */
  drainsStalePool: boolean;
  value: bigint;
  fee: bigint;
  /** These describe the position after the fill. */
  size: bigint;
  initialMargin: bigint;
  /** 0 if no price would liquidate it. */
  liquidationPrice: bigint;
}

export const abs = (n: bigint) => (n < 0n ? -n : n);
const max = (a: bigint, b: bigint) => (a > b ? a : b);
const floor = (a: bigint, b: bigint) => a / b - (a % b < 0n ? 1n : 0n);
const ceil = (a: bigint, b: bigint) => -floor(-a, b);

const NOTHING: Health = { equity: 0n, unrealised: 0n, initial: 0n, maintenance: 0n };

const isDue = (pool: Health) => pool.equity < pool.maintenance;

/** How much money may leave a pool. */
export const withdrawable = (pool: Health) => max(0n, pool.equity - pool.initial - max(0n, pool.unrealised));

function add(a: Health, b: Health, sign = 1n): Health {
  return {
    equity: a.equity + sign * b.equity,
    unrealised: a.unrealised + sign * b.unrealised,
    initial: a.initial + sign * b.initial,
    maintenance: a.maintenance + sign * b.maintenance,
  };
}

export function health(terms: Terms, p: Position, index: bigint): Health {
  const value = index * terms.stepValue;
  const unrealised = p.size * value - p.cost;
  return {
    equity: p.margin + unrealised - p.fundingOwed,
    unrealised,
    ...margins(terms, p, value),
  };
}

/** Each lot, worth `value`, needs the margins of the tier that it falls in. */
function margins(terms: Terms, p: Position, value: bigint): Pick<Health, "initial" | "maintenance"> {
  if (p.size === 0n) return { initial: 0n, maintenance: 0n };
  const chosen = p.leverage ? ceil(value, p.leverage) : 0n;
  let left = abs(p.size);
  let initial = 0n;
  let maintenance = 0n;
  for (const tier of [{ ...terms, above: 0n }, ...terms.tiers].reverse()) {
    const lots = max(0n, left - tier.above / value);
    initial += lots * max(chosen, ceil(value * tier.initialMargin, MILLION));
    maintenance += lots * ceil(value * tier.maintenanceMargin, MILLION);
    left -= lots;
  }
  const volatility = abs(p.size) * (p.size > 0n ? terms.volatility.long : terms.volatility.short);
  return { initial: max(max(initial, 2n * terms.minMargin), volatility), maintenance: max(maintenance, terms.minMargin) };
}

/** The last n from 0 to `most` up to which `holds` is true. It is not asked about 0. */
export function lastWhere(most: bigint, holds: (n: bigint) => boolean): bigint {
  let [low, high] = [0n, most];
  while (low < high) {
    const middle = (low + high) / 2n + 1n;
    if (holds(middle)) low = middle;
    else high = middle - 1n;
  }
  return low;
}

/** It searches as the ledger does, and so agrees with it to the tick. */
export function liquidationPrice(terms: Terms, p: Position, rest = NOTHING): bigint {
  if (p.size === 0n) return 0n;
  const long = p.size > 0n;
  const maxPrice = MAX_LOT_VALUE / terms.stepValue;
  const low = lastWhere(maxPrice, (index) => {
    const pool = add(rest, health(terms, p, index));
    return isDue(pool) === long;
  });
  if (long) return low;
  return low === maxPrice ? 0n : low + 1n;
}

/** What a fill that does not reduce moves into an isolated pool, or undefined if it is refused. */
function drawForNewLots(before: Health, after: Health, held: bigint, change: bigint): bigint | undefined {
  const lacking = after.initial - after.equity;
  const turnsRound = held * change < 0n;
  if (turnsRound) {
    const closesWithinMargin = (before.equity - after.equity) * abs(held) <= before.equity * abs(change);
    return closesWithinMargin ? max(0n, lacking) : undefined;
  }
  return isDue(before) ? undefined : max(0n, lacking - max(0n, before.initial - before.equity));
}

export const feeOn = (paid: bigint, feeRate: bigint) => ceil(abs(paid) * feeRate, MILLION);

/** Previews a fill of `change` lots, negative to sell, that costs `paid` in all: negative too for a sale. */
export function preview(terms: Terms, stake: Stake, change: bigint, paid: bigint, feeRate: bigint): Preview {
  return previewWithFee(terms, stake, change, paid, feeOn(paid, feeRate));
}

/** Is `preview` for fills at several rates, whose fees come to `fee`. */
export function previewWithFee(terms: Terms, stake: Stake, change: bigint, paid: bigint, fee: bigint): Preview {
  const { index, cross, position: before } = stake;
  const reduces = change < 0n === before.size > 0n && abs(change) <= abs(before.size);
  const rest = before.isolated ? NOTHING : add(cross, health(terms, before, index), -1n);

  // How a fill divides its cost between balance and position never changes equity, so it is all left in the position.
  const after = { ...before, size: before.size + change, cost: before.cost + paid, margin: before.margin - fee };
  const was = add(rest, health(terms, before, index));
  let allowed: boolean;
  let crossAfter = cross;
  if (before.isolated && !reduces) {
    const draw = drawForNewLots(was, health(terms, after, index), before.size, change);
    after.margin += draw ?? 0n;
    crossAfter = { ...cross, equity: cross.equity - (draw ?? 0n) };
    allowed = draw !== undefined && draw <= withdrawable(cross) && !isDue(health(terms, after, index));
  } else {
    const pool = add(rest, health(terms, after, index));
    if (!before.isolated) crossAfter = pool;
    const keepsRatio = pool.equity * was.maintenance >= was.equity * pool.maintenance;
    const noWeaker = reduces && keepsRatio && pool.initial - pool.equity <= was.initial - was.equity;
    const lotsMargin = abs(change) * ceil(index * terms.stepValue * terms.maintenanceMargin, MILLION);
    const isCheap = reduces && was.equity - pool.equity <= lotsMargin && !isDue(pool);
    allowed = pool.equity >= 0n && (pool.equity >= pool.initial || noWeaker || isCheap);
  }

  const lossByPrice = paid - change * index * terms.stepValue;
  const givesAwayItsLast = lossByPrice > 0n && stake.equity - lossByPrice < terms.dustBelow;

  const isExempt = reduces && (before.isolated || lossByPrice <= 0n);
  const nearIndex = abs(change) * floor(index * terms.maintenanceMargin, MILLION) * terms.stepValue;
  const cover = reduces && lossByPrice <= nearIndex ? crossAfter.equity : crossAfter.equity - crossAfter.initial;
  const hasMargin = allowed && !givesAwayItsLast;
  const drainsStalePool = hasMargin && !isExempt && stake.staleValue > 0n && cover < stake.staleValue;

  const own = health(terms, after, index);
  return {
    allowed: hasMargin && !drainsStalePool,
    drainsStalePool,
    value: abs(paid),
    fee,
    size: after.size,
    initialMargin: own.initial,
    liquidationPrice: liquidationPrice(terms, after, rest),
  };
}

/** The same account if the index were to move. */
export function atIndex(terms: Terms, stake: Stake, index: bigint): Stake {
  const move = add(health(terms, stake.position, index), health(terms, stake.position, stake.index), -1n);
  const cross = stake.position.isolated ? stake.cross : add(stake.cross, move);
  return { ...stake, index, equity: stake.equity + move.equity, cross };
}
