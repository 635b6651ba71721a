// A real network for the tests, and ways to put a bad validator in front of it.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Interceptor, Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { type Address, type Genesis, parseGenesis } from "../src/index.js";
import { inRepository } from "./support.js";

export interface Devnet {
  genesis: Genesis;
  endpoints: string[];
  stop(): Promise<void>;
}

/** Starts four validators of bin/halyard, which `make build` makes, with empty books and $100,000 for each account. */
export async function startDevnet(accounts: Address[]): Promise<Devnet> {
  const home = mkdtempSync(join(tmpdir(), "halyard-"));
  const dir = join(home, "devnet");
  const port = await freePorts(4);
  const flags = ["--dir", dir, "--api-port", `${port}`, "--no-bots", ...accounts.flatMap((a) => ["--fund", `${a}=100000`])];
  const child = spawn(inRepository("bin/halyard"), ["devnet", ...flags], {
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
  return {
    genesis: parseGenesis(readFileSync(join(dir, "genesis.json"), "utf8")),
    endpoints: JSON.parse(readFileSync(join(dir, "network.json"), "utf8")).endpoints,
    async stop() {
      child.kill();
      await exited;
    },
  };
}

/** The first of so many free ports in a row, below those that the kernel hands out. */
async function freePorts(count: number): Promise<number> {
  for (;;) {
    const first = 10_000 + Math.floor(Math.random() * 10_000);
    const servers = Array.from({ length: count }, (_, i) => createServer().listen(first + i, "127.0.0.1"));
    const results = await Promise.allSettled(servers.map((server) => once(server, "listening")));
    await Promise.all(servers.map((server) => new Promise((closed) => server.close(closed))));
    if (results.every((r) => r.status === "fulfilled")) return first;
  }
}

/** Relays to a validator until it is cut, which looks to a client as a crash does. */
export async function relay(endpoint: string): Promise<{ endpoint: string; cut(): void }> {
  const { hostname, port } = new URL(endpoint);
  const sockets: Socket[] = [];
  const server = createServer((near) => {
    const far = connect(Number(port), hostname);
    for (const socket of [near, far]) sockets.push(socket.on("error", () => {}));
    near.pipe(far).pipe(near);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    endpoint: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    cut() {
      server.close();
      for (const socket of sockets) socket.destroy();
    },
  };
}

/** Passes the calls to some endpoints through an interceptor. */
export const through =
  (interceptor: Interceptor, ...endpoints: string[]) =>
  (baseUrl: string): Transport =>
    createConnectTransport({ baseUrl, useBinaryFormat: true, interceptors: endpoints.includes(baseUrl) ? [interceptor] : [] });

/** Has each answer or page of the named calls changed in place, or held up, on its way to the client. */
export const tampering =
  (calls: RegExp, tamper: (message: any, signal: AbortSignal) => unknown): Interceptor =>
  (next) =>
  async (request) => {
    const response = await next(request);
    if (!calls.test(request.method.name)) return response;
    if (!response.stream) return (await tamper(response.message, request.signal), response);
    async function* tampered<T>(pages: AsyncIterable<T>) {
      for await (const page of pages) yield (await tamper(page, request.signal), page);
    }
    return { ...response, message: tampered(response.message) };
  };
