// Probes of a network that its operators change.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { Validator, sleep } from "../network.mjs";
import { NOTICE_BLOCKS, enact } from "../schedules/decrees.mjs";
import { H, IOC, attest, bytes, envelope, hex, int, keyFromSeed, micros, signed, uint } from "../wire.mjs";
import { BUY, CHAIN, INDEX, SELL, binary, expect, launch, now, order, random, say, started, trader, until } from "./harness.mjs";

const decree = ({ validators }, changes) => enact({ validators, record: { decrees: [], typists: [] }, say }, changes);

// P166. The old custodian's deposits before the charter, and the new one's after it, show that they are well made.
async function custodians() {
  const [payee, retiring, heir] = [trader(100), trader(0), trader(0)];
  const net = await launch([payee], {
    custodian: retiring.key.toString("hex"),
    editGenesis: (genesis) => (genesis.rules.decree_notice_blocks = NOTICE_BLOCKS),
  });
  const attestedChain = [CHAIN, net.genesis.custodians.founding].filter(Boolean).join("/");
  const attesters = new Map();
  let begins = Infinity;
  async function depositThroughTheChange() {
    for (let number = 1; (await net.height()) < begins + 20; number++, await sleep(25)) {
      const custodian = number % 2 ? retiring : heir;
      const deposit = { kind: "deposit", number, to: payee.address, amount: 20e6 };
      const [id, actions] = [now(), [{ ...deposit, attestation: attest(attestedChain, custodian, deposit) }]];
      attesters.set(`${id}`, custodian);
      await net.ask("Submit", { envelopes: [envelope(CHAIN, payee, id, actions).toString("base64")] });
    }
  }
  const change = async () => (begins = await decree(net, `--custodians ${heir.key.toString("hex")} --threshold 1`));
  await Promise.all([depositThroughTheChange(), change()]);
  await sleep(5000);

  const credited = (await net.list("Outcomes", [payee], 1)).filter((o) => o.status === "done");
  const [old, fresh] = [retiring, heir].map((custodian) => credited.filter((o) => attesters.get(o.id) === custodian));
  const { balance } = await net.ask("GetAccount", { account: `0x${payee.address}` });
  expect(
    "P166: the retired custodian's word counts only before the charter",
    old.length,
    old.filter((o) => Number(o.height) >= begins),
  );
  expect(
    "P166: the new custodian's word counts only from the charter",
    fresh.length,
    fresh.filter((o) => Number(o.height) < begins),
  );
  expect(
    "P166: no other deposit is credited",
    attesters.size - credited.length,
    Number(balance) === 100 + 20 * credited.length ? [] : [{ balance }],
  );
}

// P235. With a fourth validator down, nothing fills without the mover. Nor does it until the peers are told where to dial.
async function move() {
  const [maker, taker] = [trader(1e5), trader(1e5)];
  const net = await launch([maker, taker]);
  const [mover, fourth, ...others] = net.validators.toReversed(); // The last is the one that all others dial for consensus.
  const configOf = (v) => path.join(v.home, "config.toml");
  const ports = ["consensus", "control", "orders"].map((name, i) => ({
    name,
    from: mover.port + 2 + i,
    to: mover.port + 102 + i,
  }));
  const addresses = ports.map(({ name, to }) => `${name} = '127.0.0.1:${to}'`).join("\n");
  const tradesWithin = (seconds) =>
    until("a fill", seconds, async () => {
      await net.send(maker, [order(SELL, INDEX, 100)], { via: mover });
      await net.send(taker, [order(BUY, INDEX, 100)], { via: others[0] });
      await sleep(1000);
      return (await net.list("Fills", [maker], 1)).length > 0;
    }).catch(() => false);

  await Promise.all([mover.kill(), fourth.kill()]);
  for (const { from, to } of ports)
    fs.writeFileSync(configOf(mover), fs.readFileSync(configOf(mover), "utf8").replaceAll(`:${from}`, `:${to}`));
  mover.start();
  if (await tradesWithin(20)) throw new Error("not exercised: orders fill before the peers are told of the move");
  for (const v of others)
    fs.appendFileSync(configOf(v), `\n[addresses."${net.genesis.validators[mover.index].name}"]\n${addresses}\n`);
  say("the peers are told");
  expect(
    "P235: peers that never restarted trade with a validator at its new address",
    1,
    (await tradesWithin(60)) ? [] : ["no fill in 60 s"],
  );
}

