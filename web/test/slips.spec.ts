// Slips of the hand that would cost money.

import { Key } from "@halyard-exchange/client";
import { expect, type Locator, type Page } from "@playwright/test";
import { type Devnet, draft, fact, fund, newest, place, rows, showTable, test } from "./devnet";

test.use({ bots: false });

const field = (page: Page, name: string) => page.getByRole("textbox", { name, exact: true }).last();
const primary = (page: Page) => page.getByRole("dialog").locator("button.primary");

/** Runs steps while no block can commit. */
async function inHalt(devnet: Devnet, steps: () => Promise<void>) {
  for (const v of [2, 3]) devnet.signal(v, "SIGSTOP");
  try {
    await steps();
  } finally {
    for (const v of [2, 3]) devnet.signal(v, "SIGCONT");
  }
}

test("slips in orders", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await expect(() => devnet.halyard("order sell 0.1 BTC --price 65000 --key bob")).toPass(); // once the index is fresh
  const dialog = page.getByRole("dialog");
  const buy = page.getByRole("button", { name: "Buy BTC" });

  await test.step("a leverage that is chosen before Isolated has committed leaves it isolated", async () => {
    await inHalt(devnet, async () => {
      await page.getByRole("combobox", { name: "Margin mode" }).selectOption("Isolated");
      await page.getByRole("combobox", { name: "Leverage" }).selectOption("2");
    });
    await expect(page.getByRole("combobox", { name: "Leverage" })).toHaveValue("2");
    await expect(page.getByRole("combobox", { name: "Margin mode" })).toHaveValue("true");
  });

  await test.step("a limit at ten times the price is sent only after a question", async () => {
    await expect(page.getByText("cancel-only")).toHaveCount(0);
    await place(page, "Buy", "0.01", "650000");
    await expect(dialog).toContainText("as much as 650,000.0");
    await dialog.getByRole("button", { name: "Change it" }).click();
    await field(page, "Size").fill("0.002");
    await buy.click();
    await dialog.getByRole("button", { name: "Send it anyway" }).click();
    await expect(rows(page, "positions")).toContainText(["Long 0.00200"]);
  });

  await test.step("a position is closed at a tenth of the price only after a tick", async () => {
    await rows(page, "positions")
      .getByRole("button", { name: /^Reduce/ })
      .click();
    await dialog.getByRole("radio", { name: "Limit" }).check();
    await dialog.getByRole("textbox", { name: "Price" }).fill("6500");
    await expect(primary(page)).toBeDisabled();
    await dialog.getByRole("checkbox", { name: "far worse than the index" }).check();
    await expect(primary(page)).toBeEnabled();
    await dialog.getByRole("button", { name: "Dismiss" }).click();
  });

  await test.step("a double click does not reach the row that slides under the pointer", async () => {
    for (const price of ["64000", "63000", "62000"]) await place(page, "Buy", "0.001", price);
    await showTable(page, "Open orders");
    await expect(rows(page, "open orders")).toHaveCount(3);
    // Both clicks are dated now, however long this machine takes to remove the first row.
    const clicks = await page.evaluateHandle(() => [1, 1].map((detail) => new MouseEvent("click", { bubbles: true, detail })));
    const cancels = rows(page, "open orders").getByRole("button", { name: "Cancel" });
    await cancels.first().evaluate((button, [click]) => button.dispatchEvent(click!), clicks);
    await expect(rows(page, "open orders")).toHaveCount(2);
    await cancels.first().evaluate((button, [, click]) => button.dispatchEvent(click!), clicks);
    await cancels.last().click();
    await expect(newest(page)).toContainText(/62,000.*Cancelled|Cancelled.*62,000/s);
    await expect(rows(page, "open orders")).toHaveText([/63,000/]);
  });

  await test.step("the stop of a position that was bought twice moves whole, and 0 does not cancel it", async () => {
    await page.getByRole("checkbox", { name: "TP / SL" }).check();
    for (const stop of ["60000", "60500"]) {
      await draft(page, "Buy", "0.01", "65000");
      await field(page, "Stop loss").fill(stop);
      await buy.click();
    }
    await showTable(page, "Positions");
    const exits = page.getByRole("button", { name: /^Set the exits of BTC/ });
    await expect(exits).toContainText("+1");
    await exits.click();
    await dialog.getByRole("textbox", { name: "Stop loss" }).fill("0");
    await expect(dialog).toContainText("Stop loss cannot be 0.");
    await expect(primary(page)).toBeDisabled();
    await dialog.getByRole("textbox", { name: "Stop loss" }).fill("58000");
    await primary(page).click();
    await expect(exits).toHaveText("– / 58,000.0");
    await expect(dialog).toBeHidden();
  });

  await test.step("a stop's limit of 0 is not a stop at market", async () => {
    await page.getByRole("radio", { name: "Stop" }).check();
    await field(page, "Trigger").fill("66000");
    await field(page, "Limit").fill("0");
    await field(page, "Size").fill("0.01");
    await expect(page.getByText("Limit cannot be 0.")).toBeVisible();
    await expect(buy).toBeDisabled();
  });

  await test.step("a reduce-only stop beyond the liquidation price is not blamed on margin", async () => {
    await page.getByRole("radio", { name: "Sell" }).check();
    await page.getByRole("checkbox", { name: "Reduce only" }).check();
    await field(page, "Trigger").fill("10000");
    await field(page, "Limit").fill("");
    await expect(page.getByText("Liquidation would come before this trigger.")).toBeVisible();
  });

  await test.step("Margin and Reduce, opened again, show what is on its way and send no more", async () => {
    const margin = page.getByRole("button", { name: /^Adjust the margin of BTC/ });
    const reduce = page.getByRole("button", { name: "Reduce BTC" });
    const before = Number((await margin.innerText()).replace(/[$,]/g, ""));
    const sendAndReopen = async (opener: Locator, what: string) => {
      await primary(page).click();
      await dialog.getByRole("button", { name: "Dismiss" }).click();
      await opener.click();
      await expect(dialog).toContainText(`Still on its way: ${what}`);
      await expect(primary(page)).toBeDisabled();
      await dialog.getByRole("button", { name: "Dismiss" }).click();
    };
    await margin.click();
    await field(page, "Amount").fill("100");
    await inHalt(devnet, async () => {
      await sendAndReopen(margin, "Add $100.00 of BTC margin");
      await reduce.click();
      await dialog.getByRole("radio", { name: "Limit" }).check();
      await field(page, "Size").fill("0.001");
      await sendAndReopen(reduce, "Close 0.00100 BTC");
    });
    await expect(margin).toHaveText(`$${(before + 100).toFixed(2)}`);
  });

  await test.step("the most margin that can be removed is still taken after the index has fallen", async () => {
    await page.getByRole("button", { name: /^Adjust the margin of BTC/ }).click();
    await dialog.getByRole("radio", { name: "Remove" }).check();
    await dialog.getByRole("button", { name: "Max" }).click();
    const before = await fact(page, "Available to remove").innerText();
    await devnet.pinIndex("BTC", "64900");
    await expect(fact(page, "Available to remove")).not.toHaveText(before);
    await expect(primary(page)).toBeEnabled();
  });
});

