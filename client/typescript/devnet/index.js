// See index.d.ts. This is apart from src/, which must also run in a browser.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const running = new Set();
process.once("exit", () => running.forEach((child) => child.kill()));
process.once("SIGTERM", () => process.exit(1));

export async function startDevnet(binary, flags = []) {
  const home = mkdtempSync(join(tmpdir(), "halyard-"));
  const env = { ...process.env, HALYARD_HOME: home, HALYARD_RUNTIME_DIR: join(home, "runtime") };
  const child = spawn(binary, ["devnet", "--api-port", "0", ...flags], { env });
  running.add(child);
  const exited = once(child, "close").finally(() => {
    running.delete(child);
    rmSync(home, { recursive: true });
  });

  let output = "";
  child.stderr.on("data", (text) => (output += text));
  const ready = new Promise((resolve) =>
    child.stdout.on("data", (text) => (output += text).includes("Ctrl-C stops") && resolve(true)),
  );
  if ((await Promise.race([ready, exited])) !== true) throw new Error(`the devnet did not start:\n${output}`);

  const read = (file) => readFileSync(join(home, "devnet", file), "utf8");
  return {
    home,
    genesis: read("genesis.json"),
    endpoints: JSON.parse(read("network.json")).endpoints,
    pid: child.pid,
    async pinIndex(market, price) {
      const { faucet } = JSON.parse(read("network.json"));
      const response = await fetch(`${faucet}/index`, { method: "POST", body: JSON.stringify({ market, price }) });
      if (!response.ok) throw new Error(await response.text());
    },
    async decree(changes) {
      const [file, keys] = [join(mkdtempSync(join(home, "decree-")), "decree.json"), join(home, "devnet", "operator-keys")];
      const run = (...words) => promisify(execFile)(binary, ["decree", ...words], { env });
      await run("draft", file, ...changes.split(" "));
      for (const key of readdirSync(keys)) await run("sign", file, "--key", join(keys, key));
      await run("send", file);
    },
    async stop() {
      child.kill();
      await exited;
    },
  };
}
