// From what is typed in the order form to the orders that it sends. Each reader throws at a mistake.

import { bracket, type Exit, type Lots, type Market, marketOrder, type Order } from "@halyard-exchange/client";
import { type Side, type Ticks, type TimeInForce, twapOrder } from "@halyard-exchange/client";
import type { Step } from "../data/activity";
import { INDEX_IS_OLD } from "../data/age";
import { cents, money, priceOf, sizeOf, usd, words } from "../parts/format";
import { attempt, dollars, readOptionalPrice, readPrice, sizeInCoins } from "../parts/typed";
import { type ExitPrices, firesAt, indexAtEntry, nameOfExit, NO_EXITS, opposite, readExit } from "./exits";
import { TRIGGER_KINDS, TRIGGER_SLIPPAGE, type TriggerKind } from "./exits";
import { checkSize, type Intent, orderOf, rungsOf, type Setting } from "./plan";

export const TYPES = { market: "Market", limit: "Limit", trigger: "Stop", scale: "Scale", twap: "TWAP" };

export const SLICE_SECONDS = 30;
/** How far from the index each slice of a TWAP may trade, in millionths. */
export const SLICE_SLIPPAGE = 30_000n;
const MAX_TWAP_MINUTES = 24 * 60;
const MAX_RUNGS = 20;

export interface Draft {
  side: Side;
  type: keyof typeof TYPES;
  size: string;
  inDollars: boolean;
  reduceOnly: boolean;
  /** Of a limit order, and of a scale's first order. */
  price: string;
  timeInForce: TimeInForce;
  withExits: boolean;
  exits: ExitPrices;
  triggerKind: TriggerKind;
  triggerPrice: string;
  /** Empty for an order that trades at market when it fires. */
  triggerLimit: string;
  /** Of a scale's last order, and how many it has. */
  lastPrice: string;
  rungs: string;
  minutes: string;
}

export const BLANK: Draft = {
  side: "buy",
  type: "market",
  size: "",
  inDollars: false,
  reduceOnly: false,
  price: "",
  timeInForce: "limit",
  withExits: false,
  exits: NO_EXITS,
  triggerKind: "stop",
  triggerPrice: "",
  triggerLimit: "",
  lastPrice: "",
  rungs: "5",
  minutes: "30",
};

/** Only a market or limit order that opens a position can be the entry of exits. */
export const takesExits = ({ type, reduceOnly }: Draft) => (type === "market" || type === "limit") && !reduceOnly;

/** What a click on a price in the book changes. Only a market order becomes another type. */
export function withPrice({ type }: Draft, price: string): Partial<Draft> {
  if (type === "trigger") return { triggerPrice: price };
  return type === "market" ? { type: "limit", price } : { price };
}

/** Whether a limit is too low for a buy, or too high for a sale, to trade at a price. */
export const isShortOf = (side: Side, limit: Ticks, price: Ticks) => (side === "buy" ? limit < price : limit > price);

/** What is still to be typed while `readTerms` gives nothing. */
export function missingPrice({ type }: Draft): string {
  if (type === "scale") return "Give both prices: From and To.";
  return type === "trigger" ? "Give a trigger price." : "Give a price.";
}

function readCount(text: string, what: string, least: number, most: number): number {
  const count = Number(text);
  if (!/^\d+$/.test(text.trim()) || count < least || count > most) throw new Error(`Give from ${least} to ${most} ${what}.`);
  return count;
}

const readTriggerPrices = (market: Market, draft: Draft) => ({
  trigger: readPrice(market, "Trigger", draft.triggerPrice),
  limit: readOptionalPrice(market, "Limit", draft.triggerLimit),
});

/** All of the intent but its size, or undefined while a price is still to be typed. */
export function readTerms({ market, index }: Setting, draft: Draft): Omit<Intent, "size"> | undefined {
  const terms = { side: draft.side, reduceOnly: draft.reduceOnly };
  switch (draft.type) {
    case "market":
      return terms;
    case "twap":
      return { ...terms, later: index };
    case "limit": {
      const price = readPrice(market, "Price", draft.price);
      return price ? { ...terms, limit: { price, timeInForce: draft.timeInForce } } : undefined;
    }
    case "trigger": {
      const { trigger, limit } = readTriggerPrices(market, draft);
      return trigger ? { ...terms, later: limit && isShortOf(draft.side, limit, trigger) ? limit : trigger } : undefined;
    }
    case "scale": {
      const [first, last] = [readPrice(market, "From", draft.price), readPrice(market, "To", draft.lastPrice)];
      if (!first || !last) return undefined;
      const scale = { first, last, rungs: BigInt(readCount(draft.rungs, "orders", 2, MAX_RUNGS)) };
      return { ...terms, scale, limit: { price: (first + last) / 2n, timeInForce: draft.timeInForce } };
    }
  }
}

/** What one lot is worth, for a size in dollars: at the order's own price if it has one, and otherwise at the index. */
const lotValue = ({ market, index }: Setting, terms: Omit<Intent, "size"> | undefined) =>
  market.notional(terms?.limit?.price ?? terms?.later ?? index, 1n);

