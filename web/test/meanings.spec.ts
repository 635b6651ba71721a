// An order does what was typed, and the screen's words about it are true.

import { expect, type Page } from "@playwright/test";
import { type Devnet, draft, fact, fund, newest, place, rows, showTable, test } from "./devnet";

test.use({ bots: false });

const field = (page: Page, name: string) => page.getByRole("textbox", { name, exact: true }).last();

async function begin(page: Page, devnet: Devnet) {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 100000 bob");
  await expect(fact(page, "Index")).toHaveText("65,000.0");
  await expect(() => devnet.halyard("order sell 0.03 BTC --price 65000")).toPass(); // once the index is fresh
}

test("orders mean what they say", async ({ page, devnet }) => {
  await begin(page, devnet);
  const form = page.getByRole("form", { name: "Order" });
  const buy = form.getByRole("button", { name: "Buy BTC" });
  const dialog = page.getByRole("dialog");
  const confirm = dialog.locator("button.primary");
  const type = (name: string, text: string) => dialog.getByRole("textbox", { name }).fill(text);
  const entries = page.getByRole("list", { name: "Activity" }).getByRole("listitem");

  await test.step("a dollar sign is taken only where the size is in dollars", async () => {
    await field(page, "Size").fill("$650");
    await expect.soft(form).toContainText("This field counts BTC, and not dollars.");
    await expect.soft(buy).toBeDisabled();
    await form.getByRole("combobox", { name: "Unit" }).selectOption("USD");
    await field(page, "Size").fill("$650");
    await expect(fact(page, "Order value")).toHaveText("$650.00");
    await form.getByRole("combobox", { name: "Unit" }).selectOption("BTC");
  });

  await test.step("a price that is far too low is not blamed on the size", async () => {
    await draft(page, "Sell", "0.01", "64.5");
    await expect.soft(form).toContainText("Price: 64.5 is far below the index");
  });

  await test.step("each order of a scale meets what the earlier ones have left of the book", async () => {
    await page.getByRole("radio", { name: "Buy" }).check();
    await page.getByRole("radio", { name: "Scale" }).check();
    await field(page, "From").fill("68000");
    await field(page, "To").fill("58000");
    await field(page, "Size").fill("0.1");
    // 0.03 is taken at 65,000. Then 0.01 rests at 65,500, and 0.02 at each of 63,000, 60,500 and 58,000.
    await expect.soft(fact(page, "Expected price")).toHaveText("62,350.0");
    await expect.soft(fact(page, "Fee")).toHaveText("$1.11");
  });

  await test.step("a TWAP whose slices are too small is not sent", async () => {
    await page.getByRole("radio", { name: "TWAP" }).check();
    await field(page, "Size").fill("0.0007");
    await expect.soft(form).toContainText("Each of the 61 slices must be worth at least $1.00.");
    await expect.soft(buy).toBeDisabled();
  });

  await test.step("a shrunk order is not said to have filled its old size", async () => {
    await place(page, "Buy", "0.5", "64000");
    await showTable(page, "Open orders");
    await page.getByRole("button", { name: /^Edit buy/ }).click();
    await type("Size", "$0.02");
    await expect.soft(dialog).toContainText("This field counts BTC");
    await type("Size", "0.02");
    await confirm.click();
    await expect(dialog).toBeHidden();
    devnet.halyard("order sell 0.02 BTC --price 64000");
    await expect.soft(entries.filter({ hasText: /^Buy 0\.02000/ })).toContainText(/Shrunk, then filled\s*0\.02000 filled/);
    await expect(page.getByText("No open orders.")).toBeVisible();
  });

  await test.step("Edit moves an entry as far as its stop, and no further", async () => {
    await draft(page, "Buy", "0.1", "64500");
    await page.getByRole("checkbox", { name: "TP / SL" }).check();
    await field(page, "Stop loss").fill("64000");
    await buy.click();
    for (const [from, to] of [
      ["64,500", "64400"],
      ["64,400", "64300"],
    ]) {
      await page.getByRole("button", { name: `Edit buy 0.10000 BTC at ${from}` }).click();
      await type("Price", "63900");
      await expect.soft(dialog).toContainText("Stop loss must be below 63,900.0");
      await expect.soft(confirm).toBeDisabled();
      await type("Price", to!);
      await confirm.click();
      await expect(dialog).toBeHidden();
    }
    await page.getByRole("button", { name: "Cancel all" }).click();
    await expect(page.getByText("No open orders.")).toBeVisible();
  });

  await test.step("the stop of an entry that is cancelled part way says what it leaves unguarded", async () => {
    await draft(page, "Buy", "0.1", "64500");
    await field(page, "Stop loss").fill("63000");
    await buy.click();
    await expect(newest(page)).toContainText("Resting");
    devnet.halyard("order sell 0.04 BTC --price 64500");
    await expect(rows(page, "open orders").filter({ hasText: "0.04000" })).toBeVisible();
    await page.getByRole("button", { name: /^Cancel buy/ }).click();
    await expect
      .soft(entries.filter({ hasText: "at 63,000.0" }))
      .toContainText("0.04000 BTC had filled. That is now without this exit.");
  });

  await test.step("Reduce takes no dollars either", async () => {
    await showTable(page, "Positions");
    await page.getByRole("button", { name: "Reduce BTC" }).click();
    await type("Size", "$0.05");
    await expect.soft(dialog).toContainText("This field counts BTC");
  });
});
