import { expect } from "@playwright/test";
import { rows, showTable, test } from "./devnet";

test.use({ bots: false });

test("an account's page shows the exits that another client has placed", async ({ page, devnet, complaints }) => {
  for (const name of ["alice", "bob"]) {
    devnet.halyard(`keys new ${name}`);
    devnet.halyard(`faucet 10000 ${name}`);
  }
  devnet.halyard("order sell 0.01 BTC --price 65000 --key bob");
  devnet.halyard("order buy 0.01 BTC --price 65000");
  devnet.halyard("order sell all BTC --stop 61000");
  devnet.halyard("order buy 0.02 BTC --price 60000 --with-take-profit 70000");

  await page.goto(`${devnet.url()}/#/account/${devnet.halyard("keys show").trim()}`);
  await showTable(page, "Open orders");
  await expect(rows(page, "open orders")).toContainText([
    /Sell.*All.*Stop at 61,000.*exit of the position/,
    /Buy.*0\.02000.*with exits/,
    /Sell.*0\.02000.*Take profit at 70,000.*once its entry fills/,
  ]);
  expect(complaints).toEqual([]);
});
