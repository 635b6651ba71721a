// The storm's trading desks. They amend orders, quote in ladders, protect their quotes, meet their own orders and change keys.
// Like the rest of the crowd, they judge nothing.
import crypto from "node:crypto";
import { PLAIN, WILD, between, chance, now, pick } from "./crowd.mjs";
import { sleep } from "./network.mjs";
import { FOK, IOC, LIMIT, OPTION, POST_ONLY, STOP, keyFromSeed, subaccount } from "./wire.mjs";

// A shrink or a mass quote that is older than the nonce window acts with no outcome. No order of a desk lives to meet one.
const LIFETIME_US = 20e6;

export class Desks {
  constructor(crowd) {
    Object.assign(this, { crowd, record: crowd.record, accounts: crowd.accounts });
  }

  // send holds some envelopes back, so that later ones overtake them.
  send(signer, actions, ids = signer) {
    const request = this.crowd.sign(signer, actions, ids);
    setTimeout(() => this.crowd.deliver(request), chance(0.15) ? between(100, 1200) : 0);
  }

  order(market, side, style, through, dollars) {
    return { ...this.crowd.order(market, side, style, through, dollars, 1), name: undefined, expiry: now() + LIFETIME_US };
  }

  // A desk's orders are at or near the top of the book, so that they fill.
  resting(market, side, style, dollars) {
    return this.order(market, side, style, -pick([0.0001, 0.0002, 0.0003]), dollars);
  }

  massQuote(desk) {
    const market = pick([PLAIN, WILD]);
    const expiry = now() + LIFETIME_US;
    const level = () => ({ ...this.resting(market, pick([0, 1]), POST_ONLY, between(60, 300)), expiry, isLevel: true });
    this.send(desk, [{ kind: "quote", market }, ...Array.from({ length: pick([0, 2, 4, 6]) }, level)]);
  }

  // amend places an order, and then shrinks and moves it. Only the first and last of a line of moves are shrunk:
  // if one block has a move, a shrink of it and the next move, their outcomes do not say which of the last two came first.
  async amend(desk) {
    const [market, side, dollars] = [pick([PLAIN, WILD]), pick([0, 1]), between(400, 2000)];
    const draw = () => this.resting(market, side, pick([POST_ONLY, LIMIT]), dollars);
    let order = draw();
    this.send(desk, [order]);
    const shrink = () =>
      this.send(desk, [{ kind: "shrink", order: order.id, size: Math.ceil(order.size * between(0.001, 1.1)) }]);
    const move = () => {
      order = { ...draw(), replaces: order.id, options: OPTION.onlyWhatIsLeft };
      this.send(desk, [{ kind: "options", flags: order.options }, order]);
    };
    for (const step of [shrink, shrink, move, move, move, shrink].filter(() => chance(0.55))) {
      await sleep(pick([0, 100, 400, 1200]));
      if (this.crowd.running) step();
    }
  }

  // hedge takes liquidity for the owner, or for its subaccount by either key, where the desk's own orders are likely to be first.
  hedge(owner) {
    const options = pick([0, OPTION.cancelTaker, OPTION.cancelBoth]) | pick([0, OPTION.acrossOwner, OPTION.acrossOwner]);
    const order = { ...this.order(pick([PLAIN, WILD]), pick([0, 1]), pick([IOC, IOC, FOK]), 0.01, between(100, 1500)), options };
    const [signer, ids] = pick([[owner], [owner.sub], [owner.agent, owner.sub]]);
    this.send(signer, options ? [{ kind: "options", flags: options }, order] : [order], ids);
  }

  protect(desk) {
    const terms = { limit: pick([500, 1500, 4000]) * 1e6, window: pick([0.5, 2, 10]) * 1e6, pause: pick([1, 7]) * 1e6 };
    this.send(desk, [{ kind: "protect", ...(chance(0.3) ? { limit: 0, window: 0, pause: 0 } : terms) }]);
  }

  renewSwitch(desk) {
    this.send(desk, [{ kind: "quotes_after", deadline: chance(0.15) ? 0 : now() + pick([1, 3, 12]) * 1e6 }]);
  }

  // adopt has a trading key set two stops. The owner signs one of them again, and revokes the key.
  adopt(owner) {
    const { crowd } = this;
    const key = keyFromSeed(crypto.randomBytes(32));
    const triggerPrice = this.order(PLAIN, 1, IOC, 0.03, 50).price;
    const terms = { ...this.order(PLAIN, 1, IOC, 0.05, 50), reduceOnly: true, trigger: STOP, triggerPrice };
    const stops = [{ ...terms }, { ...terms }];
    this.send(owner, [this.order(PLAIN, 0, IOC, 0.01, 300)]);
    this.send(owner, [{ kind: "grant", key: key.address, until: now() + 60e6 }]);
    crowd.later(1500, () => this.send({ ...key, address: owner.address }, stops, owner));
    crowd.later(2500, () => this.send(owner, [{ ...terms, replaces: stops[0].id, adoptedFrom: key.address }]));
    crowd.later(3500, () => this.send(owner, [{ kind: "revoke", key: key.address }]));
  }

  start() {
    const { crowd, accounts } = this;
    for (const owner of accounts.desks) {
      const key = keyFromSeed(crypto.randomBytes(32));
      owner.sub = { ...owner, address: subaccount(owner.address, 1) };
      owner.agent = { ...key, address: owner.sub.address };
      crowd.send(owner, [{ kind: "open_subaccount", n: 1, to: owner.sub.address, amount: crowd.amount(2e6) }]);
      crowd.every(4000, () => crowd.send(owner.sub, [{ kind: "grant", key: key.address, until: now() + 86_400e6 }]));
    }
    const desks = accounts.desks.flatMap((owner) => [owner, owner.sub]);
    crowd.every(300, () => this.massQuote(pick(desks)));
    crowd.every(400, () => this.amend(pick(desks)));
    crowd.every(400, () => this.hedge(pick(accounts.desks)));
    crowd.every(2500, () => this.protect(pick(desks)));
    crowd.every(1000, () => this.renewSwitch(pick(desks)));
    crowd.every(4000, () => this.adopt(accounts.adopters[0]));
  }
}
