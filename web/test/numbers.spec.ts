import { readFileSync } from "node:fs";
import { formatMicros, type Market, parseMicros } from "@halyard-exchange/client";
import { expect, type Locator } from "@playwright/test";
import { attempt, dollars, readPrice, sizeInCoins, writeDollars } from "../src/parts/typed";
import { dialogButton, fund, place, rows, sharing, showTable } from "./devnet";

const test = sharing();

type Kind = "amount" | "price" | "size";

interface Row {
  text: string;
  as: (Kind | "share")[];
  value?: string;
  readings?: [string, string];
}

const TABLE = JSON.parse(readFileSync(new URL("../../client/testdata/numbers.json", import.meta.url), "utf8")) as Row[];
const rowsOf = (kind: Kind) => TABLE.filter((row) => row.as.includes(kind));

test("the screen reads numbers as the command does", () => {
  const market = { parsePrice: parseMicros, parseSize: parseMicros } as Market; // both steps are a millionth
  const readers: Record<Kind, (text: string) => bigint> = {
    amount: dollars,
    price: (text) => readPrice(market, "Price", text),
    size: (text) => sizeInCoins(market, text),
  };
  for (const [kind, read] of Object.entries(readers)) {
    for (const { text, value, readings = [] } of rowsOf(kind as Kind)) {
      expect(attempt(() => formatMicros(read(text))).value, `${text} as ${kind}`).toBe(value);
      for (const reading of readings) expect(read(reading)).toBeGreaterThan(0n);
    }
  }
  expect(dollars(writeDollars(1_234_000n))).toBe(1_234_000n);
});

test("every field refuses a number that can be read in two ways, and gives both", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  devnet.newAccount("counterpart", 10_000);
  await expect(() => devnet.halyard("order sell 0.01 BTC --price 65000 --key counterpart")).toPass(); // once the index is fresh
  await fund(page, devnet.url());
  await place(page, "Buy", "0.01", "65000");
  await place(page, "Buy", "0.01", "61000");
  const [form, dialog] = [page.getByRole("form", { name: "Order" }), page.getByRole("dialog")];
  const refuses = async (within: Locator, kind: Kind, fields: Record<string, string>) => {
    for (const [name, good] of Object.entries(fields)) {
      const field = within.getByRole("textbox", { name, exact: true });
      for (const { text, readings } of rowsOf(kind).filter((row) => row.readings)) {
        await field.fill(text);
        await expect(within).toContainText(`${name}: “${text}” can be read in two ways. Write ${readings!.join(" or ")}.`);
        await expect(within === form ? form.getByRole("button", { name: "Buy BTC" }) : dialogButton(page)).toBeDisabled();
      }
      await field.fill(good);
    }
  };
  const choose = (type: string) => form.getByRole("radio", { name: type }).check();

  await refuses(form, "size", { Size: "0.01" });
  await form.getByRole("combobox", { name: "Unit" }).selectOption("USD");
  await refuses(form, "amount", { Size: "500" });
  await form.getByRole("checkbox", { name: "TP / SL" }).check();
  await refuses(form, "price", { Price: "61000", "Take profit": "", "Stop loss": "" });
  await choose("Stop");
  await refuses(form, "price", { Trigger: "66000", Limit: "" });
  await choose("Scale");
  await refuses(form, "price", { From: "61000", To: "60000" });

  await page.getByRole("button", { name: /^Set the exits of BTC/ }).click();
  await refuses(dialog, "price", { "Take profit": "", "Stop loss": "" });
  await page.keyboard.press("Escape");
  await page.getByRole("button", { name: "Reduce BTC" }).click();
  await dialog.getByRole("radio", { name: "Limit" }).check();
  await refuses(dialog, "size", { Size: "0.01" });
  await refuses(dialog, "price", { Price: "65000" });
  await page.keyboard.press("Escape");
  await showTable(page, "Open orders");
  await rows(page, "open orders").getByRole("button", { name: "Edit" }).click();
  await refuses(dialog, "price", { Price: "61000" });
  await refuses(dialog, "size", { Size: "0.01" });
  await page.keyboard.press("Escape");
  await page.getByRole("link", { name: "Portfolio" }).click();
  for (const name of ["Deposit", "Withdraw", "Transfer"]) {
    await page.getByRole("button", { name, exact: true }).click();
    await refuses(dialog, "amount", { Amount: "" });
    await page.keyboard.press("Escape");
  }
  devnet.halyard("cancel --all --key counterpart");
  await page.getByRole("link", { name: "Trade", exact: true }).click();
  await showTable(page, "Open orders");
  await rows(page, "open orders").getByRole("button", { name: "Cancel" }).click();
  await expect(page.getByText("No open orders")).toBeVisible();
});
