import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import type { Conn } from "../src/conn.js";
import { SessionUpdateSchema } from "../src/gen/halyard/v1/exchange_pb.js";
import { type Fault, LEFT_FOR_MS, Route } from "../src/homing.js";
import { Key, type OpenSocket, type Order, parseGenesis } from "../src/index.js";
import { Pool } from "../src/pool.js";
import { Sender } from "../src/sender.js";
import { Signer } from "../src/signer.js";
import { vectors } from "./support.js";

const SECOND = 1e6;

/** A client with the default patience, on a clock of its own. The Go package has the same cases. */
class Traveller {
  readonly route = new Route(60, 2 * SECOND);
  at = 0;
  now = 1e15;

  leave(fault: Fault): void {
    this.at = this.route.leave(this.at, fault, this.now);
  }

  slowBlock(seconds: number): void {
    this.now += seconds * SECOND;
    this.route.cuts(this.now - seconds * SECOND, this.now, this.now);
  }

  /** Looks until it is with a validator. Those before that one are down. */
  secondsTo(place: number): number {
    let seconds = 0;
    for (; this.at !== place; seconds++) {
      const to = this.route.look(this.at, (this.now += SECOND));
      if (to !== undefined && to >= place && this.route.isCalm(this.now)) this.at = to;
    }
    return seconds;
  }

  waits(count: number, fail: () => void): number[] {
    return Array.from({ length: count }, () => (fail(), this.secondsTo(0)));
  }
}

test("a validator that fails alone gets its client back ever more seldom", () => {
  const wanted: [Fault, number[]][] = [
    ["failed", [10, 30, 90, 270, 600, 600]],
    ["mishandled", [30, 90, 270, 600, 600, 600]],
    ["lied", [600, 600, 600, 600, 600, 600]],
  ];
  for (const [fault, want] of wanted) {
    const c = new Traveller();
    assert.deepEqual(
      c.waits(want.length, () => c.leave(fault)),
      want,
    );
  }
});

test("good service shortens the wait", () => {
  const c = new Traveller();
  c.waits(5, () => c.leave("failed"));
  const waits = [1, 4].map((spans) => {
    c.now += spans * 1000 * LEFT_FOR_MS;
    c.leave("failed");
    return c.secondsTo(0);
  });
  assert.deepEqual(waits, [200, 10]);
});

test("trouble that all share is held against none, but a false proof is", () => {
  const troubles: ((c: Traveller, fault: Fault) => void)[] = [
    (c, fault) => (c.leave(fault), c.slowBlock(3)),
    (c, fault) => (c.slowBlock(3), c.leave(fault)),
    (c, fault) => (c.leave(fault), c.route.trouble(c.at, c.now)),
  ];
  for (const fail of troubles) {
    const c = new Traveller();
    assert.ok(Math.max(...c.waits(6, () => fail(c, "mishandled"))) <= 10);
    assert.ok(c.waits(1, () => fail(c, "lied"))[0]! > 590);
  }
});

test("validators that stay down hide no other", () => {
  const c = new Traveller();
  for (let i = 0; i < 30; i++) c.leave("failed");
  assert.ok(c.secondsTo(19) < 35);
  assert.ok(c.secondsTo(0) <= 10);
});

test("a client goes back once its validator is ready, and nothing overtakes what it had sent", async (t) => {
  const { rules } = parseGenesis(vectors("verdicts").networks.four.genesis);
  const order: Order = { kind: "place", market: 0, side: "buy", price: 1n, size: 5n, expiry: 1000 };
  const got: Record<string, Uint8Array[]> = { near: [], far: [] };
  const status = { asked: 0, hasBook: false, bookHeight: 1n };
  const head = async () => ({ height: 1, time: Date.now() * 1000 });
  const connTo = (name: string) => ({
    endpoint: `http://${name}`,
    height: 1,
    streams: 0,
    block: head,
    lastBlock: head,
    api: { getStatus: async () => (status.asked++, status) },
    refusalsIn: (_: unknown, envelopes: unknown[]) => envelopes.map(() => undefined),
  });
  const openSocket: OpenSocket = async (url, signal) => {
    const tags: bigint[] = [];
    await setTimeout(5);
    return {
      send(envelopes, options) {
        got[new URL(url).host]!.push(...envelopes);
        tags.push(options!.tag!);
      },
      updates: (async function* () {
        for (; ; await setTimeout(1)) {
          signal.throwIfAborted();
          yield create(SessionUpdateSchema, { receipts: tags.splice(0).map((tag) => ({ tag })) });
        }
      })(),
    };
  };
  const conns = [connTo("near"), connTo("far")] as unknown as Conn[];
  const clock = { aheadMs: 0 };
  const failovers: unknown[] = [];
  const pool = new Pool(conns, {
    patienceMs: 1000,
    clock: () => Date.now() + clock.aheadMs,
    onFailover: (f) => failovers.push(f),
  });
  t.after(() => pool.end(new Error("the test is over")));
  const options = { rules, lifetimeMs: 1000, staleAfterMs: 60_000, quietMs: 0, openSocket };
  const sender = new Sender(pool, new Signer("test", Key.generate()), options);
  const until = async (condition: () => boolean) => {
    while (!condition()) await setTimeout(1);
  };
  const send = async () => (await sender.send([order]))[0]!.receipt;

  pool.demote(conns[0]!);
  await send();
  clock.aheadMs += 10_000;
  await until(() => status.asked > 0);
  await send();
  assert.equal(pool.preferred, conns[1]);

  status.hasBook = true;
  clock.aheadMs += 10_000;
  await until(() => pool.preferred === conns[0]);
  await send();
  assert.deepEqual([got.far!.length, got.near!.length, got.near!.slice(0, 2), failovers], [2, 3, got.far, []]);
});
