// The load of the probe `ordering`, and its record.
//
// All quotes of a side have one price, so the oldest fills first. A quote whose cancel is passed over is thus the very one that fills.
import { sleep } from "../network.mjs";
import { IOC, POST_ONLY, envelope } from "../wire.mjs";
import { BUY, CHAIN, INDEX, SELL, now, order, trader } from "./harness.mjs";

const pick = (list) => list[Math.floor(Math.random() * list.length)];
const traders = (count) => Array.from({ length: count }, () => trader(5e6));
export const keyOf = (account, id) => `${account.replace("0x", "")}/${id}`;

export class Racers {
  makers = traders(4);
  takers = traders(4);
  keeper = trader(5e6); // Its orders are far from the market, and must rest to the end.
  orders = new Map(); // by key: {sent, via, expiry}, and for a quote the time and node of its cancel's first receipt
  kept = new Set(); // the keeper's orders that a node has called open
  survived = new Map(); // whether each of those was still open at every check
  answers = {}; // how often each was given
  pending = new Set();

  get accounts() {
    return [...this.makers, ...this.takers, this.keeper];
  }

  sign(who, actions) {
    const id = Math.max(now(), who.nextID);
    who.nextID = id + actions.length;
    return { id, text: envelope(CHAIN, who, id, actions).toString("base64") };
  }

  // submit gives "received", or else the refusal's code. Paused nodes get their share.
  async submit(node, text, more) {
    const answer = await node.call("Submit", { envelopes: [text], ...more }, 12_000).then(
      ({ receipts: [r] }) => (r.received ? "received" : r.refusal.code),
      () => "no answer",
    );
    this.answers[answer] = (this.answers[answer] ?? 0) + 1;
    return answer;
  }

  anyNode = () => pick(this.net.nodes.filter((v) => v.child)) ?? this.net.nodes[0];

  // place may put other actions before the order.
  place(who, action, before = []) {
    const [node, { id, text }] = [this.anyNode(), this.sign(who, [...before, action])];
    const placed = { id: id + before.length, sent: Date.now(), via: node.index, expiry: action.expiry / 1000 };
    this.orders.set(keyOf(who.address, placed.id), placed);
    return { placed, node, text };
  }

  // cancel sends the same bytes to another node each 1.2 s until one calls them received. Half are sent with a taker.
  async cancel(maker, quote) {
    const cancel = { kind: "cancel", target: quote.id };
    const { text, placed } = Math.random() < 0.5 ? this.sign(maker, [cancel]) : this.place(maker, this.taking(), [cancel]);
    while (!quote.receivedAt && Date.now() < quote.sent + 25_000) {
      const node = this.anyNode();
      if (placed && node.hasWrongClock) placed.metWrongClock = true;
      const asking = this.submit(node, text).then((answer) => {
        if (quote.receivedAt || !["received", "replayed", "placements_shed"].includes(answer)) return;
        Object.assign(quote, { receivedAt: Date.now(), receivedBy: node.index });
      });
      await Promise.race([asking.then(() => quote.receivedAt || sleep(1200)), sleep(1200)]);
    }
    if (!quote.receivedAt && !this.hasEnded) await this.cancel(maker, Object.assign(quote, { sent: Date.now() }));
  }

  async quote() {
    const [maker, side] = [pick(this.makers), pick([BUY, SELL])];
    const { placed, node, text } = this.place(maker, order(side, INDEX + (side ? 10 : -10), 2000, { style: POST_ONLY }));
    this.submit(node, text);
    await sleep(1500);
    await this.cancel(maker, placed);
  }

  taking(side = pick([BUY, SELL])) {
    return order(side, INDEX + (side ? -10 : 10), 20, { style: IOC, expiry: now() + pick([2e6, 25e6]) });
  }

  async take() {
    const { node, text } = this.place(pick(this.takers), this.taking());
    await this.submit(node, text);
  }

  async keep() {
    const { node, text } = this.place(this.keeper, order(BUY, INDEX - 20_000, 20));
    await this.submit(node, text);
    const open = await node.call("GetOpenOrders", { account: `0x${this.keeper.address}`, limit: 10_000 }).catch(() => null);
    for (const { id } of open?.orders ?? []) this.kept.add(id);
  }

  // checkKept notes those of the keeper's orders that were open, and are no longer.
  async checkKept() {
    const wereOpen = [...this.kept];
    const open = new Set((await this.net.openOrders(this.keeper)).map((o) => o.id));
    for (const id of wereOpen) this.survived.set(id, open.has(id) && (this.survived.get(id) ?? true));
  }

  start(net) {
    this.net = net;
    const every = (ms, act) =>
      setInterval(() => {
        const acting = act.call(this).finally(() => this.pending.delete(acting));
        this.pending.add(acting);
      }, ms);
    this.timers = [every(100, this.quote), every(70, this.take), every(400, this.keep)];
  }

  async stop() {
    this.timers.forEach(clearInterval);
    await Promise.race([Promise.all(this.pending), sleep(20_000)]);
    this.hasEnded = true;
  }
}
