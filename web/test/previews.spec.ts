// What the screen says of an order before it is sent is what the order then does.

import { Key } from "@halyard-exchange/client";
import { expect, type Page } from "@playwright/test";
import { actAs, browserKey, dialogButton, draft, fact, fund, newest, place, rows, showTable, test } from "./devnet";

test.use({ bots: false });

const field = (page: Page, name: string) => page.getByRole("textbox", { name, exact: true }).last();

test("the order form tells the truth", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  const bob = devnet.newAccount("bob", 10_000);
  await expect(() => devnet.halyard("order sell 0.01 BTC --price 65000 --key bob")).toPass(); // once the index is fresh
  await place(page, "Buy", "0.01", "65000");
  await expect(rows(page, "positions")).toContainText(["Long 0.01000"]);
  const [form, dialog] = [page.getByRole("form", { name: "Order" }), page.getByRole("dialog")];
  const choose = (name: string) => form.getByRole("radio", { name }).check();
  const sell = form.getByRole("button", { name: "Sell BTC" });

  await test.step("a scale is questioned by its worst price", async () => {
    await choose("Sell");
    await choose("Scale");
    await field(page, "From").fill("66000");
    await field(page, "Size").fill("0.005");
    await expect(form).toContainText("Give both prices");
    await field(page, "To").fill("6700");
    await sell.click();
    await expect(dialog).toContainText("as little as 6,700.0");
    await dialog.getByRole("button", { name: "Change it" }).click();
  });

  await test.step("a click in the book leaves a stop a stop, and a limit beyond its trigger is warned of", async () => {
    devnet.halyard("order buy 0.01 BTC --price 60000 --key bob");
    await choose("Stop");
    await page.locator(".bids .line").first().click();
    await expect(field(page, "Trigger")).toHaveValue("60000");
    await field(page, "Limit").fill("590000");
    await expect(form).toContainText("The limit is above the trigger");
    await expect(fact(page, "Expected price")).toHaveText("590,000.0");
  });

  await test.step("an order that only reduces shows no gain for exits, which it would lose", async () => {
    await draft(page, "Sell", "0.005", "65000");
    await form.getByRole("checkbox", { name: "TP / SL" }).check();
    await field(page, "Take profit").fill("60000");
    await expect(form).toContainText("opens no short, so its exits would be dropped");
    await expect(form).not.toContainText("At that price");
    await form.getByRole("checkbox", { name: "TP / SL" }).uncheck();
  });

  await test.step("a mistake is blamed on its own field", async () => {
    await field(page, "Price").fill("9000000000000");
    await field(page, "Size").fill("1");
    await expect(form).toContainText("Price: An order may be worth at most");
    await field(page, "Price").fill("65000");
    await form.getByRole("combobox", { name: "Unit" }).selectOption("USD");
    await field(page, "Size").fill("1");
    await expect(form).toContainText("In whole lots that is $0.65, and an order must be worth $1.00. Give 1.3 or more.");
    await form.getByRole("combobox", { name: "Unit" }).selectOption("BTC");
  });

  await test.step("a reduce-only order is signed for the size that rests, and says what it does to others", async () => {
    await form.getByRole("checkbox", { name: "Reduce only" }).check();
    await draft(page, "Sell", "0.05", "67000");
    await expect(form).toContainText("Only 0.01000 BTC can rest");
    await sell.click();
    await expect(newest(page)).toContainText(/Sell 0\.01000 BTC at 67,000\.0\s*Resting/);
    await field(page, "Size").fill("0.004");
    await expect(form).toContainText("already cover the position");
    await field(page, "Price").fill("66000");
    await expect(form).toContainText("This takes 0.00400 BTC off your other reduce-only sells");
    await sell.click();
    await showTable(page, "Open orders");
    await page.getByRole("button", { name: "Edit sell 0.00400" }).click();
    await dialog.getByRole("textbox", { name: "Size" }).fill("0.05");
    await expect(dialog).toContainText("Only 0.01000 BTC can rest");
    await expect(dialogButton(page)).toBeDisabled();
    await dialog.getByRole("textbox", { name: "Size" }).fill("0.01");
    await expect(dialog).toContainText("This takes 0.00600 BTC off");
    await page.keyboard.press("Escape");
    await form.getByRole("checkbox", { name: "Reduce only" }).uncheck();
  });

  await test.step("the fee includes a builder's", async () => {
    await draft(page, "Buy", "0.5", "64000");
    await expect(fact(page, "Fee")).toHaveText("$3.20");
    const key = await browserKey(page);
    await actAs(devnet, key, [{ kind: "approve_builder", builder: bob, rate: 500, key: key.address }]);
    await expect(fact(page, "Fee")).toHaveText("$19.20");
  });

  await test.step("a key that is added again is changed only after a tick", async () => {
    await page.getByRole("link", { name: "Portfolio" }).click();
    const bot = Key.generate().address;
    await actAs(devnet, await browserKey(page), [{ kind: "grant_key", key: bot, until: Number.MAX_SAFE_INTEGER }]);
    await page.getByRole("button", { name: "Add a key" }).click();
    await field(page, "Address").fill(bot);
    await expect(dialog).toContainText("Expires: Never.");
    await expect(dialogButton(page)).toBeDisabled();
    await dialog.getByRole("checkbox", { name: "Change its expiry" }).check();
    await expect(dialogButton(page)).toBeEnabled();
    await page.keyboard.press("Escape");
  });

  await test.step("a transfer's Max follows the index while a position is open", async () => {
    await page.getByRole("button", { name: "Transfer", exact: true }).click();
    await field(page, "To").fill(bob);
    await dialog.getByRole("button", { name: "Max" }).click();
    const before = await fact(page, "Available to transfer").innerText();
    await devnet.pinIndex("BTC", "64800");
    await expect(fact(page, "Available to transfer")).not.toHaveText(before);
    await expect(fact(page, "You send")).toContainText("$9,");
    await expect(dialogButton(page)).toBeEnabled();
  });
});
