// The storm's vaults, with their leaders and holders, who are also each other's builders and referrers.
// Like the rest of the crowd, they judge nothing. They ask for much that must be refused.
import { PLAIN, between, chance, pick } from "./crowd.mjs";
import { IOC, vaultAddress } from "./wire.mjs";

const [NO, YES] = [1, 2];
const CODES = ["ant", "BEE", "Bee", "cat"];

export class Investors {
  vaults = []; // all that were asked for

  constructor(crowd) {
    Object.assign(this, { crowd, leaders: crowd.accounts.leaders, holders: crowd.accounts.holders });
  }

  // send repeats some requests, which must still act once.
  send(signer, action) {
    const request = this.crowd.send(signer, [action]);
    if (chance(0.2)) this.crowd.later(between(0, 20_000), () => this.crowd.deliver(request));
    return request;
  }

  // A leader puts in so much that neither its stake nor the margin ever holds a withdrawal back.
  open(leader, dollars = 100_000, limits = {}) {
    const terms = { lock: pick([0, 2e6]), commission: pick([1e5, 5e5]), costLimit: 9e5, lossLimit: 8e5, ...limits };
    const opening = { kind: "open_vault", name: "storm", amount: this.crowd.amount(dollars), ...terms };
    opening.vault = vaultAddress(leader.address, this.send(leader, opening).id);
    this.vaults.push({ ...leader, address: opening.vault, nonce: 0, leader });
    return this.vaults.at(-1);
  }

  // A vault that never trades serves each request at once, until its leader closes it.
  openBriefly(leader) {
    const vault = this.open(leader);
    for (const ms of [7000, 20_000]) this.crowd.later(ms, () => this.lead(vault, { kind: "distribute", amount: 0n }));
  }

  // A small vault that trades fast meets a limit within seconds. It goes to and fro, so that its margin never binds.
  openTight(leader, limits) {
    const { crowd } = this;
    const vault = this.open(leader, 1000, limits);
    let side = 0;
    const take = () => crowd.send(vault, [crowd.order(PLAIN, (side = 1 - side), IOC, 0.001, between(500, 2000), 10)]);
    crowd.later(1000, () => crowd.every(500, take));
    crowd.later(3000, () =>
      this.send(pick(this.holders), { kind: "vault_deposit", vault: vault.address, amount: crowd.amount(300) }),
    );
    return vault;
  }

  lead(vault, action) {
    this.send(chance(0.1) ? pick(this.holders) : vault.leader, { ...action, vault: vault.address });
  }

  take(signer) {
    this.crowd.send(signer, [this.crowd.order(PLAIN, pick([0, 1]), IOC, 0.01, between(500, 3000), 10)]);
  }

  invest(vault) {
    const amount = this.crowd.amount(between(20, 500));
    const deposit = { kind: "vault_deposit", amount };
    const withdrawal = { kind: "vault_withdrawal", amount: pick([amount, 10n ** 12n]), closingCost: 3e4 };
    this.send(pick(this.holders), { ...pick([deposit, withdrawal]), vault: vault.address });
  }

  agree(holder) {
    const approval = { builder: pick(this.leaders).address, rate: pick([0, 333, 1000]), key: holder.address };
    const action = pick([
      { kind: "approve_builder", ...approval },
      { kind: "register_referrer", code: pick(CODES) },
      { kind: "set_referrer", code: pick(CODES) },
    ]);
    this.send(holder, action);
  }

  question() {
    const account = `0x${pick([...this.leaders, ...this.holders]).address}`;
    const [method, query] = pick([
      ["GetVault", { vault: `0x${pick(this.vaults).address}` }],
      ["GetVault", { vault: `0x${pick(this.tight).address}` }],
      ["GetPay", {}],
      ["GetRewards", { account }],
      ["GetAccount", { account }],
    ]);
    this.crowd.ask(this.crowd.node(), method, query);
  }

  start() {
    const { crowd, leaders, holders } = this;
    this.tight = [{ costLimit: 1e4 }, { lossLimit: 1e4 }].map((limits) => this.openTight(leaders[0], limits));
    const traded = this.open(leaders[0]);
    const newest = () => this.vaults.at(-1);
    const configure = () => ({
      kind: "configure_vault",
      takesDeposits: chance(0.15) ? NO : YES,
      alwaysCloses: chance(0.2) ? NO : YES,
    });
    // The first deposits come before any position, so that there is soon something to withdraw.
    for (const holder of holders)
      crowd.later(1000, () => this.send(holder, { kind: "vault_deposit", vault: traded.address, amount: crowd.amount(900) }));
    crowd.later(2500, () => crowd.every(1500, () => this.take(traded)));
    crowd.every(8000, () => this.openBriefly(leaders[1]));
    crowd.every(500, () => this.invest(pick([traded, newest()])));
    crowd.every(1500, () => this.lead(pick([traded, traded, newest()]), configure()));
    crowd.every(4000, () => this.lead(traded, { kind: "distribute", amount: crowd.amount(50) }));
    crowd.every(400, () => this.agree(pick(holders)));
    crowd.every(500, () => this.take(pick(holders)));
    crowd.every(1000, () => this.send(pick([...leaders, ...holders]), { kind: "claim_rewards" }));
    crowd.every(120, () => this.question());
  }
}
