// From the two prices that a trader types to a take-profit and a stop-loss. docs/trading/stops.md has the rules of exits.

import { type Exit, type Lots, type Market, marketExit, type Side, type Ticks } from "@halyard-exchange/client";
import { priceOf } from "../parts/format";
import { readOptionalPrice } from "../parts/typed";

/**
 * How far past its trigger an order may trade, in millionths. It is wide, because a stop that the market has
 * leapt over is dropped, and leaves its position unguarded.
 */
export const TRIGGER_SLIPPAGE = 100_000n;

export const EXIT_NAMES = { take_profit: "Take profit", stop: "Stop loss" };
export type TriggerKind = keyof typeof EXIT_NAMES;
export const TRIGGER_KINDS = Object.keys(EXIT_NAMES) as TriggerKind[];

/** Trigger prices as typed. An empty one is not wanted. */
export type ExitPrices = Record<TriggerKind, string>;
export const NO_EXITS: ExitPrices = { take_profit: "", stop: "" };

export const opposite = (side: Side): Side => (side === "buy" ? "sell" : "buy");

/** Whether an order's trigger waits for the index to rise. Otherwise it waits for a fall. */
export const waitsForRise = (side: Side, kind: TriggerKind) => (side === "buy") === (kind === "stop");

export const firesAt = (index: Ticks, side: Side, { kind, price }: Exit["trigger"]) =>
  waitsForRise(side, kind) ? index >= price : index <= price;

export const readTrigger = (market: Market, kind: TriggerKind, text: string) => readOptionalPrice(market, EXIT_NAMES[kind], text);

/** The index when an entry fills and arms its exits. One that rests fills when the market has come to its limit. */
export function indexAtEntry(side: Side, limit: Ticks | undefined, index: Ticks): Ticks {
  const rests = limit && (side === "buy" ? limit < index : limit > index);
  return rests ? limit : index;
}

/** Throws if an exit, whose `side` closes the position, would fire with the index at `from`. */
export function checkExit(market: Market, side: Side, trigger: Exit["trigger"], from: Ticks) {
  if (!firesAt(from, side, trigger)) return;
  const where = waitsForRise(side, trigger.kind) ? "above" : "below";
  throw new Error(`${EXIT_NAMES[trigger.kind]} must be ${where} ${priceOf(market, from)}, or it would fire at once.`);
}

/** Reads one exit, whose `side` closes the position. It throws if the exit would fire with the index at `from`. */
export function readExit(market: Market, side: Side, kind: TriggerKind, text: string, from: Ticks): Exit | undefined {
  const price = readTrigger(market, kind, text);
  if (price === undefined) return undefined;
  checkExit(market, side, { kind, price }, from);
  return marketExit(side, { kind, price }, TRIGGER_SLIPPAGE);
}

export const nameOfExit = (market: Market, { trigger }: Exit) =>
  `${EXIT_NAMES[trigger.kind]} on ${market.name} at ${priceOf(market, trigger.price)}`;

/** A position, or what an order would open. Both figures are negative for a short. */
export interface Holding {
  size: Lots;
  cost: bigint;
}

/** The profit of closing all of it at a price, before fees and funding. */
export const profitAt = (market: Market, { size, cost }: Holding, price: Ticks) => market.notional(price, size) - cost;
