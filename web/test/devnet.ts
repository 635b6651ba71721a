// A real devnet of bin/halyard for each test, and the steps that tests share.

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { type Action, Client, fetchGenesis, Key } from "@halyard-exchange/client";
import { type Devnet as Running, startDevnet } from "@halyard-exchange/client/devnet";
import { test as base, type BrowserContext, expect, type Page } from "@playwright/test";

const BINARY = join(import.meta.dirname, "../../bin/halyard");

export class Devnet {
  private constructor(private readonly running: Running) {}

  static start = async (flags: string[]) => new Devnet(await startDevnet(BINARY, flags));

  url = (validator = 0) => this.running.endpoints[validator]!;

  get chainId() {
    return (JSON.parse(this.running.genesis) as { chain_id: string }).chain_id;
  }

  /** The path of a file in its folder. */
  file = (name: string) => join(this.running.home, "devnet", name);

  get genesisFile() {
    return this.file("genesis.json");
  }

  pinIndex = (market: string, price: string) => this.running.pinIndex(market, price);

  decree = (changes: string) => this.running.decree(changes);

  /** Runs a trader's command against this devnet, and gives what it printed. */
  halyard = (command: string) =>
    execFileSync(BINARY, command.split(" "), { encoding: "utf8", env: { ...process.env, HALYARD_HOME: this.running.home } });

  /** Makes a funded account for the command, and gives its address. */
  newAccount(name: string, dollars: number) {
    this.halyard(`keys new ${name}`);
    this.halyard(`faucet ${dollars} ${name}`);
    return this.halyard(`keys show ${name}`).trim();
  }

  equityOf = (address: string) => (JSON.parse(this.halyard(`account ${address} --json`)) as { equity: string }).equity;

  signal(validator: number, signal: "SIGKILL" | "SIGSTOP" | "SIGCONT") {
    const home = new RegExp(`^ *(\\d+) +${this.running.pid} .*validator-0*${validator} `, "m");
    const pid = home.exec(
      execFileSync("ps", ["-A", "-ww", "-o", "pid=,ppid=,args="], { encoding: "utf8", maxBuffer: 1 << 26 }),
    )?.[1];
    if (!pid) throw new Error(`validator ${validator} is not running`);
    process.kill(Number(pid), signal);
  }

  stop = () => this.running.stop();
}

export const test = base.extend<{ bots: boolean; devnet: Devnet; complaints: string[] }>({
  bots: [true, { option: true }],
  devnet: async ({ bots }, use) => {
    const devnet = await Devnet.start(["--decree-notice", "16", ...(bots ? [] : ["--no-bots"])]);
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

/**
 * Gives the tests of one file one devnet between them, with no bots. So each makes its own accounts, and leaves the validators
 * running. No two files share one, since which would do so depends on the workers' timing.
 */
export const sharing = () =>
  base.extend<object, { devnet: Devnet }>({
    devnet: [
      async ({}, use) => {
        const devnet = await Devnet.start(["--decree-notice", "16", "--no-bots"]);
        await use(devnet);
        await devnet.stop();
      },
      { scope: "worker", timeout: 180_000 },
    ],
  });

export async function fund(page: Page, url: string) {
  await page.goto(url);
  await page.getByRole("button", { name: "Create a test account" }).click();
  await expect(fact(page, "Equity")).toHaveText("$10,000.00");
}

export async function withClient<T>(devnet: Devnet, key: Key | undefined, use: (client: Client) => Promise<T>): Promise<T> {
  const client = new Client({ genesis: await fetchGenesis(devnet.url()), endpoints: [devnet.url()], key });
  return use(client).finally(() => client.close());
}

/** Acts with a key from outside the browser, and waits for the outcomes. */
export const actAs = (devnet: Devnet, key: Key, actions: Action[]) =>
  withClient(devnet, key, async (client) => {
    for (const ticket of await client.send(...actions)) expect((await ticket.first).reason).toBe("");
  });

export async function browserKey(page: Page): Promise<Key> {
  const login = await page.evaluate(() => Object.entries(localStorage).find(([name]) => name.startsWith("halyard.key."))![1]);
  return Key.fromSeed((JSON.parse(login) as { seed: string }).seed);
}

/** Lets a test lose what pages send over their sessions, or what they would hear. */
export async function faultySessions(context: BrowserContext) {
  const fault = { isDeaf: false, isMute: false, sent: 0 };
  await context.routeWebSocket(/\/session/, (front) => {
    const back = front.connectToServer();
    back.onMessage((update) => fault.isDeaf || front.send(update));
    front.onMessage((request) => {
      fault.sent++;
      if (!fault.isMute) back.send(request);
    });
  });
  await context.route(/Exchange\/Submit/, (route) => {
    fault.sent++;
    return fault.isMute ? route.abort() : route.continue();
  });
  return fault;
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

export const dialogButton = (page: Page) => page.getByRole("dialog").locator("button.primary");
export const payments = (page: Page) => page.getByRole("status", { name: "Payment" });
export const fact = (page: Page, label: string) => page.locator(`dt:text-is("${label}") + dd`);
export const newest = (page: Page) => page.getByRole("list", { name: "Activity" }).getByRole("listitem").first();
export const rows = (page: Page, table: string) => page.getByRole("table", { name: table }).locator("tbody tr");
export const showTable = (page: Page, name: string) => page.getByRole("radio", { name }).check();
/** Waits for both halves of the bots' ladder. */
export const quoted = (page: Page) => expect(page.locator(".asks .line").nth(8)).toBeAttached();
