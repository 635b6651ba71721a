// Real `halyard node` processes on loopback, and the calls of docs/api/native.md.
import { execFile, execFileSync, fork, spawn } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const PORTS = ["api", "admin", "consensus", "control", "orders"]; // each validator's five, in order
const agent = new http.Agent({ keepAlive: true, timeout: 20_000 });

// A validator marks its record of signatures in its machine's memory. With this, a folder in each home stands for that memory.
process.env.HALYARD_RUNTIME_DIR = "runtime";

// runCommand gives a command's error, output and complaints. It keeps what it learns of handovers in `home`.
export function runCommand(binary, home, words) {
  const options = { maxBuffer: 2 ** 28, env: { ...process.env, HALYARD_HOME: home } };
  return new Promise((resolve) => execFile(binary, words, options, (...result) => resolve(result)));
}

// A Process is a program with a home and a log. Its `words` method gives its arguments.
export class Process {
  surprises = []; // the times that it ended by itself
  excusedLog = []; // the ranges of its log's bytes in which it was allowed to panic

  constructor(binary, home) {
    Object.assign(this, { binary, home, log: `${home}.log`, memory: path.resolve(home, "runtime") });
  }

  start() {
    const log = fs.openSync(this.log, "a");
    const child = spawn(this.runsAs ?? this.binary, this.words(), {
      stdio: ["pipe", log, log],
      env: { ...process.env, HALYARD_RUNTIME_DIR: this.memory, ...this.env },
    });
    fs.closeSync(log);
    this.child = child;
    this.exited = new Promise((resolve) =>
      child.on("exit", (code, signal) => {
        if (this.child === child) {
          this.child = null;
          this.endedAt = Date.now();
          this.surprises.push(`it ended by itself (${code ?? signal}): ${this.lastWords()}`);
        }
        resolve(code ?? signal);
      }),
    );
  }

  // lastWords is the last line of the log that is not part of a stack trace.
  lastWords() {
    return fs
      .readFileSync(this.log, "utf8")
      .match(/^(time=|error|panic|fatal error).*/gm)
      ?.at(-1);
  }

  async kill() {
    const child = this.child;
    this.child = null;
    this.paused = false;
    child?.kill("SIGKILL");
    await this.exited;
  }

  // terminate sends SIGTERM, and SIGKILL once the limit has passed. It gives the exit status, or the signal that ended it.
  async terminate(limitMs) {
    const child = this.child;
    const timer = setTimeout(() => child.kill("SIGKILL"), limitMs);
    this.child = null;
    child.kill("SIGTERM");
    return this.exited.finally(() => clearTimeout(timer));
  }

  pause() {
    this.paused = true;
    this.child?.kill("SIGSTOP");
  }

  resume() {
    this.paused = false;
    this.child?.kill("SIGCONT");
  }

  // loseMemory does what a reboot would.
  loseMemory() {
    fs.rmSync(this.memory, { recursive: true, force: true });
  }
}

export class Validator extends Process {
  constructor(binary, folder, index, port) {
    super(binary, path.join(folder, `validator-${index}`));
    Object.assign(this, { index, port, flags: [] });
    this.data = path.join(this.home, "data");
    this.record = path.join(this.home, "last-signature.json");
  }

  words() {
    return ["node", "--home", this.home, "--until-stdin-closes", ...this.flags];
  }

  // command runs one of the operator's commands on this home.
  command(...words) {
    return new Promise((resolve) =>
      execFile(this.binary, [...words.map(String), "--home", this.home], (error, stdout) => resolve({ error, stdout })),
    );
  }

  loseRecord() {
    fs.rmSync(this.record, { force: true });
  }

  wipe() {
    fs.rmSync(this.data, { recursive: true, force: true });
  }

  loseBook() {
    fs.rmSync(path.join(this.data, "book"), { recursive: true, force: true });
  }

  // backUp copies the data folder as a kill would leave it. The node must be paused or down.
  async backUp() {
    const copy = `${this.home}-old`;
    if (!fs.existsSync(this.data)) return;
    await fs.promises.rm(copy, { recursive: true, force: true });
    await new Promise((resolve) => spawn("cp", ["-a", "--sparse=always", this.data, copy]).on("exit", resolve));
  }

  async restore() {
    if (!fs.existsSync(`${this.home}-old`)) return;
    this.wipe();
    await new Promise((resolve) => spawn("cp", ["-a", "--sparse=always", `${this.home}-old`, this.data]).on("exit", resolve));
  }

  // post calls one of Hyperliquid's endpoints, and gives the HTTP status with the answer.
  async post(endpoint, message, quietMs) {
    const chunks = [];
    const status = await this.request(endpoint, "application/json", JSON.stringify(message), quietMs, (chunk) =>
      chunks.push(chunk),
    );
    return { status, answer: JSON.parse(Buffer.concat(chunks)) };
  }

  request(method, type, body, quietMs, onData) {
    return new Promise((resolve, reject) => {
      const request = http.request(
        {
          agent,
          host: "127.0.0.1",
          port: this.port,
          method: "POST",
          path: method.startsWith("/") ? method : `/halyard.v1.Exchange/${method}`,
          headers: { "Content-Type": type },
          timeout: quietMs,
        },
        (response) => {
          response.on("data", (chunk) => {
            try {
              onData(chunk);
            } catch (error) {
              reject(error);
              request.destroy();
            }
          });
          response.on("end", () => resolve(response.statusCode)).on("error", reject);
        },
      );
      request
        .on("timeout", () => request.destroy(new Error("timeout: no answer")))
        .on("error", reject)
        .end(body);
    });
  }

