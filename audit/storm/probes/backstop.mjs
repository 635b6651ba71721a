// The probe `backstop`: a decree names a vault, and pools fall due where nobody quotes. Each fill is then held to
// "Liquidation" of docs/trading/margin.md, on books that the probe keeps itself.
//
// Each scene has a market, a loser and a winner of its own, and moves that index once. So the index of every fill is known.
import { isDeepStrictEqual } from "node:util";
import { NOTICE_BLOCKS, enact } from "../schedules/decrees.mjs";
import { POST_ONLY, micros, vaultAddress } from "../wire.mjs";
import { BUY, SELL, expect, expectThat, launch, order, random, say, trader, until } from "./harness.mjs";

const BACKSTOP_KEY = Buffer.from("halyard/backstop").toString("hex").padEnd(40, "0");
const MILLION = 1_000_000n,
  CAPITAL = 10_000;
const abs = (n) => (n < 0n ? -n : n);
const min = (...all) => all.reduce((a, b) => (a < b ? a : b));
const shareUp = (amount, rate) => (amount * rate + MILLION - 1n) / MILLION;
const decimal = (amount) => (Number(amount) / 1e6).toFixed(6);
const addressOf = (who) => `0x${who.address}`;

// A loser has 5.5% of its position's dollars. So a move of 3.5% makes it due, and one of 7% bankrupt.
const SCENES = [
  { name: "no consent", dollars: 100_000, move: 0.035 },
  { name: "room for all", dollars: 100_000, move: 0.035 },
  { name: "the cap", dollars: 100_000, move: 0.035 },
  { name: "a bankruptcy", dollars: 5000, move: 0.07 },
  { name: "the margin", dollars: 400_000, move: 0.035 },
];

// Books has each account's cash and lots, and each market's index. Money and prices are in micros.
class Books {
  accounts = new Map();

  constructor(genesis) {
    this.markets = genesis.markets.map((m) => ({
      name: m.name,
      tick: micros(m.tick),
      lot: micros(m.lot),
      index: micros(m.price),
      initial: micros(m.initial_margin),
      maintenance: micros(m.maintenance_margin),
    }));
    for (const { address, collateral, positions = [] } of genesis.accounts) {
      this.open(address, micros(collateral));
      for (const { market, lots } of positions) this.trade(address, this.markets[market], BigInt(lots));
    }
  }

  open = (address, cash) => this.accounts.set(address, { cash, lots: new Map() });
  lots = (address, m) => this.accounts.get(address).lots.get(m) ?? 0n;
  lotValue = (m, price = m.index) => (price * m.lot) / MILLION;
  total = (of) => this.markets.reduce((sum, m) => sum + of(m), 0n);
  equity = (address) => this.accounts.get(address).cash + this.total((m) => this.lots(address, m) * this.lotValue(m));
  margin = (address, kind) => this.total((m) => abs(this.lots(address, m)) * shareUp(this.lotValue(m), m[kind]));

  trade(address, m, lots, price = m.index, paid = 0n) {
    const account = this.accounts.get(address);
    account.lots.set(m, this.lots(address, m) + lots);
    account.cash -= lots * this.lotValue(m, price) + paid;
  }

  // read gives a fill in whole numbers. Its `sign` is 1 if the taker buys.
  read(fill) {
    const m = this.markets.find(({ name }) => name === fill.market);
    const party = ({ account, fee, haircut }) => ({ account, fee: micros(fee || "0"), haircut: micros(haircut || "0") });
    const [lots, price, sign] = [micros(fill.size) / m.lot, micros(fill.price), fill.takerSide === "buy" ? 1n : -1n];
    return { m, lots, price, sign, maker: party(fill.maker), taker: party(fill.taker) };
  }

  apply({ m, lots, price, sign, maker, taker }) {
    this.trade(taker.account, m, sign * lots, price, taker.fee + taker.haircut);
    this.trade(maker.account, m, -sign * lots, price, maker.fee + maker.haircut);
  }
}

// A Judge applies fills to its books, and notes each case of each rule.
class Judge {
  cases = new Map();
  hasConsent = false;

