import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/index.js";
import { sessionSource } from "../src/sender.js";

// `onFills` may pass over only those blocks that `onOutcomes` marks lost. A liquidation has a fill and no outcome.
test("a block that the session passes over is marked lost if it has fills or outcomes", () => {
  const source = sessionSource(() => assert.fail("nothing is read"));
  const isLost = (fills: number, statements: number) => {
    const header = { fills: { count: fills }, statements: { count: statements } } as Header;
    return source.lost!({ height: 1, time: 1, header }).lost;
  };
  assert.equal(isLost(1, 0), true);
  assert.equal(isLost(0, 1), true);
  assert.equal(isLost(0, 0), false);
});
