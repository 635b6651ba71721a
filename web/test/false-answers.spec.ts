// The validators that the page asks give false or short answers.

import { create } from "@bufbuild/protobuf";
import { api } from "@halyard-exchange/client";
import { expect, type Locator } from "@playwright/test";
import { draft, fund, newest, place, test } from "./devnet";
import { falsify } from "./falsify";

test.use({ bots: false });

test.afterEach(({ page }) => page.unrouteAll({ behavior: "ignoreErrors" }));

test("a liar chooses neither the limit of a market order nor its size", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  devnet.halyard("keys new liar");
  devnet.halyard("faucet 50000 liar");
  await expect(() => devnet.halyard("order sell 0.1 BTC --price 70000 --key liar")).toPass(); // once the index is fresh
  await expect(() => expect(devnet.halyard("markets BTC --json")).toMatch(/"index_?price": *"65000"/i)).toPass();
  await falsify(page, /GetMarkets/, api.GetMarketsResponseSchema, ({ markets }) => (markets[0]!.indexPrice = "32500"));
  await fund(page, devnet.url());

  await test.step("its own far offer is the best in the book", async () => {
    await expect(page.locator(".asks .line").first()).toBeAttached();
    await place(page, "Buy", "0.01");
    await expect(newest(page)).toContainText(/Dropped.*Too little on the book within its price/);
  });
  await test.step("it halves the index", async () => {
    await page.getByRole("combobox", { name: "Unit" }).selectOption("USD");
    await place(page, "Buy", "650");
    await expect(newest(page)).toContainText("Buy 0.01000 BTC");
    await expect(page.getByRole("list", { name: "Activity" }).getByRole("listitem")).toHaveCount(2);
  });
});

test("the market's trades and candles say when every validator's history has a gap", async ({ page, devnet }) => {
  const addGap = ({ coverage }: { coverage?: api.Coverage }) => coverage!.gaps.push(create(api.GapSchema, { cause: "missed" }));
  await falsify(page, /ListTrades/, api.ListTradesResponseSchema, addGap);
  await falsify(page, /ListCandles/, api.ListCandlesResponseSchema, addGap);
  await page.goto(devnet.url());
  await expect(page.getByText("Some trades may be missing from these candles.")).toBeVisible();
  await page.getByRole("radio", { name: "Trades" }).check();
  await expect(page.getByText("Some trades may be missing.")).toBeVisible();
  await expect(page.getByText("No trades yet.")).toBeHidden();
});

test("a liar that withholds the index cannot have a market order signed by an old one", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  await draft(page, "Buy", "0.01");
  await expect(page.getByRole("button", { name: "Buy BTC" })).toBeEnabled();
  await page.route(/GetIndex/, (route) => route.abort());
  await expect(page.getByText("No recent block proves an index price")).toBeVisible();
  await expect(page.getByRole("button", { name: "Buy BTC" })).toBeDisabled();

  await draft(page, "Buy", "0.01", "64000");
  await expect(page.getByRole("button", { name: "Buy BTC" })).toBeEnabled();
});

/** Presses a button as if 20 s had gone by with nothing redrawn, as they do in a hidden tab or on a machine that sleeps. */
async function pressAfterAbsence(button: Locator) {
  const press = (element: HTMLButtonElement) => {
    if (element.disabled) return false;
    const { now } = Date;
    Date.now = () => now() + 20_000;
    element.click();
    Date.now = now;
    return true;
  };
  await expect.poll(() => button.evaluate(press)).toBe(true);
}

test("a trader who comes back to the page cannot sign by the index from before", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.halyard("keys new maker");
  devnet.halyard("faucet 10000 maker");
  await expect(() => devnet.halyard("order sell 0.1 BTC --price 65000 --key maker")).toPass(); // once the index is fresh
  await place(page, "Buy", "0.01", "65000");
  await expect(newest(page)).toContainText("Filled");
  const unsent = page.getByRole("list", { name: "Activity" }).getByRole("listitem").filter({ hasText: "No recent block" });

  await draft(page, "Buy", "0.01");
  await pressAfterAbsence(page.getByRole("button", { name: "Buy BTC" }));
  await expect(unsent).toHaveCount(1);

  await pressAfterAbsence(page.getByRole("button", { name: "Close BTC at market" }));
  await expect(unsent).toHaveCount(2);

  await page.getByRole("button", { name: "Reduce BTC" }).click();
  await pressAfterAbsence(page.getByRole("dialog").getByRole("button", { name: "Close at market" }));
  await expect(page.getByRole("dialog")).toContainText("Not sent. No recent block");
});
