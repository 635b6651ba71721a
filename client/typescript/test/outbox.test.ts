import assert from "node:assert/strict";
import { test } from "node:test";
import { fingerprintOf } from "../src/block.js";
import { type Action, edit, type Header, Key, type Order, type Outcome, parseGenesis, Refusal } from "../src/index.js";
import { Outbox } from "../src/outbox.js";
import { type Envelope, Signer } from "../src/signer.js";
import { Tracker } from "../src/ticket.js";
import { vectors } from "./support.js";

const { rules } = parseGenesis(vectors("verdicts").networks.four.genesis);
const SECOND = 1_000_000;
const order: Order = { kind: "place", market: 0, side: "buy", price: 1n, size: 5n, expiry: 1000 };
const cancel: Action = { kind: "cancel", order: 7 };

const places = (envelope: Envelope) => envelope.actions.some(({ kind }) => kind === "place");
const receiving = () => undefined;
const overloaded = () => new Refusal({ code: "overloaded" });
const shedding = (envelope: Envelope) => (places(envelope) ? new Refusal({ code: "placements_shed" }) : undefined);

/** Drives an outbox for four validators by a clock of its own. */
class Rehearsal {
  now = 1000 * SECOND;
  readonly signer = new Signer("test", Key.generate());
  readonly tracker = new Tracker(rules);
  readonly outbox = new Outbox(this.signer, this.tracker, { rules, validators: 4, patience: 2 * SECOND, staleAfter: 5 * SECOND });

  send = (...actions: Action[]) => this.outbox.add(this.signer.sign(actions, this.now), this.now);

  /** Lets time pass with no block, while every validator gives the same answer. */
  run(seconds: number, answer: (envelope: Envelope) => unknown) {
    const start = this.now;
    const end = start + seconds * SECOND;
    const offers = [];
    while (this.now < end) {
      const { due, next } = this.outbox.take(this.now);
      for (const parcel of due) {
        const { envelope } = parcel;
        offers.push({ envelope, to: this.outbox.choose(parcel, 0), at: this.now - start, age: this.now - envelope.nonce });
        this.outbox.answered(parcel, answer(envelope), this.now);
      }
      if (due.length === 0) this.now = Math.ceil(Math.min(next, end));
    }
    return offers;
  }

  /** Is `run`, with a block at the start of each second. */
  runWithBlocks(seconds: number, answer: (envelope: Envelope) => unknown) {
    return Array.from({ length: seconds }).flatMap(() => (this.outbox.noteBlock(this.now, this.now), this.run(1, answer)));
  }

  commit(...outcomes: Partial<Outcome>[]) {
    const header = { height: 1, time: this.now, reset: false } as Header;
    const whole = outcomes.map((outcome) => ({ envelope: "", reason: "", ...outcome }) as Outcome);
    this.tracker.apply({ height: 1, time: this.now, header, lost: false, outcomes: whole });
  }
}

test("a validator is blamed for a cancel with no outcome only once a block has left it out", () => {
  const r = new Rehearsal();
  r.send(cancel);
  const sent = r.now;
  r.run(2, receiving);
  const parcel = r.outbox.take(r.now).due[0]!;
  r.outbox.noteBlock(sent - 1, r.now);
  assert.equal(r.outbox.wasLeftOut(parcel), false);
  r.outbox.noteBlock(sent + SECOND, r.now);
  assert.equal(r.outbox.wasLeftOut(parcel), true);
});

test("a swallowed order goes to another validator with the first block that is cut after the patience", () => {
  const r = new Rehearsal();
  r.send(order);
  const offersBySecond = Array.from({ length: 5 }, () => r.runWithBlocks(1, receiving).map(({ to }) => to));
  assert.deepEqual(offersBySecond, [[0], [], [], [1], []]);
});

test("a swallowed order goes to another validator, though blocks come late", () => {
  const r = new Rehearsal();
  r.send(order);
  const sent = r.now;
  r.run(3, receiving);
  r.outbox.noteBlock(sent + SECOND, r.now);
  assert.deepEqual(
    r.run(10, receiving).map(({ to }) => to),
    [1],
  );
});

