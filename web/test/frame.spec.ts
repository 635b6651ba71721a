// Getting about, at the narrowest and a middling width.

import { expect, type Locator } from "@playwright/test";
import { draft, fund, sharing } from "./devnet";

const test = sharing();

/** How much of an element's content is out of sight to its right. */
const hidden = (element: Locator) => element.evaluate(({ scrollWidth, clientWidth }) => scrollWidth - clientWidth);

test("search takes what people write", async ({ page, devnet }) => {
  await page.goto(devnet.url());
  for (const [text, hash] of Object.entries({
    "Block 323": "#/block/323",
    "323,0": "#/fill/323/0",
    "3,230": "#/block/3230",
    ["Ab".repeat(20)]: `#/account/0x${"ab".repeat(20)}`,
  })) {
    await page.getByRole("search").getByRole("textbox").fill(text);
    await page.keyboard.press("Enter");
    await expect(page).toHaveURL(`${devnet.url()}/${hash}`);
  }
});

test("every interval is in view", async ({ page, devnet }) => {
  await page.goto(`${devnet.url()}/#/chart/BTC`);
  for (const width of [320, 900, 1280, 1500]) {
    await page.setViewportSize({ width, height: 720 });
    await expect.poll(() => hidden(page.getByRole("radiogroup", { name: "Interval" })), `at ${width} px`).toBe(0);
  }
});

test("on a small phone a price fits, the chart opens at its top, and Back closes a sheet", async ({ page, devnet }) => {
  await page.setViewportSize({ width: 320, height: 568 });
  await fund(page, devnet.url());
  await draft(page, "Buy", "0.01", "165000.5");
  await page.getByRole("checkbox", { name: "TP / SL" }).check();
  await page.getByRole("textbox", { name: "Take profit" }).fill("175000.5");
  for (const name of ["Price", "Take profit"]) expect.soft(await hidden(page.getByRole("textbox", { name })), name).toBe(0);

  await page.getByRole("contentinfo").scrollIntoViewIfNeeded();
  await page.getByRole("link", { name: "Chart", exact: true }).click();
  await expect(page.getByRole("img", { name: "Candles" })).toBeVisible();
  expect.soft(await page.evaluate(() => scrollY)).toBe(0);

  await page.getByRole("link", { name: "Portfolio" }).click();
  await page.getByRole("button", { name: "Transfer", exact: true }).click();
  await page.goBack();
  await expect(page.getByRole("dialog")).toBeHidden();
});
