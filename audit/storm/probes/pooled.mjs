// The crowd of the probe `vaults`: leaders, depositors, builders and gamblers, who act at random while prices move.
import crypto from "node:crypto";
import { sleep } from "../network.mjs";
import { request, walletFromSeed } from "../wallet.mjs";
import { FOK, IOC, POST_ONLY, envelope, vaultAddress } from "../wire.mjs";
import { BUY, CHAIN, SELL, now, order, random, trader } from "./harness.mjs";

export const MARKETS = 3;
const PREMIUM = 0.001; // of the quotes over the index, so that funding is paid
const several = (count, make) => Array.from({ length: count }, make);
const usd = (dollars) => Math.round(dollars * 1e6);
const wallet = (dollars) => ({ ...walletFromSeed(crypto.randomBytes(32)), dollars });

export class Crowd {
  makers = several(2, () => trader(2e6));
  leaders = several(3, () => trader(50_000));
  depositors = several(6, (_, i) => trader(i < 2 ? 300 : 20_000)); // The first two put in all that they have.
  gamblers = several(6, () => trader(400));
  wallets = several(2, () => wallet(20_000));
  builder = trader(20);
  banker = trader(1e7);
  accounts = [this.makers, this.leaders, this.depositors, this.gamblers, this.wallets, this.builder, this.banker].flat();
  vaults = []; // all that were asked for, with their leaders
  sent = new Map(); // actions, by account and ID
  refusals = {};
  hasBook = true;

  // send tries once, at a node that is up.
  send(who, actions) {
    const id = Math.max(now(), who.nextID ?? 0);
    who.nextID = id + actions.length;
    actions.forEach((action, i) => this.sent.set(`0x${who.address}/${id + i}`, action));
    const envelopes = [envelope(CHAIN, who, id, actions).toString("base64")];
    this.node()
      ?.call("Submit", { envelopes }, 10_000)
      .then(({ receipts: [r] }) => r.received || this.count(`${actions[0].kind}: ${r.refusal.code}`))
      .catch(() => {});
    return id;
  }

  post(who, action) {
    who.nonce = Math.max(Date.now(), (who.nonce ?? 0) + 1);
    this.node()
      ?.post("/exchange", request(who, action, who.nonce).body, 10_000)
      .then(({ answer }) => this.count(`${action.type}: ${answer.status}`))
      .catch(() => {});
  }

  count = (what) => (this.refusals[what] = (this.refusals[what] ?? 0) + 1);
  node = () => random.pick(this.net.nodes.filter((v) => v.child && !v.paused));

  // orderFor is worth about so many dollars, at that share above the price.
  orderFor(market, side, dollars, above, more) {
    const { name, tick, lot, price: first } = this.net.genesis.markets[market];
    const price = Number(this.net.prices[name] ?? first);
    return order(side, Math.round((price * (1 + above)) / tick), Math.ceil(dollars / price / lot), { market, ...more });
  }

  take(who, dollars, side = random.pick([BUY, SELL]), market = crypto.randomInt(MARKETS)) {
    const style = random.pick([IOC, IOC, IOC, FOK]);
    this.send(who, [this.orderFor(market, side, dollars, side === BUY ? 0.004 : -0.004, { style })]);
  }

  requote() {
    const quote = (market, side, away) =>
      this.orderFor(market, side, 8000, PREMIUM + (side ? away : -away), { style: POST_ONLY });
    const quotes = several(MARKETS, (_, m) => [BUY, SELL].flatMap((side) => [0.0005, 0.002].map((away) => quote(m, side, away))));
    for (const maker of this.makers) {
      this.send(maker, [{ kind: "cancel_all" }]);
      if (this.hasBook) this.send(maker, quotes.flat());
    }
  }

  openVault(leader, dollars, terms) {
    const id = this.send(leader, [{ kind: "open_vault", name: "A vault", amount: usd(dollars), lock: 0, ...terms }]);
    const vault = { ...leader, address: vaultAddress(leader.address, id), nextID: 0, leader };
    this.vaults.push(vault);
    return vault;
  }