test("a cancel goes round the validators through a long halt", async () => {
  for (const action of [cancel, { kind: "cancel_all" } as const]) {
    const r = new Rehearsal();
    const [ticket] = r.send(action);
    const offers = r.run(100, receiving);
    assert.equal(offers.length, 50);
    assert.ok(offers.every(({ to, age }, i) => to === i % 4 && age <= 16 * SECOND));
    r.commit(); // it is too late for the first copy, but not for the last
    const { nonce, bytes } = offers.at(-1)!.envelope;
    r.commit({ id: nonce, envelope: fingerprintOf(bytes), status: "refused", reason: "order_closed" });
    assert.equal((await ticket!.final).reason, "order_closed");
    assert.deepEqual(r.run(60, receiving), []);
    assert.ok(r.tracker.idle);
  }
});

test("a cancel is sent at a bounded rate until its order ends", () => {
  const r = new Rehearsal();
  r.send(cancel);
  const { length } = r.run(60, overloaded);
  assert.ok(length > 25 && length < 85, `${length} offers`);
  r.commit({ id: 7, status: "filled" });
  assert.deepEqual(r.run(60, overloaded), []);
});

test("placements back off and go stale, while a cancel does not wait", async () => {
  const r = new Rehearsal();
  const [first] = r.send(order);
  r.run(0.001, overloaded);
  r.send(order);
  r.send(cancel);
  const sent = r.run(0.1, receiving).flatMap(({ envelope }) => envelope.actions);
  assert.deepEqual(sent, [cancel]);
  r.commit({ id: 7, status: "cancelled" });
  const offers = r.run(60, overloaded);
  assert.ok(offers.length >= 2 && offers.length <= 12 && offers.at(-1)!.at < 5 * SECOND);
  await assert.rejects(first!.receipt, { code: "overloaded" });
});

test("a cancel that is sent again spares later orders, and carries no stale ones", async () => {
  const r = new Rehearsal();
  const [sweep, shed] = r.send({ kind: "cancel_market", market: 0 }, order);
  const offers = r.run(40, shedding);
  assert.ok(offers.every(({ envelope, at }) => envelope.nonce === sweep!.id && (!places(envelope) || at < 5 * SECOND)));
  assert.ok(offers.at(-1)!.at > 37 * SECOND);
  await sweep!.receipt;
  await assert.rejects(shed!.receipt, { code: "placements_shed" });
});

test("a split replacement with no assured receipt ends as shed", async () => {
  const r = new Rehearsal();
  const unsure = () => new Refusal({ code: "unknown_outcome" });
  const [ticket] = r.send({ ...order, replaces: 7 });
  r.run(1, unsure);
  r.commit({ id: 7, status: "cancelled", reason: "replaced" });
  r.run(60, unsure);
  r.commit();
  assert.equal((await ticket!.final).reason, "placements_shed");
});

test("a replacement always removes the old order", async () => {
  const shed = new Rehearsal();
  const [ticket] = shed.send({ ...order, replaces: 7 });
  shed.run(1, shedding);
  shed.commit({ id: 7, status: "cancelled", reason: "replaced" });
  shed.run(60, shedding);
  shed.commit();
  assert.equal((await ticket!.final).reason, "placements_shed");

  const swallowed = new Rehearsal();
  const [quote] = swallowed.send(order);
  swallowed.send({ ...order, replaces: quote!.id });
  assert.deepEqual(swallowed.run(60, receiving).at(-1)!.envelope.actions, [{ kind: "cancel", order: quote!.id }]);
});

test("an edit that is lost or withdrawn leaves its old order", () => {
  for (const isWithdrawn of [false, true]) {
    const r = new Rehearsal();
    const [old] = r.send(order);
    const [, edited] = r.send(...edit(old!.id, order));
    if (isWithdrawn) r.commit({ id: edited!.id, status: "cancelled", filled: 0n });
    const sent = r.run(60, receiving).flatMap(({ envelope }) => envelope.actions);
    assert.ok(!sent.some(({ kind }) => kind === "cancel"));
  }
});

