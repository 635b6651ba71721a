// The probe `vaults`: vaults, builders, referrers, pay and a backstop, crossed with faults. It then audits every node's books.
//
// $FAULTS chooses among the faults below, and their order. With $HALYARD_OLD, the network is founded by that release, and upgraded.
import fs from "node:fs";
import path from "node:path";
import { isDeepStrictEqual } from "node:util";
import { Validator, runCommand, sleep } from "../network.mjs";
import { NOTICE_BLOCKS, enact } from "../schedules/decrees.mjs";
import { micros } from "../wire.mjs";
import { CHAIN, binary, expect, launch, random, say, started, until } from "./harness.mjs";
import { Crowd, MARKETS } from "./pooled.mjs";

const BACKSTOP_KEY = Buffer.from("halyard/backstop").toString("hex").padEnd(40, "0");
const TREASURY = `0x${Buffer.from("halyard/treasury").toString("hex").padEnd(40, "0")}`;
const oldRelease = process.env.HALYARD_OLD;
const decree = ({ validators }, changes) => enact({ validators, record: { decrees: [], typists: [] }, say }, changes);
const sum = (amounts) => amounts.reduce((total, usd) => total + micros(usd || "0"), 0n);
const reach = (net, height) => until(`block ${height}`, 120, async () => (await net.height()) >= height);

async function must(running) {
  const { error } = await running;
  if (error) throw error;
}

async function movePrices(net, crowd, ...factors) {
  crowd.hasBook = false;
  crowd.requote();
  await sleep(700);
  for (const factor of factors) {
    for (const name in net.prices) net.prices[name] = (net.prices[name] * factor).toFixed(2);
    await sleep(3000);
  }
  crowd.hasBook = true;
}

async function whileDown(nodes, act) {
  await Promise.all(nodes.map((v) => v.kill()));
  await act?.();
  nodes.forEach((v) => v.start());
}

const FAULTS = {
  kill: (net) => whileDown([random.pick(net.nodes)], () => sleep(3000)),
  all: (net) => whileDown(net.nodes),
  async pause(net) {
    const some = random.draw(net.validators, 2);
    some.forEach((v) => v.pause());
    await sleep(7000);
    some.forEach((v) => v.resume());
  },
  wipe: (net, _, v = net.validators[3]) => whileDown([v], async () => v.wipe()),
  async restore(net) {
    const [file, v] = [path.join(net.home, "backup.tar"), net.validators[2]];
    await must(net.validators[0].command("backup", file));
    await whileDown([v], () => must(v.command("restore", "--yes", file)));
    fs.rmSync(file);
  },
  // Every validator loses all but its keys. The chain is halted for the backup, so that it has every block.
  async ruin(net) {
    const [file, [donor, heir, ...others]] = [path.join(net.home, "backup.tar"), net.validators];
    await Promise.all(others.map((v) => v.terminate(20_000)));
    await sleep(2000);
    await must(donor.command("backup", file));
    await whileDown(net.validators, async () => {
      net.validators.forEach((v) => v.wipe());
      await must(heir.command("restore", "--yes", file));
    });
    fs.rmSync(file);
  },
  reindex: (net, _, v = net.validators[1]) => whileDown([v], () => must(v.command("reindex"))),
  // A reset voids every ID up to `nonce_ahead` after the last block, and so would a decree that was signed by then.
  async reset(net) {
    await whileDown(net.validators, async () => net.validators.forEach((v) => v.loseBook()));
    await sleep(net.genesis.rules.nonce_ahead_us / 1000 + 500);
  },
  async cut(net) {
    const some = random.draw(net.validators, random.pick([1, 2]));
    const others = net.nodes.filter((v) => !some.includes(v));
    net.links({ cut: some.flatMap((a) => others.map((b) => [a.index, b.index])) });
    await sleep(12_000);
    net.links({ cut: [], close: random.chance(0.5) });
  },
  // Every validator loses its data, and the only backup is some seconds old. The observer has the blocks that are given up.
  async rollback(net) {
    const file = path.join(net.home, "backup.tar");
    await must(net.validators[0].command("backup", file));
    await sleep(8000);
    await whileDown(net.validators, async () => {
      net.validators.forEach((v) => v.wipe());
      await must(net.validators[1].command("restore", "--yes", file));
      for (const v of net.validators) await must(v.command("recover", "--forget"));
    });
    fs.rmSync(file);
    await until("go-aheads", 90, async () => {
      for (const v of net.validators) {
        const [advised] = (await v.command("recover")).stdout.match(/--height [1-9]\d* --root .*$/m) ?? []; // the backup's
        if (advised) say(`go-ahead at ${v.index}: ${(await v.command("recover", ...advised.split(" "))).error ?? advised}`);
      }
      return (await Promise.all(net.validators.map((v) => v.ready()))).every(Boolean);
    });
  },
  slide: (net, crowd) => movePrices(net, crowd, 0.98, 0.98, 0.98, 0.98),
  gap: (net, crowd) => Promise.all([movePrices(net, crowd, 1.12), sleep(1500).then(() => FAULTS.kill(net))]),
  async stale(net) {
    const { ETH } = net.prices;
    delete net.prices.ETH;
    await sleep(25_000);
    net.prices.ETH = ETH;
  },
  settle: async (net) => reach(net, await decree(net, `--settle SOL=${Math.round(0.97 * net.prices.SOL)}`)),
};

