// Every kind of request and question, under a drawn schedule of faults. See README.md.
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { parseArgs } from "node:util";
import v8 from "node:v8";
import { Crowd, makeCrowd } from "./crowd.mjs";
import { makeNetwork, sleep } from "./network.mjs";
import { SCHEDULES, seeded } from "./schedules.mjs";
import { controls } from "./spoil.mjs";
import { report, verdict } from "./verdict.mjs";
import {
  H,
  base64,
  decodeFill,
  decodeStatement,
  decodeWithdrawal,
  provenBlock,
  provenIndex,
  provenItem,
  trust,
} from "./wire.mjs";

const text = (value) => ({ type: "string", default: value });
const { values: flags } = parseArgs({
  options: {
    schedule: text("within"),
    seed: text(String(Date.now() % 1e6)),
    validators: text("4"),
    observers: text("0"),
    seconds: text("150"),
    delay: text("0"),
    "sync-after": text("256"),
    // Pruning found two bugs. It is off because nodes may then answer that they no longer keep something, which
    // loosens the checks. Turn it on after a change to what nodes keep. See
    // journal/bug-111-history-outlasts-blocks.md.
    "keep-blocks": text("0"),
    // Funding every 10 s puts its payments under faults, a gain in coverage that has no figure. It is off because
    // traders' cash then cannot be compared with the replay. Turn it on after a change to funding. No journal entry
    // covers it.
    funding: { type: "boolean" },
    out: { type: "string" },
    judge: { type: "string" },
    controls: { type: "string" },
  },
});
if (flags.controls) {
  const { tried, missed } = controls(fs.readFileSync(flags.controls));
  console.log(
    `${tried - missed.length} of ${tried} negative controls caught${missed.length ? `; missed: ${missed.join(", ")}` : ""}`,
  );
  process.exit(missed.length ? 1 : 0);
}
if (flags.judge) process.exit(report(verdict(v8.deserialize(fs.readFileSync(flags.judge)))));

const folder = fs.mkdtempSync(path.join(os.tmpdir(), "storm-")),
  count = Number(flags.validators),
  random = seeded(flags.seed),
  keepBlocks = Number(flags["keep-blocks"]),
  accounts = makeCrowd();
let nodes = [];
process.on("exit", () => {
  for (const v of nodes) v.child?.kill("SIGKILL");
  if (flags.out)
    for (const v of nodes) if (fs.existsSync(v.log)) fs.copyFileSync(v.log, path.join(flags.out, path.basename(v.log)));
  fs.rmSync(folder, { recursive: true, force: true, maxRetries: 10 });
});
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(130));
setTimeout(
  () => {
    console.log("FAILED: the run did not finish.");
    process.exit(1);
  },
  (Number(flags.seconds) + 420) * 1000,
);
if (flags.out) fs.mkdirSync(flags.out, { recursive: true });

const network = await makeNetwork({
  binary: path.resolve(process.env.HALYARD ?? "bin/halyard"),
  folder: path.join(folder, "net"),
  port: Number(process.env.STORM_PORT ?? 14100),
  count,
  chainID: keepBlocks ? "devnet-storm" : "storm", // only a devnet may keep so few blocks that a run prunes any
  custodian: accounts.custodian.key.toString("hex"),
  funds: accounts.all.map((a) => [a.address, a.dollars]),
  relayed: true,
  settings: { state_sync_after: flags["sync-after"], keep_blocks: keepBlocks },
  upstreams: Array.from({ length: Number(flags.observers) }, (_, k) => random.draw([...Array(count).keys()], 1 + (k % 3))),
  editGenesis(genesis) {
    genesis.markets.length = 3;
    genesis.rules.funding_interval_us = flags.funding ? 10e6 : 86_400e6;
    genesis.rules.funding_period_us = flags.funding ? 80e6 : 86_400e6;
    if (flags.funding) genesis.rules.impact_value = "500";
  },
});
const { genesis, validators, observers, links } = network,
  trusted = trust(genesis);
