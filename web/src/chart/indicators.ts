// The usual indicators, from candles' closing prices. A line has no value until it has enough candles behind it.

export type Line = (number | undefined)[];

export interface Indicator {
  colour: string;
  /** Whether it has a scale of its own, in a pane below the prices. */
  apart?: boolean;
  lines: (closes: number[]) => Line[];
}

const mean = (values: number[]) => values.reduce((sum, value) => sum + value, 0) / values.length;

/** Applies a function to each run of `length` values, and gives the result at the run's last. */
const rolling = (values: number[], length: number, of: (run: number[]) => number): Line =>
  values.map((_, i) => (i + 1 < length ? undefined : of(values.slice(i + 1 - length, i + 1))));

/** Starts from the mean of the first `length` values, and then moves toward each new one by `weight`. */
function smoothed(values: number[], length: number, weight: number): Line {
  let average = mean(values.slice(0, length));
  return values.map((value, i) => {
    if (i >= length) average += weight * (value - average);
    return i + 1 < length ? undefined : average;
  });
}

function bollinger(closes: number[], length: number, deviations: number): Line[] {
  const band = (side: number) =>
    rolling(closes, length, (run) => {
      const middle = mean(run);
      return middle + side * deviations * Math.sqrt(mean(run.map((close) => (close - middle) ** 2)));
    });
  return [band(1), band(0), band(-1)];
}

/** Wilder's relative strength index. */
function relativeStrength(closes: number[], length: number): Line {
  const changes = closes.slice(1).map((close, i) => close - closes[i]!);
  const rises = smoothed(
    changes.map((change) => Math.max(change, 0)),
    length,
    1 / length,
  );
  const moves = smoothed(changes.map(Math.abs), length, 1 / length);
  return [undefined, ...rises.map((rise, i) => (moves[i] ? (100 * rise!) / moves[i] : undefined))];
}

export const INDICATORS: Record<string, Indicator> = {
  "MA 20": { colour: "#e3b341", lines: (closes) => [rolling(closes, 20, mean)] },
  "EMA 50": { colour: "#c792ea", lines: (closes) => [smoothed(closes, 50, 2 / 51)] },
  "Bollinger 20": { colour: "#5a8fc7", lines: (closes) => bollinger(closes, 20, 2) },
  "RSI 14": { colour: "#c792ea", apart: true, lines: (closes) => [relativeStrength(closes, 14)] },
};