test("a replacement that goes stale does not cancel a bracket's entry that was moved", () => {
  const r = new Rehearsal();
  const trigger = { kind: "stop", price: order.price } as const;
  const [entry] = r.send({ ...order, link: "entry" }, { ...order, link: "entry_exit", side: "sell", reduceOnly: true, trigger });
  const [moved] = r.send({ ...order, replaces: entry!.id });
  r.send({ ...order, replaces: moved!.id });
  const sent = r.run(60, receiving).flatMap(({ envelope }) => envelope.actions);
  assert.ok(!sent.some(({ kind }) => kind === "cancel"));
});

test("a replacement that goes stale does not cancel a stop", () => {
  for (const isOwn of [true, false]) {
    const r = new Rehearsal();
    if (isOwn) {
      const [stop] = r.send({ ...order, trigger: { kind: "stop", price: order.price } });
      r.send({ ...order, replaces: stop!.id });
    } else r.send({ ...order, replaces: 7, reduceOnly: true });
    const sent = r.run(60, receiving).flatMap(({ envelope }) => envelope.actions);
    assert.ok(!sent.some(({ kind }) => kind === "cancel"), `the stop is the client's own: ${isOwn}`);
  }
});

test("a shed replacement does not cancel an order that the client does not know, which may be a stop", () => {
  for (const isOwnQuote of [true, false]) {
    const r = new Rehearsal();
    r.send({ ...order, replaces: isOwnQuote ? r.send(order)[0]!.id : 7 });
    const sent = r.run(60, shedding).flatMap(({ envelope }) => envelope.actions);
    const isCancelled = sent.some(({ kind }) => kind === "cancel");
    assert.equal(isCancelled, isOwnQuote);
  }
});

// Order 7 may be a stop, or the entry of a bracket. If it is an entry, the order that replaces it is one too.
test("a stale replacement does not cancel what may be another program's guard", () => {
  for (const answer of [receiving, overloaded]) {
    for (const moves of [1, 2, 3]) {
      const r = new Rehearsal();
      let old = 7;
      for (let i = 0; i < moves; i++) old = r.send({ ...order, replaces: old })[0]!.id;
      const sent = r.run(60, answer).flatMap(({ envelope }) => envelope.actions);
      assert.ok(!sent.some(({ kind }) => kind === "cancel"), `after ${moves} moves, answered by ${answer.name}`);
    }
  }
});

test("what piled up in a back-off goes out a little at a time", () => {
  const r = new Rehearsal();
  for (let i = 0; i < 15; i++) r.send(order);
  r.run(0.001, overloaded);
  r.now += SECOND;
  for (const expected of [1, 2, 4, 8]) {
    const { due } = r.outbox.take(r.now);
    assert.equal(due.length, expected);
    for (const parcel of due) r.outbox.answered(parcel, undefined, r.now);
  }
});

test("once a clock that was ahead has been put right, cancels go out under good IDs", () => {
  const r = new Rehearsal();
  const tooNew = () => new Refusal({ code: "nonce_too_new" });
  r.now += 3600 * SECOND;
  r.send(cancel);
  r.run(5, tooNew);
  r.now -= 3600 * SECOND;
  r.send({ kind: "cancel_all" });
  const offers = r.run(5, receiving);
  assert.ok(offers.every(({ age }) => age > -SECOND));
  assert.deepEqual(new Set(offers.map(({ envelope }) => envelope.actions[0]!.kind)), new Set(["cancel", "cancel_all"]));
});

test("a replacement is not called dropped while it can still be placed", async () => {
  const r = new Rehearsal();
  const [ticket] = r.send({ ...order, replaces: 7 });
  const { envelope } = r.run(1, shedding)[0]!;
  r.commit({ id: 7, status: "cancelled", reason: "replaced" });
  r.commit({ id: ticket!.id, envelope: fingerprintOf(envelope.bytes), status: "filled" });
  assert.equal((await ticket!.final).status, "filled");
});

