import { expect } from "@playwright/test";
import { fund, newest, place, rows, showTable, test } from "./devnet";

test.use({ bots: false });

test("cancelling an order that has filled in part does not hide the fill", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await expect(() => devnet.halyard("order sell 0.01 BTC --price 65100 --key bob")).toPass(); // once the index is fresh
  await place(page, "Buy", "0.02", "65000");
  await expect(newest(page)).toContainText("Resting");
  devnet.halyard("order sell 0.005 BTC --price 65000 --key bob");

  await showTable(page, "Open orders");
  await rows(page, "open orders").getByRole("button", { name: "Cancel" }).click();
  await expect(page.getByRole("list", { name: "Activity" }).getByRole("listitem")).toContainText([
    /Cancel buy.*Cancelled.*Part of the order had filled/,
    /Buy.*Cancelled.*0\.00500 filled/,
  ]);
});
