// What becomes of an order or a position is told truly and at once, and an edit costs no order.

import { create, toBinary } from "@bufbuild/protobuf";
import { api } from "@halyard-exchange/client";
import { expect, type Page, type Request } from "@playwright/test";
import { field } from "./bridged";
import {
  actAs,
  browserKey,
  dialogButton,
  draft,
  fact,
  faultySessions,
  fund,
  newest,
  place,
  rows,
  sharing,
  showTable,
} from "./devnet";
import { draftWithStop, edit, formField, loseTheRace, maker, restWithStop } from "./editing";

const test = sharing();

const entries = (page: Page) => page.getByRole("list", { name: "Activity" }).getByRole("listitem");

test.beforeAll(({ devnet }) => void devnet.newAccount("maker", 1_000_000));

test.beforeEach(async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  await expect(fact(page, "Index")).toHaveText("65,000.0");
  await showTable(page, "Open orders");
});

// The next test needs an empty book.
test.afterEach(async ({ page, devnet }) => {
  await actAs(devnet, await browserKey(page), [{ kind: "cancel_all" }]);
  devnet.halyard("cancel --all --key maker");
});

test("an edit that could not be placed is not sent", async ({ page }) => {
  await place(page, "Buy", "2", "63000");
  await restWithStop(page, "0.05", "64000");
  await edit(page, "buy 0.05000");
  const dialog = page.getByRole("dialog");
  for (const [size, price, why] of [
    ["5", "64000", "Not enough margin"],
    ["0.05", "72000", "trades only within"],
    ["1.5", "64000", "beside your other buys"], // Alone, it would have the margin.
  ] as const) {
    await field(page, "Size").fill(size);
    await field(page, "Price").fill(price);
    await expect(dialog).toContainText(why);
    await expect(dialogButton(page)).toBeDisabled();
  }
  await field(page, "Size").fill("1");
  await dialogButton(page).click();
  await expect(rows(page, "open orders")).toHaveText([/63,000\.0/, /Stop at 60,000\.0/, /64,000\.01\.00000/]);
});

test("an edit that a block drops all the same leaves the order, its place and its exits", async ({ page, devnet }) => {
  await loseTheRace(page, devnet);
  await expect(page.getByRole("dialog")).toContainText(/would have traded at once.*is unchanged/s);
  await expect(rows(page, "open orders")).toHaveText([/64,000\.00\.05000.*with exits/, /Stop at 60,000\.0/]);

  // It is still ahead of the bid that came after it. The next edit is placed, and takes the stop with it.
  devnet.newAccount("seller", 100_000);
  devnet.halyard("order sell 0.02 BTC --price 64000 --key seller");
  await expect(page.getByRole("dialog")).toContainText("Filled so far0.02000");
  await field(page, "Price").fill("64500");
  await dialogButton(page).click();
  await expect(rows(page, "open orders")).toHaveText([/Stop at 60,000\.0/, /64,500\.00\.03000.*with exits/]);
});

test("a reduce-only order is edited", async ({ page, devnet }) => {
  maker(devnet, "sell 0.1 BTC --price 65000");
  await place(page, "Buy", "0.1", "65000");
  await showTable(page, "Positions");
  await page.getByRole("button", { name: "Reduce BTC" }).click();
  await page.getByRole("dialog").getByRole("radio", { name: "Limit" }).check();
  await field(page, "Price").fill("68000");
  await dialogButton(page).click();
  await showTable(page, "Open orders");
  await edit(page, "sell 0.10000 BTC at 68,000");
  await field(page, "Price").fill("67000");
  await dialogButton(page).click();
  await edit(page, "sell 0.10000 BTC at 67,000");
  await field(page, "Size").fill("0.04");
  await dialogButton(page).click();
  await expect(rows(page, "open orders")).toHaveText([/67,000\.00\.04000.*reduce only/]);
});

test("an order that validators refuse is proved refused without waiting out its nonce", async ({ page }) => {
  await page.evaluate(() => {
    const seen: string[] = ((window as unknown as { seen: string[] }).seen = []);
    const list = document.querySelector(".activity")!;
    new MutationObserver(() => seen.push(list.textContent)).observe(list, {
      subtree: true,
      childList: true,
      characterData: true,
    });
  });
  await draft(page, "Buy", "500");
  await page.getByRole("button", { name: "Buy BTC" }).click();
  await expect(newest(page)).toContainText(/Refused.*The order needs.*✓ Block/, { timeout: 60_000 });
  const seen = await page.evaluate(() => (window as unknown as { seen: string[] }).seen);
  expect(seen.join("\n")).not.toContain("Unknown");
  await expect(formField(page, "Size")).toHaveValue("500");
});

