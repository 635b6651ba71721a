import assert from "node:assert/strict";
import { test } from "node:test";
import { readBook } from "../src/book.js";
import type { Conn } from "../src/conn.js";
import { parseGenesis } from "../src/index.js";
import { vectors } from "./support.js";

// Bug 184. The validator's book is held up before block 7, which is empty, so it cannot say which orders expired there.
test("a copy of the book is not given for a height whose page is incomplete, or after it", async () => {
  const api = {
    getDepth: async () => ({ height: 5n, bids: [], asks: [] }),
    async *streamDepth() {
      for (const height of [6n, 7n, 8n]) yield { height, next: { height: height + 1n }, changes: [], incomplete: height === 7n };
    },
  };
  const market = parseGenesis(vectors("verdicts").networks.four.genesis).markets[0]!;
  const heights: number[] = [];
  const read = async () => {
    for await (const book of readBook({ api } as unknown as Conn, market, 10, 0, new AbortController().signal))
      heights.push(book.height);
  };
  await assert.rejects(read, /has not followed block 7/);
  assert.deepEqual(heights, [5, 6]);
});
