// What wallets and their owners do in the middle of a payment.

import { subaccount } from "@halyard-exchange/client";
import { expect } from "@playwright/test";
import { Contract, id, toBeHex, type TransactionRequest, Wallet } from "ethers";
import { button, chainOf, field, test, USD } from "./bridged";
import { fact, payments, rows, showTable } from "./devnet";
import { TestWallet } from "./wallet";

const calls = (signature: string, calldata: TransactionRequest["data"]) => calldata!.startsWith(id(signature).slice(0, 10));

/** Has a node add to one word of its answers to a call. */
function shifting(signature: string, word: number, by: bigint) {
  const [from, to] = [2 + 64 * word, 2 + 64 * (word + 1)];
  return (calldata: string, answer: string) =>
    calls(signature, calldata)
      ? answer.slice(0, from) + toBeHex(BigInt(`0x${answer.slice(from, to)}`) + by, 32).slice(2) + answer.slice(to)
      : answer;
}

test("no mishap loses a payment or tells a false story of it", async ({ page, browser, devnet }) => {
  test.slow(); // it waits for the finality of a dozen transactions
  const { bridge, node, key, token, tokens } = await chainOf(devnet);
  const before = await tokens();
  const wallet = await TestWallet.install(page, key);
  const { send, distort } = wallet;
  const dialog = page.getByRole("dialog");
  const open = (name: string) => page.getByRole("button", { name, exact: true }).click();
  const deposit = async (amount: string, sendDeposit = send) => {
    wallet.send = (request) => (calls("deposit(address,uint64)", request.data) ? sendDeposit : send)(request);
    await field(page, "Tokens").fill(amount);
    await button(page, "Deposit from wallet").click();
  };
  await page.goto(devnet.url());
  await open("Connect wallet");
  await button(page, "Test wallet").click();
  await deposit("1000");
  await button(page, "Approve trading key").click();
  await expect(dialog).toBeHidden();
  await page.getByRole("link", { name: "Portfolio" }).click();
  await open("Deposit");

  await test.step("a deposit that is over shows as past, beside the form", async () => {
    await expect(dialog).toContainText(/An earlier deposit, of .*: Credited \$1,000\.00\./);
    await expect(fact(page, "Credited to")).toHaveText(wallet.address);
  });

  await test.step("a wallet that has changed account, before the approval or after it, does not pay", async () => {
    const other = Wallet.createRandom(node);
    wallet.key = other;
    await deposit("700");
    await expect(dialog).toContainText(`Switch your wallet to ${wallet.address}`);
    wallet.key = key;
    wallet.send = (request) => send(request).finally(() => (wallet.key = other));
    await field(page, "Tokens").fill("50");
    await button(page, "Deposit from wallet").click();
    await expect.poll(() => wallet.key === other).toBe(true);
    await expect(dialog).toContainText(`Switch your wallet to ${wallet.address}`);
    wallet.key = key;
  });

  await test.step("an approval that the wallet cancels ends the wait", async () => {
    wallet.send = () => send({ to: key.address }).then(() => id("an approval that is never mined"));
    await field(page, "Tokens").fill("900");
    await button(page, "Deposit from wallet").click();
    await expect(dialog).toContainText("in place of the approval");
  });

  await test.step("a contract whose next number the ledger has used gets no deposit", async () => {
    const lastDeposit = 9;
    wallet.distort = shifting("status()", lastDeposit, -1n);
    await deposit("100");
    await expect(dialog).toContainText("already used the number");
    wallet.distort = distort;
  });

  await test.step("a deposit that is confirmed after a reload is followed, past an allowance that only zero can replace", async () => {
    await new Contract(token, ["function setStrictApprovals()"], key).setStrictApprovals!();
    await expect.poll(async () => (await key.getNonce("pending")) - (await key.getNonce())).toBe(0);
    let prompt: TransactionRequest | undefined;
    await deposit("100", (request) => new Promise(() => (prompt = request)));
    await expect.poll(() => prompt).toBeDefined();
    await page.reload();
    await open("Deposit");
    await expect(dialog).toContainText("Your wallet was asked to deposit $100.00");
    await send(prompt!);
    await expect(dialog).toContainText("Credited $100.00.");
    await expect(payments(page)).toContainText("Deposit $100.00: Credited $100.00.");
    await button(page, "Make another deposit").click();
  });

  let minedHash = "";
  await test.step("one that is sped up is followed, and is not taken for an earlier one of that amount", async () => {
    let replaced: TransactionRequest | undefined;
    await deposit("100", async (request) => {
      replaced = request;
      return id("a transaction that is never mined");
    });
    await expect(dialog).toContainText("Waiting for the transaction to be mined.");
    minedHash = await send(replaced!);
    await expect(dialog).toContainText("Credited $100.00.");
    await expect(fact(page, "Equity").first()).toHaveText("$1,200.00");
    expect(await tokens()).toBe(before - 1200n * USD);
    await button(page, "Make another deposit").click();
  });

  await test.step("one that the wallet cancels is said not to be made", async () => {
    await deposit("100", () => send({ to: key.address }));
    await expect(dialog).toContainText("this deposit was not made");
  });

  await test.step("a bare hash, as earlier releases saved, is still followed", async () => {
    await page.evaluate((hash) => {
      const name = Object.keys(localStorage).find((name) => name.startsWith("halyard.saved.deposit"))!;
      localStorage.setItem(name, JSON.stringify(hash));
    }, minedHash);
    await page.reload();
    await open("Deposit");
    await expect(dialog).toContainText("An earlier deposit: Credited $100.00.");
  });
  await button(page, "Dismiss").click();

  await test.step("Withdraw refuses addresses from which nobody can spend", async () => {
    devnet.halyard("keys new alice"); // the first is the default
    devnet.halyard("keys new bot");
    const bot = devnet.halyard("keys show bot").trim();
    await open("Add a key");
    await field(page, "Address").fill(bot);
    await dialog.locator("button.primary").click();
    await expect(rows(page, "trading keys")).toHaveCount(2);
    await open("Withdraw");
    await field(page, "Amount").fill("25");
    for (const [payee, why] of Object.entries({
      [token]: "the contract of",
      [bot]: "trading keys",
      [subaccount(wallet.address, 1)]: "your subaccounts",
      [bridge]: "the contract of",
      [subaccount(wallet.address, 65535)]: "your subaccounts",
    })) {
      await field(page, "Pay to").fill(payee);
      await expect(dialog).toContainText(why);
      await expect(button(page, "Withdraw")).toBeDisabled();
    }
    await button(page, "Dismiss").click();
  });

  await test.step("so does the command", async () => {
    const ownAddresses = ["alice", "alice/3"].map((name) => devnet.halyard(`keys show ${name}`).trim());
    devnet.halyard(`bridge deposit 100 --wallet ${devnet.file("wallet.key")}`);
    devnet.halyard("keys new quoter");
    devnet.halyard("apikey grant quoter");
    const quoter = devnet.halyard("keys show quoter").trim();
    for (const command of ["withdraw", "bridge withdraw"]) {
      expect(() => devnet.halyard(`${command} 25 ${quoter}`)).toThrow("trading keys");
      expect(() => devnet.halyard(`${command} 25 ${bridge}`)).toThrow("own contract");
      for (const own of ownAddresses) expect(() => devnet.halyard(`${command} 25 ${own}`)).toThrow("Halyard address");
      expect(() => devnet.halyard(`${command} 25 ${wallet.address}`)).toThrow("--is-wallet");
      expect(() => devnet.halyard(`${command} 25 0x${"dead".padStart(40, "0")}`)).toThrow("nobody has the key");
    }
    expect(() => devnet.halyard(`bridge withdraw 25 ${token}`)).toThrow("own contract");
    expect(() => devnet.halyard("transfer 25 quoter")).toThrow("trading keys");
  });
  devnet.halyard(`withdraw 25 ${token} --out ${devnet.file("receipt.json")}`); // it reads no contract, and the last step sees it return

  await test.step("a contract that is past the ledger's numbers gets no withdrawal", async () => {
    const lastWithdrawal = 5;
    wallet.distort = shifting("status()", lastWithdrawal, 7n);
    await open("Withdraw");
    await expect(dialog).toContainText("might never pay");
    await button(page, "Dismiss").click();
  });

  await test.step("a payment that only shares a withdrawal's number is not called its payment", async () => {
    const amount = 3;
    wallet.distort = shifting("payments(uint64[])", amount, 1n);
    await open("Withdraw");
    await field(page, "Amount").fill("25");
    await button(page, "Withdraw").click();
    await expect(dialog).toContainText("another payment under this number");
  });

  await test.step("the receipt of a payment that has come back says so", async () => {
    wallet.distort = distort;
    await button(page, "Dismiss").click();
    await page.goto(`${devnet.url()}/#/receipt/1`);
    await expect(page.getByText("it has gone back to your account")).toBeVisible({ timeout: 60_000 });
  });

  await test.step("its return is not listed as a plain deposit, and a browser with no wallet promises nothing", async () => {
    const alice = `${devnet.url()}/#/account/${devnet.halyard("keys show alice").trim()}`;
    const walletless = await browser.newPage();
    await walletless.goto(`${devnet.url()}/#/receipt/1`);
    await expect.soft(walletless.getByText("It is unknown here whether this is paid")).toBeVisible();
    for (const [tab, name] of [
      [page, "Returned withdrawal"],
      [walletless, "Deposit, or receipt 1 returned"],
    ] as const) {
      await tab.goto(alice);
      await showTable(tab, "Transfers");
      await expect(rows(tab, "transfers")).toHaveText([new RegExp(`^${name}\\+`), /^Withdrawal/, /^Deposit\+/]);
    }
    await walletless.close();
  });
  await page.close();
  node.destroy();
});