test("slips in payments", async ({ page, devnet }) => {
  await fund(page, devnet.url());
  await page.getByRole("link", { name: "Portfolio" }).click();
  const dialog = page.getByRole("dialog");
  const open = (name: string) => page.getByRole("button", { name, exact: true }).click();
  const tradingKey = Key.generate().address;
  await open("Add a key");
  await field(page, "Address").fill(tradingKey);
  await primary(page).click();
  await expect(rows(page, "trading keys")).toHaveCount(1);
  const slips = {
    "0x5aAeb6054F3E94C9b9A09f33669435E7Ef1BeAed": "do not fit its checksum",
    [`0x${"0".repeat(40)}`]: "the zero address",
    "0x123": "is not an address",
  };

  for (const [name, label, refused] of [
    ["Withdraw", "Pay to", slips],
    ["Transfer", "To", { ...slips, [tradingKey]: "trading keys" }],
  ] as const) {
    await open(name);
    await field(page, "Amount").fill("100");
    for (const [text, why] of Object.entries(refused)) {
      await field(page, label).fill(text);
      await expect(dialog).toContainText(why);
      await expect(primary(page)).toBeDisabled();
    }
    await page.keyboard.press("Escape");
  }

  await open("Transfer");
  await field(page, "Amount").fill("100");
  await field(page, "To").fill("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed");
  await expect(dialog).toContainText("There is no account at this address yet.");
  await expect(primary(page)).toBeDisabled();
  await dialog.getByRole("checkbox", { name: "I have checked" }).check();
  await inHalt(devnet, async () => {
    await primary(page).click();
    await dialog.getByRole("button", { name: "Dismiss" }).click();
    await open("Transfer");
    await expect(dialog).toContainText("Still on its way: Transfer $100.00");
    await expect(primary(page)).toBeDisabled();
  });
  await expect(dialog).toBeHidden();
  await expect(fact(page, "Equity").first()).toHaveText("$9,900.00");
});
