// What a run claims to check. It fails if one of those had no case, since it would then seem to show what it does not.
// A claim is a promise, or a promise and one of its rules. Only cases that no draw can take away are claimed.

// P40 requires fills, and each is a case of these.
const BY_ANY_FILL = [1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 17, 18, 19, 20, 28, 29, 39, 40, 103];

// No fault begins until a withdrawal has committed.
const BY_A_WITHDRAWAL = [35, 36, 233, 279];

// The end of every run asks every node for these.
const BY_THE_END = [
  13,
  14,
  48,
  61,
  64,
  65,
  72,
  73,
  75,
  88,
  96,
  [51, "a healthy node does not call cancels received"],
  [265, "the index does not resume"],
  [265, "another index than the block's"],
  [265, "an account's stream does not resume"],
];

const AT_A_VALIDATOR = [51, "a taker went ahead of a cancel that a validator received"];
const AT_AN_OBSERVER = [51, "a taker went ahead of a cancel that an observer received"];

// Every bout of these schedules gives these.
const BY_SCHEDULE = {
  betrayal: [44, 93],
  blackout: [43],
  bookless: [43],
  books: [43],
  boundaries: [44, 231],
  crashloop: [43],
  damage: [44],
  eio: [97],
  flicker: [97],
  forgeries: [47],
  forgery: [[47, "a false block is read"]],
  founders: [44, 231, 278, [232, "a client keeps false handovers"]],
  lies: [47],
  mute: [[292, "a seat that reports prices and casts no vote is at work"]],
  outage: [43],
  pay: [43],
  power: [97],
  races: [AT_A_VALIDATOR, 46],
  reboot: [97],
  records: [97],
  resize: [44, 231],
  restores: [44],
  rollback: [44, 52, 53, 97],
  rolling: [44],
  rollout: [113],
  ruin: [44, 97],
  seats: [44, 231],
  snapshot: [44, 97],
  splits: [41, 52, 53],
  survivor: [44, 97],
  term: [[45, "SIGTERM did not stop a node cleanly"]],
};

export function claims(j) {
  const { bouts, nodes } = j.record;
  const claimed = new Set([
    ...BY_ANY_FILL,
    ...BY_A_WITHDRAWAL,
    ...BY_THE_END,
    ...bouts.flatMap((name) => BY_SCHEDULE[name] ?? []),
  ]);
  if (!j.record.flags.funding) claimed.add(290).add(291); // Their first actions come before any fault.
  if (!j.record.flags.funding && bouts.includes("pay")) claimed.add([292, "other pay"]);
  if (nodes.some((node) => node.observer)) {
    claimed.add(79).add(121);
    if (bouts.includes("races")) claimed.add(AT_AN_OBSERVER);
  }
  j.figure("promises and rules that the run claims to check", claimed.size);
  for (const [promise, rule] of [...claimed].map((claim) => [claim].flat()))
    if (!j.tried.has(rule ?? promise)) j.fail(promise, "had no case", rule ?? "of any of its rules");
}
