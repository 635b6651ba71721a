// Steps that the tests of edits share.

import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { api } from "@halyard-exchange/client";
import { expect, type Page } from "@playwright/test";
import { field } from "./bridged";
import { type Devnet, dialogButton, draft, newest } from "./devnet";

export const formField = (page: Page, name: string) =>
  page.getByRole("form", { name: "Order" }).getByRole("textbox", { name, exact: true });
export const edit = (page: Page, name: string) => page.getByRole("button", { name: `Edit ${name}` }).click();

/** Has another account trade BTC. */
export const maker = (devnet: Devnet, order: string) => devnet.halyard(`order ${order} --key maker`);

export async function draftWithStop(page: Page, size: string, price: string) {
  await draft(page, "Buy", size, price);
  await page.getByRole("checkbox", { name: "TP / SL" }).check();
  await formField(page, "Stop loss").fill("60000");
}

export async function restWithStop(page: Page, size: string, price: string) {
  await draftWithStop(page, size, price);
  await page.getByRole("button", { name: "Buy BTC" }).click();
  await expect(newest(page)).toContainText("Resting");
}

/** Sends an edit of a post-only bid with a stop, which passes the page's check and would cross in its block. */
export async function loseTheRace(page: Page, devnet: Devnet) {
  await page.getByRole("radio", { name: "Limit" }).check();
  await page.getByRole("combobox", { name: "Time in force" }).selectOption("Post-only");
  await restWithStop(page, "0.05", "64000");
  maker(devnet, "buy 0.05 BTC --price 64000");
  // The page goes on seeing the book as it was before the ask came.
  const depth = await page.waitForResponse(/GetDepth/);
  const empty = fromBinary(api.GetDepthResponseSchema, await depth.body());
  const body = Buffer.from(toBinary(api.GetDepthResponseSchema, { ...empty, height: 2n ** 40n }));
  await page.route(/GetDepth/, (route) => route.fulfill({ body, headers: depth.headers() }));
  await edit(page, "buy 0.05000");
  await field(page, "Price").fill("64900");
  await expect(dialogButton(page)).toBeEnabled();
  maker(devnet, "sell 0.01 BTC --price 64800");
  await dialogButton(page).click();
}
