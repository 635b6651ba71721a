import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Block } from "../src/block.js";
import { Calls } from "../src/calls.js";
import type { Conn } from "../src/conn.js";
import { Key, type Order, parseGenesis, Refusal } from "../src/index.js";
import { Outbox } from "../src/outbox.js";
import { Pool } from "../src/pool.js";
import { Sender } from "../src/sender.js";
import { type Envelope, Signer } from "../src/signer.js";
import { Verdict } from "../src/wait.js";
import { vectors } from "./support.js";

const { rules } = parseGenesis(vectors("verdicts").networks.four.genesis);
const key = Key.generate();
const order: Order = { kind: "place", market: 0, side: "buy", price: 1n, size: 5n, expiry: 1000 };

/** A sender that follows no blocks, with a clock that stands still. Each validator refuses with its code, or receives if that is empty. */
function senderTo(t: TestContext, ...codes: string[]) {
  const clock = { ms: 1_000_000 };
  const offered: Envelope[] = [];
  const conns = codes.map((code) => {
    const submit = async (envelopes: Envelope[]) => {
      offered.push(...envelopes);
      return envelopes.map(() => (code ? new Refusal({ code }) : undefined));
    };
    return { height: 1, submit } as unknown as Conn;
  });
  const pool = new Pool(conns, { patienceMs: 2000, clock: () => clock.ms });
  t.after(() => pool.end(new Error("the test is over")));
  const openSocket = () => Promise.reject(new Error("there are no sessions"));
  const sender = new Sender(pool, new Signer("test", key), {
    rules,
    lifetimeMs: 1000,
    staleAfterMs: 5000,
    quietMs: 0,
    openSocket,
  });
  t.mock.method(sender, "track", async () => {});
  return { sender, clock, offered, preferred: () => conns.indexOf(pool.preferred) };
}

test("two clients that make the same payment in one millisecond send different envelopes", async (t) => {
  const [one, other] = [senderTo(t, ""), senderTo(t, "")];
  for (const { sender } of [one, other]) await sender.send([{ kind: "transfer", to: key.address, amount: 10n }]);
  assert.equal(one.offered[0]!.nonce, other.offered[0]!.nonce);
  assert.notDeepEqual(one.offered[0]!.bytes, other.offered[0]!.bytes);
});

test("a signature with added randomness is an ordinary one to its verifier", () => {
  for (let length = 0; length < 20; length++) {
    const message = new Uint8Array(length);
    assert.ok(ed25519.verify(key.signUnique(message), message, key.publicKey, { zip215: false }));
  }
});

test("a cancel of all from a fast clock is signed again below later orders", async (t) => {
  const { sender, clock, offered } = senderTo(t, "nonce_too_new");
  const [cancel] = await sender.send([{ kind: "cancel_all" }]);
  clock.ms -= 20_000;
  const [later] = await sender.send([order]);
  await assert.rejects(cancel!.receipt);
  await assert.rejects(later!.receipt);
  const copies = offered.slice(1).filter(({ actions }) => actions[0]!.kind === "cancel_all");
  assert.ok(copies.length > 0 && copies.every(({ nonce }) => nonce < later!.id));
});

test("a client leaves two liars that refuse its order", async (t) => {
  const { sender, preferred } = senderTo(t, "insufficient_margin", "insufficient_margin", "");
  await assert.rejects((await sender.send([order]))[0]!.receipt);
  await (
    await sender.send([order])
  )[0]!.receipt;
  assert.equal(preferred(), 2);
});

test("a client leaves a validator whose refusal another contradicts", async (t) => {
  const { sender, preferred } = senderTo(t, "rate_limited", "");
  await (
    await sender.send([{ ...order, replaces: 7 }])
  )[0]!.receipt;
  assert.equal(preferred(), 1);
});

test("a switch's deadline in milliseconds is refused, and nothing is sent", async (t) => {
  for (const kind of ["cancel_after", "cancel_quotes_after"] as const) {
    const { sender, clock, offered } = senderTo(t, "");
    for (const deadline of [clock.ms + 5000, 5000]) await assert.rejects(sender.send([{ kind, deadline }]), /microseconds/);
    for (const deadline of [(clock.ms + 5000) * 1000, 0]) await sender.send([{ kind, deadline }]);
    assert.equal(offered.length, 2);
  }
});

