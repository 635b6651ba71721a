// The programs in examples/, in BTC and ETH, by the very commands of docs/api/first-bot.md.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, it } from "node:test";
import { devnet, repository, trader } from "./devnet.js";
import { connect, eventually, has, near } from "./support.js";

const guide = readFileSync(join(repository, "docs/api/first-bot.md"), "utf8");
const blocks = Array.from(guide.matchAll(/```sh\n(.*?)```/gs), (match) => match[1]);
const commands = (word) => blocks.find((block) => block.includes(word)) ?? assert.fail(`the guide has no ${word}`);

export default function examples() {
  const taker = connect(trader(), 2);
  const running = new Set();
  after(() => running.forEach((shell) => process.kill(-shell.pid, "SIGKILL")));

  /** Types a script into a terminal of its own. */
  function type(script) {
    const env = { ...process.env, HALYARD_HOME: devnet.home, HALYARD_URL: devnet.endpoints[1] };
    const shell = spawn("sh", ["-ec", `trap : INT\n${script}`], { cwd: repository, env, detached: true });
    const terminal = { output: "", interrupt: () => process.kill(-shell.pid, "SIGINT") };
    for (const stream of [shell.stdout, shell.stderr]) stream.on("data", (text) => (terminal.output += text));
    running.add(shell);
    terminal.closed = once(shell, "close").then(() => running.delete(shell));
    terminal.shows = (text) => eventually(() => text.exec(terminal.output) ?? assert.fail(`no ${text} in:\n${terminal.output}`));
    return terminal;
  }

  /** Waits for two bids and two asks of one size, 0.015% from the index. */
  const quoted = (symbol, size) =>
    eventually(async () => {
      const { bids, asks } = await taker.fetchOrderBook(symbol);
      const total = (levels) => levels.reduce((sum, [, amount]) => sum + amount, 0);
      assert.deepEqual([total(bids), total(asks)], [2 * size, 2 * size]);
      near(asks[0][0] / bids[0][0], 1.0003, 0.0001);
      return asks[0];
    });

  /** Each order follows the last one's block at once, and so comes ahead of any new quotes in its own. All must fill. */
  async function neverEmpty(symbol, size, price) {
    for (let i = 0; i < 10; i++) await taker.createOrder(symbol, "market", i % 2 ? "sell" : "buy", size, price);
  }

  async function stops(maker, symbol) {
    maker.interrupt();
    await maker.closed;
    await maker.shows(/all quotes are cancelled/);
    await eventually(async () => has(await taker.fetchOrderBook(symbol), { bids: [], asks: [] }));
  }

  it("gives the guide's first fill, from the Go market maker", async () => {
    const maker = type(commands("examples/maker"));
    await maker.shows(/quoting BTC/);
    await quoted("BTC/USDC:USDC", 0.01);
    const [, price] = await type(commands("new-key.js") + commands("first-fill.js")).shows(/bought 0.001 BTC at ([\d.]+)/);
    near(Number(price), 65_000, 1400);
    await maker.shows(new RegExp(`sell 0.001 at ${price} .*position -0.001`));
    await neverEmpty("BTC/USDC:USDC", 0.001, Number(price));
    await stops(maker, "BTC/USDC:USDC");
  });

  it("runs the ccxt market maker", async () => {
    const ETH = "ETH/USDC:USDC";
    const maker = type(commands("new-key.js") + commands("maker.js"));
    await maker.shows(/quoting ETH/);
    const [price] = await quoted(ETH, 0.1);
    const { average } = await taker.createOrder(ETH, "market", "buy", 0.01, price);
    await maker.shows(new RegExp(`sell 0.01 at ${average}\\b`));
    await neverEmpty(ETH, 0.01, price);
    await stops(maker, ETH);
  });
}
