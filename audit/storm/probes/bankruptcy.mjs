// The probe `mass-bankruptcy`: one block closes more positions than a body has matches, while validators are killed.
//
// With $HALYARD_OLD, that release's command trades through it, and reads it afterwards.
import crypto from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { runCommand, sleep } from "../network.mjs";
import { H, IOC, micros } from "../wire.mjs";
import { BUY, SELL, binary, expect, launch, order, random, say, trader, until } from "./harness.mjs";

const LOSERS = Number(process.env.LOSERS ?? 24_000),
  LOSERS_PER_WINNER = 20;
const program = process.env.HALYARD_OLD ?? binary;

function addPositions(genesis, addresses) {
  genesis.markets.length = 4; // Nobody starts with a position in the last.
  const holding = (dollars) =>
    genesis.markets.slice(0, 3).map((m, market) => ({ market, lots: dollars * Math.round(100 / m.price / m.lot) }));
  addresses.forEach((address, i) => {
    const isLoser = i < LOSERS;
    const collateral = isLoser ? 16 + (i % 19) : 400 + i;
    genesis.accounts.push({ address, collateral: `${collateral}`, positions: holding(isLoser ? 1 : -LOSERS_PER_WINNER) });
  });
}

async function fillsAt(node, height) {
  const fills = [];
  for (let from = { height }; Number(from.height) === height;) {
    const answer = await until(`block ${height} at node ${node.index}`, 120, () => node.call("ListFills", { from }, 30_000));
    for (const page of answer.pages) page.fills.forEach((f) => Number(f.height) === height && fills.push(f));
    from = answer.next;
  }
  return fills;
}

export async function massBankruptcy() {
  const [maker, taker, typist] = [1e7, 1e7, 1e6].map(trader);
  const holders = Array.from(
    { length: LOSERS + LOSERS / LOSERS_PER_WINNER },
    () => `0x${crypto.randomBytes(20).toString("hex")}`,
  );
  const net = await launch([maker, taker, typist], {
    relayed: true,
    upstreams: [[0, 1]],
    settings: { state_sync_after: 20 },
    editGenesis: (genesis) => addPositions(genesis, holders),
  });
  const [home, key] = ["home", "typist.key"].map((name) => path.join(net.home, name));
  fs.writeFileSync(key, typist.seed.toString("hex"), { mode: 0o600 });
  const command = (...words) => runCommand(program, home, [...words, "--network", net.home, "--timeout", "120s"]);
  const { name, price, tick, lot } = net.genesis.markets[3];
  const calm = (side, dollars, more) =>
    order(side, Math.round(price / tick), Math.ceil(dollars / price / lot), { market: 3, ...more });
  await net.rest(maker, 1, () => calm(SELL, 1e6));

  let isTrading = true;
  const typed = [];
  async function repeat(pauseMs, step) {
    for (; isTrading; await sleep(pauseMs)) await step().catch(() => {});
  }
  const trading = Promise.all([
    repeat(40, () => net.send(taker, [calm(BUY, 20, { style: IOC })], { via: net.validators[0] })),
    repeat(0, async () => typed.push(await command("order", "buy", `${lot * Math.ceil(20 / price / lot)}`, name, "--key", key))),
  ]);

  const [watcher, , struck, absent] = net.validators;
  await absent.kill();
  await sleep(4000);
  const from = Number((await watcher.call("GetStatus")).height);
  for (const m of net.genesis.markets.slice(0, 3)) net.prices[m.name] = (0.88 * m.price).toFixed(2);
  if (random.chance(0.5)) await sleep(random.between(600, 1500)).then(() => net.restart([struck]));
  let height = from;
  await until("the crash", 120, async () => {
    const { block } = await watcher.call("GetBlock", { height, headerOnly: true }, 10_000);
    return block.fills > LOSERS || void height++;
  });
  await net.restart(net.nodes.filter((v) => v !== absent));
  await until("trading", 120, async () => Number((await watcher.call("GetStatus")).height) > height + 40);
  absent.wipe();
  absent.start();
  await net.ready();
  isTrading = false;
  await trading;
  await sleep(3000);

  const lists = [];
  for (const node of net.nodes) lists.push(await fillsAt(node, height));
  const [fills] = lists,
    trades = fills.filter((f) => f.kind === "trade");
  say(`block ${height} has ${fills.length} fills, of which ${trades.length} are trades`);
  const digests = lists.map((list) => H(Buffer.from(JSON.stringify(list))).toString("hex"));
  expect(
    "P2, P210: every node has the same fills",
    fills.length,
    new Set(digests).size === 1 ? [] : lists.map((list) => list.length),
  );

  const wrong = [];
  const drawn = [...trades.slice(0, 5), ...random.draw(fills, 5)];
  for (const { sequence, kind, taker } of drawn) {
    const query = { height, sequence, withOrders: true, allowUnmatched: true };
    const { takerOrder } = await net.ask("GetFill", query);
    if (takerOrder?.terms.id !== (kind === "trade" ? taker.orderId : undefined)) wrong.push({ sequence, takerOrder });
  }
  expect("P6: a fill comes with its own order", drawn.length, wrong);

  const [addresses, accounts] = [[...holders, ...[maker, taker, typist].map((a) => `0x${a.address}`)], []];
  const read = (account) =>
    watcher.call("GetAccount", { account }, 20_000).catch((e) => (/unknown_account/.test(e) ? [] : Promise.reject(e)));
  for (let i = 0; i < addresses.length; i += 32)
    accounts.push(...(await Promise.all(addresses.slice(i, i + 32).map(read))).flat());
  const { insuranceFund, treasury, custody } = await net.ask("GetMarkets");
  const total = [insuranceFund, treasury, ...accounts.map((a) => a.equity)].reduce((sum, usd) => sum + micros(usd), 0n);
  expect("P13, P210: money is conserved", accounts.length, total === micros(custody) ? [] : [`${total}, not ${custody}`]);
  expect(
    "P11: no collateral is negative",
    accounts.length,
    accounts.filter((a) => a.collateral < 0),
  );

  const failures = typed.filter(([error]) => error).map(([, , complaint]) => complaint);
  say(`${failures.length} of ${typed.length} orders of the command failed`);
  expect(
    "N68: the command meets no bad proof",
    typed.length,
    failures.filter((complaint) => /bad_proof|panic/.test(complaint)),
  );
  const parties = [fills[0], fills.at(-1), random.pick(fills)].flatMap((f) => [f.maker.account, f.taker.account]);
  const readings = net.nodes.flatMap((node) =>
    [...parties.map((a) => ["statement", a]), ...parties.slice(0, 4).map((a) => ["fills", a, "--from", `${from}`])].map(
      (words) => [...words, "--via", `http://127.0.0.1:${node.port}`],
    ),
  );
  const complaints = [];
  for (const words of readings) await command(...words).then(([error, , text]) => error && complaints.push(`${words}: ${text}`));
  expect("P242: every node gives statements that add up, and proves fills", readings.length, complaints);
}
