import { expect } from "@playwright/test";
import { draft, fact, fund, newest, place, quoted, rows, showTable, test } from "./devnet";

test("a trader funds, trades, cancels, is refused, and trades on when the page's own validator dies", async ({
  page,
  devnet,
  complaints,
}) => {
  await fund(page, devnet.url());
  await quoted(page);

  await test.step("an order is filled", async () => {
    await place(page, "Buy", "0.01");
    await expect(newest(page)).toContainText(/Buy 0.01000 BTC at market.*Filled.*✓ Block/);
    await expect(rows(page, "positions")).toContainText(["Long 0.01000"]);
  });

  await test.step("its fill is final, and leads to its block and its accounts", async () => {
    await showTable(page, "Fills");
    await rows(page, "fills").first().getByRole("link", { name: "✓ Final" }).click();
    await expect(fact(page, "Taker")).toContainText("(you) bought");
    await fact(page, "Block").getByRole("link").click();
    await expect(fact(page, "Commit")).toContainText("Verified");
    await rows(page, "fills").getByRole("link", { name: "(you)" }).first().click();
    await expect(rows(page, "positions")).toContainText(["Long 0.01000"]);
    await page.getByRole("link", { name: "Trade", exact: true }).click();
  });

  await test.step("an order rests, outlasts a reload, and is cancelled", async () => {
    await place(page, "Buy", "0.02", "60000");
    await expect(newest(page)).toContainText("Resting");
    await page.reload();
    await showTable(page, "Open orders");
    await page.getByRole("button", { name: "Cancel buy 0.02000 BTC at 60,000" }).click();
    await expect(newest(page)).toContainText(/Cancelled.*✓ Block/);
    await expect(page.getByText("No open orders.")).toBeVisible();
  });

  await test.step("the form, a validator and a block can each say no", async () => {
    await page.getByRole("textbox", { name: "Size" }).fill("0.0000001");
    await expect(page.getByText("is not a multiple of 0.00001")).toBeVisible();
    await draft(page, "Buy", "100");
    await expect(page.getByText("Not enough margin for this size.")).toBeVisible();
    await page.keyboard.press("Enter");
    await expect(newest(page)).toContainText(/Refused.*A validator said: The order needs .* of margin.*✓ Block/);
    await draft(page, "Buy", "0.01", "70000");
    await page.getByRole("combobox", { name: "Time in force" }).selectOption("Post-only");
    await page.getByRole("button", { name: "Buy BTC" }).click();
    await expect(newest(page)).toContainText(/Dropped.*would have traded at once.*✓ Block/);
  });
  expect(complaints).toEqual([]);

  await test.step("a validator dies", async () => {
    await page.getByRole("link", { name: "Network" }).click();
    await expect(fact(page, "Validators up")).toHaveText("4 of 4");
    devnet.signal(0, "SIGKILL");
    await expect(page.locator(".validators li")).toContainText(["Down", "Up", "Up", "Up"]);
    await expect(fact(page, "Books")).toHaveText("3 agree, none differs");
    await page.getByRole("link", { name: "Trade", exact: true }).click();
    await page.getByRole("button", { name: "Close BTC" }).click();
    await expect(newest(page)).toContainText(/Close BTC.*Filled.*✓ Block/);
    await expect(page.getByText("No open positions.")).toBeVisible();
  });

  await test.step("the page warns against a reload, and names the other validators", async () => {
    await expect(page.getByText("Do not reload.")).toBeVisible();
    await page.getByRole("button", { name: "Other addresses" }).click();
    await expect(page.getByRole("list", { name: "Other validators" }).getByRole("link")).toHaveText([1, 2, 3].map(devnet.url));
  });
  // Chromium itself logs each request to the dead one, and no page can prevent that.
  expect(complaints.filter((line) => !(line.startsWith(devnet.url(0)) && line.includes("net::ERR_")))).toEqual([]);
});

