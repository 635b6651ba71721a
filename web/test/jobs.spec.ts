// The jobs around trading: reading the book, editing orders, and going through the histories.

import { readFileSync } from "node:fs";
import { toBinary } from "@bufbuild/protobuf";
import { type Action, api, fetchGenesis } from "@halyard-exchange/client";
import { expect, type Page } from "@playwright/test";
import { actAs, browserKey, draft, fact, fund, newest, place, rows, showTable, test, withClient } from "./devnet";

test.use({ bots: false, timezoneId: "UTC" });

const USD = 1_000_000n;
const field = (page: Page, name: string) => page.getByRole("textbox", { name, exact: true }).last();
const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const times = <T>(count: number, make: (i: number) => T) => Array.from({ length: count }, (_, i) => make(i));

/** The lines of the table's export. */
async function exported(page: Page): Promise<string[]> {
  const [download] = await Promise.all([page.waitForEvent("download"), button(page, "Export CSV").click()]);
  return readFileSync(await download.path(), "utf8")
    .trim()
    .split("\r\n");
}

async function search(page: Page, text: string) {
  await page.getByRole("search").getByRole("textbox").fill(text);
  await page.keyboard.press("Enter");
}

/** How far a table reaches past its box. */
const cutOff = (page: Page, name: string) =>
  page.getByRole("table", { name }).evaluate(({ parentElement: box }) => box!.scrollWidth - box!.clientWidth);

