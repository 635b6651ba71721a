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
export function verified(j) {
  for (const { account, id, at, status, text, said } of j.record.verifications) {
    const signed = j.actions.get(`${account}:${id}`);
    const where = () => `withdrawal ${id} of block ${signed.done}, at ${j.when(at)}: ${text}${said}`;
    if (!j.check(233, status === 0, "a true receipt is refused", where)) continue;
    const { height, amount, destination } = JSON.parse(text);
    const isTrue = signed.done.includes(Number(height)) && micros(amount) === signed.amount && destination === signed.destination;
    j.check(233, isTrue, "a receipt says something else than was signed", where);
  }
}
