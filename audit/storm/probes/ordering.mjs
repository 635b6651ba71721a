// The probe `ordering`: makers' cancels race takers while short pauses, restarts, wrong clocks and decrees come in the midst of one another.
//
// $FAULTS chooses among the faults below, and their order. With $HALYARD_OLD, the network is founded by that release, and
// takes this one in the fault `upgrade`. The fault `clock` needs gcc, and a binary that is linked dynamically.
// With $FROM_DISK there is no observer, and validators keep so few batches in memory that they serve the rest from their disks.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { isDeepStrictEqual } from "node:util";
import { Validator, sleep } from "../network.mjs";
import { NOTICE_BLOCKS, enact } from "../schedules/decrees.mjs";
import { CHAIN, binary, expect, folder, launch, random, say, started, until } from "./harness.mjs";
import { Racers, keyOf } from "./racers.mjs";
import { Requoter } from "./requoter.mjs";

// An order waits for 5 s at most at its validator, and a gap of over 5 s between cuts makes blocks cancel-only.
// A validator whose clock is set back takes an old order for a new one.
const LONGEST_WAIT_MS = 15_000;
const UPGRADE = ["upgrade", "downgrade", "upgrade", "decree"];
const oldRelease = process.env.HALYARD_OLD;
const decree = ({ validators }, changes) => enact({ validators, record: { decrees: [], typists: [] }, say }, changes);
const some = (net, count) => random.draw(net.validators, count);
const names = (nodes) => nodes.map((v) => v.index).join(",");

async function must(running) {
  const { error } = await running;
  if (error) throw error;
}

async function whileDown(nodes, act) {
  say(`  kill ${names(nodes)}`);
  await Promise.all(nodes.map((v) => v.kill()));
  await act?.();
  nodes.forEach((v) => v.start());
}

async function whilePaused(nodes, act) {
  say(`  pause ${names(nodes)}`);
  nodes.forEach((v) => v.pause());
  await act();
  nodes.forEach((v) => v.resume());
}

async function install(net, release) {
  for (const v of net.nodes) {
    await whileDown([v], async () => (v.binary = release));
    await net.ready();
  }
}

// setClock moves a node's wall clock, from its next start if it has not been moved before.
function setClock(node, ms) {
  const [library, file] = [path.join(folder, "clock.so"), `${node.home}.clock`];
  const source = fileURLToPath(new URL("../testdata/clock.c", import.meta.url));
  if (!fs.existsSync(library))
    execFileSync("gcc", ["-O2", "-shared", "-fPIC", "-fno-stack-protector", "-Wl,-z,now", "-o", library, source]);
  fs.writeFileSync(file, new BigInt64Array([BigInt(ms * 1e6)]), { flag: fs.existsSync(file) ? "r+" : "w" });
  node.env = { LD_PRELOAD: library, CLOCK_FILE: file };
  node.hasWrongClock = ms !== 0;
}

