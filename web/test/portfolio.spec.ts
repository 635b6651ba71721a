import { expect } from "@playwright/test";
import { fact, fund, place, rows, test } from "./devnet";

test.use({ bots: false });

test("the profit is the same at a validator that was away, and is shown past one that is behind", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  await fund(page, devnet.url());
  devnet.halyard("keys new bob");
  devnet.halyard("faucet 10000 bob");
  await expect(() => devnet.halyard("order sell 0.1 BTC --price 65100")).toPass(); // once the index is fresh
  const away = 3;
  const profit = "−$12.28"; // $10 above the index, and a fee of 0.035%

  devnet.signal(away, "SIGSTOP");
  try {
    await place(page, "Buy", "0.1", "65100");
    await expect(rows(page, "positions")).toHaveCount(1);
    await page.getByRole("link", { name: "Portfolio" }).click();
    await page.getByRole("button", { name: "Deposit", exact: true }).click();
    await page.getByRole("button", { name: "Get test money" }).click();
    await expect(page.getByRole("dialog")).toBeHidden();
    await expect(fact(page, "Profit")).toHaveText(profit);
  } finally {
    devnet.signal(away, "SIGCONT");
  }

  // Only the validator that was away answers now.
  const isOfAnother = (url: URL) => url.pathname === "/info" && url.origin !== devnet.url(away);
  await page.route(isOfAnother, (route) => route.fulfill({ status: 503, json: { code: "catching_up" } }));
  await page.reload();
  await expect(fact(page, "Profit")).toHaveText(profit);
});