// P39 and P221. A newcomer joins as the guide says. A founder that stays is paused before the boundary, so no block
// of the new set commits without the newcomer's vote.
async function newcomer() {
  const net = await launch([trader(100)], { editGenesis: (genesis) => (genesis.rules.decree_notice_blocks = 4 * NOTICE_BLOCKS) });
  const [leaver, paused, witness] = random.draw(net.validators, 3);
  const heir = new Validator(binary, net.home, 4, net.validators[3].port + 5);
  const halyard = (words) => execFileSync(binary, [...words.split(" "), "--home", heir.home]);
  const prices = `http://127.0.0.1:${net.validators[0].port - 5}/`;
  halyard(`enrol --chain-id ${CHAIN} --name heir --host 127.0.0.1 --port ${heir.port} --prices ${prices} --min-sources 1`);
  halyard(`join --newcomer --network ${witness.home} --hash ${(await net.ask("GetGenesis")).hash}`);
  started.push(heir);
  heir.start();

  const card = path.join(heir.home, "card.json");
  const begins = await decree(net, `--add ${card} --retire ${net.genesis.validators[leaver.index].name}`);
  const reach = (height) => until(`block ${height}`, 60, async () => Number((await witness.call("GetStatus")).height) >= height);
  const lead = random.pick([1, 8, 4 * NOTICE_BLOCKS]);
  await reach(begins - lead);
  paused.pause();
  await reach(begins - 1);
  const waits = [];
  for (let height = begins; height < begins + 8 && !(waits.at(-1) > 10_000); height++) {
    const from = Date.now();
    await reach(height).catch(() => {}); // The wait shows it.
    waits.push(Date.now() - from);
  }
  say(`with a founder paused ${lead} blocks before, the first blocks took ${waits} ms`);
  expect(
    "P39, P221: a newcomer makes up the quorum within 5 s",
    waits.length,
    waits.filter((ms) => ms >= 5000),
  );
}

const cat = (...parts) => Buffer.concat(parts);
const list = (...items) => cat(uint(items.length), ...items);
const text = (words) => bytes(Buffer.from(words));
const term = (kind, ...value) => list(cat(uint(kind), bytes(cat(...value))));

// P111, P162, P165 and P220. The command would refuse these decrees itself, so they are made here and sent to every validator.
// Those that are just within the limits show that they are well made.
async function unsafeDecrees() {
  const net = await launch([trader(100)], { editGenesis: (genesis) => (genesis.rules.decree_notice_blocks = 2 * NOTICE_BLOCKS) });
  const keyOf = (v) => fs.readFileSync(path.join(net.home, "operator-keys", `validator-${v.index}.key`), "utf8");
  const keys = net.validators.map((v) => keyFromSeed(hex(keyOf(v).trim())));
  const genesisHash = hex((await net.ask("GetGenesis")).hash);
  const charters = async () => (await net.ask("GetCharters")).charters;
  const [enacted, tried] = [[], []];

  const make = (
    changes,
    { genesis = genesisHash, amends = enacted.length + 1, life = 600e6, seats = [0, 1, 2], by = keys } = {},
  ) => {
    const content = cat(genesis, uint(amends), int(now() + life), changes);
    const signatures = seats.map((seat) => cat(uint(seat), signed(CHAIN, by[seat], "halyard/decree", H(content))));
    return { kind: "decree", hash: H(content).toString("hex"), decree: cat(content, list(...signatures)) };
  };
  const refuse = async (what, wanted, action) => {
    for (const v of net.validators.filter((v) => v.child)) {
      const code = await until("a verdict", 30, async () => {
        const envelopes = [envelope(CHAIN, trader(0), now(), [action]).toString("base64")];
        const [{ refusal }] = (await v.call("Submit", { envelopes }, 10_000)).receipts;
        return !refusal?.retryable && (refusal?.code ?? "received");
      });
      tried.push({ what, node: v.index, code, wanted });
    }
  };
  const pass = async (action, whilePending) => {
    await net.send(trader(0), [action], { via: net.validators[0] });
    const { height } = await until("a sound decree", 30, async () => (await charters()).find((c) => c.decree === action.hash));
    enacted.push(action.hash);
    await whilePending?.();
    await until("its charter", 60, async () => (await net.height()) > height);
  };

  const fee = (dollars) => term(12, uint(1), int(dollars * 1e6), uint(0));
  const margins = (hours) => term(5, list(cat(text("BTC"), int(now() + hours * 3600e6), int(5e5), int(25e4), int(5e5), list())));
  const retire = (...seats) => term(10, list(), list(...seats.map((seat) => text(net.genesis.validators[seat].name))));
  await refuse("half of the operators", "bad_signature", make(fee(1), { seats: [0, 1] }));
  await refuse("one operator three times", "malformed", make(fee(1), { seats: [0, 0, 0] }));
  await refuse("a stranger's signature", "bad_signature", make(fee(1), { by: keys.with(2, trader(0)) }));
  await refuse("another network's", "bad_request", make(fee(1), { genesis: H() }));
  await refuse("one that has expired", "expired", make(fee(1), { life: -10e6 }));
  await refuse("a payout beyond the treasury", "insufficient_funds", make(term(8, list(cat(hex(trader(0).address), int(1e9))))));
  await refuse("a settlement beyond the band", "outside_band", make(term(7, list(cat(text("BTC"), int(1e9))))));
  await refuse("higher margins within a day", "bad_request", make(margins(23.75)));
  await refuse("two seats of four", "bad_request", make(retire(2, 3)));

  const [first, rival] = [make(fee(1)), make(fee(2))];
  await pass(first, () => refuse("a second while one is pending", "bad_request", make(fee(3))));
  await net.restart(net.validators).then(net.ready);
  await refuse("one that was enacted", "replayed", first);
  await refuse("one that was overtaken", "replaced", rival);
  await pass(make(margins(24.25)));
  await pass(make(retire(3)));
  await net.validators[3].kill();
  await refuse("a retired operator's signature", "bad_signature", make(fee(4), { seats: [0, 1, 3] }));
  await pass(make(fee(4)));

  const made = (await charters()).slice(2).map((c) => c.decree);
  const [{ initialMargin, scheduledMargins }] = (await net.ask("GetMarkets")).markets;
  expect(
    "P111, P162, P165, P220: an unsafe decree is refused with its reason",
    tried.length,
    tried.filter((t) => t.code !== t.wanted),
  );
  expect("P111: only the sound decrees make charters", enacted.length, `${made}` === `${enacted}` ? [] : [made]);
  const hasRisen = micros(initialMargin) !== micros(net.genesis.markets[0].initial_margin);
  expect("P162: a higher margin waits for its time", scheduledMargins.length, hasRisen ? [initialMargin] : []);
}

