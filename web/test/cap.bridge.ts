// The bridge's cap holds for a withdrawal of all, as for a figure.

import { expect } from "@playwright/test";
import { id, toBeHex } from "ethers";
import { button, chainOf, field, test, USD } from "./bridged";
import { TestWallet } from "./wallet";

/** Where the cap is in the answer of the contract's `status`. */
const [CAP_FROM, CAP_TO] = [2 + 64 * 4, 2 + 64 * 5];

test("a withdrawal of all is held to the bridge's cap", async ({ page, devnet }) => {
  const { node, key } = await chainOf(devnet);
  const wallet = await TestWallet.install(page, key);
  const dialog = page.getByRole("dialog");
  const open = (name: string) => page.getByRole("button", { name, exact: true }).click();
  await page.goto(devnet.url());
  await open("Connect wallet");
  await button(page, "Test wallet").click();
  await field(page, "Tokens").fill("1500");
  await button(page, "Deposit from wallet").click();
  await button(page, "Approve trading key").click();
  await expect(dialog).toBeHidden();

  wallet.distort = (calldata, answer) =>
    calldata.startsWith(id("status()").slice(0, 10))
      ? answer.slice(0, CAP_FROM) + toBeHex(1000n * USD, 32).slice(2) + answer.slice(CAP_TO)
      : answer;
  await open("Withdraw");
  await field(page, "Amount").fill("1000");
  await expect(button(page, "Withdraw")).toBeEnabled();
  await field(page, "Amount").fill("all");
  await expect(dialog).toContainText("The bridge pays at most $1,000.00 at a time.");
  await expect(button(page, "Withdraw")).toBeDisabled();
  await page.close();
  node.destroy();
});
