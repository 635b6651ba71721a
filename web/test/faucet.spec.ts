// What the screen says when the faucet does not confirm a deposit.

import { expect } from "@playwright/test";
import { test } from "./devnet";

test.use({ bots: false });

test("only a refusal by the faucet is called a failure", async ({ page, devnet }) => {
  let answer = { status: 400, body: "bad_amount" };
  await page.route("**/faucet", (route) => route.fulfill(answer));
  await page.goto(devnet.url());
  const create = page.getByRole("button", { name: "Create a test account" });
  await create.click();
  await expect(page.getByText("The faucet failed. bad_amount")).toBeVisible();

  answer = { status: 503, body: "unknown_outcome" };
  await create.click();
  await expect(page.getByText("The deposit is not confirmed, and may yet arrive. unknown_outcome")).toBeVisible();
});