  constructor(books, backstop, terms) {
    Object.assign(this, { books, backstop, terms });
  }

  hold(rule, holds, seen) {
    if (!this.cases.has(rule)) this.cases.set(rule, []);
    this.cases.get(rule).push({ holds, seen });
  }

  // room is how many more lots the backstop may take. It never holds the other side here.
  room(m) {
    const { books, backstop, terms } = this;
    const underCap = terms.capIn(m) / books.lotValue(m) - abs(books.lots(backstop, m));
    const spare = (books.equity(backstop) * terms.marginShare) / MILLION - books.margin(backstop, "initial");
    return min(underCap, spare / shareUp(books.lotValue(m), m.initial));
  }

  // judge returns what sort of fill it was.
  judge(fill) {
    const f = this.books.read(fill);
    const sort = this.sortOf(fill, f);
    this[sort]?.(f, fill);
    this.books.apply(f);
    return sort;
  }

  sortOf({ kind }, { maker, taker }) {
    if (kind !== "deleverage") return taker.account === this.backstop ? "workingOff" : kind;
    if (this.books.equity(taker.account) < 0n) return "bankruptcy";
    return maker.account === this.backstop ? "takeover" : "deleveraging";
  }

  takeover(f, fill) {
    const { books, terms } = this;
    const { m, lots, sign, maker, taker } = f;
    const equity = books.equity(taker.account);
    this.hold("it takes only from a pool that is due", equity < books.margin(taker.account, "maintenance"), fill);
    this.hold("it takes only what its cap and its margin allow", lots <= this.room(m), { room: `${this.room(m)}`, fill });
    const [fee, tickOfAll] = [lots * shareUp(books.lotValue(m), terms.liquidationFee), lots * books.lotValue(m, m.tick)];
    const ticks = (min(fee, equity) * terms.feeShare) / MILLION / tickOfAll;
    const [price, toFund] = [m.index + sign * ticks * m.tick, fee - ticks * tickOfAll];
    const isFair = f.price === price && taker.fee === toFund && maker.fee + maker.haircut === 0n;
    this.hold("it earns its part of the fee, and the fund the rest", isFair, { due: [price, toFund].map(decimal), fill });
  }

  // The takeover's own discount may have made room for a few more lots, which the backstop is not offered.
  deleveraging({ m, price, maker }, fill) {
    const room = this.hasConsent ? min(this.room(m), this.roomLeft) : 0n;
    this.hold("no winner is deleveraged while it has room", room <= 0n, { room: `${room}`, fill });
    this.hold("a winner is deleveraged at the index, for no fee", price === m.index && maker.fee + maker.haircut === 0n, fill);
  }

  bankruptcy({ m, lots, price, maker }, fill) {
    const isSpared = price === m.index && maker.fee + maker.haircut === 0n && lots <= this.room(m);
    this.hold("it never pays a deficit", maker.account !== this.backstop || isSpared, fill);
  }

  workingOff({ m, lots, price, sign, taker }, fill) {
    const isNear = sign * (price - m.index) * MILLION <= m.index * this.terms.slippage;
    const reduces = -sign * this.books.lots(this.backstop, m) >= lots;
    this.hold("it sells within its slippage, for no fee", isNear && reduces && taker.fee === 0n, fill);
  }

  // scene judges the fills of one move of an index, and returns their sorts.
  scene(m, fills) {
    this.roomLeft = this.room(m);
    return fills.map((fill) => {
      const isBackstops = fill.maker.account === this.backstop;
      if (!this.hasConsent) this.hold("no decree conscripts it", !isBackstops, fill);
      const sort = this.judge(fill);
      if (isBackstops) this.roomLeft -= this.books.read(fill).lots;
      return sort;
    });
  }

  report() {
    for (const [rule, cases] of this.cases) {
      const violations = cases.filter((c) => !c.holds).map((c) => c.seen);
      expect(`the backstop: ${rule}`, cases.length, violations);
    }
    this.cases.clear();
  }
}