test("a replacement that ends on its way still removes the old order", async () => {
  for (const old of ["own", "unknown", "ended"] as const) {
    for (const status of ["cancelled", "expired"] as const) {
      const r = new Rehearsal();
      let replaces = 7;
      if (old !== "unknown") {
        replaces = r.send(order)[0]!.id;
        r.commit({ id: replaces, envelope: fingerprintOf(r.run(0.001, receiving)[0]!.envelope.bytes), status: "resting" });
      }
      const [lost] = r.send({ ...order, replaces, expiry: status === "expired" ? 1 : 1000 });
      r.run(0.001, receiving);
      const outcomes = [];
      if (status === "cancelled") outcomes.push({ id: lost!.id, status, filled: 0n, envelope: "" });
      if (old === "ended") outcomes.push({ id: replaces, status: "filled", envelope: "" });
      const header = { height: 2, time: r.now } as Header;
      r.tracker.apply({ height: 2, time: r.now, header, lost: false, outcomes: outcomes as Outcome[] });
      assert.equal((await lost!.final).status, status);
      const sent = r.run(2, receiving).flatMap(({ envelope }) => envelope.actions);
      assert.deepEqual(sent, { own: [{ kind: "cancel", order: replaces }], unknown: [lost!.action], ended: [] }[old]);
    }
  }
});

test("a cancel outlives a block that is ahead of a slow clock", async () => {
  const r = new Rehearsal();
  const [ticket] = r.send(cancel);
  r.run(12, () => new Error("cut off"));
  const header = { height: 1, time: r.now + 20 * SECOND } as Header;
  r.outbox.settle({ height: 1, time: header.time, header, lost: false, outcomes: [] }, [], r.now);
  assert.ok(r.run(3, receiving).length > 0);
  r.commit({ id: 7, status: "cancelled" });
  assert.equal((await ticket!.final).status, "cancelled");
});

test("a dropped move says whether it may have cancelled the old order", async () => {
  for (const reason of ["replaced", ""]) {
    const r = new Rehearsal();
    const [ticket] = r.send({ ...order, replaces: 7 });
    const envelope = fingerprintOf(r.run(1, receiving)[0]!.envelope.bytes);
    r.commit({ id: 7, status: "cancelled", reason }, { id: ticket!.id, envelope, status: "dropped", reason: "order_closed" });
    assert.equal(Boolean((await ticket!.final).mayHaveCancelled), reason === "replaced");
  }
});

const sentNext = (r: Rehearsal) => r.run(0.001, receiving).flatMap(({ envelope }) => envelope.actions);

/** Sends an order, and commits its first outcome. */
function placed(r: Rehearsal, action: Order, status: Outcome["status"], reason = "") {
  const envelope = r.signer.sign([action], r.now);
  r.outbox.add(envelope, r.now);
  r.commit({ ...under(envelope), status, reason, filled: 0n });
  return envelope.nonce;
}

const under = ({ nonce, bytes }: Envelope) => ({ id: nonce, envelope: fingerprintOf(bytes) });

test("a refused replacement that is then cancelled removes the old quote", () => {
  const r = new Rehearsal();
  const a = placed(r, order, "resting");
  const b = r.send({ ...order, replaces: a })[0]!.id;
  r.run(1, () => new Refusal({ code: "insufficient_margin" }));
  r.commit({ id: b, status: "cancelled", filled: 0n });
  assert.deepEqual(sentNext(r), [{ kind: "cancel", order: a }]);
});

