import { expect } from "@playwright/test";
import { draft, fact, fund, newest, place, rows, showTable, test } from "./devnet";

test.use({ bots: false });

test("an open page trades a market that is listed, and sees it settled", async ({ page, devnet, complaints }) => {
  await fund(page, devnet.url());
  await devnet.decree("--list KITE --tick 0.000001 --lot 1 --price 2 --open-interest-cap 1000000");
  await page.getByRole("navigation", { name: "Markets" }).getByRole("link", { name: "KITE" }).click();
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await expect(() => expect(devnet.halyard("markets KITE")).not.toContain("stale")).toPass();
  devnet.halyard("order sell 100 KITE --price 2 --key bob");
  await draft(page, "Buy", "100", "2");
  await page.getByRole("button", { name: "Buy KITE" }).click();
  await showTable(page, "Positions");
  await expect(rows(page, "positions")).toContainText("KITE");
  await draft(page, "Buy", "10", "1.9");
  await page.getByRole("button", { name: "Buy KITE" }).click();
  await expect(newest(page)).toContainText("Resting");

  await devnet.decree("--settle KITE=2.01");
  await expect(page.getByText("KITE was settled at 2.01")).toBeVisible();
  await test.step("nothing calls the settlement a liquidation or a deleveraging", async () => {
    await page.goto(`${devnet.url()}/#/trade/BTC`);
    await expect.soft(newest(page)).toContainText("KITE has been settled");
    await showTable(page, "Fills");
    const closing = rows(page, "fills").filter({ hasText: "Sell" });
    await expect.soft(closing).toContainText("Taker, settlement");
    await closing.getByRole("link", { name: "✓ Final" }).click();
    await expect.soft(fact(page, "Kind")).toHaveText("Settlement");
    await fact(page, "Block").getByRole("link").click();
    await expect.soft(page.getByRole("cell", { name: "Settlement" })).toBeVisible();
    await expect(() => {
      expect(devnet.halyard("fills bob")).toContain("settled");
      for (const command of ["fills --all", "history fills", "history trades KITE", "statement"])
        expect(devnet.halyard(command), command).toContain("settlement");
    }).toPass({ timeout: 30_000 });
  });
  await page.getByRole("link", { name: "Network" }).click();
  await expect(rows(page, "decrees")).toContainText(["KITE is settled at $2.01.", "KITE is listed, with margins of 5% initial"]);
  expect(complaints.filter((complaint) => complaint.startsWith("uncaught"))).toEqual([]);
});

test("a page follows a change of validators while it is open, and again from the genesis alone", async ({ page, devnet }) => {
  await fund(page, devnet.url());
  await devnet.decree("--retire validator-3");
  await expect(() => expect(devnet.halyard("decree list")).not.toContain("pending")).toPass();
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await devnet.pinIndex("BTC", "64000");
  await expect(() => expect(devnet.halyard("markets BTC")).toContain("64000")).toPass();
  devnet.halyard("order sell 0.01 BTC --price 64000 --key bob");
  await place(page, "Buy", "0.01", "64000");
  await expect(newest(page)).toContainText("Filled ✓");

  const saved = () => page.evaluate(() => Object.keys(localStorage).filter((key) => key.startsWith("halyard.handovers")));
  expect(await saved()).toHaveLength(1);
  await page.evaluate(([key]) => localStorage.removeItem(key!), await saved());
  await page.getByRole("link", { name: "Network" }).click();
  await page.reload();
  await expect(rows(page, "seats")).toContainText([/validator-3.*Retired/]);
  await expect(rows(page, "decrees")).toContainText(["Validator validator-3 retires."]);
  await expect(fact(page, "Validators up")).toHaveText("3 of 3");
  expect(await saved()).toHaveLength(1);
});
