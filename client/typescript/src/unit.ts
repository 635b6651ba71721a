// Quantities. Whatever is money, or multiplies into it, is a bigint. Heights, IDs and times fit a number exactly.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { HalyardError, malformed } from "./errors.js";

/** A price, in the market's smallest price step. */
export type Ticks = bigint;
/** A size, in the market's smallest size step. */
export type Lots = bigint;
/** Money, in millionths of a dollar. */
export type Micros = bigint;
/** Microseconds since the Unix epoch. */
export type Time = number;
/** Names an action, and so an order, within its account. It is also about the Time at which it was signed. */
export type ID = number;
/** `0x` and 40 hex digits. Those that this package gives are in lower case, and so sort as their bytes do. */
export type Address = string;
export type Side = "buy" | "sell";

export const SIDES = ["buy", "sell"] as const;
export const MILLION = 1_000_000n;
export const MAX_INT64 = 2n ** 63n - 1n;

/** The Time of a Date, or of milliseconds since the epoch. */
export const timeOf = (when: Date | number): Time => Math.floor(Number(when) * 1000);

/** Reads a height, sequence or ID. Queries give those as bigints, and nothing stops plain JavaScript from passing them on. */
export function wholeNumber(value: number | bigint, what: string): number {
  const number = Number(value);
  if (!Number.isSafeInteger(number) || number < 0) throw new HalyardError("bad_request", `${value} is not ${what}`);
  return number;
}

export function addressBytes(address: Address): Uint8Array {
  if (!/^0x[0-9a-f]{40}$/i.test(address)) throw malformed(`"${address}" is not an address: 0x and 40 hex digits`);
  return hexToBytes(address.slice(2));
}

export const addressOf = (bytes: Uint8Array): Address => `0x${bytesToHex(bytes.subarray(0, 20))}`;

/** Checks an address, and puts it in lower case. */
export const parseAddress = (text: string): Address => addressOf(addressBytes(text));

/** The address of an owner's n-th subaccount. */
export function subaccount(owner: Address, n: number): Address {
  if (n !== (n & 0xffff)) throw malformed(`subaccount ${n}: they go from 0 to 65535`);
  return addressOf(sha256(concatBytes(utf8ToBytes("halyard/subaccount"), addressBytes(owner), Uint8Array.of(n >> 8, n))));
}

/** Reads a decimal as a whole number of steps of so many millionths. It never rounds: it throws code instead. */
export function parseSteps(text: string, step: bigint, code: string): bigint {
  if (!/^-?(\d{1,30}(\.\d{0,30})?|\.\d{1,30})$/.test(text))
    throw new HalyardError(code, `"${text.slice(0, 40)}" is not a decimal number`);
  const [whole = "", fraction = ""] = text.split(".");
  const scaled = BigInt(whole + fraction) * MILLION;
  const scaledStep = step * 10n ** BigInt(fraction.length);
  if (scaled % scaledStep !== 0n) throw new HalyardError(code, `${text} is not a multiple of ${formatMicros(step)}`);
  const steps = scaled / scaledStep;
  if (steps !== BigInt.asIntN(64, steps)) throw new HalyardError(code, `${text} is too large`);
  return steps;
}

/** Reads dollars, such as "-12.5", or any other decimal as millionths. */
export const parseMicros = (text: string): Micros => parseSteps(text, 1n, "bad_amount");

/** Writes millionths as a decimal, with no trailing zeros. */
export function formatMicros(amount: Micros): string {
  if (amount < 0n) return `-${formatMicros(-amount)}`;
  const fraction = (amount % MILLION).toString().padStart(6, "0").replace(/0+$/, "");
  return `${amount / MILLION}${fraction && "."}${fraction}`;
}
