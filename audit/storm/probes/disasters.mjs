// Probes of the runbook's disasters, with the operators' own commands.
import { spawn } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { isDeepStrictEqual } from "node:util";
import zlib from "node:zlib";
import { Folder, filesUnder } from "../faults/folder.mjs";
import { runCommand, sleep } from "../network.mjs";
import { H, IOC, envelope } from "../wire.mjs";
import {
  BUY,
  INDEX,
  SELL,
  binary,
  expect,
  expectThat,
  folder,
  launch,
  now,
  order,
  random,
  say,
  trader,
  until,
} from "./harness.mjs";

const all = (nodes, act) => Promise.all(nodes.map(act));
const hashOf = (file) => H(fs.readFileSync(file)).toString("hex");
const contentsOf = (dir) => Object.fromEntries(filesUnder(dir).map(({ file }) => [path.relative(dir, file), hashOf(file)]));
const heightOf = async (node) => Number((await node.call("GetStatus")).height);
const urlOf = (node) => `http://127.0.0.1:${node.port}`;

async function must(running) {
  const { error, stdout } = await running;
  if (error) throw error;
  return stdout;
}

// configure replaces a setting, or puts a new one at the top of the file.
function configure(node, key, value) {
  const file = path.join(node.home, "config.toml");
  const [text, line] = [fs.readFileSync(file, "utf8"), new RegExp(`^${key} = .*`, "m")];
  fs.writeFileSync(file, line.test(text) ? text.replace(line, `${key} = ${value}`) : `${key} = ${value}\n${text}`);
}

// A Desk makes fills, resting orders and withdrawals, and reads them back from any node.
class Desk {
  maker = trader(1e6);
  taker = trader(1e6);
  accounts = [this.maker, this.taker];

  async open(options = {}) {
    this.chain = options.chainID ?? "probe";
    this.net = await launch(this.accounts, options);
    return this.net;
  }

  // do gives the action's first outcome.
  async do(who, action) {
    const [from, id] = [await this.net.height(), now()];
    const envelopes = [envelope(this.chain, who, id, [action]).toString("base64")];
    return until(`the outcome of ${action.kind}`, 25, async () => {
      await this.net.ask("Submit", { envelopes });
      await sleep(400);
      return (await this.net.list("Outcomes", [who], from)).find((o) => Number(o.id) === id);
    });
  }

  // trade leaves one more order resting, and goes on until another has filled.
  async trade() {
    await until("a fill", 60, async () => {
      await this.do(this.maker, order(SELL, INDEX + 10, 100));
      return (await this.do(this.taker, order(BUY, INDEX + 10, 100, { style: IOC }))).status === "filled";
    });
    await this.do(this.maker, order(BUY, INDEX - 1000, 100));
  }

  async withdraw(dollars) {
    const outcome = await this.do(this.taker, { kind: "withdrawal", amount: dollars * 1e6, destination: "bank" });
    if (outcome.status !== "done") throw new Error(`a withdrawal is ${JSON.stringify(outcome)}`);
    return outcome.id;
  }

  async fillsAt(node) {
    const fills = [];
    for (let answer = { more: true, next: { height: 1 } }; answer.more;) {
      answer = await node.call("ListFills", { from: answer.next }, 10_000);
      fills.push(...answer.pages.flatMap((page) => page.fills));
    }
    return fills;
  }

  async stateAt(node) {
    const state = { fills: await this.fillsAt(node) };
    for (const { address } of this.accounts) {
      const { balance, positions } = await node.call("GetAccount", { account: `0x${address}` }, 10_000);
      const { orders } = await node.call("GetOpenOrders", { account: `0x${address}` }, 10_000);
      state[address] = { balance, sizes: positions.map((p) => p.size), orders: orders.map((o) => o.id) };
    }
    return state;
  }

  // expectState gives each node a minute to answer, and judges the first answer that it gives.
  async expectState(promise, state) {
    const found = await all(this.net.nodes, (node) => until(`node ${node.index}'s state`, 60, () => this.stateAt(node)));
    const wrong = found.flatMap((other, node) => (isDeepStrictEqual(other, state) ? [] : { node, other, state }));
    expect(promise, found.length, wrong);
  }

  // command runs as a trader who keeps what it has proved in `home`.
  async command(home, ...words) {
    const [error, text, complaint] = await runCommand(binary, path.join(folder, home), words);
    return { status: error?.code ?? 0, said: text + complaint };
  }

  fetchReceipt(home, id, node) {
    const where = ["--out", path.join(folder, `${home}-${id}.json`), "--network", this.net.home, "--via", urlOf(node)];
    return this.command(home, "receipt", "get", id, `0x${this.taker.address}`, ...where);
  }
}