test("a broken chain loses its old quote and keeps its old stop", () => {
  const stop: Order = { ...order, trigger: { kind: "stop", price: 1n } };
  for (const terms of [order, stop]) {
    const r = new Rehearsal();
    const a = placed(r, terms, "resting");
    const b = r.send({ ...terms, replaces: a })[0]!.id;
    r.run(1, () => new Refusal({ code: "insufficient_margin" }));
    placed(r, { ...terms, replaces: b }, "dropped", "order_unseen");
    assert.deepEqual(sentNext(r), terms === stop ? [] : [{ kind: "cancel", order: b }]);
    if (terms === stop) continue;
    r.commit({ id: b, status: "cancelled", filled: 0n });
    assert.deepEqual(sentNext(r), [{ kind: "cancel", order: a }]);
  }
});

test("a replacement takes the unread links before it to another validator", () => {
  for (const validator of [0, 1]) {
    const r = new Rehearsal();
    const a = r.send(order)[0]!.id;
    const b = r.send({ ...order, replaces: a })[0]!.id;
    r.run(0.001, receiving);
    const c = r.send({ ...order, replaces: b })[0]!.id;
    const { due } = r.outbox.take(r.now);
    const offered = r.outbox.withEarlierLinks(due, r.outbox.choose(due[0]!, validator), r.now).map((p) => p.envelope.nonce);
    assert.deepEqual(offered, validator === 0 ? [c] : [a, b, c]);
  }
});

test("a cancel of all from a fast clock still removes earlier orders", async () => {
  const r = new Rehearsal();
  const [earlier] = r.send(order);
  const [all] = r.send({ kind: "cancel_all" });
  r.now -= 7 * SECOND;
  const sent = r.run(0.001, receiving).map(({ envelope }) => envelope);
  const actions = sent.flatMap(({ actions }) => actions);
  assert.deepEqual(actions, [{ kind: "cancel_all" }, { kind: "cancel", order: earlier!.id }]);
  r.commit({ ...under(sent[0]!), status: "done" });
  await assert.rejects(all!.final, { code: "no_outcome" });
});

test("a cancel of many after the clock is put back removes earlier orders", async () => {
  for (const action of [{ kind: "cancel_all" }, { kind: "quote", market: 0 }] as const) {
    const r = new Rehearsal();
    const orders = [placed(r, { ...order, timeInForce: "post_only" }, "resting"), placed(r, order, "resting")];
    if (action.kind === "quote") orders.pop();
    r.now -= 8 * SECOND;
    const [many] = r.send(action);
    const [first, byId] = r.run(0.001, receiving).map(({ envelope }) => envelope);
    const expected = orders.map((order) => ({ kind: "cancel", order }));
    assert.deepEqual(byId?.actions, expected);
    r.commit({ ...under(first!), status: "done" }, ...orders.map((id) => ({ id, status: "cancelled" as const })));
    assert.equal((await many!.final).status, "done");
  }
});

test("the retries of a busy maker share a bounded number of calls, and its own cancels a bounded number of envelopes", () => {
  const r = new Rehearsal();
  const quotes = Array.from({ length: 300 }, () => placed(r, order, "resting"));
  const calls = new Set<string>();
  const offered = new Set<Envelope>();
  for (let step = 0; step < 1000; step++) {
    if (step < quotes.length) r.send({ ...order, replaces: quotes[step] });
    for (const { envelope, to, at } of r.run(0.01, () => new Error("cut off"))) {
      calls.add(`${step} ${at} ${to}`);
      offered.add(envelope);
    }
  }
  const own = [...offered].filter((envelope) => !places(envelope));
  assert.equal(own.flatMap(({ actions }) => actions).length, quotes.length);
  assert.ok(calls.size <= 4 * 110 && own.length <= 40, `${calls.size} calls in 10 s, and ${own.length} envelopes`);
});

test("an order from a clock far ahead fails no cancel, and is cancelled in time", async () => {
  const r = new Rehearsal();
  r.now += 3600 * SECOND;
  const [odd] = r.send(order);
  r.now -= 3600 * SECOND;
  for (let i = 0; i < 3; i++) {
    const [all] = r.send({ kind: "cancel_all" });
    r.commit({ ...under(r.run(0.001, receiving)[0]!.envelope), status: "done" });
    assert.equal((await all!.final).status, "done");
  }
  assert.deepEqual(r.run(3589, receiving), []);
  const sent = r.run(2, receiving).flatMap(({ envelope }) => envelope.actions);
  assert.deepEqual(sent, [{ kind: "cancel", order: odd!.id }]);
});

