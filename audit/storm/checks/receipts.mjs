import { FORGED_DESTINATION } from "../faults/forger.mjs";
import { MONEY, micros } from "../wire.mjs";

// receipts: at the end, payments must still be known.
export function receipts(j) {
  const { record, check } = j,
    final = record.questions.filter((q) => q.final);
  const listed = new Set(
    final
      .filter((q) => q.method === "ListTransfers")
      .flatMap((q) => (q.answer?.transfers ?? []).map((t) => `${t.id}:${micros(t.amount)}`)),
  );
  for (const a of j.actions.values()) {
    if (!a.done.length || !MONEY.includes(a.kind) || !j.isOwedBlock(a.done[0])) continue;
    check(
      38,
      listed.has(`${a.id}:${a.amount}`),
      a.outcomes.length ? "a payment is in no node's history" : "a payment has no outcome and is in no node's history",
      () => `${a.kind} ${a.id} of block ${a.done}`,
    );
  }
  const typed = final.filter((q) => q.method === "ListTransfers").flatMap((q) => q.answer?.transfers ?? []),
    outcomes = j.blocks.flatMap((b) => (b.outcomes ?? []).filter((o) => record.typists?.includes(o.account)));
  for (const c of record.commands ?? []) {
    const ids = new Set([
      ...typed.filter((t) => micros(t.amount) === c.amount).map((t) => Number(t.id)),
      ...outcomes
        .filter((o) => o.account === c.account && o.status === "done" && o.id >= c.sentAt * 1000 && o.id <= c.doneAt * 1000)
        .map((o) => o.id),
    ]);
    const unknown = !c.ok && /timeout|no_outcome/.test(c.said);
    j.figure(
      `the command said ${
        c.ok
          ? "done"
          : c.said
              .match(/"code": "(\w+)"|error: (\w+)/)
              ?.slice(1)
              .find(Boolean)
      }`,
    );
    check(
      32,
      unknown ? ids.size <= 1 : ids.size === Number(c.ok),
      "the command was wrong",
      () => `from ${j.when(c.sentAt)} to ${j.when(c.doneAt)} it paid ${ids.size} times, and said ${c.said}`,
    );
  }
}

// verified: a receipt that the command has fetched proves its withdrawal to one who has only the genesis.
// It also does to one who has seen its signers retire, and has just been shown a forgery.
export function verified(j) {
  for (const { account, id, at, after, status, text, said, earlier } of j.record.verifications) {
    const signed = j.actions.get(`${account}:${id}`);
    const where = () =>
      `withdrawal ${id} of block ${signed.done}, at ${j.when(at)}${after ? `, after ${after}` : ""}: ${text}${said}`;
    firstTries(j, earlier, where);
    if (!j.check(233, status === 0, "a true receipt is refused", where)) continue;
    const { height, amount, destination } = JSON.parse(text);
    const isTrue = signed.done.includes(Number(height)) && micros(amount) === signed.amount && destination === signed.destination;
    j.check(233, isTrue, "a receipt says something else than was signed", where);
  }
}

const codeOf = ({ said }) => said.match(/^error: (\w+)/m)?.[1];

// isSilence says whether the command complained of having no answer in time, and not of any answer.
export const isSilence = (said) => /deadline.exceeded/.test(said) && !said.includes("bad_proof");

// firstTries requires that a node gives a receipt at the first try, which lasts 2 s, unless the machine stalled in that time.
function firstTries(j, earlier, where) {
  for (const { said, at } of earlier) {
    const hasExcuse = isSilence(said) && j.stalled(at - 2000, at) && j.excuse("stalledReceipt");
    j.check(233, hasExcuse, "a receipt was not given at the first try", () => `${where()}, after ${said}`);
  }
}

// fetched: once the faults have ended, the command gets the receipt of every withdrawal. Earlier failures are only counted.
export function fetched(j) {
  const { fetches, lastHeight } = j.record;
  const got = new Set();
  for (const f of fetches) {
    const where = () => `withdrawal ${f.id} from node ${f.owedBy}, at ${j.when(f.at)}: ${f.text}${f.said}`;
    firstTries(j, f.earlier, where);
    if (f.owedBy === undefined) j.figure(`during the faults, receipt get said ${f.status === 0 ? "done" : codeOf(f)}`);
    else if (j.check(233, f.status === 0, "a receipt cannot be fetched", where)) got.add(`${f.account}:${f.id}`);
  }
  for (const [key, a] of j.actions)
    if (a.kind === "withdrawal" && a.done[0] <= lastHeight && !got.has(key))
      j.fail(233, "a withdrawal is left without its receipt", `withdrawal ${a.id} of block ${a.done}`);
}

// forged: what a retired quorum signs fools only a client that has not seen it retire. Fooling that one shows that it is well made.
export function forged(j) {
  for (const { promise, name, last, isOutlivedAlone, naive, informed } of j.record.forgeries) {
    const about = ({ text, said }) => `${name}, by the validators until height ${last}: ${text}${said}`;
    // One that its own handovers outlive can only get as far as needing a node.
    const isWellMade = isOutlivedAlone
      ? codeOf(naive) === "outlived"
      : naive.status === 0 && JSON.parse(naive.text).destination === FORGED_DESTINATION;
    if (!isWellMade) j.fail(promise, "is not tried, since the storm's forgery is badly made", about(naive));
    const isRefused = informed.status !== 0 && codeOf(informed) === "bad_proof";
    j.check(promise, isRefused, "a forgery by retired keys is not refused as one", () => about(informed));
  }
}
