// No validator keeps the outcome of a transfer any longer, so the page can never learn it.

import { create, toBinary } from "@bufbuild/protobuf";
import { api, Key } from "@halyard-exchange/client";
import { expect } from "@playwright/test";
import { fund, test } from "./devnet";

test.use({ bots: false });

test("the dialog cannot send a transfer again once its outcome is lost for good", async ({ page, devnet }) => {
  test.slow(); // the client gives up only when the transfer's nonce is too old
  const notKept = create(api.SessionUpdateSchema, { end: { code: "not_kept", keptFrom: 1_000_000n } });
  await page.routeWebSocket(/\/session/, (socket) => socket.send(Buffer.from(toBinary(api.SessionUpdateSchema, notKept))));
  await fund(page, devnet.url());
  await page.getByRole("button", { name: "Transfer", exact: true }).click();
  const dialog = page.getByRole("dialog");
  await dialog.getByRole("textbox", { name: "Amount" }).fill("6000");
  await dialog.getByRole("textbox", { name: "To" }).fill(Key.generate().address);
  await dialog.getByRole("checkbox", { name: "I have checked" }).check();
  const button = dialog.locator("button.primary");
  await button.click();

  await expect(button).toHaveText("Waiting for a block…");
  await expect(button).toHaveText("Transfer", { timeout: 150_000 });
  // The amount is now more than is left, and that warning must not hide the doubt.
  await expect(dialog).toContainText(/Unknown.*do not repeat it/);
  await dialog.getByRole("textbox", { name: "Amount" }).fill("100");
  await expect(button).toBeDisabled();
});