const FAULTS = {
  calm: () => sleep(5000),
  kill: (net) => whileDown(some(net, 1), () => random.rest(0, 3)),
  all: (net) => whileDown(net.nodes),
  async pauses(net) {
    for (const seconds of [1, 2, 3, 4, 5, 7, 10]) {
      await whilePaused(some(net, random.pick([2, 2, 3, 4])), () => sleep(1000 * seconds));
      await random.rest(2, 5);
    }
  },
  async cuts(net) {
    for (const seconds of [2, 4, 8]) {
      const apart = some(net, random.pick([1, 2]));
      say(`  cut off ${names(apart)}`);
      net.links({
        cut: apart.flatMap((v) => net.nodes.filter((w) => !apart.includes(w)).map((w) => [v.index, w.index])),
      });
      await sleep(1000 * seconds);
      net.links({ cut: [], close: random.chance(0.5) });
      await random.rest(2, 4);
    }
  },
  // One validator hears late of the cancels that the others call received, and they are killed meanwhile.
  async lag(net) {
    const [slow, ...others] = some(net, 4);
    say(`  slow ${slow.index}`);
    net.links({ slow: [slow.index], slowMs: 1500 });
    await sleep(8000);
    await whileDown(others.slice(0, random.pick([1, 3])), () => random.rest(0, 2));
    await sleep(8000);
    net.links({ slow: [] });
  },
  // Each start in a halt begins a run of the same number.
  async runs(net) {
    const [paused, ...others] = some(net, 3);
    await whilePaused([paused], async () => {
      for (let i = 0; i < 3; i++) await whileDown(others).then(() => random.rest(3, 5));
    });
  },
  async "all-in-a-pause"(net) {
    await whilePaused(some(net, 2), () => random.rest(1, 4).then(() => whileDown(net.nodes)));
  },
  // Those that restart have forgotten the halt, and are sent its orders again.
  async "restart-after-a-halt"(net) {
    await whilePaused(net.validators, () => sleep(10_000));
    await sleep(7000);
    await whileDown(some(net, 2));
  },
  async clock(net) {
    const [v] = some(net, 1);
    await whileDown([v], async () => setClock(v, -random.pick([3000, 20_000, 600_000])));
    await sleep(8000);
    await whileDown(random.chance(0.5) ? [v] : net.nodes, async () => setClock(v, 0));
  },
  // It is away for too few blocks to fetch a ledger, so its book replays them.
  async away(net, _, [v] = some(net, 1)) {
    const logged = fs.statSync(v.log).size;
    await whileDown([v], () => sleep(45_000));
    await net.ready();
    say(`  it ${fs.readFileSync(v.log).includes("recovered the book", logged) ? "fetched a" : "kept its"} book`);
  },
  wipe: (net, _, [v] = some(net, 1)) => whileDown([v], async () => v.wipe()),
  async old(net, _, [v] = some(net, 1)) {
    await whileDown([v], () => v.backUp());
    await net.ready();
    await whileDown([v]);
    await net.ready();
    await whileDown(random.chance(0.5) ? [v] : net.nodes, () => v.restore());
  },
  async restore(net, _, [donor, v] = some(net, 2)) {
    const file = path.join(net.home, "backup.tar");
    await must(donor.command("backup", file));
    await whileDown([v], () => must(v.command("restore", "--yes", file)));
    fs.rmSync(file);
  },
  upgrade: (net) => install(net, binary),
  downgrade: (net) => install(net, path.resolve(oldRelease)),
  async decree(net, racers) {
    const begins = await decree(net, "--protocol 4");
    await strikeNotice(net, racers, begins);
    net.floorsBegin = begins;
  },
  async seats(net, racers) {
    const [leaver, heir] = [net.validators[3], new Validator(binary, net.home, 5, net.validators[3].port + 10)];
    const halyard = (words) => execFileSync(binary, [...words.split(" "), "--home", heir.home]);
    const prices = `http://127.0.0.1:${net.validators[0].port - 5}/`;
    halyard(`enrol --chain-id ${CHAIN} --name heir --host 127.0.0.1 --port ${heir.port} --prices ${prices} --min-sources 1`);
    halyard(`join --newcomer --network ${leaver.home} --hash ${(await net.ask("GetGenesis")).hash}`);
    started.push(heir);
    heir.start();
    const begins = await decree(net, `--add ${path.join(heir.home, "card.json")} --retire ${net.genesis.validators[3].name}`);
    net.nodes.push(heir);
    await strikeNotice(net, racers, begins);
    await leaver.kill();
    net.validators[3] = heir;
    net.nodes.splice(net.nodes.indexOf(leaver), 1);
  },
  "one-book": (net) => whileDown(net.nodes, async () => net.nodes.slice(1).forEach((v) => v.loseBook())),
  // The only book that is left has just been fetched.
  async heir(net, _, [v] = some(net, 1)) {
    await whileDown([v], async () => Object.assign(v, { binary }).loseBook());
    await net.ready();
    await random.rest(0, 3);
    await whileDown(net.nodes, async () => net.nodes.filter((w) => w !== v).forEach((w) => w.loseBook()));
  },
  async "no-book"(net, racers) {
    await racers.checkKept();
    await whileDown(net.nodes, async () => {
      net.nodes.forEach((v) => v.loseBook());
      racers.kept.clear(); // The book is reset.
    });
  },
};

// strikeNotice has one fault come early in a decree's notice, and one just before its last block. $AT_THE_END chooses that.
async function strikeNotice(net, racers, begins) {
  const reach = (height) => until(`block ${height}`, 120, async () => (await net.height()) >= height);
  await FAULTS[random.pick(["kill", "all", "all-in-a-pause"])](net);
  await reach(begins - 4);
  await FAULTS[process.env.AT_THE_END ?? random.pick(["kill", "all", "all-in-a-pause", "one-book"])](net, racers);
  await reach(begins + 4);
}

// awaitLanes requires a fill of a taker that each node is sent from now on, and a receipt for a cancel from each.
async function awaitLanes(net, racers) {
  const [since, height] = [Date.now(), await net.height()];
  let idle;
  await until("every lane", 60, async () => {
    const filled = (await net.list("Fills", racers.takers, height)).map((f) =>
      racers.orders.get(keyOf(f.taker.account, f.taker.orderId)),
    );
    const quotes = [...racers.orders.values()].filter((o) => o.sent > since);
    idle = net.nodes.filter(
      ({ index }) => !filled.some((o) => o.sent > since && o.via === index) || !quotes.some((o) => o.receivedBy === index),
    );
    return idle.length === 0 || sleep(500);
  }).catch(() => {});
  return idle.map((v) => v.index);
}

