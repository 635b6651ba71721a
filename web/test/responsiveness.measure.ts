// How the trade page behaves on the busiest market of workloads/peak.toml at scale 0.05, with the busiest account's key,
// while someone types in the order form. After "make build":
//
//   cd web && npm run measure
//
// It takes five minutes, and prints a row for each stint. The lab is stopped early, and gives no verdict.

import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { Client, fetchGenesis, Key } from "@halyard-exchange/client";
import { type CDPSession, expect, type Page } from "@playwright/test";
import { newest, showTable, test } from "./devnet";

const ROOT = join(import.meta.dirname, "../..");
const WARM_UP_MS = 40_000;
const STINT_MS = 50_000;
const KEY_INTERVAL_MS = 150;

/** Starts the lab, and gives the URL of its first validator. */
async function startLab(out: string) {
  const flags = ["--validators", "4", "--scale", "0.05", "--out", out];
  const lab = spawn("bin/halyard-lab", ["run", "workloads/peak.toml", ...flags], { cwd: ROOT, stdio: "ignore" });
  process.once("exit", () => lab.kill());
  let url = "";
  await expect(async () => {
    const home = join(out, "homes", readdirSync(join(out, "homes")).sort()[0]!);
    url = `http://${/^api = '(.*)'/m.exec(readFileSync(join(home, "config.toml"), "utf8"))![1]}`;
    await fetchGenesis(url);
  }).toPass();
  return { url, stop: () => lab.kill("SIGINT") && once(lab, "close") };
}

/** The market with the most trades, and the secret of the account with the most orders in it; see lab/workload/keyring. */
async function busiest(client: Client) {
  const trades = (await client.query.getDay({})).markets.map((day) => Number(day.trades));
  const market = client.genesis.markets[trades.indexOf(Math.max(...trades))]!;
  const seeds = Array.from({ length: 50 }, (_, n) => createHash("sha256").update(`halyard-lab/1/account/${n}`).digest("hex"));
  const orders: number[] = [];
  for (const seed of seeds) {
    const request = { account: Key.fromSeed(seed).address, market: market.name, limit: 10_000 };
    orders.push((await client.query.getOpenOrders(request)).orders.length);
  }
  return { market, seed: seeds[orders.indexOf(Math.max(...orders))]! };
}

/** Runs in the page. For each key, it times the wait for its handler, and for the end of the next frame. */
function observe(ms: number) {
  const seen = { longTasks: [] as number[], delays: [] as number[], frames: [] as number[] };
  const observer = new PerformanceObserver((list) => seen.longTasks.push(...list.getEntries().map((task) => task.duration)));
  observer.observe({ type: "longtask" });
  const onKey = ({ timeStamp }: KeyboardEvent) => {
    seen.delays.push(performance.now() - timeStamp);
    requestAnimationFrame(() => setTimeout(() => seen.frames.push(performance.now() - timeStamp)));
  };
  addEventListener("keydown", onKey, { capture: true, signal: AbortSignal.timeout(ms) });
  return new Promise<typeof seen>((resolve) => setTimeout(() => resolve(seen), ms)).finally(() => observer.disconnect());
}

function spread(values: number[]) {
  const sorted = values.toSorted((a, b) => a - b);
  return [0.5, 0.99, 1].map((share) => sorted[Math.ceil(share * sorted.length) - 1]!.toFixed(0)).join(" / ");
}

async function metrics(devtools: CDPSession) {
  const { metrics } = await devtools.send("Performance.getMetrics");
  return Object.fromEntries(metrics.map(({ name, value }) => [name, value])) as Record<
    "TaskDuration" | "JSHeapUsedSize" | "Nodes",
    number
  >;
}

async function stint(page: Page, devtools: CDPSession) {
  let bytes = 0;
  const count = ({ dataLength }: { dataLength: number }) => (bytes += dataLength);
  devtools.on("Network.dataReceived", count);
  await page.getByRole("textbox", { name: "Size" }).fill("1");
  const before = await metrics(devtools);
  const observed = page.evaluate(observe, STINT_MS);
  for (let end = Date.now() + STINT_MS, i = 0; Date.now() < end; i++)
    await page.keyboard.press(i % 2 ? "Backspace" : "0", { delay: KEY_INTERVAL_MS });
  const { longTasks, delays, frames } = await observed;
  const busy = (await metrics(devtools)).TaskDuration - before.TaskDuration;
  devtools.off("Network.dataReceived", count);
  await devtools.send("HeapProfiler.collectGarbage");
  const { JSHeapUsedSize, Nodes } = await metrics(devtools);
  return {
    "long tasks": longTasks.length,
    "longest ms": Math.max(0, ...longTasks),
    "input delay ms, p50 / p99 / max": spread(delays),
    "key to frame ms": spread(frames),
    "main thread %": Math.round((100_000 * busy) / STINT_MS),
    "kB/s": Math.round(bytes / STINT_MS),
    "heap MB": Math.round(JSHeapUsedSize / 1e5) / 10,
    nodes: Nodes,
  };
}

test("responsiveness", async ({ page, context, complaints }) => {
  test.setTimeout(600_000);
  const out = mkdtempSync(join(tmpdir(), "halyard-web-"));
  const { url, stop } = await startLab(out);
  try {
    const client = new Client({ genesis: await fetchGenesis(url), endpoints: [url] });
    await page.waitForTimeout(WARM_UP_MS);
    const { market, seed } = await busiest(client);
    await page.goto(`${url}/#/trade/${market.name}`);
    await page.getByRole("button", { name: "Connect wallet" }).click();
    await page.getByText("Use a key from the command line").click();
    await page.getByLabel("Secret key").fill(seed);
    await page.keyboard.press("Enter");

    // An order that rests keeps the account's outcomes streaming in, and being verified.
    await page.locator(".bids .line").nth(5).click();
    const price = page.getByRole("textbox", { name: "Price" });
    await price.fill((0.92 * Number(await price.inputValue())).toFixed(2));
    await page.getByRole("textbox", { name: "Size" }).fill("1");
    await page.getByRole("button", { name: `Buy ${market.name}`, exact: true }).click();
    await expect(newest(page)).toContainText("Resting");
    await page.getByRole("radio", { name: "Market" }).check();

    const devtools = await context.newCDPSession(page);
    await devtools.send("Performance.enable", { timeDomain: "threadTicks" });
    await devtools.send("Network.enable");
    const rows = [];
    for (const rate of [1, 4]) {
      await devtools.send("Emulation.setCPUThrottlingRate", { rate });
      for (const table of ["Open orders", "Fills"]) {
        await showTable(page, table);
        const figures = await stint(page, devtools);
        const outcomes = Math.round((await client.query.getNetwork({})).outcomesPerSecond);
        rows.push({ slowed: rate, table, ...figures, "outcomes/s": outcomes, load: Math.round(loadavg()[0]!) });
      }
    }
    console.table(rows);
    await page.screenshot({ path: test.info().outputPath("busy.png") });
    expect(complaints).toEqual([]);
  } finally {
    await stop();
    rmSync(out, { recursive: true });
  }
});
