// A trader who comes to the screen while the chain is halted.

import { expect } from "@playwright/test";
import { fund, newest, place, showTable, test } from "./devnet";

test.use({ bots: false });

test("a page that is loaded in a halt can cancel, though only one validator is left", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  await expect(async () => {
    await place(page, "Buy", "0.01", "64000");
    await expect(newest(page)).toContainText("Resting");
  }).toPass(); // once the index is fresh

  for (const v of [1, 2, 3]) devnet.signal(v, "SIGSTOP");
  try {
    await expect(() => expect(devnet.halyard("status --via 0 --json")).toMatch(/"voting": *false/)).toPass();
    await page.getByRole("button", { name: "Withdraw", exact: true }).click();
    await expect(page.getByRole("dialog")).toContainText("No blocks are coming.");
    await page.reload();
    // The banner comes with the page, and does not wait for a block's proof.
    await expect(page.getByRole("banner")).toBeVisible();
    expect(await page.getByRole("alert").allInnerTexts()).toEqual([expect.stringContaining("No new block")]);
    // The page cannot tell a halt from a lost connection, so it must not promise that nothing fills.
    await expect(page.getByRole("alert")).toContainText("orders can still fill");
    await showTable(page, "Open orders");
    await expect(page.getByText("Cannot load open orders.")).toBeVisible({ timeout: 30_000 });
    await page.getByRole("button", { name: "Cancel all orders" }).click();
    await expect(newest(page)).toContainText("Cancel all orders");
    await page.waitForRequest(/Exchange\/Submit/, { timeout: 30_000 });
  } finally {
    for (const v of [1, 2, 3]) devnet.signal(v, "SIGCONT");
  }
  await expect(page.getByText("No open orders.")).toBeVisible({ timeout: 30_000 });
});