function addPositions(genesis, scenes) {
  genesis.markets.length = scenes.length;
  genesis.insurance_fund = "10000";
  genesis.rules.decree_notice_blocks = NOTICE_BLOCKS;
  scenes.forEach(({ loser, winner, dollars, sign }, market) => {
    const m = Object.assign(genesis.markets[market], { initial_margin: "0.05", maintenance_margin: "0.025", tiers: [] });
    const lots = sign * Math.round(dollars / m.price / m.lot);
    genesis.accounts.push(
      { address: addressOf(loser), collateral: `${(dollars * 55) / 1000}`, positions: [{ market, lots }] },
      { address: addressOf(winner), collateral: `${dollars}`, positions: [{ market, lots: -lots }] },
    );
  });
}

// A Stage is the network, with a vault that a decree has named. Its witness is never struck.
class Stage {
  async open(scenes) {
    const leader = trader(2 * CAPITAL);
    this.maker = trader(1e7);
    this.net = await launch([leader, this.maker], { editGenesis: (genesis) => addPositions(genesis, scenes) });
    const { validators, genesis } = this.net;
    [this.witness, ...this.others] = validators;
    this.books = new Books(genesis);
    this.fills = [];

    const terms = { name: "Backstop", amount: CAPITAL * 1e6, lock: 0, commission: 0, costLimit: 5e4, lossLimit: 25e4 };
    const id = await this.net.send(leader, [{ kind: "open_vault", ...terms }]);
    this.vault = { ...leader, address: vaultAddress(leader.address, Number(id)), nextID: 0 };
    await this.account(addressOf(this.vault));
    this.books.open(addressOf(this.vault), micros(`${CAPITAL}`));
    this.books.open(addressOf(leader), micros(`${CAPITAL}`));

    const [capped, cap] = [this.books.markets[2], random.pick(["2000", "5000.5"])];
    const [feeShare, marginShare, slippage] = [random.pick(["0.3", "0.8"]), random.pick(["0.4", "0.5"]), "0.004"];
    this.judge = new Judge(this.books, addressOf(this.vault), {
      capIn: (m) => micros(m === capped ? cap : "1000000"),
      feeShare: micros(feeShare),
      marginShare: micros(marginShare),
      slippage: micros(slippage),
      liquidationFee: micros(genesis.rules.liquidation_fee),
    });
    const shares = `--backstop-fee-share ${feeShare} --backstop-margin-share ${marginShare} --backstop-slippage ${slippage}`;
    const changes = `--backstop ${addressOf(this.vault)} --backstop-cap 1000000,${capped.name}=${cap} ${shares}`;
    await this.reach(await enact({ validators, record: { decrees: [], typists: [] }, say }, changes));
  }

  ask = (method, query) => until(method, 60, () => this.witness.call(method, query, 10_000));
  account = (account) => this.ask("GetAccount", { account });
  height = async () => Number((await this.ask("GetStatus")).height);
  reach = (height) => until(`block ${height}`, 120, async () => (await this.height()) >= height);

  async consent() {
    await this.net.send(this.vault, [{ kind: "grant", key: BACKSTOP_KEY, until: 2 ** 52 }]);
    await until("the consent", 60, async () => (await this.account(addressOf(this.vault))).keys.length);
    this.judge.hasConsent = true;
  }

  // newFills waits until a pool that is due would have had its grace, and then some.
  async newFills() {
    await this.reach((await this.height()) + 2 * this.net.genesis.rules.liquidation_grace_blocks + 4);
    const all = await fillsAt(this.witness);
    const fresh = all.slice(this.fills.length);
    this.fills = all;
    return fresh;
  }

