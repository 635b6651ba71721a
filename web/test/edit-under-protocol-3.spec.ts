// Until a network begins protocol 4, a block ends an order before it tries the change.

import { test as base, expect } from "@playwright/test";
import { Devnet, fact, fund, rows, showTable } from "./devnet";
import { loseTheRace } from "./editing";

const test = base.extend<{ devnet: Devnet }>({
  devnet: async ({}, use) => {
    const devnet = await Devnet.start(["--protocol", "3", "--no-bots"]);
    await use(devnet);
    await devnet.stop();
  },
});

test("an edit that a block drops all the same says so, and puts the order back with its exits", async ({ page, devnet }) => {
  devnet.newAccount("maker", 1_000_000);
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  await expect(fact(page, "Index")).toHaveText("65,000.0");
  await showTable(page, "Open orders");
  await loseTheRace(page, devnet);
  await expect(page.getByRole("dialog")).toContainText(/would have traded at once.*old order has ended, with its exits/s);
  await page.getByRole("button", { name: "Place it again" }).click();
  await expect(page.getByRole("dialog")).toBeHidden();
  await expect(rows(page, "open orders")).toHaveText([/64,000\.00\.05000.*with exits/, /Stop at 60,000\.0/]);
});
