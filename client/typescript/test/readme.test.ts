import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Action, massQuote } from "../src/index.js";
import { inRepository } from "./support.js";

// Bug 4124.
test("the README's quoting example passes over old blocks", async () => {
  const [, example] = /## Quoting[^]*?```js\n([^]*?)```/.exec(readFileSync(inRepository("client/typescript/README.md"), "utf8"))!;
  const now = 100_000_000;
  const sent: Action[] = [];
  const client = {
    now: () => now,
    onFills() {},
    async keepQuotesAlive() {},
    async *prices() {
      yield { time: now - 40_000_000, prices: [{ price: 2000n }] };
      yield { time: now - 300_000, prices: [{ price: 1000n }] };
    },
    send: async (...actions: Action[]) => sent.push(...actions),
  };
  const run = new Function("client", "btc", "massQuote", `return (async () => {${example}})()`);
  await run(client, { index: 0, parseSize: () => 1n }, massQuote);
  assert.deepEqual(
    sent.flatMap((action) => (action.kind === "place" ? action.price : [])),
    [999n, 1001n],
  );
});
