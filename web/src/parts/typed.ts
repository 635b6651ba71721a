// Reading what a trader has typed.

import { type Lots, type Market, type Micros, parseMicros } from "@halyard-exchange/client";
import { problemOf } from "../data/problem";

/** Digits in groups of three, with one kind of mark between them. */
const GROUPED = /^[1-9]\d{0,2}([ ',.])\d{3}(\1\d{3})*$/;

/**
 * Writes a figure as the client's parsers take it. People mark decimals with a point or a comma, and thousands with the
 * other, a space or an apostrophe. A guess at "1,000" could be out by a factor of a thousand, so that is a mistake.
 */
function plain(typed: string): string {
  const text = typed
    .normalize("NFKC")
    .replaceAll("’", "'")
    .trim()
    .replace(/^\$|\$$/, "")
    .trim();
  if (/^[-−]/.test(text)) throw new Error("It cannot be negative.");
  if (/^[1-9]\d{0,2},\d{3}$/.test(text))
    throw new Error(`“${text}” can be read in two ways. For thousands, leave the comma out. For decimals, add a 0.`);
  const ungroup = (whole: string) => (GROUPED.test(whole) ? whole.replace(/\D/g, "") : whole);
  const [, whole, mark, fraction] = /^(.*)([.,])(\d*)$/.exec(text) ?? [];
  const decimal = mark && !whole!.includes(mark) ? `${ungroup(whole!)}.${fraction}` : ungroup(text);
  if (!/^(\d+\.?\d*|\.\d+)$/.test(decimal)) throw new Error(`“${text.slice(0, 24)}” is not a number such as 1234.5.`);
  return decimal;
}

type Parse = (text: string) => bigint;

function read(name: string, text: string, parse: Parse): bigint {
  try {
    return parse(plain(text));
  } catch (error) {
    throw new Error(`${name}: ${problemOf(error).text}`);
  }
}

/** Reads the field of that name with one of the client's exact parsers. It gives 0 only while the field is empty. */
export function figure(name: string, text: string, parse: Parse): bigint {
  if (!text.trim()) return 0n;
  const value = read(name, text, parse);
  if (value === 0n) throw new Error(`${name} must be more than 0.`);
  return value;
}

/** Is `figure` for a field that may be left empty, which means something of its own. */
export function optionalFigure(name: string, text: string, parse: Parse): bigint | undefined {
  if (!text.trim()) return undefined;
  const value = read(name, text, parse);
  if (value === 0n) throw new Error(`${name} cannot be 0. For none, leave it empty.`);
  return value;
}

/** Reads an amount of money. Nobody writes two and a half dollars as "2.500", and many write thousands so. */
export function dollars(text: string): Micros {
  const [, doubtful] = /^[\s$]*([1-9]\d{0,2}\.\d\d0)[\s$]*$/.exec(text.normalize("NFKC")) ?? [];
  if (doubtful)
    throw new Error(
      `Amount: “${doubtful}” can be read in two ways. For thousands, leave the point out. For cents, drop the last 0.`,
    );
  return figure("Amount", text, parseMicros);
}

/** Reads a size in a market's coin. With a dollar sign it could mean coins or dollars, so that is a mistake. */
export function sizeInCoins(market: Market, text: string): Lots {
  if (text.normalize("NFKC").includes("$")) throw new Error(`Size: This field counts ${market.name}, and not dollars.`);
  return figure("Size", text, (text) => market.parseSize(text));
}

/** Runs a reader that throws at a mistake, and gives its value or the mistake in words. */
export function attempt<T>(read: () => T): { value?: T; mistake?: string } {
  try {
    return { value: read() };
  } catch (error) {
    return { mistake: problemOf(error).text };
  }
}
