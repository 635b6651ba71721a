import assert from "node:assert/strict";
import { test } from "node:test";
import { fingerprintOf } from "../src/block.js";
import { type Action, type Header, Key, type Order, type Outcome, parseGenesis, type Result, Signer } from "../src/index.js";
import { ticketOf, Tracker } from "../src/ticket.js";
import { vectors } from "./support.js";

const { rules } = parseGenesis(vectors("verdicts").networks.four.genesis);
const ID = 1_000_000_000;
const order: Order = { kind: "place", market: 0, side: "buy", price: 1n, size: 5n, expiry: 10 };
const transfer: Action = { kind: "transfer", to: "", amount: 1n };
const ours = { id: ID, reason: "", envelope: fingerprintOf(new Uint8Array()) };
const thief = "0123456789abcdef";
const tooOld = { time: ID + rules.nonceBehind + 10 };

interface Step extends Partial<Header> {
  outcomes?: Partial<Outcome>[];
  empty?: boolean;
  lost?: boolean;
}

/** Sends actions, shows the tracker some blocks, and describes each ticket's first and final result. */
async function after(actions: Action[], ...steps: Step[]): Promise<string[]> {
  const tracker = new Tracker(rules);
  const tickets = tracker.issue({ account: "", nonce: ID, actions, bytes: new Uint8Array() }).map(ticketOf);
  for (const { height = 1, time = ID, reset = false, outcomes = [], empty, lost = false } of steps) {
    const header = empty ? undefined : ({ height, time, reset } as Header);
    tracker.apply({ height, time, header, lost, outcomes: outcomes.map((o) => ({ ...ours, ...o }) as Outcome) });
  }
  tracker.abandon({ code: "waiting" });
  const describe = (result: Promise<Result>) =>
    result.then(
      (r) => [r.status, r.reason, r.inferred && "inferred"].filter(Boolean).join(" "),
      (error) => error.code,
    );
  return Promise.all(tickets.map(async (t) => `${await describe(t.first)}, ${await describe(t.final)}`));
}

const rests: Step = { outcomes: [{ status: "resting" }] };
const cancel: Action = { kind: "cancel", order: ID };

const scripts: [string, Action[], Step[], string[]][] = [
  ["an order rests, and then fills", [order], [rests, { outcomes: [{ status: "filled", envelope: "" }] }], ["resting, filled"]],
  [
    "an order that its first block drops is not called armed",
    [order],
    [{ outcomes: [{ status: "armed" }, { status: "dropped", reason: "no_liquidity", envelope: "" }] }],
    ["dropped no_liquidity, dropped no_liquidity"],
  ],
  [
    "an exit that its first block arms is not called waiting",
    [order],
    [{ outcomes: [{ status: "waiting" }, { status: "armed", envelope: "" }] }],
    ["armed, waiting"],
  ],
  [
    "another key's order under the same ID is not ours",
    [order],
    [{ outcomes: [{ status: "resting", envelope: thief }] }],
    ["dropped replayed inferred, dropped replayed inferred"],
  ],
  [
    "nor does another key's action stand for a revocation or a cancel",
    [{ kind: "revoke_key", key: "" }, { kind: "cancel_all" }],
    [{ outcomes: [ID, ID + 1].map((id) => ({ id, status: "done", envelope: thief })) }],
    ["waiting, waiting", "no_outcome, no_outcome"],
  ],
  [
    "a cancel has its order's outcome",
    [order, cancel],
    [rests, { outcomes: [{ status: "cancelled" }] }],
    ["resting, cancelled", "cancelled, cancelled"],
  ],
  [
    "a cancel ends with its order",
    [order, cancel],
    [{ outcomes: [{ status: "filled" }] }],
    ["filled, filled", "refused order_closed inferred, refused order_closed inferred"],
  ],
  [
    "a cancel that comes too late is refused",
    [order, cancel],
    [{ outcomes: [{ status: "filled" }, { id: ID + 1, status: "refused", reason: "order_closed" }] }],
    ["filled, filled", "refused order_closed, refused order_closed"],
  ],
  ["an order may fill at its expiry height", [order], [{ height: 10 }], ["waiting, waiting"]],
  ["and not after it", [order], [{ height: 11, empty: true }], ["expired inferred, expired inferred"]],
  ["a resting order's expiry waits for a statement", [order], [rests, { height: 11, empty: true }], ["resting, waiting"]],
  ["an expiry may be a time", [{ ...order, expiry: 2 ** 50 }], [rests, { time: 2 ** 50 + 1 }], ["resting, expired inferred"]],
  ["a resting order is never too old", [order], [rests, tooOld], ["resting, waiting"]],
  ["an empty block's time proves nothing", [transfer], [{ ...tooOld, empty: true }], ["waiting, waiting"]],
  ["an action grows too old", [transfer], [tooOld], ["refused nonce_too_old inferred, refused nonce_too_old inferred"]],
  [
    "but a cancel may always act",
    [cancel, { kind: "cancel_after", deadline: 0 }],
    [tooOld],
    ["no_outcome, no_outcome", "no_outcome, no_outcome"],
  ],
  ["a reset drops a resting order", [order], [rests, { reset: true }], ["resting, dropped book_reset inferred"]],
  ["and spares one signed well after it", [order], [{ reset: true, time: ID - rules.nonceAhead - 1 }], ["waiting, waiting"]],
  ["nothing is inferred across a lost block", [order], [{ lost: true }, { height: 11 }], ["no_outcome, no_outcome"]],
];

for (const [name, actions, steps, expected] of scripts) {
  test(name, async () => assert.deepEqual(await after(actions, ...steps), expected));
}

test("a cancel or replacement finds its order by the bigint that a query gave", async () => {
  const fromQuery = BigInt(ID) as unknown as number; // as plain JavaScript allows
  const actions: Action[] = [
    { kind: "cancel", order: fromQuery },
    { ...order, replaces: fromQuery },
  ];
  const { actions: signed } = new Signer("test", Key.generate()).sign(actions);
  const cancelled: Step = { outcomes: [{ id: ID, status: "cancelled", envelope: "" }] };
  const [, ...results] = await after([order, ...signed], rests, cancelled);
  assert.deepEqual(results, ["cancelled, cancelled", "dropped order_closed inferred, dropped order_closed inferred"]);
});
