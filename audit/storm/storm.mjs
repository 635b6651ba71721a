// Every kind of request and question, under a drawn schedule of faults. See README.md.
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import v8 from "node:v8";
import { Chain } from "./chain.mjs";
import { Crowd, makeCrowd } from "./crowd.mjs";
import { Custodian } from "./custodian.mjs";
import { Desks } from "./desks.mjs";
import { Faults, NotReady } from "./faults/faults.mjs";
import { confessions, refusedHeights } from "./faults/liars.mjs";
import { enterMountNamespace } from "./faults/volume.mjs";
import { readFlags } from "./flags.mjs";
import { Investors } from "./investors.mjs";
import { sleep } from "./network.mjs";
import { noteCrashes, watchLies, watchStatus } from "./operator.mjs";
import { SCHEDULES, bouts, needs, seeded } from "./schedules.mjs";
import { setUp } from "./setup.mjs";
import { controls } from "./spoil.mjs";
import { watchStalls } from "./stalls.mjs";
import { report, verdict } from "./verdict.mjs";
import { Watchers } from "./watchers.mjs";

// A run may outlast --seconds by this much, for its last bout and its last questions.
const OVERTIME_SECONDS = 420;
const SECONDS_FOR_A_BOUT = 150;

// With --rounds, a run lasts for so many bouts, and not for --seconds.
const boutsDue = (flags) => flags.rounds * flags.schedule.split(",").length;

function runControls(file) {
  const { tried, missed } = controls(fs.readFileSync(file));
  console.log(`${tried - missed.length} of ${tried} negative controls caught`);
  for (const name of missed) console.log(`MISSED: ${name}`);
  return missed.length ? 1 : 0;
}

function abort(why) {
  console.log(`${why}\nFAILED`);
  process.exit(1);
}

function cleanUpAtExit(folder, processes, out) {
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(130));
  process.on("exit", () => {
    for (const p of processes) {
      p.child?.kill("SIGKILL");
      p.disk?.release();
      if (out && fs.existsSync(p.log)) fs.copyFileSync(p.log, path.join(out, path.basename(p.log)));
    }
    fs.rmSync(folder, { recursive: true, force: true, maxRetries: 10 });
  });
}

function newRecord(flags, genesis, nodes, accounts) {
  return {
    flags,
    genesis,
    began: Date.now(),
    nodes: nodes.map((v) => ({ observer: Boolean(v.observer), liar: Boolean(v.liar), followed: v.followed })),
    typists: accounts.typists.map((a) => a.address),
    notes: [],
    // The chain.
    blocks: new Map(),
    statements: new Map(),
    bodies: new Map(),
    txsDigests: new Map(),
    indexes: new Map(),
    withdrawals: new Map(),
    sightings: [],
    rereads: [],
    handoverCounts: [],
    ancestries: [],
    kept: new Set(),
    outcomesReadAt: new Map(),
    // The crowd.
    requests: [],
    questions: [],
    sessions: [],
    feeds: [],
    roams: [],
    commands: [],
    bookFeeds: [],
    l4Feeds: [],
    indexFeeds: [],
    accountFeeds: [],
    fetches: [],
    verifications: [],
    forgeries: [],
    misledClients: [],
    misledObservers: [],
    exports: [],
    decrees: [],
    // Faults and lies.
    bouts: [],
    spells: [],
    raceRoute: [],
    stops: [],
    outdated: [],
    bytesLost: [],
    goAheads: [],
    excusedCrashes: 0,
    stalls: [],
    statuses: [],
    listsOfLies: 0,
    accusations: [],
    confessions: [],
    rejectedHeights: [],
    forgedPages: 0,
  };
}

