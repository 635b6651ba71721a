import assert from "node:assert/strict";
import { test } from "node:test";
import { type Fill, type Header, type Order, type Outcome, parseGenesis } from "../src/index.js";
import { Tracker } from "../src/ticket.js";
import { vectors } from "./support.js";

test("a reset does not pass off a partial fill as none", async () => {
  const tracker = new Tracker(parseGenesis(vectors("verdicts").networks.four.genesis).rules);
  const id = 1_000_000_000;
  const order: Order = { kind: "place", market: 0, side: "buy", price: 1n, size: 10n, expiry: 100 };
  const [entry] = tracker.issue({ account: "own", nonce: id, actions: [order], bytes: new Uint8Array() });
  const own = { account: "own", order: id };
  const other = { account: "other", order: id };
  const show = (height: number, outcomes: object[], fills: object[], reset = false) =>
    tracker.apply(
      { height, time: id, header: { height, time: id, reset } as Header, lost: false, outcomes: outcomes as Outcome[] },
      fills as Fill[],
    );
  const rests = { id, status: "resting", filled: 1n, envelope: entry!.fingerprint };
  show(
    1,
    [rests],
    [
      { size: 1n, maker: other, taker: own },
      { size: 2n, maker: own, taker: other },
    ],
  );
  show(2, [], [{ size: 4n, maker: own, taker: other }]);
  show(3, [], [], true);
  const { reason, filled, mayHaveFilledMore } = await entry!.final.promise;
  assert.deepEqual([reason, filled, mayHaveFilledMore], ["book_reset", 7n, true]);
});
