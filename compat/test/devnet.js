// Importing this starts a devnet of bin/halyard, which `make build` makes: four validators, with empty books.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Client, parseGenesis } from "@halyard-exchange/client";
import { privateKeyToAccount } from "viem/accounts";

export const repository = fileURLToPath(new URL("../..", import.meta.url));

/** A key that anyone can derive from its name, and its viem account. */
export function wallet(name) {
  const privateKey = `0x${createHash("sha256").update(`halyard-compat/${name}`).digest("hex")}`;
  const account = privateKeyToAccount(privateKey);
  return { privateKey, account, address: account.address.toLowerCase() };
}

const funded = Array.from({ length: 20 }, (_, i) => wallet(i));
const unused = [...funded];

/** A wallet with $100,000 that no other suite has. */
export const trader = () => unused.shift() ?? assert.fail("fund more wallets");

export const devnet = await start();

async function start() {
  const home = mkdtempSync(join(tmpdir(), "halyard-"));
  const flags = ["--no-bots", "--funding-interval", "2s", "--api-port", `${await freePorts(4)}`];
  const funds = funded.flatMap(({ address }) => ["--fund", `${address}=100000`]);
  const child = spawn(join(repository, "bin/halyard"), ["devnet", ...flags, ...funds], {
    env: { ...process.env, HALYARD_HOME: home },
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(child, "exit").finally(() => rmSync(home, { recursive: true }));
  process.once("exit", () => child.kill());
  process.once("SIGTERM", () => process.exit(1));

  let output = "";
  const ready = new Promise((resolve) =>
    child.stdout.on("data", (text) => (output += text).includes("Ctrl-C stops") && resolve(true)),
  );
  if ((await Promise.race([ready, exited])) !== true) throw new Error(`the devnet stopped:\n${output}`);

  const read = (file) => readFileSync(join(home, "devnet", file), "utf8");
  const { endpoints } = JSON.parse(read("network.json"));
  const native = new Client({ genesis: parseGenesis(read("genesis.json")), endpoints });
  return { home, endpoints, native, stop: () => (native.close(), child.kill(), exited) };
}

/** The first of so many free ports in a row, below those that the kernel hands out. */
async function freePorts(count) {
  for (;;) {
    const first = 10_000 + Math.floor(Math.random() * 10_000);
    const servers = Array.from({ length: count }, (_, i) => createServer().listen(first + i, "127.0.0.1"));
    const results = await Promise.allSettled(servers.map((server) => once(server, "listening")));
    await Promise.all(servers.map((server) => new Promise((closed) => server.close(closed))));
    if (results.every((r) => r.status === "fulfilled")) return first;
  }
}