nodes = [...validators, ...observers];
links({ delayMs: Number(flags.delay) });
const record = {
  flags,
  genesis,
  began: Date.now(),
  nodes: nodes.map((v) => ({ observer: Boolean(v.observer), followed: v.followed })),
  blocks: new Map(),
  statements: new Map(),
  sightings: [],
  requests: [],
  questions: [],
  sessions: [],
  feeds: [],
  roams: [],
  faults: [],
  statuses: [],
  notes: [],
  rereads: [],
  kept: new Set(),
  outcomesReadAt: new Map(),
  commands: [],
  typists: accounts.typists.map((a) => a.address),
  bodies: new Map(),
  indexes: new Map(),
  withdrawals: new Map(),
};
const note = (promise, rule, detail) => record.notes.push({ promise, rule, detail });
const say = (line) => console.log(`${((Date.now() - record.began) / 1000).toFixed(1).padStart(6)} s  ${line}`);
let newest = 0,
  running = true,
  onBlock;

// The truth: whole heights, proved, from every node.

const proved = new Map();
function prove(proof) {
  const key = H(Buffer.from(proof.signedHeader + proof.header + proof.certificateHash)).toString("hex");
  if (!proved.has(key)) proved.set(key, provenBlock(trusted, proof));
  return proved.get(key);
}

async function read(node, list, from, last = Infinity) {
  let next = from,
    block,
    items;
  const why = await node
    .stream(
      list === "fills" ? "StreamFills" : "StreamOutcomes",
      { from: { height: from }, format: "FORMAT_PROVED" },
      (page) => {
        try {
          if (page.block) [block, items] = [prove(page.block.proof), []];
          if (block.height !== next) throw new Error(`it sent height ${block.height}`);
          for (const leaf of page.leaves ?? []) {
            if ((leaf.index ?? 0) !== items.length) throw new Error("a leaf is out of order");
            items.push(provenItem(leaf, block.header[list]));
          }
          if (Number(page.next.height) === next) return;
          if (items.length !== (block.header?.[list].count ?? 0)) throw new Error("some leaves were withheld");
        } catch (error) {
          note(list === "fills" ? 1 : 20, "bad proof", `node ${node.index}, ${list} of height ${next}: ${error.message}`);
          throw error;
        }
        record.sightings.push({ node: node.index, list, height: next, hash: block.hash });
        if (list === "fills" && !record.blocks.has(next))
          record.blocks.set(next, { ...block, fills: items.map(decodeFill), seenAt: Date.now() });
        if (list === "statements" && !record.statements.has(next)) record.statements.set(next, items.map(decodeStatement));
        if (next > newest) onBlock?.();
        newest = Math.max(newest, next);
        if (++next > last) throw new Error("done");
      },
      15_000,
    )
    .catch((error) => error.message);
  return { next, why };
}

async function follow(node, list) {
  for (let from = 1; running; await sleep(150)) {
    const { next, why } = await read(node, list, from);
    from = why.startsWith("not_kept")
      ? Math.max(next + 1, list === "fills" ? newest : next + Math.floor((newest - next) / 2))
      : next;
    if (from > newest + 1) from = newest + 1;
  }
}

async function watch(node) {
  for (; running; await sleep(400)) {
    const s = await node.call("GetStatus").catch(() => null);
    if (s)
      record.statuses.push({
        node: node.index,
        at: Date.now(),
        height: Number(s.height),
        book: Boolean(s.hasBook),
        current: !s.catchingUp,
        voting: s.voting,
        witnessing: s.witnessing,
      });
  }
}

// Faults.

const fault = (what, some) => {
  if (some.length) {
    record.faults.push({ at: Date.now(), what, nodes: some.map((v) => v.index) });
    say(`${what} ${some.map((v) => v.index)} (height ${newest})`);
  }
};
const isReady = async (v) =>
  v.observer
    ? v.call("GetStatus").then(
        (s) => !s.catchingUp && s.hasBook,
        () => false,
      )
    : v.ready();
