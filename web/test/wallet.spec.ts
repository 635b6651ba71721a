// A person's way from a wallet to a withdrawal. There are no bots and the index is pinned, so every price is known.

import { expect, type Page, type Request } from "@playwright/test";
import { type Devnet, draft, fact, rows, showTable, test as base } from "./devnet";
import { watchStalls } from "./stalls";
import { TestWallet } from "./wallet";

const test = base.extend<{ refusalsPass: undefined }>({
  /** A validator may refuse a query only for being behind, within 10 s of a stall of the machine, and must come to answer it. */
  refusalsPass: [
    async ({ page, devnet }, use) => {
      const stalls = watchStalls(devnet.file("beat"));
      const refused: { at: number; request: Request; answer: Promise<string | undefined> }[] = [];
      page.on("response", (response) => {
        if (response.status() !== 503 || !response.url().endsWith("/info")) return;
        const answer = response.text().catch(() => undefined); // The page may have left.
        refused.push({ at: Date.now(), request: response.request(), answer });
      });
      await use(undefined);
      await stalls.stop();
      if (refused.length) console.log(`Queries that were refused: ${refused.length}`);
      for (const { at, request, answer } of refused) {
        expect(stalls.anyBetween(at - 10_000, at), `a stall before the refusal ${await answer}`).toBe(true);
        expect((await answer) ?? "catching_up").toContain("catching_up");
        await expect.poll(async () => (await page.request.fetch(request)).status()).toBe(200);
      }
    },
    { auto: true },
  ],
});

test.use({ bots: false });

const button = (page: Page, name: string) => page.getByRole("dialog").getByRole("button", { name, exact: true });
const field = (page: Page, name: string) => page.getByRole("dialog").getByRole("textbox", { name });
const overflow = (page: Page) => page.evaluate(() => document.documentElement.scrollWidth - innerWidth);

/**
 * Chromium itself logs each answer that the account does not exist, which is so until its deposit. It also logs a validator's
 * word that it is behind, which is right on a machine that stalls. portfolio.spec.ts checks that the page then asks another.
 */
const unexpected = (complaints: string[]) =>
  complaints.filter((line) => !/GetAccount .*status of 404|\/info .*status of 503/.test(line));

/** Holds BTC's index at $65,000, with an ask at that price and a bid at $63,000. */
async function openMarket(devnet: Devnet) {
  await devnet.pinIndex("BTC", "65000");
  devnet.halyard("keys new maker");
  devnet.halyard("faucet 100000 maker");
  devnet.halyard("order sell 1 BTC --price 65000");
  devnet.halyard("order buy 1 BTC --price 63000");
}

async function connectAndDeposit(page: Page, devnet: Devnet): Promise<TestWallet> {
  const wallet = await TestWallet.install(page);
  await page.goto(devnet.url());
  await expect(page.getByRole("button", { name: "Connect wallet" })).toBeInViewport();
  await page.getByRole("button", { name: "Connect wallet" }).click();
  await expect(page.getByText("Never use a Hyperliquid key")).toBeInViewport();
  await button(page, "Test wallet").click();
  await button(page, "Get test money").click();
  return wallet;
}

async function approve(page: Page) {
  await button(page, "Approve trading key").click();
  await expect(page.getByRole("dialog")).toBeHidden();
  await expect(fact(page, "Equity")).toHaveText("$10,000.00");
  await expect(fact(page, "Index")).toHaveText("65,000.0");
}

const SCREENS = {
  desktop: {},
  phone: { viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true },
};

