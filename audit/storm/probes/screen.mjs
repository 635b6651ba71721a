// The probe `screen`. It needs Chromium on the path or in $CHROMIUM, and the packages of web/.
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import { expect, expectThat, launch, trader } from "./harness.mjs";

// shows gives whether the page offers to trade, or has stopped.
async function shows(page, url) {
  await page.goto(url);
  const [trades, stops] = [
    page.getByRole("button", { name: "Connect wallet" }),
    page.getByRole("button", { name: "Trust the new genesis" }),
  ];
  await trades.or(stops).first().waitFor();
  return (await trades.count()) ? "trades" : "stops";
}

export async function screen() {
  const { chromium } = createRequire(new URL("../../../web/", import.meta.url))("@playwright/test");
  const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  const browser = await chromium.launch({ executablePath });
  const asked = [];
  const newPage = async () => (await browser.newPage()).on("request", (request) => asked.push(request.url()));
  const [first, second] = [await launch([trader(100)]), await launch([trader(200)])];
  const [site, other] = [first, second].map((net) => `http://127.0.0.1:${net.validators[0].port}`);
  const [hash, otherHash] = [(await first.ask("GetGenesis")).hash, (await second.ask("GetGenesis")).hash];

  const page = await newPage();
  if ((await shows(page, `${site}/?genesis=${hash}`)) !== "trades") throw new Error("the control failed: the true hash stops it");
  const isOwn = (url) => /^(data|blob):/.test(url) || first.validators.some((v) => new URL(url).host === `127.0.0.1:${v.port}`);
  expect(
    "N98: the page asks only its validators",
    asked.length,
    asked.filter((url) => !isOwn(url)),
  );
  const withOtherHash = await shows(await newPage(), `${site}/?genesis=${otherHash}`);
  expectThat("N89: a first visit with another hash stops", withOtherHash === "stops", withOtherHash);

  await page.route(/GetGenesis/, async (route) =>
    route.fulfill({ response: await route.fetch({ url: route.request().url().replace(site, other) }) }),
  );
  const withOtherGenesis = await shows(page, `${site}/`);
  expectThat("N89: a later visit that is served another genesis stops", withOtherGenesis === "stops", withOtherGenesis);
  await browser.close();
}