test("a clock that falls far behind still cancels an order at once", async () => {
  const r = new Rehearsal();
  const [earlier] = r.send(order);
  r.outbox.noteBlock(r.now, r.now);
  r.now -= 20 * SECOND;
  const [all] = r.send({ kind: "cancel_all" });
  const [first, byId] = r.run(0.001, receiving).map(({ envelope }) => envelope);
  assert.deepEqual(byId?.actions, [{ kind: "cancel", order: earlier!.id }]);
  r.now += 20 * SECOND;
  r.commit({ ...under(first!), status: "done" });
  await assert.rejects(all!.final, { code: "no_outcome" });
});

test("a resend is a backup only while the first may be on its way", () => {
  for (const [cutAfter, want] of [
    [SECOND, true],
    [3 * SECOND, false],
  ] as const) {
    const r = new Rehearsal();
    r.send(order);
    const sent = r.now;
    r.run(4.5, receiving);
    r.outbox.noteBlock(sent + cutAfter, r.now);
    assert.deepEqual(
      r.outbox.take(r.now).due.map((p) => r.outbox.isBackup(p)),
      [want],
    );
  }
});

/** Cancels ten orders a second while no block comes. It gives the validators that got offers, but for overdue backups. */
function requote(cancels: number, hasDoubt: (validator: number) => boolean): number[] {
  const r = new Rehearsal();
  const outbox = new Outbox(r.signer, r.tracker, { rules, validators: 60, patience: 2 * SECOND, staleAfter: 5 * SECOND });
  const offers = [];
  let preferred = 0;
  for (let order = 1; order <= cancels; order++, r.now += SECOND / 10) {
    outbox.add(r.signer.sign([{ kind: "cancel", order }], r.now), r.now);
    for (;;) {
      outbox.follow(preferred, r.now);
      const { due } = outbox.take(r.now);
      if (due.length === 0) break;
      for (const parcel of due) {
        const to = outbox.choose(parcel, preferred);
        if (!outbox.isBackup(parcel) || parcel.awaitedBy === undefined) offers.push(to);
        if (hasDoubt(to) && to === preferred && outbox.mayLeaveBusy(r.now)) preferred++;
        outbox.answered(parcel, hasDoubt(to) ? new Refusal({ code: "unknown_outcome" }) : undefined, r.now);
      }
    }
  }
  return offers;
}

test("a slow network gets each cancel about once", () => {
  assert.deepEqual(
    requote(80, () => true),
    [0, 1, 2, ...Array(80).fill(3)],
  );
});

test("a cancel in doubt follows the client as a backup", () => {
  const r = new Rehearsal();
  r.outbox.add(r.signer.sign([{ kind: "cancel", order: 1 }], r.now), r.now);
  const parcel = r.outbox.take(r.now).due[0]!;
  assert.equal(r.outbox.isBackup(parcel), false);
  r.outbox.choose(parcel, 0);
  r.outbox.answered(parcel, new Refusal({ code: "unknown_outcome" }), r.now);
  r.outbox.follow(1, r.now);
  assert.deepEqual(
    r.outbox.take(r.now).due.map((p) => r.outbox.isBackup(p)),
    [true],
  );
});

test("moves for want of an outcome are paced only while blocks are slow", () => {
  const movesIf = (cutAfter: number) => {
    const r = new Rehearsal();
    r.outbox.add(r.signer.sign([{ kind: "cancel", order: 1 }], r.now), r.now);
    const parcel = r.outbox.take(r.now).due[0]!;
    r.outbox.choose(parcel, 0);
    r.outbox.answered(parcel, undefined, r.now);
    r.outbox.noteBlock(r.now + cutAfter, r.now + 2 * SECOND);
    return Array.from({ length: 8 }, () => r.outbox.mayLeaveSilent(parcel, r.now + 2 * SECOND)).filter(Boolean).length;
  };
  assert.deepEqual([-SECOND, SECOND / 2, 1.5 * SECOND].map(movesIf), [0, 3, 8]);
});

