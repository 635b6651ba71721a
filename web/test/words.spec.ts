// What the screen says of states that take long to bring about. A real validator's answers are rewritten to show them.

import { create, fromBinary } from "@bufbuild/protobuf";
import { api, Refusal, TREASURY_ADDRESS } from "@halyard-exchange/client";
import { expect } from "@playwright/test";
import { problemOf } from "../src/data/problem";
import { dialogButton, fund, payments, rows, sharing, showTable } from "./devnet";
import { falsify } from "./falsify";

const test = sharing();

test.afterEach(({ page }) => page.unrouteAll({ behavior: "ignoreErrors" }));

test("a refusal for margin is in cents", () => {
  const refusal = new Refusal({ code: "insufficient_margin", detail: "the account has $10000.27024: send at most 0.12345 BTC" });
  expect(problemOf(refusal).text).toBe("The account has $10,000.27: send at most 0.12345 BTC.");
});

test("small sums and rates keep their digits, and a double click claims once", async ({ page, devnet }) => {
  const payment = { market: "BTC", position: "0.01", rate: "0", exactRate: "0.000000023077", amount: "-0.000015" };
  await falsify(page, /ListFunding/, api.ListFundingResponseSchema, ({ funding }) =>
    funding.push(create(api.FundingSchema, payment)),
  );
  await falsify(page, /GetRewards/, api.GetRewardsResponseSchema, (rewards) => (rewards.unclaimed = "0.004"));
  await fund(page, devnet.url());
  await page.getByRole("link", { name: "Portfolio" }).click();
  await page.getByRole("radio", { name: "Funding", exact: true }).check();
  await expect(rows(page, "funding payments")).toContainText("0.000002308%");
  await expect(page.getByText("They leave out what it has gained or lost in vaults.")).toBeVisible();
  await expect(page.getByText("halyard rewards register")).toBeVisible();
  await page.getByRole("button", { name: "Claim $0.004" }).dblclick();
  await expect(page.getByRole("list", { name: "Activity" }).getByRole("listitem")).toHaveCount(1);
  await page.goto(`${devnet.url()}/#/account/${TREASURY_ADDRESS}`);
  await expect(page.getByText("This is the exchange's treasury")).toBeVisible();
});

test("a deposit in a vault is said to wait for a pause, and then to have come back", async ({ page, devnet }) => {
  devnet.newAccount("slow-leader", 10_000);
  const vault = /0x\w{40}/.exec(devnet.halyard("vault open Slow 1000 --key slow-leader"))![0];
  await fund(page, devnet.url());
  const inAnHour = BigInt(Date.now() + 3_600_000) * 1000n;
  await falsify(page, /GetMarkets/, api.GetMarketsResponseSchema, (exchange) => (exchange.withdrawalsPausedUntil = inAnHour));
  await falsify(page, /ListTransfers/, api.ListTransfersResponseSchema, ({ transfers }) => {
    const sent = transfers.find(({ kind }) => kind === "vault_deposit");
    if (sent) transfers.push({ ...sent, from: "", to: sent.from });
  });
  await page.goto(`${devnet.url()}/#/vaults/${vault}`);
  await expect(page.getByText("Requests to a vault that has positions wait.")).toBeVisible();
  await page.getByRole("region", { name: "Your holding" }).getByRole("button", { name: "Deposit" }).click();
  await expect(page.getByRole("dialog")).toContainText("until the pause of withdrawals has ended");
  await page.getByRole("textbox", { name: "Amount" }).fill("50");
  await dialogButton(page).click();
  await expect(payments(page)).toContainText("It gave the money back");
  await page.getByRole("link", { name: "Portfolio" }).click();
  await showTable(page, "Transfers");
  await expect(rows(page, "transfers").filter({ hasText: "+$50.00" })).toContainText("Vault deposit given back");
});

test("a deposit in a vault that came back in part is said to have bought shares with the rest", async ({ page, devnet }) => {
  devnet.newAccount("small-leader", 10_000);
  const vault = /0x\w{40}/.exec(devnet.halyard("vault open Small 1000 --key small-leader"))![0];
  await fund(page, devnet.url());
  await falsify(page, /ListTransfers/, api.ListTransfersResponseSchema, ({ transfers }) => {
    const sent = transfers.find(({ kind }) => kind === "vault_deposit");
    if (sent) transfers.push({ ...sent, from: "", to: sent.from, amount: "2" });
  });
  await page.goto(`${devnet.url()}/#/vaults/${vault}`);
  await page.getByRole("region", { name: "Your holding" }).getByRole("button", { name: "Deposit" }).click();
  await page.getByRole("textbox", { name: "Amount" }).fill("50");
  await dialogButton(page).click();
  await expect(payments(page)).toContainText("It has bought shares with $48.00, and gave $2.00 back");
});

test.describe("where clocks go back at midnight", () => {
  test.use({ timezoneId: "America/Santiago" });

  test("a history up to a day has both of its last hours", async ({ page, devnet }) => {
    await fund(page, devnet.url());
    await showTable(page, "Fills");
    const endOf = (body: Buffer | null) => fromBinary(api.AccountHistoryRequestSchema, body!).range?.to;
    const asked = page.waitForRequest(
      (call) => call.url().endsWith("/ListAccountFills") && Boolean(endOf(call.postDataBuffer())),
    );
    await page.getByLabel("Last day").fill("2024-04-06");
    expect(endOf((await asked).postDataBuffer())).toBe(BigInt(Date.parse("2024-04-07T00:00-04:00")) * 1000n - 1n);
  });
});