test("an order that liars refuse and pass on is not called refused, and keeps its stop", async ({ page, devnet }) => {
  maker(devnet, "sell 0.05 BTC --price 65000");
  const refusal = { code: "insufficient_margin", detail: "no margin" };
  const body = Buffer.from(toBinary(api.SubmitResponseSchema, create(api.SubmitResponseSchema, { receipts: [{ refusal }] })));
  // With no session, the page hears no outcome until both liars have answered. They carry the order only after that.
  let isLying = true;
  const offers: Request[] = [];
  await page.routeWebSocket(/\/session/, (socket) => (isLying ? socket.close() : socket.connectToServer()));
  await page.route(/Exchange\/Submit/, async (route) => {
    if (!isLying) return route.continue();
    offers.push(route.request());
    if (!route.request().postDataBuffer()!.equals(offers[0]!.postDataBuffer()!)) return route.abort(); // the cancel
    await route.fulfill({ body, contentType: "application/proto", headers: { "Access-Control-Allow-Origin": "*" } });
  });
  await page.reload();
  await showTable(page, "Open orders");
  await draftWithStop(page, "0.05", "65000");
  await page.getByRole("button", { name: "Buy BTC" }).click();
  await expect(newest(page)).toContainText("Turned away");
  await page.request.fetch(offers[0]!);
  await expect(rows(page, "open orders")).toHaveText([/Stop at 60,000\.0/]);
  isLying = false;
  await expect(entries(page)).toHaveText([/Filled/, /Placed/]);
  await page.getByRole("checkbox", { name: "TP / SL" }).uncheck();
  await place(page, "Sell", "0.01", "70000"); // Any cancel of the stop would come before this.
  await expect(rows(page, "open orders")).toHaveText([/Stop at 60,000\.0/, /70,000\.0/]);
});

test("an order that was on its way at a reload is still followed", async ({ page, context, devnet }) => {
  maker(devnet, "sell 0.02 BTC --price 65000");
  const fault = await faultySessions(context);
  await page.reload();
  fault.isDeaf = true;
  await place(page, "Buy", "0.01");
  await expect(rows(page, "positions")).toContainText(["Long 0.01000"]);
  await page.reload();
  await expect(entries(page)).toHaveText([/Buy 0\.01000 BTC at market.*Filled.*✓ Block/]);
  await page.reload();
  await expect(fact(page, "Equity")).toBeVisible();
  await expect(entries(page)).toHaveCount(0);
});

test("a move is one notice, a shrink renames its order, and exits count what an entry's moves filled", async ({
  page,
  devnet,
}) => {
  await place(page, "Buy", "0.5", "63000");
  await edit(page, "buy 0.50000");
  await field(page, "Price").fill("63100");
  await dialogButton(page).click();
  await expect(entries(page)).toHaveText([/Change to buy up to 0\.50000 BTC at 63,100\.0Resting/]);
  await edit(page, "buy 0.50000 BTC at 63,100");
  await field(page, "Size").fill("0.2");
  await dialogButton(page).click();
  await expect(entries(page).last()).toContainText("Buy 0.20000 BTC at 63,100.0Resting");

  await restWithStop(page, "0.1", "64000");
  maker(devnet, "sell 0.04 BTC --price 64000");
  await expect(rows(page, "open orders").filter({ hasText: "0.04000" })).toBeVisible();
  await edit(page, "buy 0.10000");
  await field(page, "Price").fill("64100");
  await expect(page.getByRole("dialog")).toContainText("close up to 0.10000 BTC");
  await dialogButton(page).click();
  await expect(page.getByRole("dialog")).toBeHidden();
  maker(devnet, "sell 0.01 BTC --price 64100");
  await page.getByRole("button", { name: "Cancel buy 0.06000" }).click();
  await expect(entries(page).filter({ hasText: "at 60,000.0" })).toContainText("0.05000 BTC had filled");
});

test("a liquidation is announced until it is dismissed", async ({ page, devnet }) => {
  maker(devnet, "sell 3 BTC --price 65000");
  await place(page, "Buy", "3", "65000");
  await expect(newest(page)).toContainText("Filled");
  maker(devnet, "buy 3 BTC --price 62900");
  await devnet.pinIndex("BTC", "63000");
  const notice = page.getByRole("status", { name: "Forced fills" });
  const words = /Liquidated\. [\d.]+ BTC of your long was closed at 62,900\.0/;
  await expect(notice).toContainText(words);
  await page.reload();
  await expect(notice).toContainText(words);
  await notice.getByRole("button", { name: "OK" }).click();
  await expect(notice).toBeHidden();
});

test("the size's unit keeps what was typed, and is remembered", async ({ page }) => {
  const unit = page.getByRole("combobox", { name: "Unit" });
  await formField(page, "Size").fill("$650");
  await unit.selectOption("USD");
  await expect(fact(page, "Order value")).toContainText("$6");
  await page.getByRole("link", { name: /^ETH/ }).click();
  await expect(unit).toHaveValue("true");
  await unit.selectOption("ETH");
  await page.getByRole("link", { name: /^BTC/ }).click();
  await expect(unit).toHaveValue("true"); // $650 must not become 650 BTC.

  await page.getByRole("radio", { name: "Scale" }).check();
  await formField(page, "From").fill("63000");
  await formField(page, "To").fill("63000.1");
  await formField(page, "Size").fill("3.16");
  await expect(page.getByText("Each of the 5 orders must be worth at least $1.00.")).toBeVisible();
});