const advice = (v) =>
  until(`validator ${v.index} to ask for a go-ahead`, 60, async () =>
    (await v.command("recover")).stdout.match(/--height (\d+) --root (\w+)/),
  );

// A backup that is killed at any moment leaves no file of its name, or a whole one. None replaces an earlier one.
async function cutBackupsShort(donor, other, earlier) {
  const delays = [5, 15, 25, 40, 60, 90, 130, 200];
  const [before, spoiled] = [hashOf(earlier), []];
  for (const ms of delays) {
    const file = `${earlier}-${ms}`;
    const child = spawn(binary, ["backup", file, "--home", donor.home]);
    setTimeout(() => child.kill("SIGKILL"), ms);
    await new Promise((resolve) => child.on("exit", resolve));
    if (fs.existsSync(file) && (await other.command("restore", "--check", file)).error) spoiled.push(ms);
  }
  expect("N23: a backup is whole, or absent", delays.length, spoiled);
  const { error } = await donor.command("backup", earlier);
  expectThat("N23: a backup replaces no file", error && hashOf(earlier) === before, earlier);
}

async function offerSpoiledBackups(node, file) {
  const [bytes, before, bad] = [fs.readFileSync(file), contentsOf(node.home), path.join(folder, "bad.tar")];
  const flipped = Buffer.from(bytes);
  flipped[bytes.indexOf('"genesis"') + 20] ^= 1;
  const copies = { empty: Buffer.alloc(0), flipped, "cut short": bytes.subarray(0, random.between(0.2, 0.8) * bytes.length) };
  const wrong = [];
  for (const [name, copy] of Object.entries(copies)) {
    fs.writeFileSync(bad, copy);
    const { error } = await node.command("restore", "--yes", bad);
    if (!error || !isDeepStrictEqual(contentsOf(node.home), before)) wrong.push({ name, refused: Boolean(error) });
  }
  expect("N24: a spoiled backup is refused, and replaces nothing", Object.keys(copies).length, wrong);
}

// watchBlocks gives the code with which the TypeScript client's stream of blocks has ended, if it has.
async function watchBlocks(net) {
  const { Client, parseGenesis } = await import("../../../client/typescript/dist/index.js");
  const genesis = parseGenesis(fs.readFileSync(path.join(net.home, "genesis.json"), "utf8"));
  const watch = {};
  (async () => {
    for await (const block of new Client({ genesis, endpoints: net.validators.map(urlOf) }).blocks()) watch.height = block.height;
  })().catch((error) => (watch.code = error.code));
  return watch;
}