// replaceFounder comes last, since `enact` has every founder sign.
async function replaceFounder(net) {
  const [witness, , leaver] = net.validators;
  const heir = new Validator(binary, net.home, 5, witness.port + 25);
  const halyard = (words) => must(heir.command(...words.split(" ")));
  const prices = `http://127.0.0.1:${witness.port - 5}/`;
  await halyard(`enrol --chain-id ${CHAIN} --name heir --host 127.0.0.1 --port ${heir.port} --prices ${prices} --min-sources 1`);
  await halyard(`join --newcomer --network ${witness.home} --hash ${(await net.ask("GetGenesis")).hash}`);
  started.push(heir);
  heir.start();
  const card = path.join(heir.home, "card.json");
  await reach(net, 8 + (await decree(net, `--add ${card} --retire ${net.genesis.validators[leaver.index].name}`)));
  await leaver.kill();
  for (const list of [net.validators, net.nodes]) list[leaver.index] = heir;
  await net.ready();
}

async function upgrade(net) {
  for (const v of net.nodes) {
    await whileDown([v], async () => (v.binary = binary));
    await net.ready();
  }
  await reach(net, await decree(net, "--protocol 4"));
}

async function pages(node, method, field, query) {
  const items = [];
  for (let after; after !== "";) {
    const range = { limit: 1000, oldestFirst: true, after };
    const page = await until(`${method} at ${node.index}`, 60, () => node.call(method, { ...query, range }, 20_000));
    items.push(...page[field]);
    page.coverage.gaps.filter((gap) => gap.cause !== "trailing").forEach((gap) => items.push({ gap }));
    after = page.coverage.next;
  }
  return items;
}

const orNothing = (error) => (/unknown_(account|vault)/.test(error.message) ? null : Promise.reject(error));

// booksOf is all that a node says of some addresses.
async function booksOf(node, addresses) {
  const ask = (method, query) => node.call(method, query, 20_000).then(({ height, ...rest }) => rest, orNothing);
  const info = async (query) => (await node.post("/info", query, 20_000)).answer;
  const books = {};
  for (const account of addresses) {
    books[account] = {
      account: await ask("GetAccount", { account }),
      vault: await ask("GetVault", { vault: account }),
      rewards: await ask("GetRewards", { account }),
      transfers: await pages(node, "ListTransfers", "transfers", { account }),
      fills: await pages(node, "ListAccountFills", "fills", { account }),
      funding: await pages(node, "ListFunding", "funding", { account }),
      updates: await info({ type: "userNonFundingLedgerUpdates", user: account, startTime: 0 }),
    };
    for (const timed of ["costRoom", "priceFloor"]) delete books[account].vault?.vault[timed];
  }
  return books;
}

