import { Client, fetchGenesis, Key } from "@halyard-exchange/client";
import { expect, type Page } from "@playwright/test";
import { actAs, browserKey, type Devnet, dialogButton, fact, fund, rows, sharing, showTable, test } from "./devnet";
import { TestWallet } from "./wallet";

const holding = (page: Page) => page.getByRole("region", { name: "Your holding" });

async function request(page: Page, kind: "Deposit" | "Withdraw", amount: string) {
  await holding(page).getByRole("button", { name: kind }).click();
  if (amount === "Max") await page.getByRole("button", { name: "Max" }).click();
  else await page.getByRole("textbox", { name: "Amount" }).fill(amount);
  await dialogButton(page).click();
  await expect(page.getByRole("dialog")).toBeHidden();
}

async function openVaultNamed(page: Page, name: string) {
  await page.getByRole("link", { name: "Vaults" }).click();
  await page.getByRole("link", { name }).click();
}

/** Runs in the page, where `TestWallet` answers. */
async function askWallet({ method, params = [] }: { method: string; params?: unknown[] }) {
  const page = window as unknown as { askWallet(...call: unknown[]): Promise<{ result?: unknown }> };
  return (await page.askWallet(method, params)).result;
}

const openVault = (devnet: Devnet, leader: string, name: string) =>
  /0x\w{40}/.exec(devnet.halyard(`vault open ${name} 1000 --lock 0s --key ${leader}`))![0];

test("a devnet has a vault that quotes", async ({ page, devnet, complaints }) => {
  await page.goto(devnet.url());
  await openVaultNamed(page, "Devnet maker");
  await showTable(page, "Open orders");
  await expect(rows(page, "open orders").first()).toBeVisible();
  await expect(rows(page, "open orders").getByRole("button")).toHaveCount(0);
  expect(complaints).toEqual([]);
});

sharing(
  "a depositor sees the vault trade, and withdraws its share of the profit less the commission",
  async ({ page, devnet }) => {
    await devnet.pinIndex("BTC", "65000");
    devnet.newAccount("leader", 10_000);
    devnet.newAccount("friend", 100_000);
    const vault = openVault(devnet, "leader", "Steady");
    await fund(page, devnet.url());
    await openVaultNamed(page, "Steady");
    await request(page, "Deposit", "3000");
    await expect(fact(page, "Your holding")).toHaveText("$3,000.00");

    // The vault is the maker twice, and gains $20 less fees of $0.65 and $0.652.
    const trade = (side: string, other: string, price: number) => {
      devnet.halyard(`order ${side} 0.1 BTC --price ${price} --key leader --account ${vault}`);
      devnet.halyard(`order ${other} 0.1 BTC --price ${price} --key friend`);
    };
    trade("buy", "sell", 65_000);
    await expect(rows(page, "positions")).toContainText("BTC");
    await request(page, "Withdraw", "Max");
    await expect(holding(page)).toContainText("A withdrawal of everything waits for its price");
    trade("sell", "buy", 65_200);

    await expect(fact(page, "Your holding")).toHaveText("$0.00", { timeout: 60_000 });
    const gain = (20 - 0.65 - 0.652) * 0.75 * 0.9;
    expect(Number(devnet.equityOf((await browserKey(page)).address))).toBeCloseTo(10_000 + gain, 5);
    await page.getByRole("link", { name: "Portfolio" }).click();
    await showTable(page, "Transfers");
    await expect(rows(page, "transfers").first()).toContainText(/Vault withdrawal\s*\+\$3,012\.62/);
  },
);

sharing("a wallet sees what it signs for a vault and for a builder", async ({ page, devnet }) => {
  devnet.newAccount("other-leader", 10_000);
  const vault = openVault(devnet, "other-leader", "Other");
  const wallet = await TestWallet.install(page);
  await page.goto(devnet.url());
  await page.getByRole("button", { name: "Connect wallet" }).click();
  for (const name of ["Test wallet", "Get test money", "Approve trading key"])
    await page.getByRole("dialog").getByRole("button", { name, exact: true }).click();
  await expect(page.getByRole("dialog")).toBeHidden();
  await openVaultNamed(page, "Other");
  await request(page, "Deposit", "200");
  expect(wallet.signed.at(-1)).toMatchObject({
    primaryType: "HyperliquidTransaction:VaultDeposit",
    message: { vault, amount: "200" },
  });
  await expect(fact(page, "Your holding")).toHaveText("$200.00");
  await request(page, "Withdraw", "50");
  await expect(fact(page, "Your holding")).toHaveText("$150.00");
  expect(devnet.equityOf(wallet.address)).toBe("9850");

  const client = new Client({
    genesis: await fetchGenesis(devnet.url()),
    endpoints: [devnet.url()],
    key: await browserKey(page),
    account: wallet.address,
  });
  const provider = {
    request: ({ method, params }: { method: string; params?: unknown[] }) => page.evaluate(askWallet, { method, params }),
  };
  await (
    await client.sendWithWallet(provider, { kind: "approve_builder", builder: vault, rate: 10 })
  ).first.finally(() => client.close());
  await page.getByRole("link", { name: "Portfolio" }).click();
  await expect(rows(page, "approved fees")).toContainText("Up to 0.0010%");
  await rows(page, "approved fees").getByRole("button", { name: "Revoke" }).click();
  await dialogButton(page).click();
  await expect(page.getByText("You have approved no builder's fee.")).toBeVisible();
});

sharing("the portfolio shows the fees that the account has approved, and revokes them", async ({ page, devnet }) => {
  await fund(page, devnet.url());
  const key = await browserKey(page);
  await actAs(devnet, key, [{ kind: "approve_builder", builder: Key.generate().address, rate: 250, key: key.address }]);
  await page.getByRole("link", { name: "Portfolio" }).click();
  await expect(rows(page, "approved fees")).toContainText(/0\.0250%\s*Every order of the key/);
  await rows(page, "approved fees").getByRole("button", { name: "Revoke" }).click();
  await dialogButton(page).click();
  await expect(page.getByText("You have approved no builder's fee.")).toBeVisible();
});