test("a cancel in doubt reaches a good validator at once, and a client that has stayed moves later", () => {
  assert.deepEqual(
    requote(1, (validator) => validator < 3),
    [0, 1, 2, 3],
  );
  assert.equal(requote(120, (validator) => validator < 4).at(-1), 4);
});

const inDoubt = () => new Refusal({ code: "unknown_outcome" });

// Bug 3024. The maker quotes again at once, so its cancel of many cannot be signed again. Then every validator loses it.
test("the orders of a cancel of many that a halt outlasts are cancelled by ID", () => {
  const quote: Order = { ...order, timeInForce: "post_only" };
  for (const many of [{ kind: "cancel_all" }, { kind: "quote", market: 0 }] as Action[]) {
    for (const seconds of [20, 180]) {
      const r = new Rehearsal();
      const envelope = r.signer.sign([quote], r.now);
      const [old] = r.outbox.add(envelope, r.now);
      r.commit({ id: old!.id, status: "resting", filled: 0n, envelope: fingerprintOf(envelope.bytes) });
      const [wide] = r.send(many, quote);
      const offers = r.run(seconds, inDoubt);
      const having = (kind: string) => offers.filter(({ envelope }) => envelope.actions.some((action) => action.kind === kind));
      assert.ok(having(many.kind).every(({ envelope }) => envelope.nonce === wide!.id));
      const last = having("cancel").at(-1);
      assert.deepEqual(last?.envelope.actions, [{ kind: "cancel", order: old!.id }]);
      assert.ok(last.at > (seconds - 4) * SECOND && last.age < rules.nonceBehind);
    }
  }
});

test("two liars cannot stop a cancel from being signed again in a halt", () => {
  const r = new Rehearsal();
  r.send(cancel);
  let asked = 0;
  const offers = r.run(180, () => (++asked % 4 < 2 ? new Refusal({ code: "unknown_account" }) : inDoubt()));
  assert.ok(offers.at(-1)!.age < rules.nonceBehind);
});

test("a cancel of a shed order does not keep an overload up", async () => {
  const cancelsIn = (offers: { envelope: Envelope }[]) => offers.filter(({ envelope }) => !places(envelope)).length;
  for (const rests of [false, true]) {
    const r = new Rehearsal();
    const envelope = r.signer.sign([order], r.now);
    const [shed] = r.outbox.add(envelope, r.now);
    const [ticket] = r.send({ kind: "cancel", order: shed!.id });
    assert.ok(cancelsIn(r.runWithBlocks(25, overloaded)) <= 6);
    if (rests) {
      r.commit({ id: shed!.id, status: "resting", filled: 0n, envelope: fingerprintOf(envelope.bytes) });
      assert.ok(cancelsIn(r.run(0.001, overloaded)) > 0);
      continue;
    }
    r.run(10, overloaded);
    r.commit();
    assert.equal((await ticket!.final).reason, "order_closed");
    assert.deepEqual(r.run(60, overloaded), []);
  }
});

// Bug 4262. The order may lie at a validator that is cut off.
test("a cancel of an unseen order keeps its pace if nobody may have it", () => {
  const troubles = [
    (r: Rehearsal) => r.runWithBlocks(16, () => new Error("unreachable")),
    (r: Rehearsal) => (r.runWithBlocks(13, inDoubt), r.run(6, inDoubt)),
  ];
  for (const trouble of troubles) {
    const r = new Rehearsal();
    r.send({ kind: "cancel", order: r.send(order)[0]!.id });
    trouble(r);
    assert.notDeepEqual(r.runWithBlocks(3, receiving), []);
  }
});