const n = {
  validators,
  observers,
  f: Math.floor((count - 1) / 3),
  apart: [],
  start(some) {
    some = some.filter((v) => !v.child);
    fault("start", some);
    some.forEach((v) => v.start());
  },
  pause(some) {
    fault("pause", some);
    some.forEach((v) => {
      v.pause();
      v.paused = true;
    });
  },
  resume(some) {
    some = some.filter((v) => v.paused);
    fault("resume", some);
    some.forEach((v) => {
      v.resume();
      v.paused = false;
    });
  },
  async kill(some, disk) {
    fault(disk || "kill", some);
    await Promise.all(
      some.map((v) => {
        v.paused = false;
        return v.kill();
      }),
    );
    await Promise.all(some.map((v) => (disk === "wipe" ? v.wipe() : disk === "old" && v.restore())));
    if (disk === "bookless") some.forEach((v) => v.loseBook());
  },
  cut(some, from = nodes) {
    fault("cut", (n.apart = some));
    links({ cut: some.flatMap((a) => from.filter((b) => !some.includes(b)).map((b) => [a.index, b.index])) });
  },
  join(close) {
    fault("join", n.apart);
    n.apart = [];
    links({ cut: [], close });
  },
  async backUp(some) {
    n.pause(some);
    await sleep(50);
    await Promise.all(some.map((v) => v.backUp()));
    n.resume(some);
  },
  nextBlock() {
    return new Promise((resolve) => {
      onBlock = resolve;
    });
  },
  heal() {
    n.join(true);
    n.resume(nodes);
    n.start(nodes);
  },
  async ready(limitMs) {
    for (const end = Date.now() + limitMs; ; await sleep(250)) {
      const ready = await Promise.all(nodes.map(isReady));
      if (ready.every(Boolean)) return;
      if (Date.now() > end)
        throw new Error(
          `nodes ${nodes.filter((_, i) => !ready[i]).map((v) => v.index)} were not ready within ${limitMs / 1000} s of the last fault`,
        );
    }
  },
};

async function fromAny(method, query) {
  for (const node of nodes) {
    const answer = await node.call(method, query, 5000).catch(() => null);
    if (answer) return answer;
  }
}

// collect records what the replay needs of a block besides its fills and outcomes. It reports whether it got all of that.
async function collect(height) {
  const header = record.blocks.get(height)?.header;
  if (!header) return false;
  const index = await fromAny("GetIndex", { height }),
    full = await fromAny("GetBlock", { height, withTxs: true, headerOnly: true });
  if (index) record.indexes.set(height, provenIndex(index.index, header));
  if (full?.txs && H(base64(full.txs[1])).toString("hex") === header.body) record.bodies.set(height, base64(full.txs[1]));
  const block = header.withdrawals.count && (await fromAny("GetBlock", { height, format: "FORMAT_PROVED" }));
  if (block)
    record.withdrawals.set(
      height,
      block.withdrawalLeaves.map((leaf) => decodeWithdrawal(provenItem(leaf, header.withdrawals))),
    );
  return Boolean(index && full && (block || !header.withdrawals.count));
}

// collectBeforePruning keeps a few blocks behind the newest, since the end of the run would be too late.
// Nobody answers in a blackout, so it asks again for as long as a block is kept.
async function collectBeforePruning() {
  const wanted = new Set();
  for (let next = 1; running; await sleep(100)) {
    while (next < newest - 2) wanted.add(next++);
    for (const height of wanted) if ((await collect(height)) || height <= newest - keepBlocks) wanted.delete(height);
  }
}

