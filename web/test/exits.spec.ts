import { expect } from "@playwright/test";
import { actAs, browserKey, fund, newest, place, rows, showTable, test } from "./devnet";

test.use({ bots: false });

test("an account's page shows the exits that another client has placed", async ({ page, devnet, complaints }) => {
  for (const name of ["alice", "bob"]) {
    devnet.halyard(`keys new ${name}`);
    devnet.halyard(`faucet 10000 ${name}`);
  }
  devnet.halyard("order sell 0.01 BTC --price 65000 --key bob");
  devnet.halyard("order buy 0.01 BTC --price 65000");
  devnet.halyard("order sell all BTC --stop 61000");
  devnet.halyard("order buy 0.02 BTC --price 60000 --with-take-profit 70000");

  await page.goto(`${devnet.url()}/#/account/${devnet.halyard("keys show").trim()}`);
  await showTable(page, "Open orders");
  await expect(rows(page, "open orders")).toContainText([
    /Sell.*All.*Stop at 61,000.*exit of the position/,
    /Buy.*0\.02000.*with exits/,
    /Sell.*0\.02000.*Take profit at 70,000.*once its entry fills/,
  ]);
  expect(complaints).toEqual([]);
});

test("a position shows its stop behind a hundred older orders", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await expect(() => devnet.halyard("order sell 0.01 BTC --price 65000 --key bob")).toPass(); // once the index is fresh
  await place(page, "Buy", "0.01", "65000");
  await expect(newest(page)).toContainText("Filled");

  await page.getByRole("radio", { name: "Scale" }).check();
  await page.getByRole("textbox", { name: "From" }).fill("64000");
  await page.getByRole("textbox", { name: /^To/ }).fill("63000");
  await page.getByRole("textbox", { name: "Split into" }).fill("20");
  for (const count of [20, 40, 60, 80, 100]) {
    await page.getByRole("textbox", { name: "Size" }).fill("0.02");
    await page.getByRole("button", { name: "Buy BTC" }).click();
    await expect(page.getByRole("radio", { name: `Open orders (${count}` })).toBeAttached();
  }

  const exits = page.getByRole("button", { name: /^Set the exits of BTC/ });
  await exits.click();
  await page.getByRole("dialog").getByRole("textbox", { name: "Stop loss" }).fill("61000");
  await page.getByRole("button", { name: "Save the exits" }).click();
  await expect(page.getByRole("radio", { name: "Open orders (100+)" })).toBeAttached();
  await expect(exits).toHaveText("– / 61,000.0");
});

test("a save that failed in part can be finished, and doubles no exit", async ({ page, context, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await expect(() => devnet.halyard("order sell 0.01 BTC --price 65000 --key bob")).toPass(); // once the index is fresh
  await place(page, "Buy", "0.01", "65000");
  const exits = page.getByRole("button", { name: /^Set the exits of BTC/ });
  const dialog = page.getByRole("dialog");
  const save = dialog.getByRole("button", { name: "Save the exits" });
  await exits.click();
  await dialog.getByRole("textbox", { name: "Stop loss" }).fill("61000");
  await save.click();
  await expect(exits).toHaveText("– / 61,000.0");
  await expect(dialog).toBeHidden();

  // Another tab cancels the stop while the dialog is open, so the stop's replacement is dropped.
  await exits.click();
  await dialog.getByRole("textbox", { name: "Stop loss" }).fill("62000");
  await dialog.getByRole("textbox", { name: "Take profit" }).fill("70000");
  const other = await context.newPage();
  await other.goto(devnet.url());
  await showTable(other, "Open orders");
  await rows(other, "open orders").getByRole("button", { name: "Cancel" }).click();
  await expect(newest(other)).toContainText("Cancelled");
  await other.close();
  await save.click();
  await expect(dialog).toContainText("Dropped.");

  await save.click();
  await expect(exits).toHaveText("70,000.0 / 62,000.0");
  await expect(dialog).toBeHidden();
});

test("a new stop leaves a partial take-profit as it is, until its own box is ticked", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.newAccount("bob", 10_000);
  await expect(() => devnet.halyard("order sell 0.015 BTC --price 65000 --key bob")).toPass(); // once the index is fresh
  await place(page, "Buy", "0.015", "65000");
  const exits = page.getByRole("button", { name: /^Set the exits of BTC/ });
  await expect(exits).toBeVisible();
  const trigger = { kind: "take_profit", price: 700_000n } as const;
  await actAs(devnet, await browserKey(page), [
    { kind: "place", market: 0, side: "sell", size: 500n, price: 695_000n, reduceOnly: true, trigger },
  ]);
  const dialog = page.getByRole("dialog");
  const save = async (takeProfit: RegExp) => {
    await dialog.getByRole("button", { name: "Save the exits" }).click();
    await expect(dialog).toBeHidden();
    await showTable(page, "Open orders");
    await expect(rows(page, "open orders").filter({ hasText: "Stop at 61,000" })).toHaveCount(1);
    await expect(rows(page, "open orders").filter({ hasText: "Take profit" })).toHaveText(takeProfit);
    await showTable(page, "Positions");
  };
  await exits.click();
  await dialog.getByRole("textbox", { name: "Stop loss" }).fill("61000");
  await save(/69,500\.0.*0\.00500/);
  await exits.click();
  await dialog.getByRole("checkbox", { name: "Take profit is for only 0.00500 BTC" }).check();
  await save(/All/);
});
