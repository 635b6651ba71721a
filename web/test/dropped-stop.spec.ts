import type { Client, Ticket } from "@halyard-exchange/client";
import { expect, test } from "@playwright/test";

/** The module listens to the page as it loads, and there is none here. */
async function loadActivity() {
  Object.assign(globalThis, { document: new EventTarget() });
  try {
    return await import("../src/data/activity");
  } finally {
    Reflect.deleteProperty(globalThis, "document");
  }
}

/** What the screen says of a stop that a block drops for that reason. */
async function shownFor(reason: string, replaces?: number) {
  const { follow } = await loadActivity();
  const client = { terms: { markets: [], rules: { minDeposit: 1n, equityPerOrder: 1n } } } as unknown as Client;
  const outcome = Promise.resolve({ status: "dropped", reason, filled: 0n, height: 9, inferred: false });
  const action = { kind: "place", market: 0, trigger: "stop", replaces };
  const ticket = { id: 2, action, receipt: Promise.resolve(), first: outcome, final: outcome } as unknown as Ticket;
  const entries = await follow(client, ["Stop loss"], "Sending", async () => [ticket]);
  await new Promise((resolve) => setTimeout(resolve)); // The final outcome is shown after the first.
  return entries[0]!.detail;
}

// A block runs a replacement's cancel first, and that stands whatever becomes of the new order.
test("a dropped replacement of a stop says that the old stop may have ended", async () => {
  expect(await shownFor("rate_limited", 1)).toContain("may have been cancelled");
  expect(await shownFor("too_many_orders", 1)).toContain("may have been cancelled");
  expect(await shownFor("order_closed", 1)).not.toContain("may have been cancelled");
  expect(await shownFor("rate_limited")).not.toContain("may have been cancelled");
});