/** A size in dollars is rounded down to whole lots. */
export function readSize(setting: Setting, draft: Draft, terms: Omit<Intent, "size"> | undefined): Lots {
  if (!draft.inDollars) return sizeInCoins(setting.market, draft.size);
  const [value, lot] = [dollars(draft.size, "Size"), lotValue(setting, terms)];
  if (value > 0n && value < lot)
    throw new Error(`Size: The least is one lot, which is worth ${usd(writeSize(setting, true, terms, 1n))}.`);
  const least = setting.rules.minOrderValue;
  if (value >= least && value - (value % lot) < least && !draft.reduceOnly) {
    const enough = writeSize(setting, true, terms, (least + lot - 1n) / lot);
    throw new Error(
      `Size: In whole lots that is ${money(value - (value % lot))}, and an order must be worth ${money(least)}. Give ${enough} or more.`,
    );
  }
  return value / lot;
}

/** Writes a size as the field takes it. */
export function writeSize(setting: Setting, inDollars: boolean, terms: Omit<Intent, "size"> | undefined, size: Lots): string {
  const roundedUp = size * lotValue(setting, terms) + 9_999n; // so that it is read back as the same lots
  return inDollars ? cents(roundedUp) : setting.market.formatSize(size);
}

/** The size field's text once its unit has changed. What cannot be read stays, and dollars stay marked as dollars. */
export function sizeInOtherUnit(setting: Setting | undefined, draft: Draft, terms: Omit<Intent, "size"> | undefined): string {
  const size = setting && attempt(() => readSize(setting, draft, terms)).value;
  if (size) return writeSize(setting, !draft.inDollars, terms, size);
  return draft.inDollars && draft.size.trim() && !draft.size.includes("$") ? `$${draft.size}` : draft.size;
}

export function stepsOf(setting: Setting, draft: Draft, intent: Intent): Step[] {
  const restsOnIndex = draft.type === "market" || (draft.type === "twap" && draft.inDollars);
  if (restsOnIndex && setting.indexIsOld) throw new Error(INDEX_IS_OLD);
  const steps = stepsOfType(setting, draft, intent);
  for (const { action } of steps)
    if (action.kind === "place") checkSize(setting.rules, setting.market, action, setting.index, intent.scale);
  return restsOnIndex ? steps.map((step) => ({ ...step, indexCameAt: setting.indexCameAt })) : steps;
}

function stepsOfType(setting: Setting, draft: Draft, intent: Intent): Step[] {
  if (draft.type === "trigger") return [triggerStep(setting, draft, intent)];
  if (draft.type === "scale") return scaleSteps(setting, draft, intent);
  if (draft.type === "twap") return [twapStep(setting, draft, intent)];

  const { market } = setting;
  const entry = orderOf(setting, intent);
  const what = nameOf(market, intent, intent.limit?.price);
  const exits = draft.withExits && takesExits(draft) ? readExits(setting, draft, intent) : [];
  if (exits.length === 0) return [{ what, action: entry }];
  const names = [what, ...exits.map((exit) => nameOfExit(market, exit))];
  return bracket(entry, ...(exits as [Exit])).map((action, i) => ({ what: names[i]!, action }));
}

function nameOf(market: Market, { side, size }: Pick<Intent, "side" | "size">, price: Ticks | undefined): string {
  return `${words(side)} ${sizeOf(market, size)} ${market.name} at ${price ? priceOf(market, price) : "market"}`;
}

function readExits({ market, stake }: Setting, draft: Draft, { side, limit }: Intent): Exit[] {
  const from = indexAtEntry(side, limit?.price, stake.index);
  return TRIGGER_KINDS.flatMap((kind) => readExit(market, opposite(side), kind, draft.exits[kind], from) ?? []);
}

function triggerStep({ market, stake }: Setting, draft: Draft, intent: Intent): Step {
  const { side, size, reduceOnly } = intent;
  const { trigger: price, limit } = readTriggerPrices(market, draft);
  const trigger = { kind: draft.triggerKind, price };
  if (firesAt(stake.index, side, trigger)) throw new Error("The index is already past that trigger, so it would fire at once.");
  const order: Order = limit
    ? { kind: "place", market: market.index, side, size, price: limit }
    : marketOrder({ market: market.index, side, size, reference: trigger.price, slippage: TRIGGER_SLIPPAGE });
  const what = `${words(trigger.kind)} at ${priceOf(market, trigger.price)}: ${nameOf(market, intent, limit)}`;
  return { what, action: { ...order, trigger, reduceOnly } };
}

function scaleSteps({ market }: Setting, { timeInForce }: Draft, { side, size, reduceOnly, scale }: Intent): Step[] {
  if (size < scale!.rungs) throw new Error("The size is too small for so many orders.");
  return rungsOf(scale!, size).map(({ price, size }) => ({
    what: nameOf(market, { side, size }, price),
    action: { kind: "place", market: market.index, side, size, price, timeInForce, reduceOnly },
  }));
}

function twapStep({ market }: Setting, draft: Draft, { side, size, reduceOnly }: Intent): Step {
  const minutes = readCount(draft.minutes, "minutes", 1, MAX_TWAP_MINUTES);
  const schedule = { durationMs: minutes * 60_000, intervalMs: SLICE_SECONDS * 1000, slippage: SLICE_SLIPPAGE };
  return {
    what: `${words(side)} ${sizeOf(market, size)} ${market.name} over ${minutes} min`,
    action: twapOrder({ market: market.index, side, size, reduceOnly, ...schedule }),
  };
}