// At the end, every node is asked the same questions about the whole past.
async function audit(crowd) {
  const last = (record.lastHeight = newest);
  await Promise.all(
    nodes.map(async (node) => {
      let at = { next: 1 };
      const oldestOwed = () => (keepBlocks ? Math.min(last, newest - keepBlocks + 4) : 1);
      for (const end = Date.now() + 45_000; at.next <= last && Date.now() < end; await sleep(300))
        at = await read(node, "fills", Math.max(at.next, oldestOwed()), last);
      record.rereads.push({ node: node.index, reached: at.next - 1, why: at.why });
    }),
  );
  await sleep(1000);
  crowd.listening = false;
  record.finalAt = Date.now();
  await Promise.all(
    nodes.map(async (node) => {
      const whole = { limit: 5000, oldestFirst: true },
        ask = (method, query) =>
          crowd.ask(node, method, query).then((q) => {
            q.final = true;
          });
      for (const a of accounts.all) {
        const account = `0x${a.vault ?? a.address}`;
        for (const method of ["GetAccount", "GetOpenOrders"]) await ask(method, { account });
        for (const method of ["ListAccountFills", "ListOrders", "ListTransfers", "ListFunding"])
          await ask(method, { account, range: whole });
        if (a.wallet)
          for (const type of ["userFillsByTime", "userNonFundingLedgerUpdates"])
            for (const startTime of [0, record.began]) await ask("/info", { type, user: account, startTime });
      }
      for (const { name: market } of genesis.markets)
        for (const intervalSeconds of [1, 60, 3600]) await ask("ListCandles", { market, intervalSeconds, range: whole });
      for (const method of ["GetDay", "GetMarkets", "ListLies"]) await ask(method, {});
      for (const r of record.requests)
        if (r.actions[0].kind === "withdrawal") await ask("GetWithdrawal", { account: `0x${r.account}`, id: r.id });
    }),
  );
  await sleep(1000);
  record.top = newest;
  record.outcomesKeptMs = 1000 * Number((await fromAny("GetStatus", {}))?.keepOutcomesSeconds);
  for (let height = 1; height <= record.top; height++) {
    record.outcomesReadAt.set(height, Date.now());
    for (const node of nodes) if (!record.blocks.has(height)) await read(node, "fills", height, height);
    for (const node of nodes)
      if (!record.kept.has(height) && (await read(node, "statements", height, height)).next > height) record.kept.add(height);
    await collect(height);
  }
}

const crowd = new Crowd(
  network,
  observers.length && flags.schedule === "observers" ? [...observers, ...observers, validators[0]] : nodes,
  accounts,
  record,
  () => newest,
);
n.start(nodes);
for (const node of nodes) {
  follow(node, "fills");
  follow(node, "statements");
  watch(node);
}
if (keepBlocks) collectBeforePruning();
try {
  await n.ready(60_000);
  await crowd.start();
  record.loadFrom = Date.now();
  await sleep(3000);
  for (const node of nodes) await n.backUp([node]);
  await sleep(5000);
  for (const end = Date.now() + 1000 * Number(flags.seconds); Date.now() < end;)
    await SCHEDULES[random.pick(flags.schedule.split(","))](n, random);
  n.heal();
  await n.ready(90_000);
  await sleep(8000);
} catch (error) {
  note(43, "does not recover", error.message);
  n.heal();
}
crowd.stop();
record.loadTo = Date.now();
say("stop trading, and read everything again from every node");
await sleep(6000);
await audit(crowd);
running = false;
for (const v of nodes) for (const surprise of v.surprises) note(45, "a node ended by itself", `node ${v.index}: ${surprise}`);
for (const v of nodes)
  for (const line of fs.readFileSync(v.log, "utf8").split("\n"))
    if (/panic|fatal error/i.test(line)) note(45, "panic", `node ${v.index}: ${line.slice(0, 300)}`);
await Promise.all(nodes.map((v) => v.kill()));
const saved = v8.serialize(record);
if (flags.out) fs.writeFileSync(path.join(flags.out, "record.bin"), saved);
const result = verdict(v8.deserialize(saved));
if (flags.out) fs.writeFileSync(path.join(flags.out, "verdict.json"), JSON.stringify(result));
process.exit(report(result));
