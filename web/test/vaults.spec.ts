import { Client, fetchGenesis, Key } from "@halyard-exchange/client";
import { expect, type Page } from "@playwright/test";
import { actAs, browserKey, type Devnet, dialogButton, fact, fund, payments, rows, sharing, showTable, test } from "./devnet";
import { TestWallet } from "./wallet";

const shared = sharing();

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

shared(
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
    await expect(payments(page).filter({ hasText: "Deposit" })).toContainText("It has bought your shares.");
    const withdrawal = payments(page).filter({ hasText: "Withdraw" });
    await expect(withdrawal).toContainText("It waits for its price.");
    trade("sell", "buy", 65_200);

    await expect(fact(page, "Your holding")).toHaveText("$0.00", { timeout: 60_000 });
    await expect(withdrawal).toContainText("It paid $3,012.62, after $1.40 of commission.");
    const gain = (20 - 0.65 - 0.652) * 0.75 * 0.9;
    expect(Number(devnet.equityOf((await browserKey(page)).address))).toBeCloseTo(10_000 + gain, 5);
    await page.getByRole("link", { name: "Portfolio" }).click();
    await showTable(page, "Transfers");
    await expect(rows(page, "transfers").first()).toContainText(/Vault withdrawal after \$1\.40 of commission\s*\+\$3,012\.62/);
  },
);

shared("a wallet sees what it signs for a vault and for a builder", async ({ page, devnet }) => {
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

shared("the portfolio shows the fees that the account has approved, and revokes them", async ({ page, devnet }) => {
  await fund(page, devnet.url());
  const key = await browserKey(page);
  await actAs(devnet, key, [{ kind: "approve_builder", builder: Key.generate().address, rate: 250, key: key.address }]);
  await page.getByRole("link", { name: "Portfolio" }).click();
  await expect(rows(page, "approved fees")).toContainText(/0\.0250%\s*Every order of the key/);
  await rows(page, "approved fees").getByRole("button", { name: "Revoke" }).click();
  await dialogButton(page).click();
  await expect(page.getByText("You have approved no builder's fee.")).toBeVisible();
});

shared("a vault's page shows what its leader has set, and how the vault ended", async ({ page, devnet }) => {
  devnet.newAccount("third-leader", 10_000);
  const led = (command: string) => devnet.halyard(`vault ${command} --key third-leader`);
  const vault = /0x\w{40}/.exec(led(`open \u00a0\u00a0\u00a0 100 --lock 0s --description ${"W".repeat(200)}`))![0];
  await fund(page, devnet.url());
  await openVaultNamed(page, "Unnamed vault");
  const dialog = page.getByRole("dialog");
  const amount = page.getByRole("textbox", { name: "Amount" });

  await holding(page).getByRole("button", { name: "Deposit" }).click();
  await expect(fact(page, "Available")).toHaveText("$1,900.00");
  await amount.fill("2000");
  await expect(dialog).toContainText("since its leader must hold 5% of it");
  await page.keyboard.press("Escape");
  await request(page, "Deposit", "300");
  await expect(fact(page, "Your holding")).toHaveText("$300.00");
  await holding(page).getByRole("button", { name: "Withdraw" }).click();
  for (const text of ["ALL ", "298"]) {
    await amount.fill(text);
    await expect(fact(page, "You get about")).toHaveText("$300.00");
  }
  await expect(dialog).toContainText("so it takes everything");
  await page.keyboard.press("Escape");

  led(`set ${vault} --deposits false --always-close true`);
  await expect(holding(page)).toContainText("Its leader has stopped deposits.");
  await expect(holding(page)).toContainText("every withdrawal close its share");
  await expect(holding(page).getByRole("button", { name: "Deposit" })).toBeDisabled();
  await page.setViewportSize({ width: 390, height: 800 });
  expect(await page.locator("main").evaluate((main) => main.scrollWidth)).toBeLessThanOrEqual(390);

  led(`close ${vault}`);
  await expect(page.getByText("This one paid you $300.00")).toBeVisible();
});

shared("a withdrawal that a vault pays only in part says so", async ({ page, devnet }) => {
  await devnet.pinIndex("ETH", "3000");
  devnet.newAccount("bold-leader", 10_000);
  devnet.newAccount("counterparty", 100_000);
  const vault = openVault(devnet, "bold-leader", "Bold");
  await fund(page, devnet.url());
  await openVaultNamed(page, "Bold");
  await request(page, "Deposit", "9000");
  await expect.poll(() => devnet.halyard("markets ETH")).toContain(" 3000 ");
  await expect(() => devnet.halyard(`order buy 30 ETH --price 3000 --key bold-leader --account ${vault}`)).toPass();
  devnet.halyard("order sell 30 ETH --price 3000 --key counterparty");
  await request(page, "Withdraw", "Max"); // Nobody bids, so only the spare margin is paid.
  const news = payments(page).filter({ hasText: "Withdraw" });
  await expect(news).toContainText(/It paid \$[\d,.]+\. That is not all of the \$8,9[\d.]+, and you keep shares worth/, {
    timeout: 60_000,
  });
  await expect(news).not.toHaveClass(/paid/);
});
