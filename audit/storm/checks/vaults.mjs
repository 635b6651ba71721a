// Vaults, by docs/trading/vaults.md, as a part of the replay.
//
// The storm's vaults trade only in a market whose index never moves and whose premium is nothing, and have margin to spare.
// So a share is worth its part of the equity at the index, and only a stale price or a turn at the book makes a request wait longer.
import { REASONS, micros } from "../wire.mjs";
import { floor, largest, lotValue, smallest } from "./arithmetic.mjs";
import { marketsAt } from "./charters.mjs";
import { Limits, MONEY_SLACK, PRICE_SLACK } from "./vault-limits.mjs";

export const VAULTS = ["open_vault", "vault_deposit", "vault_withdrawal", "configure_vault", "distribute"];
const [MILLION, SECOND, LEAST_HOLDING] = [1_000_000n, 1e6, 5_000_000n];
const [UNCHANGED, YES] = [0, 2];
const ceil = (a, b) => -floor(-a, b);
const EVERY_HOLDER = "";
const [LEAST_VAULT, CLOSINGS_IN_A_BLOCK] = [100_000_000n, 4];

export class Vaults {
  open = new Map(); // by address
  states = new Map(); // what each was after each block
  queue = [];

  // The `books` give an account, and note a payment.
  constructor(j, books) {
    Object.assign(this, { j, ...books, markets: j.record.genesis.markets });
    this.delay = j.record.genesis.rules.report_life_us + j.record.genesis.rules.nonce_ahead_us;
  }

  begin(block, index) {
    Object.assign(this, { height: block.height, time: block.header.time, index: index ?? this.index });
  }

  equity({ address }) {
    const { balance, positions } = this.accountOf(address);
    return positions.reduce(
      (sum, p, m) => sum + (p.size ? p.size * lotValue(this.markets[m], this.index[m]) - p.cost : 0n),
      balance,
    );
  }

  isFlat = ({ address }) => this.accountOf(address).positions.every((p) => !p.size);
  isStale = ({ address }) => this.accountOf(address).positions.some((p, m) => p.size && this.index.stale[m]);

  // act takes an action that a block has carried out.
  act(a) {
    const allowed = (ok, rule) => this.j.check(290, ok, rule, () => `block ${this.height}: ${a.kind} ${a.account}:${a.id}`);
    this.j.figure(`${a.kind} actions`);
    if (a.kind === "open_vault") return this.found(a);
    const vault = this.open.get(a.vault);
    if (!allowed(vault, "an action on no vault")) return;
    if (a.kind === "vault_deposit" || a.kind === "vault_withdrawal") return this.request(vault, a, allowed);
    allowed(vault.opening.account === a.account && !vault.closed, "an action by another than an open vault's leader");
    if (a.kind === "configure_vault") {
      for (const choice of ["takesDeposits", "alwaysCloses"]) if (a[choice] !== UNCHANGED) vault[choice] = a[choice] === YES;
      return;
    }
    if (!allowed(!vault.distributing && (a.amount > 0n || this.isFlat(vault)), "a distribution that must be refused")) return;
    vault.distributing = a;
    vault.closed = !a.amount;
    this.enqueue(vault, EVERY_HOLDER, vault.closed ? 0 : this.delay);
  }

  found(a) {
    const shares = a.amount * 1_000_000_000n;
    const holdings = new Map([[a.account, { shares, mark: a.amount }]]);
    this.open.set(a.vault, {
      address: a.vault,
      opening: a,
      shares,
      holdings,
      limits: new Limits(a, this.time),
      takesDeposits: true,
      alwaysCloses: false,
      closed: false,
    });
    this.pay({ ...a, to: a.vault }, a.account);
  }