async function fillsAt(node) {
  const fills = [];
  for (let answer = { more: true, next: { height: 1 } }; answer.more;) {
    const from = answer.next;
    answer = await until(`fills at ${node.index}`, 60, () => node.call("ListFills", { markets: ["BTC"], from }, 20_000));
    for (const page of answer.pages) fills.push(...page.fills.map((f) => ({ ...f, time: page.block.time })));
  }
  return fills;
}

async function judge(net, racers) {
  const [fills, ...others] = await Promise.all(net.nodes.map(fillsAt));
  const trades = fills.map((f) => ({
    height: Number(f.height),
    time: Number(f.time) / 1000,
    maker: racers.orders.get(keyOf(f.maker.account, f.maker.orderId)),
    taker: racers.orders.get(keyOf(f.taker.account, f.taker.orderId)),
  }));
  if (!trades.every((t) => t.time > 0)) throw new Error("a fill has no time");
  const lead = (t) => t.taker.sent - (t.maker.receivedAt ?? Infinity);
  const wait = (t) => t.time - t.taker.sent;
  say(`the latest taker to pass a receipt came ${Math.max(...trades.map(lead))} ms after it`);
  say(`the oldest taker to fill was ${Math.max(...trades.map(wait))} ms old; answers: ${JSON.stringify(racers.answers)}`);
  expect(
    "P4: every node lists the same fills",
    fills.length,
    others.flatMap((list, i) => (isDeepStrictEqual(list, fills) ? [] : [i + 1])),
  );
  expect(
    "P51: no taker passes a received cancel",
    trades.length,
    trades.filter((t) => lead(t) > (t.height < net.floorsBegin ? 1250 : 1000)),
  );
  expect(
    "P9: no order fills after its deadline, or long after a pause",
    trades.length,
    trades.filter((t) => t.time > t.taker.expiry || (wait(t) > LONGEST_WAIT_MS && !t.taker.metWrongClock)),
  );

  const quotes = await Promise.all(
    racers.makers.map(async (m) => (await net.openOrders(m)).map((o) => racers.orders.get(keyOf(m.address, o.id)))),
  );
  expect(
    "P51: a received cancel ends its order",
    [...racers.orders.values()].filter((o) => o.receivedAt).length,
    quotes.flat().filter((o) => o.receivedAt),
  );
  await racers.checkKept();
  expect(
    "P92: resting orders outlive every crash",
    racers.survived.size,
    [...racers.survived].filter(([, isOpen]) => !isOpen),
  );
  const lies = await Promise.all(net.validators.map(async (v) => (await v.call("ListLies", {}, 20_000)).lies));
  expect("P5: no validator is accused of a lie, such as a double vote", lies.length, lies.flat());
}

export async function ordering() {
  const [racers, requoter] = [new Racers(), new Requoter()];
  const net = await launch([...racers.accounts, requoter.account], {
    ...(oldRelease && { binary: path.resolve(oldRelease), limits: [] }),
    relayed: true,
    ...(process.env.FROM_DISK ? { settings: { follow: "''", strangers: 0, retain_mib: 1 } } : { upstreams: [[0, 1]] }),
    editGenesis(genesis) {
      genesis.markets.length = 3;
      genesis.rules.decree_notice_blocks = 3 * NOTICE_BLOCKS;
    },
  });
  net.floorsBegin = oldRelease ? Infinity : 0;
  racers.start(net);
  await requoter.start(net);
  const usual = Object.keys(FAULTS).filter((name) => ![...UPGRADE, "seats"].includes(name));
  const drawn = [...(oldRelease ? UPGRADE : []), ...random.draw(usual, usual.length), "seats"];
  const [faults, stuck] = [process.env.FAULTS?.split(",") ?? drawn, []];
  await sleep(3000);
  for (const fault of faults) {
    say(`${fault}, at height ${await net.height()}`);
    await FAULTS[fault](net, racers);
    await net.ready();
    const idle = await awaitLanes(net, racers);
    if (idle.length) stuck.push({ fault, idle });
  }
  expect("P42: after each fault, every node's orders fill and its cancels are received", faults.length, stuck);
  await Promise.all([racers.stop(), requoter.stop()]);
  await sleep(4000);
  await judge(net, racers);
  await requoter.judge(net);
}
