import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { button, field } from "./bridged";
import { fund, sharing } from "./devnet";

const test = sharing();

test("Withdraw refuses the owner, its subaccounts, and the trading keys of each", async ({ page, devnet }) => {
  const address = (name: string) => devnet.halyard(`keys show ${name}`).trim();
  const [bot, stranger] = [`0x${"12".repeat(20)}`, `0x${"34".repeat(20)}`];
  for (const command of [
    "keys new ana",
    "faucet 1000 ana",
    "subaccount open 7 100 --key ana",
    `apikey grant ${bot} --key ana --account ana/7`,
  ])
    devnet.halyard(command);
  await page.goto(devnet.url());
  await page.getByRole("button", { name: "Connect wallet" }).click();
  await page.getByText("Use a key from the command line").click();
  await page.getByLabel("Secret key").fill(readFileSync(devnet.file("../keys/ana.key"), "utf8").trim());
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: "Portfolio" }).click();
  await page.getByRole("button", { name: "Withdraw", exact: true }).click();
  await field(page, "Amount").fill("25");
  for (const [payee, why] of Object.entries({
    [bot]: "your trading keys",
    [address("ana")]: "your own Halyard address",
    [address("ana/7")]: "your subaccounts",
    [address("ana/65535")]: "your subaccounts",
  })) {
    await field(page, "Pay to").fill(stranger);
    await page.getByRole("checkbox", { name: "I have checked" }).check();
    await expect(button(page, "Withdraw")).toBeEnabled();
    await field(page, "Pay to").fill(payee);
    await expect(page.getByRole("dialog")).toContainText(why);
    await expect(button(page, "Withdraw")).toBeDisabled();
  }
});

interface Row {
  text: string;
  isPayee: boolean;
  isDestination: boolean;
  why: string;
}

test("Withdraw and Transfer give the verdicts of every client", async ({ page, devnet }) => {
  const table = JSON.parse(readFileSync(new URL("../../protocol/payee/testdata/payees.json", import.meta.url), "utf8")) as Row[];
  await fund(page, devnet.url());
  await page.getByRole("link", { name: "Portfolio" }).click();
  const dialog = page.getByRole("dialog");
  for (const [name, label, verdict] of [
    ["Withdraw", "Pay to", "isDestination"],
    ["Transfer", "To", "isPayee"],
  ] as const) {
    await page.getByRole("button", { name, exact: true }).click();
    await field(page, "Amount").fill("25");
    // The screen takes spaces off both ends of a paste before it shows and signs the rest.
    for (const row of table.filter(({ text }) => text === text.trim())) {
      await field(page, label).fill(row.text);
      if (!row[verdict]) {
        await expect(dialog.getByRole("status"), row.why).toContainText(/not an address|checksum|has the key|funds/);
        await expect(button(page, name), row.why).toBeDisabled();
        continue;
      }
      await expect(async () => {
        for (const box of await dialog.getByRole("checkbox").all()) await box.check();
        await expect(button(page, name), row.why).toBeEnabled({ timeout: 100 });
      }).toPass();
    }
    await page.keyboard.press("Escape");
  }
});