  request(vault, a, allowed) {
    const holding = vault.holdings.get(a.account) ?? { shares: 0n, mark: 0n };
    if (!allowed(!holding.request, "two requests of one holder")) return;
    if (a.kind === "vault_deposit") {
      allowed(vault.takesDeposits && !vault.closed, "a deposit in a vault that takes none");
      this.pay(a, a.account);
    } else if (
      !allowed(
        holding.shares > 0n && (vault.closed || this.time >= holding.lockedUntil),
        "a withdrawal of nothing, or in its lock",
      )
    )
      return;
    vault.holdings.set(a.account, Object.assign(holding, { request: a, asked: this.time, alwaysCloses: vault.alwaysCloses }));
    if (this.isFlat(vault)) this.serve(vault, a.account);
    else this.enqueue(vault, a.account, this.delay);
  }

  enqueue(vault, holder, wait) {
    this.queue.push({ due: this.time + wait, vault, holder });
    this.queue.sort((a, b) => a.due - b.due); // Those that are due together keep their order.
  }

  beginTrades() {
    for (const vault of this.open.values()) {
      vault.limits.begin(this.time, Number(this.equity(vault)), this.price(vault));
      vault.moments = [];
      this.noteMoment(vault);
    }
  }

  price = (vault) => Number(this.equity(vault)) / (Number(vault.shares) / 1e9);

  // An order may have met the limits at any of a block's moments, which lie between the vault's fills.
  noteMoment(vault) {
    vault.moments.push({ lost: vault.limits.lost, sizes: this.accountOf(vault.address).positions.map((p) => p.size) });
  }

  // noteFill follows the fill of an order, which may be a vault's. Its `value` is one lot's at its price.
  noteFill({ account, fee }, { market, change, value, reduces }, where) {
    const vault = this.open.get(account);
    if (!vault) return;
    const cost = Number(fee + change * (value - lotValue(this.markets[market], this.index[market])));
    const passed = vault.limits.passedBy(cost, reduces, -1);
    for (const limit of ["cost", "loss"]) this.j.check(297, passed !== limit, `a fill beyond a vault's ${limit} limit`, where);
    vault.limits.lost += cost;
    this.noteMoment(vault);
  }

  endTrades(outcomes) {
    for (const { account, id } of outcomes.filter((o) => REASONS[o.reason] === "vault_limit")) {
      const [vault, order] = [this.open.get(account), this.j.actions.get(`${account}:${id}`)];
      const limit = vault && this.limitAgainst(vault, order);
      this.j.check(297, limit, "an order met a limit that was out of its reach", () => `block ${this.height}: ${account}:${id}`);
      this.j.figure(`orders that met a vault's ${limit} limit`);
    }
    for (const vault of this.open.values()) vault.limits.endFills();
  }

  // limitAgainst names one that an order could have passed, if all of it had filled at its own price.
  limitAgainst({ limits, moments }, { market, side, size, price }) {
    const spec = marketsAt(this.j.record, this.height)[market];
    const [change, value] = [BigInt(side ? -size : size), lotValue(spec, BigInt(price))];
    const slippage = Number(change * (value - lotValue(spec, this.index[market])));
    const cost = slippage + 1.01 * size * Number(value) * Number(spec.taker_fee);
    const passedAt = ({ lost, sizes }) => {
      const reduces = side ? sizes[market] >= size : sizes[market] <= -size;
      return Object.assign(Object.create(limits), { lost }).passedBy(cost, reduces, 1);
    };
    return moments.map(passedAt).find(Boolean);
  }

  // serveQueue follows a block's trades. `closeNext` applies the block's next fill if it is for a withdrawal from a vault, and returns it.
  serveQueue(closeNext) {
    const closings = () => [...this.open.values()].filter((vault) => vault.closedIn === this.height).length;
    while (this.queue[0]?.due <= this.time && closings() < CLOSINGS_IN_A_BLOCK) {
      const { vault, holder } = this.queue.shift();
      const isServed =
        !this.isStale(vault) && (holder === EVERY_HOLDER ? this.distribute(vault) : this.serve(vault, holder, closeNext));
      if (!isServed) this.enqueue(vault, holder, SECOND);
    }
  }