// Bug 3050.
test("an order grows stale while its call waits for the newest block", async (t) => {
  const { sender, offered } = senderTo(t, "");
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let nowMs = -5000; // so that no slice of work ends in the real future
  t.mock.method(performance, "now", () => nowMs);
  const tracking = new Verdict<void>();
  t.mock.method(sender, "track", () => tracking.promise);
  const [alone, beside] = [sender.send([order]), sender.send([{ kind: "cancel", order: 7 }, order])];
  t.mock.timers.tick(5000);
  nowMs += 5000;
  await assert.rejects(alone, { code: "unreachable", message: /nothing was sent/ });
  tracking.give();
  const [cancel, stale] = await beside;
  await cancel!.receipt;
  await assert.rejects(stale!.receipt);
  assert.deepEqual(
    offered.flatMap(({ actions }) => actions.map(({ kind }) => kind)),
    ["cancel"],
  );
});

test("calls that are not awaited are signed in their order", async (t) => {
  const { sender } = senderTo(t, "");
  const [[placed], [cancelled]] = await Promise.all([sender.send([order]), sender.send([{ kind: "cancel_all" }])]);
  assert.ok(placed!.id < cancelled!.id);
});

// Bug 4129.
test("the work of 5,000 separate cancels does not grow with their square, and the event loop turns meanwhile", async (t) => {
  for (const isEachAwaited of [false, true]) {
    const { sender, offered } = senderTo(t, "");
    const tracking = Promise.resolve();
    t.mock.method(sender, "track", () => tracking);
    const takes = t.mock.method(Outbox.prototype, "take");
    const count = isEachAwaited ? 1000 : 5000;
    let hasTurned = false;
    setImmediate(() => (hasTurned = true));
    const calls = [];
    for (let order = 1; order <= count; order++) {
      calls.push(sender.send([{ kind: "cancel", order }]));
      if (isEachAwaited) await calls.at(-1);
    }
    const tickets = (await Promise.all(calls)).flat();
    assert.ok(hasTurned);
    await Promise.all(tickets.map(({ receipt }) => receipt));
    assert.ok(tickets.every(({ action }, i) => action.kind === "cancel" && action.order === i + 1));
    assert.equal(offered.length, isEachAwaited ? count : 40);
    assert.ok(takes.mock.callCount() < count, `${takes.mock.callCount()} passes through the outbox`);
    takes.mock.restore();
  }
});

// Bug 4128.
test("a clock that the blocks show to be slow is put right, and one that is right is left alone", () => {
  const conn = { height: 0 } as Conn;
  const pool = new Pool([conn], { patienceMs: 2000, clock: () => 1_000_000 });
  conn.onProved!({ height: 1, time: 999_000_000 - 3_600_000_000 } as Block);
  assert.equal(pool.now(), 1_000_000_000);
  conn.onProved!({ height: 2, time: 1_010_000_000 } as Block);
  assert.ok(pool.now() >= 1_010_000_000);
});

// Bug 4263.
test("an order that never goes stale can wait for the newest block", async () => {
  const calls = new Calls({ staleAfterMs: Infinity, nonceWindowMs: 600_000, now: () => 0, post: () => [] });
  assert.deepEqual(await calls.add([order], new Promise((resolve) => setTimeout(resolve, 20))), []);
});

// Bug 4265.
test("a new client starts without waiting for each silent endpoint in turn", async (t) => {
  let waitedFor = 0;
  const hang = (signal: AbortSignal) => new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  const silent = () => ({ height: 0, claimedBlock: hang, lastBlock: (signal: AbortSignal) => (waitedFor++, hang(signal)) });
  const block = async () => ({ height: 1, time: 1_000_000_000 });
  const lastBlock = t.mock.fn(block);
  const conns = [...Array.from({ length: 20 }, silent), { height: 0, claimedBlock: block, lastBlock }] as unknown as Conn[];
  const pool = new Pool(conns, { patienceMs: 50, clock: () => 1_000_000 });
  t.after(() => pool.end(new Error("the test is over")));
  const openSocket = () => Promise.reject(new Error("there are no sessions"));
  const options = { rules, lifetimeMs: 1000, staleAfterMs: 5000, quietMs: 0, openSocket };
  await new Sender(pool, new Signer("test", key), options).track();
  assert.ok(waitedFor <= 2, `it waited for ${waitedFor}`);
  assert.equal(lastBlock.mock.callCount(), 1, "a block that is only claimed is not enough for an order");
});
