// Reading what a trader has typed. client/testdata/numbers.json holds the screen and the command to the same verdicts.

import { formatMicros, type Lots, type Market, type Micros, parseMicros, type Ticks } from "@halyard-exchange/client";
import { problemOf } from "../data/problem";

/** Digits in groups of three, with one kind of mark between them. */
const GROUPED = /^[1-9]\d{0,2}([ ',.])\d{3}(\1\d{3})*$/;

// Half the world marks thousands with a point, so one mark before exactly three digits may mean either.
// A price or a size may well need a third decimal, and then that digit is not 0. An amount of dollars hardly ever does.
const DOUBTFUL_AMOUNT = /^[1-9]\d{0,2}[.,]\d{3}$/;
const DOUBTFUL_PRICE_OR_SIZE = /^[1-9]\d{0,2}(,\d{3}|\.\d\d0)$/;

/** Writes three decimals so that they cannot be taken for thousands. */
const asDecimal = (text: string) => (text.endsWith("0") ? text.replace(/\.?0+$/, "") : `${text}0`);

/**
 * Writes a figure as the client's parsers take it. People mark decimals with a point or a comma, and thousands with the
 * other, a space or an apostrophe. A guess at "1,000" could be out by a factor of a thousand, so that is a mistake.
 */
function plain(typed: string, doubtful: RegExp): string {
  const text = typed
    .normalize("NFKC")
    .replaceAll("’", "'")
    .trim()
    .replace(/^\$|\$$/, "")
    .trim();
  if (/^[-−]/.test(text)) throw new Error("It cannot be negative.");
  if (doubtful.test(text))
    throw new Error(
      `“${text}” can be read in two ways. Write ${text.replace(/\D/, "")} or ${asDecimal(text.replace(",", "."))}.`,
    );
  const ungroup = (whole: string) => (GROUPED.test(whole) ? whole.replace(/\D/g, "") : whole);
  const [, whole, mark, fraction] = /^(.*)([.,])(\d*)$/.exec(text) ?? [];
  const decimal = mark && !whole!.includes(mark) ? `${ungroup(whole!)}.${fraction}` : ungroup(text);
  if (!/^(\d+\.?\d*|\.\d+)$/.test(decimal)) throw new Error(`“${text.slice(0, 24)}” is not a number such as 1234.5.`);
  return decimal;
}

/** Reads the field of that name with one of the client's exact parsers. It gives 0 only while the field is empty. */
function read(
  name: string,
  text: string,
  doubtful: RegExp,
  parse: (text: string) => bigint,
  zero = "must be more than 0",
): bigint {
  if (!text.trim()) return 0n;
  const { value, mistake } = attempt(() => parse(plain(text, doubtful)));
  if (mistake) throw new Error(`${name}: ${mistake}`);
  if (!value) throw new Error(`${name} ${zero}.`);
  return value;
}

export const dollars = (text: string, name = "Amount"): Micros => read(name, text, DOUBTFUL_AMOUNT, parseMicros);

/** Writes an exact amount so that `dollars` takes it. */
export function writeDollars(amount: Micros): string {
  const text = formatMicros(amount);
  return DOUBTFUL_AMOUNT.test(text) ? asDecimal(text) : text;
}

export const readPrice = (market: Market, name: string, text: string, zero?: string): Ticks =>
  read(name, text, DOUBTFUL_PRICE_OR_SIZE, (text) => market.parsePrice(text), zero);

/** Is `readPrice` for a field that may be left empty, which means something of its own. */
export const readOptionalPrice = (market: Market, name: string, text: string): Ticks | undefined =>
  readPrice(market, name, text, "cannot be 0. For none, leave it empty") || undefined;

/** Reads a size in a market's coin. With a dollar sign it could mean coins or dollars, so that is a mistake. */
export function sizeInCoins(market: Market, text: string): Lots {
  if (text.normalize("NFKC").includes("$")) throw new Error(`Size: This field counts ${market.name}, and not dollars.`);
  return read("Size", text, DOUBTFUL_PRICE_OR_SIZE, (text) => market.parseSize(text));
}

/** Whether an amount is given as "all", which takes whatever is free when its block comes. */
export const isAll = (text: string) => text.trim().toLowerCase() === "all";

/** Runs a reader that throws at a mistake, and gives its value or the mistake in words. */
export function attempt<T>(read: () => T): { value?: T; mistake?: string } {
  try {
    return { value: read() };
  } catch (error) {
    return { mistake: problemOf(error).text };
  }
}