async function tradeThroughFaults(flags, faults, crowd, watchers, custodian, random) {
  await faults
    .founded(60_000)
    .catch((error) =>
      abort([`The network did not start: ${error.message}`, ...faults.nodes.flatMap((v) => v.surprises)].join("\n")),
    );
  await crowd.start();
  new Desks(crowd).start();
  if (!flags.funding) new Investors(crowd).start(); // The replay knows no funding, and so could not price a share.
  watchers.start();
  custodian.sample(crowd);
  faults.record.loadFrom = Date.now();
  await sleep(3000);
  for (const node of faults.nodes) await faults.backUp([node]);
  await sleep(5000);
  const hasWithdrawal = (block) => block.header?.withdrawals.count;
  while (![...faults.record.blocks.values()].some(hasWithdrawal)) await sleep(100); // checks/claims.mjs counts on one
  const end = Date.now() + 1000 * Number(flags.seconds);
  for (const name of bouts(flags, random)) {
    if (boutsDue(flags) ? faults.record.bouts.length === boutsDue(flags) : Date.now() >= end) break;
    faults.record.bouts.push(name);
    await SCHEDULES[name](faults, random);
  }
  faults.heal();
  await faults.ready(90_000);
  await sleep(8000);
}

async function recordRun(flags) {
  const folder = fs.mkdtempSync(path.join(os.tmpdir(), "storm-"));
  const processes = [];
  cleanUpAtExit(folder, processes, flags.out);
  const seconds = boutsDue(flags) * SECONDS_FOR_A_BOUT || Number(flags.seconds);
  setTimeout(() => abort("The run did not finish."), (seconds + OVERTIME_SECONDS) * 1000);

  const random = seeded(flags.seed);
  const accounts = makeCrowd();
  const network = await setUp(flags, path.join(folder, "net"), accounts, random, processes);
  const { validators, observers } = network;
  const nodes = [...validators, ...observers];
  const honest = nodes.filter((node) => !node.liar);
  const record = newRecord(flags, network.genesis, nodes, accounts);
  const chain = new Chain(nodes, record);
  const say = (line) =>
    console.log(`${((Date.now() - record.began) / 1000).toFixed(1).padStart(6)} s  ${line} (height ${chain.newest})`);
  const faults = new Faults(network, record, chain, random, say);
  const servers = flags.schedule === "observers" ? [...observers, ...observers, validators[0]] : honest;
  const crowd = new Crowd(network, servers, accounts, record, () => chain.newest);
  const watchers = new Watchers(crowd);
  const custodian = new Custodian(honest, record, processes);

  // After a fork there is no one truth to hold the answers against.
  chain.on("fork", (detail) => abort(`BROKEN: P4 fork\n    ${detail}`));
  say(`--schedule ${flags.schedule} --seed ${flags.seed}, at ${new Date(record.began).toISOString()}`);
  for (const p of processes) p.start();
  chain.start();
  watchStalls(path.join(folder, "beat"), record.stalls);
  for (const node of nodes) watchStatus(node, record);
  for (const node of honest) watchLies(node, record);
  await tradeThroughFaults(flags, faults, crowd, watchers, custodian, random).catch((error) => {
    if (!(error instanceof NotReady)) throw error;
    record.notes.push({ promise: 43, rule: "does not recover", detail: error.message });
    faults.heal();
  });
  crowd.stop();
  record.loadTo = Date.now();

  say("stop trading, and read everything again from every node");
  await sleep(6000);
  await chain.readAgain();
  await sleep(1000);
  await crowd.askForWholePast(honest);
  await Promise.all(honest.map((node) => watchers.readAgain(node)));
  await sleep(1000);
  await chain.finish();
  say("fetch and verify every receipt");
  await custodian.collectAll();
  await custodian.tryRetiredKeys();
  say("send cancels to every node");
  await crowd.cancelAtEveryNode(honest);
  say("stop the nodes");
  for (const node of honest) noteCrashes(node, record);
  await Promise.all(processes.map((p) => p.kill()));
  record.confessions = faults.liars.flatMap(confessions);
  record.rejectedHeights = refusedHeights(validators);
  return v8.serialize(record);
}

async function main(flags) {
  if (flags.controls) return runControls(flags.controls);
  if (flags.judge) return report(verdict(v8.deserialize(fs.readFileSync(flags.judge))));
  if (needs(flags).volumes) await enterMountNamespace();
  if (flags.out) fs.mkdirSync(flags.out, { recursive: true });
  const saved = await recordRun(flags);
  if (flags.out) fs.writeFileSync(path.join(flags.out, "record.bin"), saved);
  const result = verdict(v8.deserialize(saved));
  if (flags.out) fs.writeFileSync(path.join(flags.out, "verdict.json"), JSON.stringify(result));
  return report(result);
}

process.exit(await main(readFlags()));