  // A gambler holds about as much as it may, and is given more money when it has lost.
  gamble() {
    const i = crypto.randomInt(this.gamblers.length);
    if (random.chance(0.1)) this.send(this.banker, [{ kind: "transfer", to: this.gamblers[i].address, amount: usd(100) }]);
    this.take(this.gamblers[i], random.pick([500, 2000, 6000]), i % 2 ? SELL : BUY, i % MARKETS);
  }

  useVaults() {
    const vault = random.pick([this.backstop, ...this.vaults.slice(-5)]);
    const depositor = random.pick([...this.depositors, vault.leader]);
    const ask = (who, kind, amount, more) => this.send(who, [{ kind, vault: vault.address, amount, ...more }]);
    const rarely = (chance, act) => () => random.chance(chance) && act();
    const lead = (act) => () => vault !== this.backstop && act();
    const terms = {
      commission: random.pick([0, 1e5, 5e5]),
      costLimit: random.pick([5e4, 1e6]),
      lossLimit: random.pick([25e4, 1e6]),
    };
    const amount = usd(random.pick([5, 300, 300, 1000.000001, 4000]));
    const side = random.pick([BUY, SELL]);
    const trade = lead(() => this.take(vault, random.pick([300, 3000, 15_000])));
    const flatten = (market) =>
      [BUY, SELL].map((side) => this.orderFor(market, side, 1e5, side ? -0.004 : 0.004, { style: IOC, reduceOnly: true }));
    const bid = { a: 0, b: side === BUY, p: `${Math.round(this.net.prices.BTC * (side ? 0.996 : 1.004))}`, s: "0.01", r: false };
    const orders = [{ ...bid, t: { limit: { tif: "Ioc" } } }];
    const transfer = { type: "vaultTransfer", vaultAddress: `0x${vault.address}`, isDeposit: random.chance(0.5), usd: amount };
    random.pick([
      trade,
      trade,
      trade,
      lead(() => this.send(vault, [this.orderFor(crypto.randomInt(MARKETS), side, 2000, side ? 0.0003 : -0.0003)])),
      lead(rarely(0.4, () => this.send(vault, [{ kind: "cancel_all" }, ...several(MARKETS, (_, m) => flatten(m)).flat()]))),
      () => ask(depositor, "vault_deposit", amount),
      () => ask(depositor, "vault_deposit", amount),
      () => ask(depositor, "vault_withdrawal", random.pick([amount, usd(1e6)]), { closingCost: random.pick([0, 3e4, 5e5]) }),
      lead(rarely(0.3, () => ask(vault.leader, "distribute", random.pick([0, usd(50), usd(500)])))),
      rarely(0.3, () => ask(vault.leader, "configure_vault", 0, { takesDeposits: 2, alwaysCloses: random.pick([1, 2]) })),
      rarely(0.06, () => this.openVault(random.pick(this.leaders), random.pick([100, 2000]), terms)),
      () => this.post(random.pick(this.wallets), transfer),
      () => this.post(random.pick(this.wallets), { type: "order", orders, grouping: "na" }),
      rarely(0.5, () => this.agree(random.pick([...this.gamblers, ...this.makers]))),
      rarely(0.3, () => this.send(this.builder, [{ kind: "register_referrer", code: "Friend" }, { kind: "claim_rewards" }])),
    ])();
  }

  // The builder is also the referrer. A native order pays it only under an approval for its key, which here is the account's own.
  agree(who) {
    const approval = {
      kind: "approve_builder",
      builder: this.builder.address,
      rate: random.pick([0, 100, 1000]),
      key: who.address,
    };
    this.send(who, [approval, { kind: "set_referrer", code: "fRIEND" }]);
  }

  start(net) {
    this.net = net;
    this.timers = [
      setInterval(() => this.requote(), 1500),
      setInterval(() => this.gamble(), 300),
      setInterval(() => this.backstop && this.useVaults(), 100),
    ];
  }

  async stop() {
    this.timers.forEach(clearInterval);
    await sleep(1000);
    for (const who of [...this.makers, ...this.vaults]) this.send(who, [{ kind: "cancel_all" }]);
  }
}