  // play moves a scene's index, and returns the sorts of the fills that follow.
  async play({ name, loser, winner, move, sign }, m) {
    const index = BigInt(Math.round(Number(m.index / m.tick) * (1 - sign * move))) * m.tick;
    let lastCalm = await this.height();
    this.net.prices[m.name] = decimal(index);
    await until(`the index of ${m.name}`, 60, async () => {
      const { height, positions } = await this.account(addressOf(winner));
      if (positions[0]?.size && micros(positions[0].indexPrice) === m.index) lastCalm = Number(height);
      else return true;
    });
    m.index = index;
    const fills = await this.newFills();
    const sorts = this.judge.scene(m, fills);
    say(`${name}: ${fills.map((f, i) => `${sorts[i]} of ${f.size} ${f.market} at ${f.price}`).join(", ")}`);
    const [equity, maintenance] = [this.books.equity(addressOf(loser)), this.books.margin(addressOf(loser), "maintenance")];
    this.judge.hold("no pool stays due", equity >= maintenance, name);
    if (!sorts.includes("bankruptcy")) {
      const waited = fills.every((f) => f.height - lastCalm > this.net.genesis.rules.liquidation_grace_blocks);
      this.judge.hold("the book has its grace first", waited, { lastCalm, fills });
      const oneLot = 2n * shareUp(this.books.lotValue(m), m.maintenance);
      this.judge.hold("no more is closed than the pool needs", 2n * equity <= 3n * (maintenance + oneLot), { name, fills });
    }
    this.judge.report();
    return sorts;
  }

  // bid quotes for all of the backstop's position in a market, that share worse than the index.
  async bid(m, away) {
    const lots = Number(this.books.lots(addressOf(this.vault), m));
    if (lots === 0) return;
    const price = Math.round(Number(m.index / m.tick) * (1 - Math.sign(lots) * away));
    const more = { market: this.books.markets.indexOf(m), style: POST_ONLY };
    const from = await this.height();
    const id = await this.net.send(this.maker, [order(lots > 0 ? BUY : SELL, price, Math.abs(lots), more)]);
    await until("the quote", 60, async () => (await this.net.list("Outcomes", [this.maker], from)).some((o) => o.id === id));
    (await this.newFills()).forEach((fill) => this.judge.judge(fill));
  }
}

async function fillsAt(node) {
  const fills = [];
  for (let answer = { more: true, next: { height: 1 } }; answer.more;) {
    answer = await until(`the fills of node ${node.index}`, 60, () => node.call("ListFills", { from: answer.next }, 10_000));
    for (const page of answer.pages) fills.push(...page.fills);
  }
  return fills;
}

async function compareBooks({ net, books, fills }) {
  const [otherFills, otherEquity] = [[], []];
  for (const node of net.nodes) {
    if (!isDeepStrictEqual(await fillsAt(node), fills)) otherFills.push(node.index);
    for (const account of books.accounts.keys()) {
      const ask = () => node.call("GetAccount", { account }).catch((e) => /unknown_account/.test(e) && { equity: "0" });
      const [{ equity }, due] = [await until("an account", 60, ask), books.equity(account)];
      if (micros(equity) !== due) otherEquity.push({ node: node.index, account, equity, due: decimal(due) });
    }
  }
  expect("P2: every node has the same fills", net.nodes.length, otherFills);
  expect("P13: every account has what its fills gave it", net.nodes.length * books.accounts.size, otherEquity);
}

export async function backstop() {
  const scenes = SCENES.map((scene) => ({ ...scene, loser: trader(0), winner: trader(0), sign: random.pick([1, -1]) }));
  const stage = new Stage();
  await stage.open(scenes);
  const { books, judge, net } = stage;
  const play = async (i) => (await stage.play(scenes[i], books.markets[i])).join();

  await play(0);
  await stage.consent();
  const absent = random.pick(stage.others);
  await absent.kill();
  const sorts = [await play(1), await play(2)];
  absent.start();
  await net.ready();
  sorts.push(await play(3), await play(4));
  if (sorts.join("; ") !== "takeover; takeover,deleveraging; bankruptcy; takeover,deleveraging")
    throw new Error(`not exercised: the scenes had ${sorts.join("; ")}`);

  const m = books.markets[1];
  await stage.bid(m, 0.0045);
  await stage.bid(m, 0.0035);
  judge.report();
  const left = books.lots(judge.backstop, m);
  expectThat("the backstop: it sells to a quote within its slippage", left === 0n, `${left} lots are left`);
  await compareBooks(stage);
}