test("in a halt an order shows as sent, and does not trade on the quotes that the halt left", async ({
  page,
  devnet,
  complaints,
}) => {
  await fund(page, devnet.url());
  await quoted(page);
  await place(page, "Buy", "0.01");
  await expect(newest(page)).toContainText("Filled");
  expect(complaints).toEqual([]);
  // The bots may cancel all their quotes during the halt. This ask stays, so the order is sure to cross something.
  devnet.halyard("keys new maker");
  devnet.halyard("faucet 10000 maker");
  devnet.halyard("order sell 0.01 BTC --price 69000");
  // Chromium keeps no body for a call that the page gave up just as its refusal came.
  const refusals: Promise<string | undefined>[] = [];
  page.on("response", (response) => response.status() === 503 && refusals.push(response.text().catch(() => undefined)));
  // Two of four cannot commit, so the order must wait in plain sight.
  await draft(page, "Buy", "0.001", "70000");
  for (const v of [2, 3]) devnet.signal(v, "SIGSTOP");
  // The order must miss the block that was being proposed as the halt began, which takes a quarter of a second.
  // It must also come before the others have been silent for 1.5 s, after which validators take no orders.
  await page.waitForTimeout(700);
  await page.keyboard.press("Enter");
  const early = page.getByRole("list", { name: "Activity" }).getByRole("listitem").filter({ hasText: "Buy 0.00100" });
  await expect(early).toContainText("Sent");
  await expect(page.getByRole("alert")).toContainText("No new block");
  // A later one gets no receipt. The sizes of the position below show that it never trades.
  await place(page, "Buy", "0.004", "70000");
  await expect(newest(page)).toContainText(/Buy 0.00400.*(Turned away|Unknown)/);
  await expect(early).toContainText("Sent");
  // In a halt no validator can confirm that it is current, so each refuses the page's questions. Chromium logs that.
  const refused = (line: string) => line.includes("status of 503");
  expect(complaints.filter((line) => !refused(line))).toEqual([]);
  for (const v of [2, 3]) devnet.signal(v, "SIGCONT");
  await expect(early).toContainText(/Dropped.*cancel-only.*✓ Block/);
  await expect(page.getByRole("alert")).toBeHidden();
  await expect(rows(page, "positions")).toContainText(["Long 0.01000"]);
  const inTheHalt = complaints.splice(0);
  expect(inTheHalt.filter((line) => !refused(line))).toEqual([]);
  // Once blocks trade again, the same order fills.
  await quoted(page);
  await place(page, "Buy", "0.001", "70000");
  await expect(newest(page)).toContainText(/Filled.*✓ Block/);
  await expect(rows(page, "positions")).toContainText(["Long 0.01100"]);
  // On waking, those two refuse as catching_up whatever was waiting for them, and Chromium logs each refusal.
  const woken = (line: string) => [2, 3].some((v) => line.startsWith(devnet.url(v))) && line.includes("status of 503");
  expect(complaints.filter((line) => !woken(line))).toEqual([]);

  // They must be back for good: with a third dead, no block commits and no request is served without them.
  await page.getByRole("link", { name: "Network" }).click();
  await expect(fact(page, "Validators up")).toHaveText("4 of 4");
  devnet.signal(0, "SIGKILL");
  await expect(page.locator(".validators li")).toContainText(["Down", "Up", "Up", "Up"]);
  await expect(fact(page, "Books")).toHaveText("3 agree, none differs");
  const earlier = complaints.length;
  await page.getByRole("link", { name: "Trade", exact: true }).click();
  await page.getByRole("button", { name: "Close BTC" }).click();
  await expect(newest(page)).toContainText(/Close BTC.*Filled.*✓ Block/);
  const dead = (line: string) => line.startsWith(devnet.url(0)) && line.includes("net::ERR_");
  expect(complaints.filter((line, i) => !dead(line) && !(woken(line) && i < earlier))).toEqual([]);
  const texts = (await Promise.all(refusals)).filter((text) => text !== undefined);
  expect(texts.length).toBeGreaterThan(refusals.length / 2);
  for (const text of texts) expect(text).toContain("catching_up");
});

