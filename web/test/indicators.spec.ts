import { expect, test } from "@playwright/test";
import { INDICATORS } from "../src/chart/indicators";

const linesOf = (name: string, closes: number[]) => INDICATORS[name]!.lines(closes);
const repeat = (pattern: number[], length: number) => Array.from({ length }, (_, i) => pattern[i % pattern.length]!);

test("the indicators give what is worked out by hand", () => {
  const oneToTwentyOne = Array.from({ length: 21 }, (_, i) => i + 1);
  expect(linesOf("MA 20", oneToTwentyOne)[0]!.slice(18)).toEqual([undefined, 10.5, 11.5]);

  // A jump of 51 moves the average by 2/51 of that.
  expect(linesOf("EMA 50", [...repeat([100], 50), 151])[0]!.slice(48)).toEqual([undefined, 100, 102]);

  // The mean is 100 and the standard deviation is 3.
  expect(linesOf("Bollinger 20", repeat([97, 103], 20)).map((line) => line[19])).toEqual([106, 100, 94]);

  // Seven rises of 1 and seven falls of 1 give 50. A rise of 13 then makes the mean rise 19.5/14, and the mean move 26/14.
  const [before, level, risen] = linesOf("RSI 14", [...repeat([100, 101], 15), 113])[0]!.slice(13);
  expect([before, level]).toEqual([undefined, 50]);
  expect(risen).toBeCloseTo(75);
});