test("the book, the form and the open orders", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await page.setViewportSize({ width: 1366, height: 650 });
  await fund(page, `${devnet.url()}/#/trade/btc`);
  const btc = (await fetchGenesis(devnet.url())).markets[0]!;
  const dialog = page.getByRole("dialog");
  const form = page.getByRole("form", { name: "Order" });
  const buy = button(page, "Buy BTC");
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await expect(() => devnet.halyard("order sell 0.1 BTC --price 65100 --key bob")).toPass(); // once the index is fresh

  await test.step("each side of the book scrolls to its end, and marks one's own orders", async () => {
    const ladder = (side: "buy" | "sell", first: number, gap: number) =>
      times(45, (i): Action => ({ kind: "place", market: 0, side, size: 100n, price: btc.parsePrice(`${first + i * gap}`) }));
    const key = await browserKey(page);
    await actAs(devnet, key, [...ladder("buy", 64000, -50), ...ladder("sell", 66000, 50)]);
    await expect(page.locator(".line.own")).toHaveCount(79); // forty rows a side, and one of them is Bob's
    for (const [side, wheel, last] of [
      [".bids", 5000, "61,800.0"],
      [".asks", -5000, "68,200.0"],
    ] as const) {
      await page.locator(side).hover();
      await expect(async () => {
        await page.mouse.wheel(0, wheel);
        await expect(page.locator(side).getByText(last)).toBeInViewport({ timeout: 300 });
      }).toPass({ intervals: [0] });
    }
    await expect(page.locator(".line.own")).toHaveCount(90);
    await expect(page.locator(".asks .line:not(.own)")).toHaveText([/^65,100/]);
    await expect(page.locator(".bids .line").first()).toHaveAttribute("title", "Yours: 0.00100 BTC");
    await actAs(devnet, key, [{ kind: "cancel_all" }]);
    await expect(page.locator(".line.own")).toHaveCount(0);
  });

  await test.step("figures are read as people type them, or the message names the cause", async () => {
    await draft(page, "Buy", "0,1", "64000");
    for (const [price, value] of Object.entries({
      "64,500.0": "$6,450.00",
      "64.400,0": "$6,440.00",
      "$64 300": "$6,430.00",
      "64'200": "$6,420.00",
      "64100,0": "$6,410.00",
    })) {
      await field(page, "Price").fill(price);
      await expect(fact(page, "Order value")).toHaveText(value);
    }
    const refuses = async (name: string, mistakes: Record<string, string>) => {
      for (const [text, why] of Object.entries(mistakes)) {
        await field(page, name).fill(text);
        await expect(form).toContainText(why);
        await expect(buy).toBeDisabled();
      }
    };
    await refuses("Price", {
      "64,500": "Price: “64,500” can be read in two ways",
      "6,45,0": "is not a number",
      "-1": "negative",
    });
    await field(page, "Price").fill("64000");
    await refuses("Size", {
      "0": "Size must be more than 0.",
      "0.00001": "must be worth at least $1.00",
      "9,000,000": "at most 5,000,000.00000 BTC",
    });
    await page.getByRole("combobox", { name: "Unit" }).selectOption("USD");
    await refuses("Size", { "0.5": "one lot, which is worth $0.64" });
    await page.getByRole("combobox", { name: "Unit" }).selectOption("BTC");
  });

  await test.step("in a short window a failed order says so in view, and comes back to the form", async () => {
    await draft(page, "Buy", "0.01", "65100");
    await page.getByRole("combobox", { name: "Time in force" }).selectOption("Post-only");
    await page.getByRole("checkbox", { name: "TP / SL" }).check(); // now the form is taller than its panel
    await expect(page.getByText("cancel-only")).toHaveCount(0);
    await buy.click();
    await expect(newest(page)).toContainText("would have traded at once");
    await expect(newest(page)).toBeInViewport({ ratio: 0.9 });
    await expect(field(page, "Size")).toHaveValue("0.01");
    await page.getByRole("checkbox", { name: "TP / SL" }).uncheck();
  });

  await test.step("a post-only scale warns of the orders that cross", async () => {
    await page.getByRole("radio", { name: "Scale" }).check();
    await field(page, "From").fill("65200");
    await field(page, "To").fill("64000");
    await expect(form).toContainText("1 of these 5 post-only orders would trade at once");
  });

  await test.step("an order is edited, less what has filled, and keeps its terms", async () => {
    await place(page, "Buy", "0.03", "64000");
    await showTable(page, "Open orders");
    await page.getByRole("button", { name: "Edit buy 0.03000 BTC" }).click();
    devnet.halyard("order sell 0.01 BTC --price 64000 --key bob");
    await expect(fact(page, "Filled so far")).toHaveText("0.01000 BTC");
    await field(page, "Size").fill("0.01");
    await expect(dialog).toContainText("more than the 0.01000 that has filled");
    await field(page, "Size").fill("0.05");
    await field(page, "Price").fill("65100");
    await expect(dialog).toContainText("this price would trade at once");
    await expect(button(page, "Change the order")).toBeDisabled();
    await field(page, "Price").fill("64500");
    await button(page, "Change the order").click();
    await expect(dialog).toBeHidden();
    await expect(rows(page, "open orders")).toHaveText([/Buy64,500\.00\.040000\.00000Post-only/]);
    await expect(page.locator(".line.own")).toHaveText([/^64,500/]);
  });

  await test.step("a smaller size keeps the order, and a move takes off a fill that the page has not seen", async () => {
    const edit = rows(page, "open orders").getByRole("button", { name: "Edit" });
    await edit.click();
    await field(page, "Size").fill("0.03");
    await expect(dialog).toContainText("keeps its place in the queue");
    await button(page, "Change the order").click();
    await expect(dialog).toBeHidden();
    await expect(rows(page, "open orders")).toHaveText([/Buy64,500\.00\.030000\.00000/]);

    await edit.click();
    await field(page, "Price").fill("64400");
    await expect(button(page, "Change the order")).toBeEnabled();
    // From here the page is told of the order only what it knows already. The height is one that no check finds old.
    const account = (await browserKey(page)).address;
    const known = await withClient(devnet, undefined, (client) => client.query.getOpenOrders({ account }));
    const body = Buffer.from(toBinary(api.GetOpenOrdersResponseSchema, { ...known, height: 1n << 40n }));
    const headers = { "content-type": "application/proto", "access-control-allow-origin": "*" };
    await page.route(/GetOpenOrders/, (route) => route.fulfill({ headers, body }));
    devnet.halyard("order sell 0.01 BTC --price 64500 --key bob");
    await expect(fact(page, "Left to fill")).toContainText("0.03000");
    await button(page, "Change the order").click();
    await expect(dialog).toBeHidden();
    await page.unroute(/GetOpenOrders/);
    await expect(rows(page, "open orders")).toHaveText([/Buy64,400\.00\.020000\.00000/]);
  });

  await test.step("orders, fills and funding are exported", async () => {
    await showTable(page, "Order history");
    await button(page, "Older").click();
    await expect(rows(page, "past orders")).toHaveCount(43);
    expect(await exported(page)).toHaveLength(1 + 93);
    await page.getByRole("radio", { name: "Funding", exact: true }).check();
    expect((await exported(page))[0]).toBe("time,block,market,position,index_price,rate,amount");
    await showTable(page, "Fills");
    expect((await exported(page)).slice(2)).toEqual([
      expect.stringMatching(/Z,\d+,0,trade,BTC,buy,maker,64000,0\.01,.*,'\d{16},$/),
    ]);
  });

  await test.step("a phone keeps the form, closes its toasts and shows whole tables", async () => {
    await page.setViewportSize({ width: 360, height: 740 });
    await draft(page, "Buy", "0.002", "65100");
    await page.getByRole("link", { name: "Chart", exact: true }).click();
    await expect(form).toBeHidden();
    await page.getByRole("link", { name: "Trade", exact: true }).click();
    await expect(field(page, "Size")).toHaveValue("0.002");
    // A toast leaves by an animation, which must not pass for the button's work.
    await page.evaluate(() => document.styleSheets[0]!.insertRule(".toasts li { animation: none !important }"));
    await buy.click();
    await expect(newest(page)).toContainText("Dropped");
    await page.evaluate(() => scrollTo(0, 0));
    const toasts = (await page.locator(".toasts").boundingBox())!;
    expect(toasts.y + toasts.height).toBeLessThanOrEqual((await form.boundingBox())!.y + 1);
    await button(page, "Hide these notices").click();
    await expect(newest(page)).toHaveCount(0);

    await showTable(page, "Fills");
    await expect(rows(page, "fills")).toHaveCount(2);
    await rows(page, "fills").getByRole("link").first().click();
    await fact(page, "Block").getByRole("link").click();
    expect(await cutOff(page, "fills")).toBe(0);
  });

  await test.step("a search says what does not exist", async () => {
    await search(page, `${page.url().split("/").at(-1)}.7`);
    await expect(page.getByText(/There is no such fill\. Block \d+ has 1,/)).toBeVisible();
    await search(page, "99999999.0");
    await expect(page.getByText("There is no such fill. The newest block is")).toBeVisible();
    await search(page, "0");
    await expect(page.getByRole("search").getByRole("textbox")).toHaveJSProperty("validity.valid", false);
    await page.getByRole("link", { name: "Network" }).click();
    expect(await cutOff(page, "blocks")).toBe(0);
  });
});