  async call(method, message = {}, quietMs = 1500) {
    const chunks = [];
    const status = await this.request(method, "application/json", JSON.stringify(message), quietMs, (chunk) =>
      chunks.push(chunk),
    );
    const answer = JSON.parse(Buffer.concat(chunks));
    if (status !== 200) throw new Error(answer.message);
    return answer;
  }

  // stream calls onPage for each message, and ends by throwing the reason.
  async stream(method, message, onPage, quietMs = 3000) {
    const text = Buffer.from(JSON.stringify(message)),
      prefix = Buffer.alloc(5);
    prefix.writeUInt32BE(text.length, 1);
    let held = Buffer.alloc(0);
    await this.request(method, "application/connect+json", Buffer.concat([prefix, text]), quietMs, (chunk) => {
      held = Buffer.concat([held, chunk]);
      while (held.length >= 5 && held.length >= 5 + held.readUInt32BE(1)) {
        const end = 5 + held.readUInt32BE(1),
          last = held[0] & 2,
          page = JSON.parse(held.subarray(5, end));
        held = held.subarray(end);
        if (last) throw new Error(page.error?.message ?? "closed: the stream ended");
        onPage(page);
      }
    });
    throw new Error("closed: the stream ended");
  }

  async ready() {
    const status = await this.call("GetStatus").catch(() => null);
    if (!status || status.catchingUp) return false;
    return Boolean(this.observer ? status.hasBook : status.voting && status.witnessing);
  }
}

// makeNetwork serves `prices` on the first port. With no options but the first seven, it leaves every setting and rule as
// `halyard init` wrote it. With `relayed`, every link between nodes goes through relay.mjs, and `links` cuts them.
export async function makeNetwork({
  binary,
  folder,
  port,
  count,
  chainID,
  custodian,
  funds,
  editGenesis,
  settings = {},
  relayed,
  upstreams = [],
  domains = ["--stock-domains"],
  limits = ["--withdrawal-floor", "5000000"], // so that the checks of withdrawals do not meet the hourly limit
  roundTrip,
}) {
  const prices = {};
  const server = http.createServer((_, response) =>
    response.end(
      JSON.stringify({
        time: Date.now(),
        tickers: Object.entries(prices).map(([symbol, price]) => ({ symbol, price })),
      }),
    ),
  );
  await new Promise((resolve, reject) => server.on("error", reject).listen(port, "127.0.0.1", resolve));
  execFileSync(binary, [
    "init",
    "--dir",
    folder,
    "--chain-id",
    chainID,
    "--port",
    String(port + 5),
    ...domains,
    ...(roundTrip ? ["--round-trip", roundTrip] : []),
    "--hosts",
    Array(count).fill("127.0.0.1").join(","),
    "--prices",
    `http://127.0.0.1:${port}/`,
    "--min-sources",
    "1",
    ...limits,
    "--custodians",
    custodian,
    ...funds.flatMap(([address, dollars]) => ["--fund", `0x${address}=${dollars}`]),
  ]);
  const genesisFile = path.join(folder, "genesis.json"),
    genesis = JSON.parse(fs.readFileSync(genesisFile));
  const validators = Array.from({ length: count }, (_, i) => new Validator(binary, folder, i, port + 5 + 5 * i));
  if (editGenesis) {
    editGenesis(genesis, validators);
    for (const home of [folder, ...validators.map((v) => v.home)])
      fs.writeFileSync(path.join(home, "genesis.json"), JSON.stringify(genesis, null, 1));
  }
  for (const market of genesis.markets) prices[market.name] = market.price;
  if (!relayed) return { genesis, prices, validators };

  const routes = [],
    followPort = (i) => port + 200 + i;
  const route = (from, to, target, name) =>
    `127.0.0.1:${routes[routes.push({ from, to, target, name, port: port + 300 + routes.length }) - 1].port}`;
  for (const v of validators) {
    v.followPort = followPort(v.index);
    const file = path.join(v.home, "config.toml"),
      text = fs.readFileSync(file, "utf8"),
      at = text.search(/^\[\[peers\]\]/m);
    let head = text.slice(0, at);
    for (const [key, value] of Object.entries({ follow: `'127.0.0.1:${followPort(v.index)}'`, strangers: 8, ...settings }))
      head = head.replace(new RegExp(`^${key} = .*`, "m"), `${key} = ${value}`);
    fs.writeFileSync(
      file,
      head +
        text.slice(at).replace(/127\.0\.0\.1:(\d+)/g, (whole, target) => {
          const to = Math.floor((target - port - 5) / 5);
          return to === v.index ? whole : route(v.index, to, Number(target), PORTS[(target - port) % 5]);
        }),
    );
  }
  const observers = upstreams.map((followed, k) => {
    const o = Object.assign(new Validator(binary, folder, count + k, port + 5 + 5 * (count + k)), { observer: true, followed });
    o.flags = [
      "--genesis",
      genesisFile,
      "--api",
      `127.0.0.1:${o.port}`,
      "--admin",
      `127.0.0.1:${o.port + 1}`,
      ...followed.flatMap((i) => ["--upstream", route(o.index, i, followPort(i), "follow")]),
    ];
    return o;
  });
  const relay = fork(new URL("relay.mjs", import.meta.url)),
    links = (message) => relay.send(message);
  links({ routes });
  await new Promise((resolve) => relay.once("message", resolve));
  return { genesis, prices, validators, observers, links };
}