for (const [name, screen] of Object.entries(SCREENS)) {
  test.describe(`on a ${name}`, () => {
    test.use(screen);

    test("a wallet connects, gets funds, opens a position with both exits, is stopped out, and withdraws", async ({
      page,
      devnet,
      complaints,
    }) => {
      await openMarket(devnet);
      const wallet = await connectAndDeposit(page, devnet);
      await approve(page);

      await test.step("a position opens with both exits", async () => {
        await page.getByRole("combobox", { name: "Unit" }).selectOption("USD");
        await draft(page, "Buy", "6500");
        await page.getByRole("checkbox", { name: "TP / SL" }).check();
        await page.getByRole("textbox", { name: "Take profit" }).fill("70000");
        await page.getByRole("textbox", { name: "Stop loss" }).fill("66000");
        await expect(page.getByText("Stop loss must be below 65,000.0")).toBeVisible();
        await page.getByRole("textbox", { name: "Stop loss" }).fill("64000");
        await page.getByRole("button", { name: "Buy BTC" }).click();
        await expect(rows(page, "positions")).toContainText([/Long 0\.10000.*70,000\.0 \/ 64,000\.0/]);
        expect(await overflow(page)).toBe(0);
      });

      await test.step("the stop fires, and its sibling ends", async () => {
        await devnet.pinIndex("BTC", "63500");
        await expect(page.getByText("No open positions.")).toBeVisible();
        const entries = page.getByRole("list", { name: "Activity" });
        await expect(entries).toContainText(/Stop loss on BTC at 64,000\.0Filled ✓ Block/);
        await expect(entries).toContainText(/Take profit on BTC at 70,000\.0EndedThe other exit filled\. ✓ Block/);
        await showTable(page, "Open orders");
        await expect(page.getByText("No open orders.")).toBeVisible();
        await showTable(page, "Fills");
        await expect(rows(page, "fills")).toContainText([/Sell63,000\.0.*−\$200\.00.*✓ Final/, /Buy65,000\.0.*✓ Final/]);
      });

      await test.step("a custodian accepts the receipt of a withdrawal", async () => {
        await page.getByRole("link", { name: "Portfolio" }).click();
        await expect(fact(page, "Profit")).toHaveText("−$204.48"); // with two fees of 0.035%
        await page.getByRole("button", { name: "Withdraw" }).click();
        await field(page, "Amount").fill("2500");
        await button(page, "Withdraw").click();
        await expect(fact(page, "Verified")).toContainText("✓ Block");
        const [download] = await Promise.all([page.waitForEvent("download"), button(page, "Download the receipt").click()]);
        const verdict = devnet.halyard(`receipt verify ${await download.path()} --genesis ${devnet.genesisFile}`);
        expect(verdict).toMatch(/\b2,?500\b/);
        expect(verdict).toContain(wallet.address);
        await expect(fact(page, "Equity")).toHaveText("$7,295.52");
        expect(await overflow(page)).toBe(0);
      });

      // The wallet was asked twice, and what it signed is good on no other network.
      const network = `Halyard:${devnet.chainId}`;
      expect(wallet.signed.map(({ primaryType, message }) => [primaryType, message.hyperliquidChain])).toEqual([
        ["HyperliquidTransaction:ApproveAgent", network],
        ["HyperliquidTransaction:Withdraw", expect.stringMatching(new RegExp(`^${network}#[0-9a-f]{16}$`))],
      ]);
      expect(unexpected(complaints)).toEqual([]);
    });
  });
}

