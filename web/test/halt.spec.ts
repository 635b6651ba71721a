// A trader who comes to the screen while the chain is halted.

import { expect } from "@playwright/test";
import { field } from "./bridged";
import { dialogButton, faultySessions, fund, newest, place, rows, showTable, test } from "./devnet";
import { TestWallet } from "./wallet";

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

test("in a halt, a wallet is not said to be asked before it is, and the warning against a reload stays", async ({
  page,
  devnet,
}) => {
  const friend = devnet.newAccount("friend", 100);
  const wallet = await TestWallet.install(page);
  await page.goto(devnet.url());
  await page.getByRole("button", { name: "Connect wallet" }).click();
  for (const name of ["Test wallet", "Get test money", "Approve trading key"])
    await page.getByRole("dialog").getByRole("button", { name, exact: true }).click();
  await expect(page.getByRole("dialog")).toBeHidden();
  await page.getByRole("button", { name: "Transfer", exact: true }).click();
  await field(page, "Amount").fill("20");
  await field(page, "To").fill(friend);
  await expect(dialogButton(page)).toBeEnabled();
  const signatures = wallet.signed.length;
  const warning = page.getByText("Do not reload.");
  try {
    devnet.signal(0, "SIGSTOP");
    await expect(warning).toBeVisible();
    devnet.signal(1, "SIGSTOP");
    const shown = await warning.elementHandle();
    await expect(page.getByRole("alert")).toBeVisible();
    await dialogButton(page).click();
    await expect(dialogButton(page)).toHaveText("Waiting for a block…");
    expect(wallet.signed).toHaveLength(signatures);
    await expect(page.getByRole("alert")).toContainText(/No new block for (1[5-9]|[2-9]\d) s|Disconnected/);
    expect(await shown!.evaluate((element) => element.isConnected)).toBe(true);
  } finally {
    for (const v of [0, 1]) devnet.signal(v, "SIGCONT");
  }
  await expect(warning).toBeHidden();
});

test("an order whose validator dies before it answers rests once, and the page says so", async ({ page, context, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  devnet.newAccount("bob", 1000);
  await expect(() => devnet.halyard("order buy 0.001 BTC --price 60000 --key bob")).toPass(); // once the index is fresh
  const fault = await faultySessions(context);
  await fund(page, devnet.url());
  await place(page, "Buy", "0.01", "63000");
  await expect(newest(page)).toContainText("Resting");
  fault.isDeaf = true;
  await place(page, "Buy", "0.01", "64000");
  await expect.poll(() => devnet.halyard("book BTC --via 1")).toContain("64000");
  devnet.signal(0, "SIGKILL");
  fault.isDeaf = false;
  await expect(newest(page)).toContainText(/at 64,000\.0\s*Resting/);
  await showTable(page, "Open orders");
  await expect(rows(page, "open orders")).toContainText([/63,000/, /64,000/]);
  await expect(rows(page, "open orders")).toHaveCount(2);
});
