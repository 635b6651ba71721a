// Tokens go in and come out, on a devnet with a real EVM chain. "make test-bridge" runs this.

import { expect } from "@playwright/test";
import { button, chainOf, field, status, test, USD } from "./bridged";
import { fact, payments, place, rows } from "./devnet";
import { TestWallet } from "./wallet";

test("a wallet deposits, trades, withdraws and holds its tokens again", async ({ page, devnet }) => {
  const { node, key, tokens } = await chainOf(devnet);
  const before = await tokens();
  await devnet.pinIndex("BTC", "65000");
  devnet.halyard("keys new maker");
  devnet.halyard("faucet 100000 maker");

  const wallet = await TestWallet.install(page, key);
  await page.goto(devnet.url());
  await page.getByRole("button", { name: "Connect wallet" }).click();
  await button(page, "Test wallet").click();

  await test.step("slips and a refusal in the wallet take nothing", async () => {
    const refused = async (amount: string, warning: string) => {
      await field(page, "Tokens").fill(amount);
      await button(page, "Deposit from wallet").click();
      await expect(page.getByRole("dialog")).toContainText(warning);
    };
    await refused("1", "A deposit is from $10.00");
    await refused("2000000", "Your wallet holds $1,000,000.00");
    wallet.declines = true;
    await refused("5000", "User rejected the request.");
    wallet.declines = false;
    await field(page, "Tokens").fill("five");
    await expect(page.getByRole("dialog")).toContainText("is not a number");
    await field(page, "Tokens").fill("5000");
  });

  await test.step("it deposits", async () => {
    await button(page, "Deposit from wallet").click();
    await expect(page.getByRole("list", { name: "Progress" })).toBeVisible();
    await button(page, "Approve trading key").click();
    await expect(page.getByRole("dialog")).toBeHidden();
    await expect(fact(page, "Equity")).toHaveText("$5,000.00");
    expect(await tokens()).toBe(before - 5000n * USD);
    await page.reload();
    await page.getByRole("button", { name: "Deposit", exact: true }).click();
    await expect(status(page)).toHaveText("Credited $5,000.00.");
    await button(page, "Dismiss").click();
  });

  await test.step("it buys and sells", async () => {
    await expect(fact(page, "Index")).toHaveText("65,000.0");
    devnet.halyard("order sell 1 BTC --price 65000");
    devnet.halyard("order buy 1 BTC --price 64990");
    await place(page, "Buy", "0.1");
    await expect(rows(page, "positions")).toContainText([/Long 0\.10000/]);
    await place(page, "Sell", "0.1");
    await expect(page.getByText(/Long 0\.10000/)).toBeHidden();
  });

  await test.step("it withdraws all, and sees each step", async () => {
    const { equity } = JSON.parse(devnet.halyard(`account ${wallet.address} --json`)) as { equity: string };
    const left = BigInt(Math.round(Number(equity) * 1e6));
    expect(left).toBeLessThan(5000n * USD);
    await page.getByRole("button", { name: "Withdraw", exact: true }).click();
    await field(page, "Amount").fill("all");
    await field(page, "Pay to").fill("IBAN DE89");
    await expect(button(page, "Withdraw")).toBeDisabled();
    await field(page, "Pay to").fill(key.address);
    await button(page, "Withdraw").click();
    await expect(status(page)).toContainText("It can be paid from");
    await expect(status(page)).toHaveText("Paid. The tokens have arrived.", { timeout: 60_000 });
    await page.reload();
    await expect(payments(page)).toContainText([/Deposit.*Credited/, /Withdraw everything.*The tokens have arrived/]);
    expect(await tokens()).toBe(before - 5000n * USD + left);
    expect(devnet.halyard("bridge owed")).toContain("Nothing is on its way.");
  });
  node.destroy();
});