test("a trader manages a position, its orders, money and keys", async ({ page, devnet, complaints }) => {
  await openMarket(devnet);
  const wallet = await connectAndDeposit(page, devnet);
  const position = rows(page, "positions");
  const chart = page.getByRole("img", { name: "Candles" });

  await test.step("the wallet's owner declines, and then approves", async () => {
    wallet.declines = true;
    await button(page, "Approve trading key").click();
    await expect(page.getByRole("dialog")).toContainText("You declined it in your wallet.");
    wallet.declines = false;
    await approve(page);
  });

  await test.step("isolated margin is added, and moves the liquidation price as promised", async () => {
    await page.getByRole("combobox", { name: "Margin mode" }).selectOption("Isolated");
    await expect(page.getByRole("combobox", { name: "Margin mode" })).toHaveValue("true");
    await draft(page, "Buy", "0.2");
    await page.getByRole("button", { name: "Buy BTC" }).click();
    await page.getByRole("button", { name: "Adjust the margin of BTC, now $650.00" }).click();
    await field(page, "Amount").fill("1000");
    const promised = await fact(page, "Liquidation after").innerText();
    await button(page, "Add margin").click();
    await expect(position).toContainText([new RegExp(`${promised}.*\\$1,650\\.00`)]);
  });

  await test.step("exits are set, and one is moved while the other is cancelled", async () => {
    for (const [profit, stop, shown] of [
      ["72000", "60000", "72,000.0 / 60,000.0"],
      ["", "61000", "– / 61,000.0"],
    ] as const) {
      await page.getByRole("button", { name: "Set the exits of BTC" }).click();
      await field(page, "Take profit").fill(profit);
      await field(page, "Stop loss").fill(stop);
      await button(page, "Save the exits").click();
      await expect(position).toContainText([shown]);
    }
  });

  await test.step("a quarter is offered at a limit, and the chart shows every order", async () => {
    await page.getByRole("button", { name: "Reduce BTC" }).click();
    await page.getByRole("dialog").getByRole("radio", { name: "Limit" }).check();
    await field(page, "Price").fill("68000");
    await button(page, "25%").click();
    await button(page, "Place the order").click();
    await expect(chart).toHaveAccessibleName("Candles, Entry, Liquidation, Stop: sell all, Sell 0.05000");
  });

  await test.step("a stop, a scale and a TWAP are placed", async () => {
    const place = async (type: string, fields: Record<string, string>) => {
      await page.getByRole("radio", { name: type }).check();
      for (const [name, text] of Object.entries(fields)) await page.getByRole("textbox", { name, exact: true }).fill(text);
      await page.getByRole("button", { name: "Buy BTC" }).click();
    };
    await place("Stop", { Trigger: "69000", Size: "0.01" });
    await place("Scale", { From: "62000", To: "60000", "Split into": "3", Size: "0.03" });
    await place("TWAP", { Duration: "60", Size: "0.121" });
    await showTable(page, "Open orders");
    await expect(rows(page, "open orders")).toContainText([
      /Stop at 61,000\.0/,
      /Sell68,000\.0.*reduce only/,
      /Buy.*Stop at 69,000\.0/,
      /Buy62,000\.00\.01000/,
      /Buy61,000\.00\.01000/,
      /Buy60,000\.00\.01000/,
      /Buy.*0\.121000\.00[1-9].*TWAP, 121 slices/, // it has begun to fill
    ]);
  });

  await test.step("money is transferred", async () => {
    await page.getByRole("link", { name: "Portfolio" }).click();
    await page.getByRole("button", { name: "Transfer" }).click();
    await field(page, "Amount").fill("100");
    await field(page, "To").fill(devnet.halyard("keys show").trim());
    await button(page, "Transfer").click();
    await showTable(page, "Transfers");
    await expect(rows(page, "transfers")).toContainText([/Transfer−\$100\.00/, /Deposit\+\$10,000\.00/]);
  });

  await test.step("a bot's key is added, and revoking the browser's ends its orders", async () => {
    await page.getByRole("button", { name: "Add a key" }).click();
    await field(page, "Name").fill("Quoter");
    await field(page, "Address").fill(`0x${"ab".repeat(20)}`);
    await button(page, "Add the key").click();
    await expect(rows(page, "trading keys")).toContainText([/this browser.*Never/, /Quoter/]);
    await rows(page, "trading keys").first().getByRole("button", { name: "Revoke" }).click();
    await button(page, "Revoke the key").click();
    await expect(rows(page, "trading keys")).toHaveText([/Quoter/]);
    await expect(page.getByRole("button", { name: "Enable trading" })).toBeVisible();
    await showTable(page, "Open orders");
    await expect(page.getByText("No open orders.")).toBeVisible();
  });

  await test.step("a leap of an index pauses withdrawals, and the page says so", async () => {
    await devnet.pinIndex("ETH", "10000");
    await expect(page.getByText(/Withdrawals are paused for \d\d:\d\d/)).toBeInViewport();
    await page.getByRole("button", { name: "Withdraw" }).click();
    await expect(page.getByRole("dialog")).toContainText("Withdrawals are paused");
  });
  expect(unexpected(complaints)).toEqual([]);
});
