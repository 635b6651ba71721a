import { expect } from "@playwright/test";
import { fund, newest, place, quoted, test } from "./devnet";

test("a page that was opened with its clock an hour ahead trades once the clock is put right", async ({ page, devnet }) => {
  await page.addInitScript(() => {
    const trueNow = Date.now;
    sessionStorage.setItem("aheadMs", "3600000");
    Date.now = () => trueNow() + Number(sessionStorage.getItem("aheadMs"));
  });
  await fund(page, devnet.url());
  await quoted(page);
  const measured = page.waitForResponse(/GetStatus/);
  await page.evaluate(() => sessionStorage.setItem("aheadMs", "0"));
  await (await measured).finished();
  await place(page, "Buy", "0.001", "70000");
  await expect(newest(page)).toContainText(/Filled.*✓ Block/);
});