// Every disk is lost, and the only backup lacks the last fills, cancels and withdrawal. An observer and some clients have seen those.
async function rollback() {
  const desk = new Desk();
  const net = await desk.open({ relayed: true, upstreams: [[0, 1]], editGenesis: (genesis) => (genesis.markets.length = 3) });
  const [donor, heir] = random.draw(net.validators, 2);
  const [file, keys] = ["backup.tar", "keys.tar"].map((name) => path.join(folder, name));
  for (let i = 0; i < 3; i++) await desk.trade();
  const keptID = await desk.withdraw(11);
  await sleep(1000);
  const kept = await desk.stateAt(donor);
  await must(donor.command("backup", "--keys", keys));
  expectThat("N23: a backup of keys is its owner's alone", (fs.statSync(keys).mode & 0o077) === 0, fs.statSync(keys).mode);
  await must(donor.command("backup", file));
  await cutBackupsShort(donor, heir, file);

  const watch = await watchBlocks(net);
  await sleep(1000);
  await desk.do(desk.maker, { kind: "cancel_all" });
  await desk.trade();
  const lostID = await desk.withdraw(22);
  for (const id of [keptID, lostID])
    if ((await desk.fetchReceipt("payee", id, donor)).status) throw new Error("a receipt cannot be fetched");
  await sleep(random.between(1000, 4000));

  await all(net.validators, (v) => v.kill());
  await offerSpoiledBackups(heir, file);
  for (const v of net.validators) [v.wipe(), v.loseRecord(), v.loseMemory()];
  const told = await must(heir.command("restore", "--yes", file));
  expectThat("N25: a restore says that every order survives", /^Resting orders: +all \d+ survive/m.test(told), told);
  expectThat("N25: a restore brings back no record of signatures", !fs.existsSync(heir.record), heir.record);
  for (const v of net.validators) v.start();

  const last = await until("the backup's blocks", 60, async () => {
    const heights = await all(net.validators, heightOf);
    return heights.every((h) => h === heights[0]) && heights[0];
  });
  const [observer] = net.nodes.slice(4);
  const seen = await heightOf(observer);
  say(`the backup has block ${last}, the observer ${seen}, and the client has proved ${watch.height}`);
  const [upstream] = net.validators;
  const [, height, root] = await advice(upstream);
  const report = (await upstream.command("recover")).stdout;
  expectThat("N117: halyard recover names what would be given up", report.includes(`--give-up ${seen}`), report);
  const goAhead = (v, ...words) => v.command("recover", "--height", ...words).then(({ error }) => error?.code ?? 0);
  const giveUp = ["--give-up", seen];
  const wrongBlocks = [
    await goAhead(upstream, height - 1, "--root", root, ...giveUp),
    await goAhead(upstream, height, "--root", "ab".repeat(32), ...giveUp),
  ];
  expect(
    "P255: a go-ahead for another block is refused",
    2,
    wrongBlocks.filter((status) => status !== 1),
  );
  const unasked = await all(net.validators.slice(0, 2), (v) => advice(v).then(() => goAhead(v, height, "--root", root)));
  expect(
    "N28: a validator refuses a go-ahead while its observer has later blocks",
    2,
    unasked.filter((status) => status !== 1),
  );
  for (const v of net.validators.slice(2)) await advice(v).then(() => goAhead(v, height, "--root", root));
  await sleep(3000);
  const heights = await all(net.validators, heightOf);
  expect(
    "N28, N30: the chain waits for its operators",
    4,
    heights.filter((h) => h !== last),
  );

  for (const v of net.validators) await goAhead(v, height, "--root", root, ...giveUp);
  await net.ready();
  await until("the observer's new blocks", 90, async () => (await heightOf(observer)) > seen);
  await desk.expectState("N25, N31, N114: every node has the backup's fills, money and orders, and no others", kept);
  await until("the client's stream to end", 30, async () => watch.code).catch(() => {});
  expectThat("N114: a client that had proved a given-up block stops", watch.code === "rolled_back", watch);

  // The new withdrawal takes the number of the one that was given up.
  const newID = await desk.withdraw(33);
  const first = await desk.fetchReceipt("payee", newID, heir);
  expectThat("N114: the command tells of the rollback", first.status !== 0 && first.said.includes("rolled_back"), first);
  const again = await desk.fetchReceipt("payee", newID, heir);
  const verify = (id) =>
    desk.command(
      "payee",
      "receipt",
      "verify",
      path.join(folder, `payee-${id}.json`),
      "--genesis",
      path.join(net.home, "genesis.json"),
    );
  const [ofKept, ofLost, ofNew] = [await verify(keptID), await verify(lostID), await verify(newID)];
  expect(
    "N114, P233: the receipts of the chain verify",
    3,
    [again, ofKept, ofNew].filter((r) => r.status !== 0),
  );
  expectThat("N114: a given-up receipt is refused", ofLost.status !== 0, ofLost);
  const served = await all(net.nodes, (node) => desk.fetchReceipt(`new-${node.index}`, lostID, node));
  expect(
    "N114: no node serves a given-up receipt",
    served.length,
    served.filter((r) => r.status === 0),
  );
  await desk.trade();
}

// otherDevice makes a temporary folder on another file system than the homes are on.
function otherDevice() {
  const parent = ["/dev/shm", "/var/tmp"].find((dir) => fs.statSync(dir).dev !== fs.statSync(folder).dev);
  const made = fs.mkdtempSync(path.join(parent, "marks-"));
  process.on("exit", () => fs.rmSync(made, { recursive: true, force: true, maxRetries: 10 }));
  return made;
}

async function secondMark() {
  const marks = otherDevice();
  const desk = new Desk();
  const net = await desk.open({
    editGenesis(genesis, validators) {
      genesis.markets.length = 3;
      for (const v of validators) {
        fs.mkdirSync(`${marks}/${v.index}`, 0o700);
        configure(v, "second_mark", `'${marks}/${v.index}'`);
      }
    },
  });
  const reboot = async (meanwhile = () => {}) => {
    await all(net.validators, (v) => v.kill());
    await all(net.validators, meanwhile);
    for (const v of net.validators) [v.loseMemory(), v.start()];
  };
  const resumes = (height, seconds) =>
    until("a block", seconds, async () => (await all(net.validators, heightOf)).some((h) => h > height)).catch(() => false);

  for (let round = 0; round < 3; round++) {
    await desk.trade();
    const [state, height] = [await desk.stateAt(net.validators[0]), await net.height()];
    await reboot();
    expectThat("N115: the chain resumes by itself after a reboot of all", await resumes(height + 10, 60), { round });
    await net.ready();
    await desk.expectState("N115, P92: no fill or order is lost", state);
  }

  const disks = net.validators.map((v) => new Folder(v));
  for (const v of net.validators) v.pause();
  await sleep(50);
  await all(disks, (disk) => disk.snapshot());
  for (const v of net.validators) v.resume();
  const snapshotHeight = await net.height();
  await desk.trade();
  await sleep(2000);
  await reboot((v) => disks[v.index].rollBack());
  expectThat(
    "N115, P118: validators whose folders were restored revert nothing by themselves",
    !(await resumes(snapshotHeight + 3, 25)),
    {
      snapshotHeight,
    },
  );
  await all(net.validators, advice);
}

