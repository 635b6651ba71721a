// A real devnet of bin/halyard for each test, and the steps that tests share.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test as base, expect, type Page } from "@playwright/test";

const BINARY = join(import.meta.dirname, "../../bin/halyard");
const PORT_ATTEMPTS = 5;

export class Devnet {
  private constructor(
    private readonly child: ChildProcess,
    private readonly dir: string,
    private readonly port: number,
  ) {}

  static async start(flags: string[], attempts = PORT_ATTEMPTS): Promise<Devnet> {
    const [dir, port] = [mkdtempSync(join(tmpdir(), "halyard-web-")), 12_000 + Math.floor(Math.random() * 8000)];
    const child = spawn(BINARY, ["devnet", "--dir", dir, "--api-port", String(port), ...flags]);
    process.once("exit", () => child.kill());
    let output = "";
    const ready = new Promise<boolean>((resolve) => {
      child.stderr.on("data", (text) => (output += text));
      child.stdout.on("data", (text) => (output += text).includes("Ctrl-C stops") && resolve(true));
      child.once("close", () => resolve(false));
    });
    if (await ready) return new Devnet(child, dir, port);
    rmSync(dir, { recursive: true });
    if (output.includes("port_in_use") && attempts > 1) return Devnet.start(flags, attempts - 1);
    throw new Error(`the devnet did not start:\n${output}`);
  }

  url = (validator = 0) => `http://127.0.0.1:${this.port + validator}`;

  signal(validator: number, signal: "SIGKILL" | "SIGSTOP" | "SIGCONT") {
    const home = new RegExp(`^ *(\\d+) +${this.child.pid} .*validator-0*${validator} `, "m");
    const pid = home.exec(
      execFileSync("ps", ["-A", "-ww", "-o", "pid=,ppid=,args="], { encoding: "utf8", maxBuffer: 1 << 26 }),
    )?.[1];
    if (!pid) throw new Error(`validator ${validator} is not running`);
    process.kill(Number(pid), signal);
  }

  async stop() {
    if (this.child.kill("SIGINT")) await once(this.child, "close");
    rmSync(this.dir, { recursive: true });
  }
}

export const test = base.extend<{ bots: boolean; devnet: Devnet; complaints: string[] }>({
  bots: [true, { option: true }],
  devnet: async ({ bots }, use) => {
    const devnet = await Devnet.start(bots ? [] : ["--no-bots"]);
    await use(devnet);
    await devnet.stop();
  },
  /** The page's console errors and warnings, and its uncaught exceptions. Breaches of its policy are among them. */
  complaints: async ({ page }, use) => {
    const complaints: string[] = [];
    page.on("pageerror", (error) => complaints.push(`uncaught ${error.stack}`));
    page.on("console", (message) => {
      if (["error", "warning"].includes(message.type())) complaints.push(`${message.location().url} ${message.text()}`);
    });
    await use(complaints);
  },
});

export async function fund(page: Page, url: string) {
  await page.goto(url);
  await page.getByRole("button", { name: "Create a test account" }).click();
  await expect(fact(page, "Equity")).toHaveText("$10,000.00");
}

/** Fills in the form, and does not send it. */
export async function draft(page: Page, side: "Buy" | "Sell", size: string, price?: string) {
  await page.getByRole("radio", { name: price ? "Limit" : "Market" }).check();
  await page.getByRole("radio", { name: side }).check();
  if (price) await page.getByRole("textbox", { name: "Price" }).fill(price);
  await page.getByRole("textbox", { name: "Size" }).fill(size);
  await expect(fact(page, "Order value")).toContainText("$");
}

export async function place(page: Page, side: "Buy" | "Sell", size: string, price?: string) {
  await draft(page, side, size, price);
  await page.getByRole("button", { name: `${side} BTC` }).click();
}

export const fact = (page: Page, label: string) => page.locator(`dt:text-is("${label}") + dd`);
export const newest = (page: Page) => page.getByRole("list", { name: "Activity" }).getByRole("listitem").first();
export const rows = (page: Page, table: string) => page.getByRole("table", { name: table }).locator("tbody tr");
export const showTable = (page: Page, name: string) => page.getByRole("radio", { name }).check();
/** Waits for both halves of the bots' ladder. */
export const quoted = (page: Page) => expect(page.locator(".asks .line").nth(8)).toBeAttached();