  // serve reports whether it could. A request that has not waited has no `closeNext`.
  serve(vault, holder, closeNext) {
    const holding = vault.holdings.get(holder);
    const { request } = holding;
    const value = this.equity(vault);
    if (request.kind === "vault_withdrawal") {
      let shares = this.withoutCrumb(vault, holding, ceil(request.amount * vault.shares, value));
      const mustClose = holding.alwaysCloses && !this.isFlat(vault);
      if (mustClose && !this.takeTurn(vault, holding)) return false;
      let writtenOff = 0n;
      if (mustClose) ({ shares, writtenOff } = this.close(vault, shares, request, closeNext));
      const cost = largest(0n, value - this.equity(vault)) + writtenOff;
      this.redeem(vault, holder, request, { shares, worth: floor(shares * value, vault.shares), cost }, [vault.shares, value]);
      if (vault.oldestExit === holding.asked) vault.oldestExit = undefined;
    } else if (vault.closed) this.pay({ ...request, to: holder });
    else {
      this.give(vault, holding, floor(request.amount * vault.shares, value));
      Object.assign(holding, { mark: holding.mark + request.amount, lockedUntil: this.time + vault.opening.lock });
      this.pay({ ...request, to: vault.address });
      if (closeNext) this.pay({ kind: "vault_shares_issued", id: request.id, amount: 0n, to: holder });
    }
    if (closeNext) this.j.figure("requests to vaults that waited");
    holding.request = undefined;
    this.tidy(vault, holder);
    return true;
  }

  // A vault closes for one withdrawal in a block, and one that has had to wait goes before all later ones.
  takeTurn(vault, { asked }) {
    if (vault.oldestExit < asked) return false;
    const isTaken = vault.closedIn === this.height;
    if (isTaken) vault.oldestExit = asked;
    vault.closedIn = this.height;
    return !isTaken;
  }

  // close gives the shares that the fills stand for. A speck of a position limits nothing, and what is left of it is written off.
  close(vault, shares, { closingCost }, closeNext) {
    const { positions } = this.accountOf(vault.address);
    const market = positions.findIndex((p) => p.size);
    const { size } = positions[market];
    const [held, lot] = [largest(size, -size), lotValue(this.markets[market], this.index[market])];
    const wanted = ceil(held * shares, vault.shares);
    const mayCost = floor(floor(shares * this.equity(vault), vault.shares) * BigInt(closingCost), MILLION);
    let left = wanted;
    for (let fill; (fill = closeNext(vault.address)); this.j.figure("fills for withdrawals")) {
      left -= fill.size;
      const isItsShare = left >= 0n && fill.kind === 0 && fill.takerSide === Number(size > 0n);
      this.j.check(290, isItsShare, "a withdrawal closed more than its share", () => `fill ${this.height}/${fill.sequence}`);
    }
    if (2n * wanted * lot <= mayCost && shares < vault.shares) return { shares, writtenOff: left * lot };
    return { shares: smallest(shares, floor((wanted - left) * vault.shares, held)), writtenOff: 0n };
  }

  withoutCrumb(vault, { shares }, wanted) {
    return floor((shares - wanted) * this.equity(vault), vault.shares) < LEAST_HOLDING ? shares : wanted;
  }

  // redeem pays for shares at the price that `all` of them had at `value`. The leaver bears the cost of any closing.
  redeem(vault, holder, { kind, id }, { shares, worth, cost = 0n }, [all, value]) {
    if (!shares) return;
    const holding = vault.holdings.get(holder);
    const cash = largest(0n, worth - cost);
    const returned = smallest(worth, ceil(holding.mark * shares, holding.shares));
    const { account: leader, commission: rate } = vault.opening;
    const commission = holder === leader ? 0n : smallest(cash, floor((worth - returned) * BigInt(rate), MILLION));
    this.give(vault, vault.holdings.get(leader), floor(commission * all, value));
    this.give(vault, holding, -shares);
    holding.mark -= returned;
    this.pay({ kind, id, amount: cash - commission, to: holder }, vault.address);
  }

  give(vault, holding, shares) {
    holding.shares += shares;
    vault.shares += shares;
  }

