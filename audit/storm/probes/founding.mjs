// The probe `founding`: the steps of docs/operating/founding.md, each after the mistakes that it must refuse.
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import { Validator, runCommand, sleep } from "../network.mjs";
import { CHAIN, binary, expect, expectThat, folder, started, trader, until } from "./harness.mjs";

const at = (...names) => path.join(folder, ...names);
const readJSON = (file) => JSON.parse(fs.readFileSync(file));

async function halyard(line) {
  const [error, text, complaint] = await runCommand(binary, at("home"), line.split(" "));
  return { line, status: error?.code ?? 0, said: text + complaint };
}

async function must(line) {
  const { status, said } = await halyard(line);
  if (status) throw new Error(`halyard ${line}: ${said}`);
  return said;
}

async function expectRefused(promise, lines) {
  const results = [];
  for (const line of lines) results.push(await halyard(line));
  expect(
    promise,
    results.length,
    results.filter((r) => r.status === 0 || /panic/.test(r.said)),
  );
}

function write(name, text) {
  fs.writeFileSync(at(name), text);
  return at(name);
}

// Each field of the rules and of a market is left out in turn, and one is given twice.
function spoiledGeneses(file) {
  const without = (part, field) => {
    const genesis = readJSON(file);
    delete (part === "rules" ? genesis.rules : genesis.markets[0])[field];
    return write(`without-${field}.json`, JSON.stringify(genesis));
  };
  const { rules, markets } = readJSON(file);
  const needed = (part) => Object.keys(part).filter((field) => !["tiers", "eip712"].includes(field));
  const twice = write("twice.json", JSON.stringify(readJSON(file)).replace("{", `{"chain_id":"${CHAIN}",`));
  return [...needed(rules).map((f) => without("rules", f)), ...needed(markets[0]).map((f) => without("market", f)), twice];
}

async function lockedKeys() {
  process.env.HALYARD_PASSPHRASE_FILE = write("passphrase", "the right words\n");
  await must("keys new ana");
  const [file, shown] = [at("home", "keys", "ana.key"), await must("keys show ana")];
  const secret = fs.readFileSync(file, "utf8").trim();
  await must("keys lock ana");
  const holders = fs
    .readdirSync(path.dirname(file))
    .filter((name) => fs.readFileSync(at("home", "keys", name), "utf8").includes(secret));
  expect("N116: a locked key's secret is in no file", 1, holders);
  expectThat("N116: a locked key keeps its address", (await must("keys show ana")).includes(shown.match(/0x\w{40}/)[0]), shown);
  return shown.match(/0x\w{40}/)[0];
}

export async function founding() {
  const port = Number(process.env.PORT ?? 15100);
  let tickers = [];
  http.createServer((_, response) => response.end(JSON.stringify({ time: Date.now(), tickers }))).listen(port, "127.0.0.1");
  const ana = await lockedKeys();
  const validators = [0, 1, 2, 3].map((i) => new Validator(binary, folder, i, port + 5 + 5 * i));
  const enrol = (home, name, first, chain = CHAIN) =>
    must(
      `enrol --home ${home} --chain-id ${chain} --name ${name} --host 127.0.0.1 --port ${first} --prices http://127.0.0.1:${port}/ --min-sources 1`,
    );
  for (const v of validators) await enrol(v.home, `firm-${v.index}`, v.port);
  await enrol(at("stranger"), "stranger", port + 50, "another");
  const kept = validators.flatMap((v) => fs.readdirSync(v.home).filter((name) => /operator/.test(name)));
  expect("N20: no operator key lies in a validator's home", validators.length, kept);
  for (const v of validators) fs.rmSync(`${v.home}-operator.key`);

  const cards = validators.map((v) => path.join(v.home, "card.json"));
  const assemble = (dir, some, more = `--fund ${ana}=100`) =>
    `genesis --chain-id ${CHAIN} --custodians validators ${more} --dir ${at(dir)} ${some.join(" ")}`;
  const altered = write("altered.json", fs.readFileSync(cards[0], "utf8").replace("firm-0", "firm-9"));
  await expectRefused("N17: a card that is altered, or is for another network, is refused", [
    assemble("bad-1", [altered, ...cards.slice(1)]),
    assemble("bad-2", [at("stranger", "card.json"), ...cards]),
  ]);
  const hashIn = (said) => said.match(/\b[0-9a-f]{64}\b/)[0];
  const hash = hashIn(await must(assemble("net", cards)));
  const otherHash = hashIn(await must(assemble("other", cards, `--fund ${ana}=200`)));
  const genesis = at("net", "genesis.json");
  await must(`check --genesis ${genesis}`);
  await expectRefused(
    "N18: a genesis that leaves out a field, or gives one twice, is refused",
    spoiledGeneses(genesis).map((file) => `check --genesis ${file}`),
  );

  const join = (v, dir, withHash) => `join --home ${v.home} --network ${at(dir)} --hash ${withHash}`;
  await expectRefused(
    "N17: a genesis with another hash is refused",
    validators.map((v) => join(v, "other", hash)),
  );
  for (const v of validators) await must(join(v, "net", hash));
  await expectRefused(
    "N17: a second genesis is refused",
    validators.map((v) => join(v, "other", otherHash)),
  );

  const [late, ...quorum] = validators;
  const config = path.join(late.home, "config.toml");
  const settings = fs.readFileSync(config, "utf8");
  started.push(...validators);
  fs.writeFileSync(config, `keep_blokcs = 0\n${settings}`);
  late.start();
  await Promise.race([late.exited, sleep(10_000)]);
  const said = late.surprises.pop();
  expectThat("N7: an unknown setting stops the start, and is named", /keep_blokcs/.test(said), said);
  fs.writeFileSync(config, `\ufeff${settings}`);

  tickers = readJSON(genesis).markets.map(({ name, price }) => ({ symbol: name, price }));
  const areReady = (some) =>
    until("votes", 60, async () => (await Promise.all(some.map((v) => v.ready()))).every(Boolean)).catch(() => false);
  for (const v of quorum) v.start();
  expectThat("N16, N20: a quorum begins the chain, with no operator key", await areReady(quorum), "not in 60 s");
  await sleep(3000);
  late.start();
  expectThat("N7, N16: the last catches up, with a byte order mark in its config", await areReady([late]), "not in 60 s");

  const pay = () => halyard(`withdraw 10 =1+1 --key ana --network ${at("net")} --out ${at("receipt.json")}`);
  const paid = await pay();
  expectThat("N116: a locked key signs with its passphrase", paid.status === 0, paid);
  const csv = await must(`statement ${ana} --network ${at("net")}`);
  expectThat("N84: a destination that looks like a formula stays text", csv.includes(",'=1+1") && !csv.includes(",=1+1"), csv);
  write("passphrase", "other words\n");
  const unpaid = await pay();
  const { balance } = await late.call("GetAccount", { account: ana }, 10_000);
  expectThat("N116: it signs nothing with another", unpaid.status === 1 && Number(balance) === 90, { unpaid, balance });
}