// audit needs a network in which nothing moves any more.
async function audit(net, crowd) {
  const { seats } = await net.ask("GetPay");
  const addresses = [...[...crowd.accounts, ...crowd.vaults].map((a) => `0x${a.address}`), ...seats.map((seat) => seat.payee)];
  const [books, ...others] = await until("the network to be still", 200, async () => {
    const first = await booksOf(net.nodes[0], addresses);
    const rest = await Promise.all(net.nodes.slice(1).map((v) => booksOf(v, addresses)));
    return isDeepStrictEqual(first, await booksOf(net.nodes[0], addresses)) && [first, ...rest];
  });
  if (process.env.KEEP) fs.writeFileSync(path.join(net.home, "books.json"), JSON.stringify([books, ...others]));
  const each = (part) => Object.values(books).flatMap((b) => b[part] ?? []);
  const equal = (promise, cases, got, want) => expect(promise, cases, got === want ? [] : [`${got}, not ${want}`]);
  const tally = (names) => JSON.stringify(names.reduce((counts, name) => ({ ...counts, [name]: (counts[name] ?? 0) + 1 }), {}));
  say(`fills: ${tally(each("fills").map((f) => f.cause))}, transfers: ${tally(each("transfers").map((t) => t.kind))}`);
  const isBankrupt = ({ address }) => books[`0x${address}`].fills.some((f) => f.haircut < 0);
  say(`vaults that went bankrupt: ${crowd.vaults.filter(isBankrupt).length}`);
  say(`the backstop's fills: ${tally(books[`0x${crowd.backstop.address}`].fills.map((f) => f.cause))}`);

  const differences = (other, i) =>
    addresses.flatMap((a) =>
      Object.keys(books[a]).flatMap((part) =>
        isDeepStrictEqual(books[a][part], other[a][part]) ? [] : `${i + 1}: ${part} of ${a}`,
      ),
    );
  expect("P12: every node has the same state and history", others.length * addresses.length, others.flatMap(differences));

  const { insuranceFund, treasury, held, custody } = await net.ask("GetMarkets");
  const [accounts, holdings] = [each("account"), each("vault").flatMap((v) => v.holders)];
  equal(
    "P13: money is conserved",
    accounts.length,
    sum([insuranceFund, treasury, held, ...accounts.map((a) => a.equity)]),
    micros(custody),
  );
  expect(
    "P11: no collateral is negative",
    accounts.length,
    accounts.filter((a) => a.collateral < 0),
  );
  const owed = (await net.ask("GetPay")).seats.map((seat) => seat.owed);
  const apart = [...owed, ...holdings.map((h) => h.depositing), ...each("rewards").map((r) => r.unclaimed)];
  equal("P13: what is held apart is somebody's", apart.length, sum(apart), sum([held]));
  const wages = seats.flatMap((seat) => books[seat.payee].transfers.filter((t) => t.from === TREASURY));
  equal(
    "P292: validators get what they are said to be paid",
    wages.length,
    sum(wages.map((t) => t.amount)),
    sum(seats.map((s) => s.paid)),
  );
  equal("P13: funding adds up to nothing", each("funding").length, sum(each("funding").map((f) => f.amount)), 0n);
  const withBuilders = each("fills").filter((f) => f.builderFee);
  const earned = sum(each("rewards").map((r) => r.asBuilder));
  equal("P291: builders earn what traders paid them", withBuilders.length, earned, sum(withBuilders.map((f) => f.builderFee)));
  const lacking = ({ vault, holders }) => micros(vault.equity) - sum(holders.map((h) => h.value));
  expect(
    "P290: a vault's holdings add up to its equity",
    each("vault").length,
    each("vault").filter((v) => lacking(v) < 0 || lacking(v) > v.holders.length),
  );
  const deposits = each("transfers").filter((t) => t.kind === "vault_deposit");
  const [asked, served] = [deposits.filter((t) => !t.to), deposits.filter((t) => !t.from)];
  const once = (transfers) => [...new Map(transfers.map((t) => [JSON.stringify(t), t.amount])).values()];
  const waiting = sum(holdings.map((h) => h.depositing));
  equal("P290: each deposit is served once, or waits", asked.length, sum(once(asked)), sum(once(served)) + waiting);

  const url = (i) => `http://127.0.0.1:${net.nodes[i % net.nodes.length].port}`;
  for (const program of [binary, oldRelease].filter(Boolean)) {
    const failures = [];
    for (const [i, account] of addresses.entries()) {
      const words = ["statement", account, "--network", path.join(net.home, "operators.json"), "--via", url(i)];
      const [error, , complaint] = books[account].account ? await runCommand(program, path.join(net.home, "home"), words) : [];
      if (error) failures.push(`${account}: ${complaint}`);
    }
    const fills = ["fills", "--all", "--from", "1", "--network", path.join(net.home, "operators.json"), "--via", url(0)];
    const [error, , complaint] = await runCommand(program, path.join(net.home, "home"), fills);
    expect(`P1: ${program} proves every fill`, each("fills").length, error ? [complaint] : []);
    expect(`P242: statements by ${program} add up`, accounts.length, failures);
  }
}