// P163 to P165. One decree settles a coin that has lost its price and one that is traded, and pays out the treasury.
// Every validator is killed as its charter begins.
async function settlement() {
  const [long, short, buyer, seller, payee] = [1e5, 1e5, 1e7, 1e7, 100].map(trader);
  const net = await launch([long, short, buyer, seller, payee], {
    editGenesis: (genesis) => (genesis.rules.decree_notice_blocks = NOTICE_BLOCKS),
  });
  const dead = net.genesis.markets[1];
  const small = (side, market) => {
    const { price, tick, lot } = net.genesis.markets[market];
    return order(side, Number(micros(price) / micros(tick)), Math.ceil(45 / price / lot), { market });
  };
  const accountOf = (who) => net.ask("GetAccount", { account: `0x${who.address}` });
  const withdraw = async () => {
    const id = await net.send(long, [{ kind: "withdrawal", amount: 1000e6, destination: "bank" }]);
    return until("the withdrawal", 30, async () => (await net.list("Outcomes", [long], 1)).find((o) => o.id === id));
  };
  const bid = await net.send(long, [small(BUY, 2), small(BUY, 1)]);
  await net.send(short, [small(SELL, 1)]);
  await until("the position", 30, async () => (await accountOf(long)).positions.length);
  delete net.prices[dead.name];
  await net.rest(seller, 1, () => order(SELL, INDEX, 10_000_000));
  let begins = Infinity;
  async function buyUntilTheCharter() {
    for (; (await net.height()) < begins - 1; await sleep(50)) await net.send(buyer, [order(BUY, INDEX, 1000, { style: IOC })]);
  }
  async function settle() {
    const isDue = ({ markets, treasury }) => markets[1].stale && Number(treasury) >= 10;
    await until("the price to lapse", 120, async () => isDue(await net.ask("GetMarkets")));
    const before = await accountOf(long);
    if (before.withdrawable !== "0") throw new Error("not exercised: the dead coin locks nothing");
    begins = await decree(net, `--settle ${dead.name}=${dead.price * 0.99} --settle BTC=65100 --pay 0x${payee.address}=10`);
    return micros(before.balance);
  }
  const [balance] = await Promise.all([settle(), buyUntilTheCharter()]);
  await net.restart(net.validators).then(net.ready);
  await until("the settlement", 60, async () => (await net.height()) > begins + 40);

  const accounts = await Promise.all([long, short, buyer, seller, payee].map(accountOf));
  const { insuranceFund, treasury, custody } = await net.ask("GetMarkets");
  const trades = (await net.list("Fills", [buyer], 1)).filter((f) => f.kind === "trade");
  const expectEqual = (promise, got, want) => expect(promise, 1, `${got}` === `${want}` ? [] : [`${got}, not ${want}`]);
  const loss = (BigInt(small(BUY, 1).size) * micros(dead.lot) * micros(dead.price)) / 100_000_000n;
  const total = [insuranceFund, treasury, ...accounts.map((a) => a.balance)].reduce((sum, usd) => sum + micros(usd), 0n);
  expect(
    "P164: no position grows once the decree has committed",
    trades.length,
    trades.filter((f) => f.height > begins - NOTICE_BLOCKS),
  );
  expect(
    "P163: every position is closed",
    4,
    accounts.flatMap((a) => a.positions),
  );
  expectEqual("P163: the dead coin's is closed at the decree's price", micros(accounts[0].balance), balance - loss);
  expectEqual("P163: money is conserved", total, micros(custody));
  expectEqual(
    "P163: another market's order stays",
    (await net.openOrders(long)).map((o) => o.id),
    bid,
  );
  expectEqual("P163: the dead coin's holder withdraws", (await withdraw()).status, "done");
  expectEqual("P165: a payout is made once", accounts[4].balance, 110);
}

export const CHANGES = { custodians, move, newcomer, "unsafe-decrees": unsafeDecrees, settlement };