test("it works by keyboard and at phone width, and reconnects by itself", async ({ page, context, devnet, complaints }) => {
  await fund(page, devnet.url());
  await page.keyboard.press("Escape");
  await page.keyboard.type("meth\n");
  await expect(page.getByRole("heading", { name: "ETH-USD" })).toBeVisible();
  await quoted(page);
  await page.keyboard.type("s0.1");
  await expect(page.getByRole("button", { name: "Sell ETH" })).toBeEnabled();
  await page.keyboard.press("Enter");
  await expect(rows(page, "positions")).toContainText(["Short 0.1000"]);
  await page.keyboard.press("Escape");
  await page.keyboard.type("/2\n");
  await expect(fact(page, "Commit")).toContainText("Verified");

  await page.setViewportSize({ width: 360, height: 740 });
  const overflow = () => page.evaluate(() => document.documentElement.scrollWidth - innerWidth);
  await page.getByRole("link", { name: "Network" }).click();
  await expect(fact(page, "Proposer")).toBeVisible();
  expect(await overflow()).toBe(0);
  await page.getByRole("link", { name: "Trade", exact: true }).click();
  await page.getByRole("combobox", { name: "Market" }).selectOption("BTC");
  await place(page, "Buy", "0.01");
  await expect(rows(page, "positions")).toHaveCount(2);
  expect(await overflow()).toBe(0);
  expect(complaints).toEqual([]);

  await context.setOffline(true);
  await expect(page.getByRole("alert")).toContainText("Disconnected");
  await context.setOffline(false);
  await expect(page.getByRole("alert")).toBeHidden();
  await page.getByRole("button", { name: "Close ETH" }).click();
  await expect(rows(page, "positions")).toHaveCount(1);
  expect(complaints.filter((line) => !line.includes("net::ERR_INTERNET_DISCONNECTED"))).toEqual([]);
});

test.describe("with empty books", () => {
  test.use({ bots: false });

  for (const mode of ["Cross", "Isolated"]) {
    test(`${mode}: the liquidation price that the form shows is the one that the position gets`, async ({
      page,
      browser,
      devnet,
      complaints,
    }) => {
      await fund(page, devnet.url());
      await expect(page.getByText("No asks.")).toBeVisible();
      await expect(page.getByText("No trades yet, so no candles.")).toBeVisible();
      const maker = await browser.newPage();
      await fund(maker, devnet.url(1));
      await place(maker, "Sell", "1", "65000");
      await place(maker, "Sell", "1", "65100");
      await expect(page.locator(".asks .line")).toHaveCount(2);

      for (const [name, label] of [
        ["Leverage", "10×"],
        ["Margin mode", mode],
      ] as const) {
        await page.getByRole("combobox", { name }).selectOption({ label });
        await expect(page.getByRole("combobox", { name }).locator("option:checked")).toHaveText(label);
      }

      // The first opens a position. The second adds to it, at two prices.
      for (const [size, after, left] of [
        ["0.5", "0.50000", "0.50000"],
        ["0.7", "1.20000", "0.80000"],
      ] as const) {
        await draft(page, "Buy", size);
        await expect(fact(page, "Position after")).toHaveText(`${after} BTC`);
        const promised = dollars(await fact(page, "Liquidation price").innerText());
        await page.keyboard.press("Enter");
        await expect(rows(page, "positions")).toContainText([`10× ${mode.toLowerCase()}Long ${after}`]);
        const given = dollars(await rows(page, "positions").getByRole("cell").nth(5).innerText());
        // An isolated position's margin is set at the index of its block, and the index keeps moving.
        expect(Math.abs(given - promised)).toBeLessThanOrEqual(mode === "Cross" ? 0 : promised / 200);
        await expect(page.locator(".asks .line").first()).toContainText(left);
      }

      await page.getByRole("button", { name: "Max" }).click();
      await page.getByRole("button", { name: "Buy BTC" }).click();
      await expect(newest(page)).toContainText("Filled");
      await expect.poll(async () => dollars(await fact(page, "Available to trade").innerText())).toBeLessThan(500);

      await showTable(maker, "Open orders");
      await maker.getByRole("button", { name: "Cancel all" }).click();
      await expect(page.getByText("No asks.")).toBeVisible();
      await maker.close();
      expect(complaints).toEqual([]);
    });
  }
});

const dollars = (text: string) => Number(text.replace(/[$,]/g, ""));