export async function vaults() {
  const crowd = new Crowd();
  const net = await launch(crowd.accounts, {
    binary: oldRelease ?? binary,
    limits: [],
    relayed: true,
    upstreams: [[0, 3]],
    settings: { state_sync_after: 40 },
    editGenesis(genesis) {
      genesis.markets.length = MARKETS;
      genesis.insurance_fund = "300";
      genesis.time = new Date(Date.now() - 3500_000).toISOString(); // Validators are paid an hour after it.
      const funding = { funding_interval_us: 20e6, funding_period_us: 3600e6, impact_value: "500" };
      Object.assign(genesis.rules, funding, { decree_notice_blocks: NOTICE_BLOCKS, withdrawal_pause_us: 10e6 });
    },
  });
  crowd.start(net);
  if (oldRelease) await upgrade(net);

  const terms = { commission: 1e5, costLimit: 1e6, lossLimit: 1e6 };
  const backstop = await until("the backstop", 90, async () => {
    const vault = crowd.openVault(crowd.banker, 5000, terms);
    await until("its opening", 15, () => net.nodes[0].call("GetVault", { vault: `0x${vault.address}` }));
    return vault;
  });
  await net.send(backstop, [{ kind: "grant", key: BACKSTOP_KEY, until: 2 ** 52 }]);
  for (const leader of crowd.leaders) crowd.openVault(leader, 2000, terms);
  crowd.backstop = backstop;
  // A payee with no account would wait until it was owed $10.
  for (const { payee } of (await net.ask("GetPay")).seats)
    await net.send(crowd.banker, [{ kind: "transfer", to: payee.slice(2), amount: 10e6 }]);
  await decree(net, `--validators-share 20% --backstop 0x${backstop.address} --backstop-cap 15000`);

  for (const name of process.env.FAULTS?.split(",") ?? random.draw(Object.keys(FAULTS), Object.keys(FAULTS).length)) {
    await sleep(random.between(5000, 10_000));
    say(`${name}, at height ${await net.height()}`);
    await FAULTS[name](net, crowd);
    await net.ready();
  }
  await replaceFounder(net);
  await sleep(5000);
  await crowd.stop();
  say(`answers: ${JSON.stringify(crowd.refusals)}`);
  await sleep(20_000);
  await audit(net, crowd);
}
