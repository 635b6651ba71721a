// Reading what a trader has typed.

import { problemOf } from "../data/problem";

/** Reads a field with one of the client's exact parsers. An empty field is 0, and a negative figure is a mistake. */
export function figure(text: string, parse: (text: string) => bigint): bigint {
  const value = parse(text.trim() || "0");
  if (value < 0n) throw new Error("Prices, sizes and amounts are positive.");
  return value;
}

/** Is `figure` for a field that may be left empty. That means something of its own, so a typed 0 is a mistake. */
export function optionalFigure(name: string, text: string, parse: (text: string) => bigint): bigint | undefined {
  if (!text.trim()) return undefined;
  const value = figure(text, parse);
  if (value === 0n) throw new Error(`${name} cannot be 0. For none, leave it empty.`);
  return value;
}

/** Runs a reader that throws at a mistake, and gives its value or the mistake in words. */
export function attempt<T>(read: () => T): { value?: T; mistake?: string } {
  try {
    return { value: read() };
  } catch (error) {
    return { mistake: problemOf(error).text };
  }
}
