// Schedules in which a machine's seat is retired and it takes a new one, and a fault comes as the seats change.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { sleep } from "../network.mjs";
import { hex, keyFromSeed } from "../wire.mjs";
import { enact } from "./decrees.mjs";
import { ANY, strike } from "./strike.mjs";

// What a home has that belongs to its keys.
const IDENTITY = ["validator.key", "node.key", "last-signature.json"];

// enrol makes new keys for a validator, and gives their folder and the seat for a decree.
async function enrol(n, v, name) {
  const home = `${v.home}-${name}`;
  await v.disk.makeSpare(home);
  const flags = { home, "chain-id": n.record.genesis.chain_id, name, host: "127.0.0.1", port: v.port };
  const words = Object.entries({ ...flags, prices: `http://127.0.0.1:${v.port}/`, "min-sources": 1 });
  const env = { ...process.env, HALYARD_RUNTIME_DIR: v.memory };
  execFileSync(v.binary, ["enrol", ...words.flatMap(([flag, value]) => [`--${flag}`, `${value}`])], { env });
  const { key, node_key, operator_key, peer } = JSON.parse(fs.readFileSync(path.join(home, "card.json")));
  return { home, seat: { name, power: 1, key, node_key, operator_key, contact: peer } };
}

// route has every running validator reach a new seat through its relay to that machine.
function route(n, v, name) {
  for (const { home } of n.validators) {
    const file = path.join(home, "config.toml");
    const entry = fs.readFileSync(file, "utf8").split(/^\[\[peers\]\].*$/m)[1 + v.index];
    fs.appendFileSync(
      file,
      `\n[addresses.${name}]\n${entry
        .match(/^\s*(consensus|control|orders) = .*$/gm)
        .slice(0, 3)
        .join("\n")}\n`,
    );
  }
}

// nextHeir chooses the validator whose seat is to go, and makes the keys of the seat that its machine will have.
async function nextHeir(n) {
  const honest = n.validators.filter((v) => !v.liar);
  const count = n.record.decrees.filter((d) => d.seat).length;
  const v = honest[count % honest.length];
  const { home, seat } = await enrol(n, v, `heir-${count}`);
  route(n, v, seat.name);
  await Promise.all(n.validators.map(({ disk }) => disk.sync()));
  return { v, home, seat, leaver: v.seat ?? n.record.genesis.validators[v.index] };
}

// changeSeats adds a seat or retires a leaver or both, and returns once the old set has voted for the last time.
async function changeSeats(n, { v, home }, { seat, leaver }) {
  const changes = path.join(home, "changes.json");
  fs.writeFileSync(changes, JSON.stringify({ change_seats: { add: seat && [seat], retire: leaver && [leaver.name] } }));
  const height = await enact(n, `--changes ${changes}`, { seat, leaver: leaver?.key, node: v.index });
  const operatorKey = path.join(path.dirname(v.home), "operator-keys", `${path.basename(v.home)}.key`);
  seat ? fs.copyFileSync(`${home}-operator.key`, operatorKey) : fs.rmSync(operatorKey);
  while (n.chain.newest < height - 1) await sleep(10);
}

// install stops the leaver, and gives its machine the heir's keys and an empty disk. The old key is kept for forging.
// Its record of signatures is true only if its whole folder takes the place of the old home. One that is moved counts as lost.
async function install(n, { v, home, seat }, { hasTrueRecord } = {}) {
  await n.kill([v], hasTrueRecord ? "new keys" : "moved keys");
  const seed = fs.readFileSync(path.join((v.signer ?? v).home, "validator.key"), "utf8");
  (v.retiredKeys ??= []).push(keyFromSeed(hex(seed.trim())));
  if (hasTrueRecord) {
    const settings = fs.readdirSync(v.home).filter((name) => !IDENTITY.some((own) => name.startsWith(own)));
    execFileSync("cp", ["-a", ...settings.map((name) => path.join(v.home, name)), home]);
    await v.disk.changeToSpare();
  } else execFileSync("mv", [...IDENTITY.map((name) => path.join(home, name)), v.home]); // which may be a volume
  const config = path.join(v.home, "config.toml");
  fs.writeFileSync(config, `newcomer = true\n${fs.readFileSync(config, "utf8").replace(/^newcomer = .*\n/m, "")}`);
  await v.disk.sync();
  v.seat = seat;
}

// bringBackFirstDisk gives a founder its disk from before every change.
async function bringBackFirstDisk(n, { v }) {
  fs.rmSync(`${v.home}-old`, { recursive: true, force: true }); // That copy was another validator's.
  const founders = n.validators.filter((other) => !other.liar && !other.seat);
  if (founders.length) await n.kill([founders.at(-1)], "old");
  n.heal();
  await n.ready(90_000);
}

// replaceSeat calls `atBoundary` with the heir and the other nodes, once the leaver has voted for the last time. That must install the heir.
async function replaceSeat(n, r, atBoundary) {
  const heir = await nextHeir(n);
  await changeSeats(n, heir, heir);
  const others = n.nodes.filter((other) => other !== heir.v);
  await atBoundary(heir, others);
  n.heal();
  await n.ready(90_000);
  await r.rest(2, 4);
  await bringBackFirstDisk(n, heir);
}

// resize retires a seat by one decree and adds one by another, so the quorum changes. The machine counts as down in between.
async function resize(n, r) {
  const heir = await nextHeir(n);
  const others = n.validators.filter((v) => v !== heir.v && !v.liar);
  const crash = async () => {
    if (r.chance(0.3)) await n.kill(r.draw(others, 1), r.pick(["wipe", "old"]));
    else await n.kill(others, r.pick(["", "record", "power", "power"]));
    n.start(others);
  };
  await changeSeats(n, heir, { leaver: heir.leaver });
  await n.during("retired", [heir.v], "retired", async () => {
    await crash();
    await n.ready(90_000, others); // Until then a validator that has rebooted may need the leaver's word.
  });
  await install(n, heir);
  await r.rest(3, 6);
  await changeSeats(n, heir, { seat: heir.seat });
  await crash();
  n.heal();
  await n.ready(90_000);
  await bringBackFirstDisk(n, heir);
}

export const SEATS = {
  resize,
  seats: (n, r) =>
    replaceSeat(n, r, async (heir, others) => {
      await install(n, heir);
      if (r.chance(0.5)) await n.kill(others);
    }),

  // However slow the machine, this leaves every founder's key for forging.
  async founders(n, r) {
    for (const v of n.validators) if (!v.liar) await SEATS.seats(n, r);
  },

  // Every other newcomer beside only f that fail has a true record, and so no excuse: the chain needs its vote, and must go on.
  // The rest have lost theirs, and may wait for those f. An odd seed begins with a true record.
  boundaries: (n, r) =>
    replaceSeat(n, r, async (heir, others) => {
      const validators = others.filter((v) => !v.observer && !v.liar);
      const losesRecords = r.chance(0.25);
      const losesBooks = !losesRecords && r.chance(0.25);
      const isTurnOfTrueRecord = (Number(n.record.flags.seed) + n.record.decrees.filter((d) => d.seat).length) % 2 === 0;
      await install(n, heir, { hasTrueRecord: isTurnOfTrueRecord && !losesRecords && !losesBooks });
      if (losesRecords) return n.kill(validators, r.pick(["reboot", "record"]));
      if (losesBooks) return n.kill(r.draw(validators, validators.length - 1), "bookless");
      n.start(n.validators);
      await strike(n, r, r.draw(validators, n.f), ANY, 1, 8);
    }),
};