test("payments and their history", async ({ page, devnet }) => {
  await fund(page, devnet.url());
  await page.getByRole("link", { name: "Portfolio" }).click();
  const dialog = page.getByRole("dialog");
  const key = await browserKey(page);
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  const bob = devnet.halyard("keys show bob").trim();

  await test.step("a deposit's amount is read like any other", async () => {
    await button(page, "Deposit").click();
    await field(page, "Amount").fill("1,000");
    await expect(dialog).toContainText("Amount: “1,000” can be read in two ways");
    await field(page, "Amount").fill("1,000.009");
    await button(page, "Get test money").click();
    await expect(dialog).toBeHidden();
  });

  await test.step("a withdrawal names its limits, and shows no more than is available", async () => {
    await button(page, "Withdraw").click();
    await expect(fact(page, "Available to withdraw")).toHaveText("$11,000.00");
    await field(page, "Amount").fill("0");
    await expect(dialog).toContainText("Amount must be more than 0.");
    await field(page, "Amount").fill("12,5");
    await field(page, "Pay to").fill("x".repeat(300));
    await expect(dialog).toContainText("Pay to: It may be 128 bytes long, and is 300.");
    await field(page, "Pay to").fill('=1+1,"é";@A1');
    await dialog.getByRole("button", { name: "Withdraw" }).click();
    await expect(fact(page, "Amount")).toHaveText("$12.50");
    await page.keyboard.press("Escape");
  });

  await test.step("its receipt is found behind 55 transfers: by page, by kind and by number", async () => {
    await actAs(
      devnet,
      key,
      times(55, () => ({ kind: "transfer", to: bob, amount: USD })),
    );
    await showTable(page, "Transfers");
    await expect(rows(page, "transfers")).toHaveText(times(50, () => /^Transfer.* 20\d\d \d\d:\d\d:\d\d UTC/));
    await button(page, "Older").click();
    await expect(rows(page, "transfers")).toHaveCount(8);
    await expect(button(page, "Older")).toBeDisabled();
    await page.getByRole("checkbox", { name: "Only withdrawals" }).check();
    await expect(rows(page, "withdrawals")).toHaveCount(1);
    await button(page, "Receipt 1").click();
    await expect(fact(page, "Amount")).toHaveText("$12.50");
    await page.keyboard.press("Escape");
    await search(page, "receipt 1");
    await expect(fact(page, "Pay to")).toHaveText('=1+1,"é";@A1');
    await page.goBack();
  });

  await test.step("the export has every page, adds up to the balance, and keeps text as text", async () => {
    await showTable(page, "Transfers");
    const [heading, ...lines] = await exported(page);
    expect(heading).toBe("time,block,kind,amount,other_account,destination,receipt");
    expect(lines).toHaveLength(58);
    expect(lines[55]).toMatch(/,withdrawal,-12\.5,,"'=1\+1,""é"";'@A1",1$/);
    expect(lines.reduce((sum, line) => sum + Number(line.split(",")[3]), 0)).toBeCloseTo(10_932.509, 6);

    await page.getByLabel("First day").fill(lines.at(-1)!.slice(0, 10));
    await page.getByLabel("Last day").fill(lines[0]!.slice(0, 10));
    expect(await exported(page)).toHaveLength(1 + 58);
    await page.getByLabel("First day").fill("2020-01-01");
    await page.getByLabel("Last day").fill("2020-12-31");
    await expect(page.getByText("No transfers here.")).toBeVisible();
    expect(await exported(page)).toHaveLength(1);

    await page.route(/ListTransfers/, (route) => route.abort());
    await button(page, "Export CSV").click();
    await expect(page.getByText("Nothing was exported.")).toBeVisible();
  });
});
