import { expect } from "@playwright/test";
import { fund, sharing } from "./devnet";

const test = sharing();

// An exact amount would leave a gift of one micro behind, and be refused for that.
test("a withdrawal of all takes the whole balance", async ({ page, devnet }) => {
  await fund(page, devnet.url());
  await page.getByRole("button", { name: "Withdraw", exact: true }).click();
  const dialog = page.getByRole("dialog");
  await dialog.getByRole("textbox", { name: "Amount" }).fill("all");
  await dialog.getByRole("textbox", { name: "Pay to" }).fill("bank");
  await dialog.getByRole("button", { name: "Withdraw" }).click();
  await expect(dialog).toContainText("Withdrawal receipt");
  await expect(dialog).toContainText("$10,000.00");
});
