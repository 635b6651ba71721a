import assert from "node:assert/strict";
import { test } from "node:test";
import { fingerprintOf } from "../src/block.js";
import { type Action, type Header, type Outcome, parseGenesis } from "../src/index.js";
import { Tracker } from "../src/ticket.js";
import { vectors } from "./support.js";

const { rules } = parseGenesis(vectors("verdicts").networks.four.genesis);
const id = 1_000_000_000;
const envelopeOf = (nonce: number, action: Action) => ({ account: "", nonce, actions: [action], bytes: Uint8Array.of(nonce) });
const blockOf = (height: number, time: number, lost: boolean, ...outcomes: Outcome[]) => ({
  height,
  time,
  header: { height, time, reset: false } as Header,
  lost,
  outcomes,
});

test("silence does not refuse a deposit, which a liar can send as its own", async () => {
  const tracker = new Tracker(rules);
  const [entry] = tracker.issue(envelopeOf(id, { kind: "deposit", number: 7, to: "", amount: 1n, attestations: [] }));
  tracker.apply(blockOf(1, id + rules.nonceBehind + 1, false));
  await assert.rejects(entry!.final.promise, { code: "no_outcome" });
});

test("a block refuses a deposit only if it can never be credited", async () => {
  for (const reason of ["replayed", "bad_deposit", "bad_amount", "key_not_allowed", "rate_limited"]) {
    const tracker = new Tracker(rules);
    const envelope = envelopeOf(id, { kind: "deposit", number: 7, to: "", amount: 1n, attestations: [] });
    const [entry] = tracker.issue(envelope);
    const refused = { id, envelope: fingerprintOf(envelope.bytes), status: "refused", reason, filled: 0n };
    tracker.apply(blockOf(1, id, false, refused as Outcome));
    if (reason === "replayed" || reason === "bad_deposit") assert.equal((await entry!.final.promise).reason, reason);
    else await assert.rejects(entry!.final.promise, { code: "no_outcome" });
  }
});

test("a cancel is not refused because its own copy ended the order in a lost block", async () => {
  const tracker = new Tracker(rules);
  const cancel: Action = { kind: "cancel", order: 5 };
  const entries = tracker.issue(envelopeOf(id, cancel));
  tracker.apply(blockOf(1, id, true));
  const again = envelopeOf(id + 1, cancel);
  tracker.addCopies(entries, again);
  const tooLate = { id: id + 1, envelope: fingerprintOf(again.bytes), status: "refused", reason: "order_closed", filled: 0n };
  tracker.apply(blockOf(2, id, false, tooLate as Outcome));
  await assert.rejects(entries[0]!.final.promise, { code: "no_outcome" });
});

test("a reset does not refuse a cancel of everything whose old copy may have acted", async () => {
  const tracker = new Tracker(rules);
  const late = id + rules.nonceBehind + 1;
  const entries = tracker.issue(envelopeOf(id, { kind: "cancel_all" }));
  tracker.addCopies(entries, envelopeOf(late, { kind: "cancel_all" }));
  tracker.apply({ ...blockOf(1, late, false), header: { height: 1, time: late, reset: true } as Header });
  await assert.rejects(entries[0]!.final.promise, { code: "no_outcome" });
});

test("nor one that was signed once, which acts in silence if its account has gone past its rate", async () => {
  const tracker = new Tracker(rules);
  const [entry] = tracker.issue(envelopeOf(id, { kind: "cancel_all" }));
  tracker.apply(blockOf(1, id, false, { id: 5, envelope: "", status: "cancelled", reason: "", filled: 0n } as Outcome));
  tracker.apply({ ...blockOf(2, id + 1, false), header: { height: 2, time: id + 1, reset: true } as Header });
  await assert.rejects(entry!.final.promise, { code: "no_outcome" });
});
