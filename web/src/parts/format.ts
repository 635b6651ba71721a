// How figures are shown. Amounts arrive as exact decimal strings, which Intl
// rounds without passing them through a float.

import { formatMicros, type Market } from "@halyard-exchange/client";

const formats = new Map<number, Intl.NumberFormat>();

/** With thousands separators and exactly so many decimals. */
export function fixed(value: string | number | bigint, decimals = 0): string {
  let format = formats.get(decimals);
  if (!format) {
    const options = { minimumFractionDigits: decimals, maximumFractionDigits: decimals, signDisplay: "negative" } as const;
    formats.set(decimals, (format = new Intl.NumberFormat("en-US", options)));
  }
  return format.format(value as Intl.StringNumericLiteral).replace("-", "−");
}

/** The decimals in a step such as "0.01". */
export const decimalsOf = (step: string) => step.split(".")[1]?.length ?? 0;

export const usd = (value: string | number, decimals = 2) => fixed(value, decimals).replace(/^(−?)/, "$1$$");

/** Puts a plus before a figure that has no minus and is not zero. */
export const signed = (text: string) => (/^[^−]*[1-9]/.test(text) && !text.startsWith("−") ? `+${text}` : text);

export const percent = (share: string | number, decimals = 2) => `${fixed(Number(share) * 100, decimals)}%`;

const finePercents = new Intl.NumberFormat("en-US", { style: "percent", maximumSignificantDigits: 4 });

/** A rate that may be too small for any fixed number of decimals. */
export const finePercent = (share: string) => finePercents.format(share as Intl.StringNumericLiteral).replace("-", "−");

/** A rate in millionths, as a whole percentage. */
export const shareOf = (millionths: bigint) => percent(Number(millionths) / 1e6, 0);

const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
export const roughUsd = (value: number) => `$${compact.format(value)}`;

/** The class that colours a gain or a loss. */
export const tone = (value: string | number) => (Number(value) > 0 ? "buy" : Number(value) < 0 ? "sell" : "");

export const shortHex = (hex: string) => `${hex.slice(0, 6)}…${hex.slice(-4)}`;

const timeFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const dayFormat = new Intl.DateTimeFormat("en-GB", { year: "numeric", month: "short", day: "numeric" });
const zonedFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "long" });

/** A validator may send any number as a time, and Intl throws on one out of range. */
const dateOf = (micros: bigint | number) => new Date(Number(micros) / 1000).getTime() || 0;

export const clock = (micros: bigint | number) => timeFormat.format(dateOf(micros));
export const dateTime = (micros: bigint | number) => `${dayFormat.format(dateOf(micros))} ${zonedFormat.format(dateOf(micros))}`;
/** In UTC, for a file. */
export const isoTime = (micros: bigint) => new Date(dateOf(micros)).toISOString();

export function countdown(seconds: number): string {
  const left = Math.max(0, Math.round(seconds));
  return `${String(Math.floor(left / 60)).padStart(2, "0")}:${String(left % 60).padStart(2, "0")}`;
}

/** A code such as "post_only", as words. */
export const words = (code: string) => code.charAt(0).toUpperCase() + code.slice(1).replaceAll("_", " ");

/** A price in ticks, or as the API writes it. */
export const priceOf = (market: Market, price: bigint | string) =>
  fixed(typeof price === "string" ? price : market.formatPrice(price), decimalsOf(market.formatPrice(1n)));

/** A size in lots, or as the API writes it. */
export const sizeOf = (market: Market, size: bigint | string) =>
  fixed(typeof size === "string" ? size : market.formatSize(size), decimalsOf(market.formatSize(1n)));

/** Micros as a figure to type: whole cents, rounded toward zero. */
export const cents = (micros: bigint) => formatMicros(micros - (micros % 10_000n));

export const money = (micros: bigint) => usd(formatMicros(micros));

/** An amount that is paid. It has cents, and any smaller part that it has. */
export const exactly = (micros: bigint) => usd(formatMicros(micros), Math.max(2, decimalsOf(formatMicros(micros))));

/** An amount that is available. It is rounded down, so that it can be typed as it is shown. */
export const available = (micros: bigint) => usd(cents(micros));