  tidy(vault, holder) {
    const { shares, request } = vault.holdings.get(holder);
    if (!shares && !request) vault.holdings.delete(holder);
    if (!vault.holdings.size) this.open.delete(vault.address);
  }

  // A vault that stays open redeems one fraction of every holding, and the leader's first.
  // One that is closed has no position, and so no request that waits. It pays the leader last.
  distribute(vault) {
    const leader = vault.opening.account;
    const others = [...vault.holdings.keys()].filter((h) => h !== leader).sort();
    let [all, value] = [vault.shares, this.equity(vault)];
    const cash = largest(0n, smallest(vault.distributing.amount, value - LEAST_VAULT));
    for (const holder of vault.closed ? [...others, leader] : [leader, ...others]) {
      const held = vault.holdings.get(holder).shares;
      if (vault.closed) [all, value] = [vault.shares, this.equity(vault)];
      const part = vault.closed
        ? { shares: held, worth: floor(held * value, all) }
        : { shares: floor(held * ceil(cash * all, value), all), worth: floor(held * cash, all) };
      this.redeem(vault, holder, { kind: "vault_distribution", id: 0 }, part, [all, value]);
      this.tidy(vault, holder);
    }
    vault.distributing = undefined;
    this.j.figure("distributions that were paid");
    return true;
  }

  // end leaves what a node must say of each vault after the block.
  end() {
    const describe = (vault) => {
      const equity = this.equity(vault);
      const holders = [...vault.holdings].map(([holder, h]) => `${holder}: ${floor(h.shares * equity, vault.shares)}, ${h.mark}`);
      vault.limits.begin(this.time, Number(equity), this.price(vault));
      const limits = { costRoom: vault.limits.costRoom(true), floor: vault.limits.floor };
      const money = `${equity}; ${holders.sort()}`;
      return [vault.address, { terms: termsOf(vault.opening), choices: choicesOf(vault), money, limits }];
    };
    this.states.set(this.height, new Map([...this.open.values()].map(describe)));
  }
}

const termsOf = (v) => `${v.lock} ${v.commission} ${v.costLimit} ${v.lossLimit}`;
const choicesOf = (v) => `${Boolean(v.takesDeposits && !v.closed)} ${Boolean(v.alwaysCloses)} ${Boolean(v.closed)}`;

// servedVaults holds each answer about a vault against the replay.
export function servedVaults(j) {
  for (const { method, query, answer, node, sentAt } of j.record.questions) {
    if (method !== "GetVault" || !(answer?.height <= j.blocks.length)) continue;
    const height = j.blocks.findLast((b) => b.height <= answer.height && j.vaults.states.has(b.height))?.height;
    const want = j.vaults.states.get(height)?.get(query.vault.slice(2));
    const { vault, holders } = answer;
    const [commission, costLimit, lossLimit] = [vault.commission, vault.costLimit, vault.lossLimit].map(micros);
    const got = {
      terms: termsOf({ lock: vault.lock ?? 0, commission, costLimit, lossLimit }),
      choices: choicesOf(vault),
      money: `${micros(vault.equity)}; ${holders.map((h) => `${h.holder.slice(2)}: ${micros(h.value)}, ${micros(h.mark)}`).sort()}`,
    };
    for (const part in got) {
      const where = () => `${j.about(node, sentAt)}, at ${answer.height}: ${got[part]}, not ${want?.[part]}`;
      j.check(290, got[part] === want?.[part], `a vault has other ${part}`, where);
    }
    const hasRoom = Math.abs(1e6 * vault.costRoom - want?.limits.costRoom) <= 1e6 * vault.equity * MONEY_SLACK + 2;
    const hasFloor = Math.abs(vault.priceFloor - want?.limits.floor) <= PRICE_SLACK;
    const where = () =>
      `${j.about(node, sentAt)}: ${vault.costRoom} and ${vault.priceFloor}, not ${JSON.stringify(want?.limits)}`;
    j.check(297, hasRoom && hasFloor, "a vault has other room in its limits", where);
  }
}