// Only a devnet may keep so few blocks.
async function lostPast() {
  const desk = new Desk();
  const net = await desk.open({
    chainID: "devnet-probe",
    roundTrip: "1ms",
    editGenesis: (genesis) => (genesis.markets.length = 3),
  });
  const [donor, heir] = random.draw(net.validators, 2);
  const file = path.join(folder, "backup.tar");
  const keep = async (blocks) => {
    for (const v of net.validators) configure(v, "keep_blocks", blocks);
    await net.restart(net.validators);
    await net.ready();
  };
  for (let i = 0; i < 3; i++) await desk.trade();
  const id = await desk.withdraw(11);
  const state = await desk.stateAt(donor);
  const oldest = { height: state.fills[0].height };
  await sleep(25_000);
  await must(donor.command("backup", file));
  const backedUp = hashOf(file);

  await keep(300);
  const lacks = (v) =>
    v.call("GetBlock", oldest).then(
      () => false,
      (error) => /not_kept/.test(error.message),
    );
  await until("old blocks to be pruned", 90, async () => (await all(net.validators, lacks)).every(Boolean));
  const receipts = await all(net.validators, (v) => desk.fetchReceipt(`payee-${v.index}`, id, v));
  expect(
    "P95: a receipt outlives its block",
    receipts.length,
    receipts.filter((r) => r.status !== 0),
  );
  await keep(0);
  if (!(await all(net.validators, lacks)).every(Boolean))
    throw new Error("not exercised: the old blocks came back with no backup");

  say(await must(heir.command("restore", "--past", "--yes", file)));
  const hasAll = (v) =>
    until("the past", 120, async () => isDeepStrictEqual(await desk.fillsAt(v), state.fills)).catch(() => false);
  const lacking = (await all(net.validators, hasAll)).flatMap((isWhole, node) => (isWhole ? [] : { node }));
  expect("P288, N33: every validator gets back the past that one was given", net.validators.length, lacking);
  expectThat("N33: the backup is not changed", hashOf(file) === backedUp, file);
}

// rewrite edits the JSON of a label or manifest, and gives it its checksum.
function rewrite(file, from, to) {
  const text = fs.readFileSync(file, "utf8").slice(0, -10).replace(from, to);
  fs.writeFileSync(file, `${text}\n${zlib.crc32(text).toString(16).padStart(8, "0")}\n`);
}

async function formats() {
  const desk = new Desk();
  const net = await desk.open({ editGenesis: (genesis) => (genesis.markets.length = 3) });
  await desk.trade();
  const v = random.pick(net.validators);
  const state = await desk.stateAt(v);
  await v.kill();
  const at = (name) => path.join(v.data, name);
  const label = (store) => () => rewrite(at(`${store}/LABEL`), '"format": 5', '"format": 6');
  const LATER = {
    "format-6": () => fs.renameSync(at("format-5"), at("format-6")),
    MANIFEST: () => rewrite(at("MANIFEST"), '"version": 1', '"version": 2'),
    "archive/LABEL": label("archive"),
    "engine/LABEL": label("engine"),
    "book/LABEL": label("book"),
    "last-signature.json": () => fs.writeFileSync(v.record, JSON.stringify({ version: 3, signatures: [] })),
  };
  const marks = ["format-5", "MANIFEST", "archive/LABEL", "engine/LABEL", "book/LABEL"].map(at).concat(v.record);
  const originals = marks.map((file) => fs.readFileSync(file));
  const wrong = [];
  for (const [name, makeLater] of Object.entries(LATER)) {
    makeLater();
    const record = hashOf(v.record);
    v.start();
    const hasStopped = await Promise.race([v.exited.then(() => true), sleep(10_000)]);
    await v.kill();
    const said = v.surprises.pop();
    const isSetAside = fs.readdirSync(v.data).some((file) => /^(damaged|earlier|given-up)-/.test(file));
    say(`${name}: ${said}`);
    if (!hasStopped || !/other_format/.test(said) || isSetAside || hashOf(v.record) !== record)
      wrong.push({ name, said, isSetAside });
    fs.rmSync(at("format-6"), { force: true });
    marks.forEach((file, i) => fs.writeFileSync(file, originals[i]));
  }
  expect("P123: data of a later version stops the node, and is not set aside", Object.keys(LATER).length, wrong);
  v.start();
  await net.ready();
  await desk.expectState("P123: the node has lost nothing", state);
}

export const DISASTERS = { rollback, "second-mark": secondMark, "lost-past": lostPast, formats };
