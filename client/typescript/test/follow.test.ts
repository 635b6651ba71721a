import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Conn } from "../src/conn.js";
import { Refusal } from "../src/errors.js";
import { follow, type Source } from "../src/follow.js";
import { Pool } from "../src/pool.js";
import { checkedFills } from "../src/stream.js";
import { sleep } from "../src/wait.js";

const HEAD = 10;
const PATIENCE_MS = 20;
const FOR_EVER_MS = 30_000;
type Heights = Source<{ height: number }>;

/** Follows a source at validators that all promptly prove the height HEAD. It gives up after FOR_EVER_MS. */
function following(t: TestContext, source: Heights, from: number | bigint, endpoints = ["first", "second"]) {
  const block = async () => ({ height: HEAD, time: Date.now() * 1000 });
  const conns = endpoints.map((endpoint) => ({ endpoint, height: HEAD, streams: 0, block }) as unknown as Conn);
  const pool = new Pool(conns, { patienceMs: PATIENCE_MS, clock: Date.now });
  const limit = setTimeout(() => pool.end(new Error("the stream is stuck")), FOR_EVER_MS);
  t.after(() => {
    clearTimeout(limit);
    pool.end(new Error("the test is over"));
  });
  return follow(pool, source, from as number);
}

const taking = (ms: number): Heights => ({
  async *read(_, height, signal) {
    await sleep(ms, signal);
    signal.throwIfAborted();
    yield { height };
  },
});

test("a stream takes a height from a query, and refuses what is no height", async (t) => {
  assert.deepEqual((await following(t, taking(0), 5n).next()).value, { height: 5 });
  for (const from of [-1, 1.5, NaN, 2n ** 60n])
    await assert.rejects(following(t, taking(0), from).next(), { code: "bad_request" });
});

test("a feed leaves a validator that gave a false height and fell silent", async (t) => {
  const source: Heights = {
    unproved: true,
    async *read(conn, _, signal) {
      yield { height: conn.endpoint === "first" ? 1_000_000 : HEAD };
      await sleep(FOR_EVER_MS, signal);
    },
  };
  for await (const { height } of following(t, source, 0)) if (height === HEAD) return;
  assert.fail("the honest validator was never heard");
});

test("a validator is not left while a large block's fills come at a fair pace", async (t) => {
  let attempts = 0;
  const source: Heights = {
    async *read(_, height, signal) {
      attempts++;
      for (let waits = 0; waits < 10 * PATIENCE_MS; waits++) {
        checkedFills.set(signal, 1000);
        await sleep(1, signal);
        signal.throwIfAborted();
      }
      yield { height };
    },
  };
  assert.deepEqual((await following(t, source, 5).next()).value, { height: 5 });
  assert.equal(attempts, 1);
});

test("a block that takes far longer than the patience arrives", async (t) => {
  for (const endpoints of [["only"], ["first", "second"]])
    assert.deepEqual((await following(t, taking(25 * PATIENCE_MS), 5, endpoints).next()).value, { height: 5 });
});

// Bug 4131.
test("one node's word passes over a block only if that is so old that the others would have pruned it", async (t) => {
  for (const [ageMs, want] of [
    [3_600_000, { height: 5, lost: true }],
    [60_000, { height: 5 }],
  ] as const) {
    const block = async (height: number) => ({ height: height || HEAD, time: (Date.now() - (height ? ageMs : 0)) * 1000 });
    const conns = ["up", "down", "down too"].map(
      (endpoint) => ({ endpoint, height: HEAD, streams: 0, block }) as unknown as Conn,
    );
    const pool = new Pool(conns, { patienceMs: PATIENCE_MS, clock: Date.now });
    t.after(() => pool.end(new Error("the test is over")));
    let attempts = 0;
    const source: Source<{ height: number; lost?: boolean }> = {
      lost: ({ height }) => ({ height, lost: true }),
      async *read(conn, height) {
        const othersAreBack = ++attempts > 4 * conns.length;
        if (conn.endpoint === "up") throw new Refusal({ code: "not_kept", detail: "", keptFrom: 8n });
        if (!othersAreBack) throw new Error("down");
        yield { height };
      },
    };
    assert.deepEqual((await follow(pool, source, 5).next()).value, want);
  }
});
