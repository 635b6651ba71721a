// The storm's clients. They send every kind of request by every way in, ask every kind of question, and judge nothing.
import { execFile } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { CANCELS_FOR_ONE_DOUBT, CANCEL_LEAD_MS, RECOVERY_MS } from "./checks/limits.mjs";
import { sleep } from "./network.mjs";
import { openSocket, request, walletFromSeed } from "./wallet.mjs";
import {
  ENTRY,
  ENTRY_EXIT,
  FOK,
  H,
  IOC,
  LIMIT,
  POST_ONLY,
  STOP,
  TAKE_PROFIT,
  attest,
  envelope,
  field,
  fields,
  keyFromSeed,
  micros,
  subaccount,
} from "./wire.mjs";

export const PLAIN = 0,
  WALLETS = 1,
  WILD = 2,
  PATIENCE_MS = 25_000;
export const between = (low, high) => low + Math.random() * (high - low),
  chance = (p) => Math.random() < p;
export const pick = (list) => list[Math.floor(Math.random() * list.length)];
export const now = () => Date.now() * 1000;
const newName = () => crypto.randomBytes(16).toString("hex");
export const decimal = (n) =>
  `${n < 0n ? "-" : ""}${(n < 0n ? -n : n) / 1_000_000n}.${String((n < 0n ? -n : n) % 1_000_000n).padStart(6, "0")}`.replace(
    /\.?0*$/,
    "",
  );

// Whatever reached a socket before drainedAt has been read, since Node reads its sockets between a timer and an immediate.
// So a message that is read now came after drainedAt, however long the storm itself has gone without a processor.
let drainedAt = 0;
setInterval(() => {
  const began = Date.now();
  setImmediate(() => (drainedAt = began));
}, 20).unref();

export function makeCrowd() {
  const some = (count, dollars, make) =>
    Array.from({ length: count }, () => ({ ...make(crypto.randomBytes(32)), dollars, nonce: 0, quotes: [] }));
  const groups = {
    makers: some(3, 5e6, keyFromSeed),
    racers: some(6, 5e6, keyFromSeed),
    outsiders: some(1, 5e6, keyFromSeed),
    takers: some(2, 5e6, keyFromSeed),
    sessions: some(2, 5e6, keyFromSeed),
    stoppers: some(2, 5e6, keyFromSeed),
    switches: some(4, 1e6, keyFromSeed),
    lenders: some(1, 1e6, keyFromSeed),
    desks: some(2, 5e6, keyFromSeed),
    adopters: some(1, 1e6, keyFromSeed),
    leaders: some(2, 5e6, keyFromSeed),
    holders: some(5, 1e6, keyFromSeed),
    payers: some(3, 1e5, keyFromSeed),
    wallets: some(3, 5e6, walletFromSeed),
    walletPayers: some(2, 1e5, walletFromSeed),
    typists: some(3, 1e5, (seed) => ({ ...keyFromSeed(seed), seed })),
  };
  return { ...groups, all: Object.values(groups).flat(), custodian: keyFromSeed(crypto.randomBytes(32)) };
}

export class Crowd {
  constructor(network, nodes, accounts, record, newestHeight) {
    Object.assign(this, {
      network,
      nodes,
      accounts,
      record,
      newestHeight,
      born: [],
      deposits: 0,
      amounts: 0,
      waiting: new Map(),
      timers: [],
      sockets: [],
    });
    this.markets = network.genesis.markets;
    this.chainID = network.genesis.chain_id;
    this.attestedChain = [this.chainID, network.genesis.custodians.founding].filter(Boolean).join("/");
  }

  // Sending.

  // node is drawn at random. One that has many calls waiting is mostly avoided, but not wholly: a frozen node must wake up to questions.
  node() {
    for (let i = 0; ; i++) {
      const n = pick(this.nodes);
      if (i > 5 || ((this.waiting.get(n) ?? 0) < 10 && n.child) || chance(0.1)) return n;
    }
  }

  async wait(node, call) {
    this.waiting.set(node, (this.waiting.get(node) ?? 0) + 1);
    try {
      return await call;
    } finally {
      this.waiting.set(node, this.waiting.get(node) - 1);
    }
  }

  order(market, side, style, through, dollars, seconds) {
    const spec = this.markets[market],
      index = Number(this.network.prices[spec.name]);
    const price = Math.round((index * (1 + (side ? -through : through))) / Number(spec.tick));
    const expiry = chance(0.5) ? now() + seconds * 1e6 : this.newestHeight() + 4 * seconds;
    return {
      kind: "place",
      market,
      side,
      style,
      price,
      size: Math.ceil(dollars / index / Number(spec.lot)),
      expiry,
      ...(chance(0.5) && { name: newName() }),
    };
  }

  enter(address, id, actions, rest) {
    const r = { n: this.record.requests.length, account: address, id, actions, attempts: [], at: Date.now(), ...rest };
    actions.forEach((action, i) => Object.assign(action, { account: address, id: id + i, request: r.n }));
    this.record.requests.push(r);
    return r;
  }

  send(signer, actions, ids) {
    const r = this.sign(signer, actions, ids);
    this.deliver(r, signer.socket);
    return r;
  }

  // sign signs for `signer.address`, which may be a subaccount or the account of a granted key.
  sign(signer, actions, ids = signer) {
    const nonce = Math.max(now(), ids.nonce),
      bytes = envelope(this.chainID, signer, nonce, actions);
    ids.nonce = nonce + actions.length;
    const end = bytes[0] === 1 ? 106 : 126;
    return this.enter(signer.address, nonce, actions, {
      bytes,
      signer: H(signer.key).subarray(0, 20).toString("hex"),
      fingerprint: H(bytes).subarray(0, 8).toString("hex"),
      mark: bytes.subarray(end - 32, end),
    });
  }

  post(owner, action, actions, { vault, account = vault ?? owner.address } = {}) {
    owner.nonce = Math.max(Date.now(), owner.nonce + 1);
    const { id, body } = request(owner, action, owner.nonce, { vault, items: actions.length, payOn: `Halyard:${this.chainID}` });
    const r = this.enter(account, id, actions, { body, mark: Buffer.from(body.signature.r.slice(2), "hex") });
    this.deliver(r, chance(0.4) && pick(this.sockets));
    return r;
  }

  // deliver makes one attempt. Its `code` stays undefined if no answer came.
  async deliver(r, socket, node = socket?.node ?? this.node()) {
    const attempt = { node: node.index, sentAt: Date.now(), via: socket ? "socket" : "call" };
    r.attempts.push(attempt);
    try {
      if (r.body) {
        const { status, answer } = await this.wait(
          node,
          socket ? socket.post(r.body) : node.post("/exchange", r.body, PATIENCE_MS),
        );
        Object.assign(attempt, { status, answer, code: answer.status === "ok" ? "ok" : answer.code });
      } else {
        const receipt = await this.wait(
          node,
          socket
            ? socket.submit(r.bytes)
            : node
                .call("Submit", { envelopes: [r.bytes.toString("base64")] }, PATIENCE_MS)
                .then((a) => ({ ...a.receipts[0], height: a.height })),
        );
        Object.assign(attempt, {
          code: receipt.received ? "received" : receipt.refusal.code,
          detail: receipt.refusal?.detail,
          height: Number(receipt.height ?? 0),
        });
      }
    } catch (error) {
      attempt.error = error.code ?? error.message;
      if (attempt.error === "ECONNREFUSED") attempt.code = "unreachable";
    }
    attempt.doneAt = Date.now();
    // Cancels are sent again, as the documents advise. Most other requests are sent once, so that their refusals can be judged.
    const cancels = r.actions.every((a) => a.kind.startsWith("cancel"));
    if (cancels && r.attempts.length < 3 && !["ok", "received", "replayed"].includes(attempt.code) && chance(0.7))
      this.deliver(r);
  }

  // tempt hands a liar a copy of the newest envelope, to drop, spoil or pass on. What it answers means nothing.
  tempt(liar) {
    const r = this.record.requests.findLast((x) => x.bytes);
    if (!r) return;
    r.attempts.push({ node: liar.index, sentAt: Date.now(), doneAt: Date.now(), via: "call" });
    liar.call("Submit", { envelopes: [r.bytes.toString("base64")] }).catch(() => {});
  }

  every(ms, act) {
    this.timers.push(setInterval(act, ms));
  }

  later(ms, act) {
    setTimeout(() => this.running && act(), ms);
  }

  // Native traders.

  quote(maker) {
    const market = pick([PLAIN, PLAIN, WALLETS, WILD, WILD]);
    const quotes = Array.from({ length: pick([1, 2, 4]) }, () =>
      this.order(
        market,
        pick([0, 1]),
        pick([POST_ONLY, POST_ONLY, LIMIT]),
        -pick([0.0002, 0.0003, 0.0005, 0.001, 0.003]),
        between(300, 3000),
        pick([1, 3, 20, 60]),
      ),
    );
    if (chance(0.15) && maker.quotes.length) quotes[0].replaces = pick(maker.quotes);
    this.send(maker, quotes);
    maker.quotes = [...maker.quotes.slice(-10), ...quotes.map((q) => q.id)];
    for (const q of quotes) {
      if (chance(0.6))
        this.later(pick([0, 100, 300, 1500, 4000, 9000]), () =>
          this.send(maker, [q.name && chance(0.2) ? { kind: "cancel_name", name: q.name } : { kind: "cancel", target: q.id }]),
        );
    }
    if (chance(0.006)) this.send(maker, [chance(0.5) ? { kind: "cancel_all" } : { kind: "cancel_market", market }]);
  }

  take(taker) {
    this.send(taker, [
      this.order(
        pick([PLAIN, WALLETS, WILD]),
        pick([0, 1]),
        pick([IOC, IOC, IOC, FOK]),
        0.01,
        between(50, 1500),
        pick([1, 10, 25]),
      ),
    ]);
  }

  // startRaces runs one by the route that a schedule has chosen, if it has, and one through an observer.
  startRaces() {
    const route = this.nodes.filter((node) => this.record.raceRoute.includes(node.index));
    const observer = pick(this.nodes.filter((node) => node.observer));
    if (!route.length) return;
    this.race(pick(this.accounts.racers), route);
    if (observer) this.race(pick(this.accounts.outsiders), [observer]);
  }

  // A racer quotes the best ask and cancels it, and a taker comes just too late to be allowed to pass that cancel.
  race(racer, route) {
    const send = (action) => {
      const r = this.sign(racer, [action]);
      return Promise.race(route.map((node) => this.deliver(r, null, node)));
    };
    const quote = this.order(PLAIN, 1, POST_ONLY, -0.0001, 10_000, 20);
    send(quote);
    this.later(3000, async () => {
      await send({ kind: "cancel", target: quote.id });
      this.later(CANCEL_LEAD_MS + 50, () => this.send(pick(this.accounts.takers), [this.order(PLAIN, 0, IOC, 0.0001, 50, 10)]));
    });
  }

  protect(trader) {
    const side = pick([0, 1]),
      index = Number(this.network.prices[this.markets[WILD].name]) / Number(this.markets[WILD].tick);
    const triggered = (s, trigger, off, more) => ({
      ...this.order(WILD, s, IOC, 0.04, 300, 60),
      trigger,
      triggerPrice: Math.round(index * (1 + ((trigger === STOP) === (s === 0) ? off : -off))),
      ...more,
    });
    if (chance(0.15))
      return this.send(trader, [
        { ...this.order(WILD, side, IOC, 0.05, 600, 100), twap: { slices: 6, seconds: 3, slippage: 20_000 } },
      ]);
    if (chance(0.5)) return this.send(trader, [triggered(side, pick([STOP, TAKE_PROFIT]), between(0.001, 0.01))]);
    this.send(trader, [
      { ...this.order(WILD, side, IOC, 0.01, 300, 20), link: ENTRY },
      ...[STOP, TAKE_PROFIT].map((trigger) =>
        triggered(1 - side, trigger, between(0.002, 0.01), { reduceOnly: true, link: ENTRY_EXIT }),
      ),
    ]);
  }

  // A dead-man switch is set once in a while, and orders that never trade are placed under it.
  guard(trader) {
    if (!(trader.deadline > now() - 3e6))
      this.send(trader, [{ kind: "cancel_after", deadline: (trader.deadline = now() + pick([8, 25, 40]) * 1e6) }]);
    this.send(trader, [this.order(PLAIN, 0, POST_ONLY, -0.05, 100, 70)]);
  }

  lend(owner) {
    const key = keyFromSeed(crypto.randomBytes(32)),
      agent = { ...key, address: owner.address };
    this.send(owner, [{ kind: "grant", key: key.address, until: now() + 60e6 }]);
    for (const ms of [1000, 2000, 2900, 3100, 4000])
      this.later(ms, () => this.send(agent, [this.order(PLAIN, pick([0, 1]), LIMIT, -0.0004, 500, 20)], owner));
    this.later(3000, () => this.send(owner, [{ kind: "revoke", key: key.address }]));
  }

  // Payments. Each has an amount of its own. Some are for more than the payer has.

  amount(dollars) {
    return BigInt(Math.floor(dollars)) * 1_000_000n + BigInt(++this.amounts);
  }

  pay(payer) {
    const to = pick([...this.accounts.payers, ...this.accounts.walletPayers].filter((a) => a !== payer)).address,
      amount = this.amount(chance(0.05) ? 9e5 : between(11, 60)),
      n = pick([1, 2]);
    const r = pick([
      () => this.send(payer, [{ kind: "transfer", to, amount }]),
      () =>
        this.send(payer, [
          { kind: "transfer", to: this.born[this.born.push(crypto.randomBytes(20).toString("hex")) - 1], amount },
        ]),
      () => this.send(payer, [{ kind: "withdrawal", amount, destination: `bank ${this.amounts}` }]),
      () => this.send(payer, [{ kind: "open_subaccount", n, to: subaccount(payer.address, n), amount }]),
      () =>
        this.send({ ...payer, address: subaccount(payer.address, n), nonce: 0 }, [
          { kind: "transfer", to: payer.address, amount: this.amount(1) },
        ]),
      () => {
        const deposit = { kind: "deposit", number: ++this.deposits, to, amount: this.amount(20) };
        deposit.attestation = attest(this.attestedChain, this.accounts.custodian, deposit);
        if (chance(0.4)) this.later(between(0, 40_000), () => this.send(pick(this.accounts.payers), [{ ...deposit }]));
        return this.send(payer, [deposit]);
      },
    ])();
    if (chance(0.3)) for (const ms of [between(0, 3000), between(3000, 28_000)]) this.later(ms, () => this.deliver(r));
  }

  payByWallet(payer) {
    const to = pick([...this.accounts.payers, ...this.accounts.walletPayers].filter((a) => a !== payer)).address,
      amount = this.amount(chance(0.05) ? 9e5 : between(11, 60)),
      sub = subaccount(payer.address, 0),
      small = this.amount(1);
    const r = pick([
      () =>
        this.post(payer, { type: "usdSend", destination: `0x${to}`, amount: decimal(amount) }, [
          { kind: "transfer", to, amount },
        ]),
      () =>
        this.post(payer, { type: "withdraw3", destination: `0x${to}`, amount: decimal(amount) }, [
          { kind: "withdrawal", amount, destination: `0x${to}` },
        ]),
      () =>
        this.post(payer, { type: "subAccountTransfer", subAccountUser: `0x${sub}`, isDeposit: true, usd: Number(amount) }, [
          { kind: "open_subaccount", to: sub, amount },
        ]),
      () =>
        this.post(
          payer,
          { type: "subAccountTransfer", subAccountUser: `0x${sub}`, isDeposit: false, usd: Number(small) },
          [{ kind: "transfer", to: payer.address, amount: small }],
          { account: sub },
        ),
    ])();
    if (chance(0.3)) for (const ms of [between(0, 3000), between(3000, 40_000)]) this.later(ms, () => this.deliver(r));
  }

  // A typist pays the next one with the `halyard` command, and so through the Go client, one payment at a time.
  async type(typist, to) {
    const { binary, home } = this.nodes[0],
      folder = path.dirname(home),
      key = path.join(folder, `${typist.address}.key`);
    fs.writeFileSync(key, `${typist.seed.toString("hex")}\n`, { mode: 0o600 });
    for (; this.running; await sleep(between(200, 1500))) {
      const command = { account: typist.address, amount: this.amount(1), sentAt: Date.now() };
      await new Promise((resolve) =>
        execFile(
          binary,
          ["transfer", decimal(command.amount), `0x${to.address}`, "--key", key, "--network", folder, "--json"],
          (error, out, complaint) =>
            resolve(Object.assign(command, { ok: !error, said: (out + complaint).replace(/\s+/g, " "), doneAt: Date.now() })),
        ),
      );
      this.record.commands.push(command);
    }
  }

  // Hyperliquid's traders. The last trades for its subaccount.

  tradeByWallet(owner) {
    const spec = this.markets[WALLETS],
      vault = owner.vault,
      options = { vault };
    const draw = (style, through) => {
      const order = {
        ...this.order(WALLETS, pick([0, 1]), style, through, between(100, 1500), 1),
        expiry: style === IOC ? now() + 330.1e6 : 2 ** 53 - 1,
      };
      const item = {
        a: WALLETS,
        b: !order.side,
        p: decimal(BigInt(order.price) * micros(spec.tick)),
        s: decimal(BigInt(order.size) * micros(spec.lot)),
        r: false,
        t: { limit: { tif: ["Gtc", "Alo", "Ioc"][style] } },
      };
      return { order, item: order.name ? { ...item, c: `0x${order.name}` } : item };
    };
    const resting = () => draw(pick([LIMIT, POST_ONLY]), -pick([0.0001, 0.0003, 0.001]));
    const cancel = (o) =>
      o.name && chance(0.5)
        ? this.post(
            owner,
            { type: "cancelByCloid", cancels: [{ asset: WALLETS, cloid: `0x${o.name}` }] },
            [{ kind: "cancel_name", name: o.name, of: o.id }],
            options,
          )
        : this.post(owner, { type: "cancel", cancels: [{ a: WALLETS, o: o.id }] }, [{ kind: "cancel", target: o.id }], options);
    const modify = (olds) => {
      const drawn = olds.map((old) => ({ old, byName: old.name && chance(0.4), ...resting() }));
      const modifies = drawn.map(({ old, byName, item }) => ({ oid: byName ? `0x${old.name}` : old.id, order: item }));
      const orders = drawn.map(({ old, order }) => Object.assign(order, { replaces: old.id }));
      this.post(
        owner,
        olds.length === 1 ? { type: "modify", ...modifies[0] } : { type: "batchModify", modifies },
        orders,
        options,
      );
      follow(orders);
    };
    const follow = (orders) =>
      this.later(pick([0, 300, 1000, 3000, 8000]), () => (chance(0.35) ? modify(orders) : orders.forEach(cancel)));
    const drawn = chance(0.3) ? [draw(IOC, 0.01)] : Array.from({ length: pick([1, 1, 2]) }, resting);
    const r = this.post(
      owner,
      { type: "order", orders: drawn.map((d) => d.item), grouping: "na" },
      drawn.map((d) => d.order),
      options,
    );
    if (drawn[0].order.style !== IOC) follow(r.actions);
    if (chance(0.1)) this.later(between(0, 20_000), () => this.deliver(r));
  }

  // Sockets and streams. Each keeps what it heard, connection by connection.

  async session(account) {
    for (let from = 1; this.listening; await sleep(200)) {
      const node = this.node(),
        pending = [],
        heard = { account: account.address, node: node.index, from, blocks: [], statements: [] };
      let last = Date.now();
      const socket = await openSocket(node.port, `/session?account=0x${account.address}&from=${from}&quiet_ms=300`, (message) => {
        const update = fields(message),
          leaves = (list) =>
            (list ?? []).map((leaf) => ({ index: Number(fields(leaf)[1]?.[0] ?? 0), item: Buffer.from(fields(leaf)[2][0]) }));
        for (const response of update[1] ?? []) {
          const receipt = fields(fields(response)[1][0]),
            refusal = receipt[2] && fields(receipt[2][0]);
          if (!pending.length) heard.extraReceipt = true;
          pending.shift()?.resolve({
            received: Boolean(receipt[1]),
            refusal: refusal && { code: String(refusal[1][0]), detail: String(refusal[2]?.[0]) },
            height: fields(response)[2]?.[0],
          });
        }
        for (const block of update[2] ?? [])
          heard.blocks.push({
            height: Number(fields(fields(fields(fields(block)[1][0])[1][0])[1][0])[3][0]),
            fills: leaves(fields(block)[2]),
            proof: Buffer.from(fields(block)[1][0]),
          });
        for (const statement of update[3] ?? []) {
          heard.statements.push(leaves(fields(statement)[1]));
          last = Date.now();
          from++;
        }
        if (update[4])
          heard.end = { code: String(fields(update[4][0])[1][0]), keptFrom: Number(fields(update[4][0])[4]?.[0] ?? 0) };
      }).catch(() => null);
      if (!socket) continue;
      this.record.sessions.push(heard);
      account.socket = {
        node,
        submit: (bytes) =>
          new Promise((resolve, reject) => {
            pending.push({ resolve, reject });
            socket.send(field(1, bytes));
          }),
      };
      const until = Date.now() + between(3000, 20_000),
        patience = pick([2000, 12_000]),
        watch = setInterval(() => {
          if (!this.listening || Date.now() > Math.min(until, last + patience)) socket.close();
        }, 200);
      const how = await socket.closed;
      clearInterval(watch);
      account.socket = null;
      for (const p of pending) p.reject(new Error(how));
      if (heard.end?.code === "not_kept" && chance(0.25)) from = Math.max(from, heard.end.keptFrom);
    }
  }

  async feed(node) {
    for (; this.listening; await sleep(400)) {
      const user = pick(this.accounts.wallets),
        payer = pick(this.accounts.walletPayers),
        posts = new Map();
      const heard = { node: node.index, user: user.vault ?? user.address, payer: payer.address, messages: [] };
      const socket = await openSocket(node.port, "/ws", (text) => {
        const { channel, data } = JSON.parse(text);
        if (channel === "post") {
          posts.get(data.id)?.resolve({ status: "socket", answer: data.response.payload });
          return posts.delete(data.id);
        }
        if (channel === "error") socket?.close();
        heard.messages.push({
          after: drainedAt,
          at: Date.now(),
          channel,
          data: channel === "l2Book" ? { time: data.time } : data,
        });
      }).catch(() => null);
      if (!socket) continue;
      heard.openedAt = Date.now();
      this.record.feeds.push(heard);
      for (const subscription of [
        { type: "trades", coin: this.markets[WALLETS].name },
        { type: "userFills", user: `0x${heard.user}` },
        { type: "userNonFundingLedgerUpdates", user: `0x${heard.payer}` },
        { type: "l2Book", coin: this.markets[PLAIN].name },
        ...(chance(0.7) ? [{ type: "orderUpdates", user: `0x${heard.user}` }] : []),
      ])
        socket.send(JSON.stringify({ method: "subscribe", subscription }));
      let id = 0;
      const entry = {
        node,
        post: (payload) =>
          new Promise((resolve, reject) => {
            posts.set(++id, { resolve, reject });
            socket.send(JSON.stringify({ method: "post", id, request: { type: "action", payload } }));
          }),
      };
      this.sockets.push(entry);
      const until = Date.now() + between(15_000, 60_000),
        watch = setInterval(() => {
          if (!this.listening || Date.now() > until) socket.close();
        }, 200);
      await socket.closed;
      clearInterval(watch);
      heard.closedAt = Date.now();
      this.sockets = this.sockets.filter((s) => s !== entry);
      for (const p of posts.values()) p.reject(new Error("closed"));
    }
  }

  // roam reads one stream from node after node, and often leaves in the middle of a height.
  async roam(method, list, filter) {
    const heard = { method, filter, legs: [] };
    this.record.roams.push(heard);
    for (let from = { height: 1, sequence: 0 }; this.listening; await sleep(100)) {
      const node = this.node(),
        leg = { node: node.index, from, pages: [] },
        until = Date.now() + between(500, 6000);
      heard.legs.push(leg);
      leg.why = await node
        .stream(method, { ...filter, from }, (page) => {
          const items = page[list] ?? [],
            leaves = items.length > 1 && Date.now() > until;
          if (leaves) items.length = Math.ceil(items.length / 2);
          from = leaves
            ? { height: Number(page.height), sequence: (items.at(-1).sequence ?? 0) + 1 }
            : { height: Number(page.next.height), sequence: page.next.sequence ?? 0 };
          const { incomplete, block } = page;
          leg.pages.push({ height: Number(page.height), items, next: from, reset: block?.bookReset, incomplete });
          if (leaves || !this.listening) throw new Error("left");
        })
        .catch((error) => error.message);
      if (leg.why.startsWith("not_kept") && chance(0.15))
        from = { height: Math.max(from.height, this.newestHeight()), sequence: 0 };
    }
  }

  // Questions.

  async ask(node, method, query) {
    const q = { node: node.index, method, query, sentAt: Date.now() };
    try {
      if (method === "/info") Object.assign(q, await this.wait(node, node.post(method, query, PATIENCE_MS)));
      else q.answer = await this.wait(node, node.call(method, query, PATIENCE_MS));
    } catch (error) {
      q.error = error.code ?? error.message;
    }
    q.doneAt = Date.now();
    if (q.error !== "ECONNREFUSED") this.record.questions.push(q);
    return q;
  }

  question() {
    const a = this.accounts,
      requests = this.record.requests,
      at = (x) => `0x${x.vault ?? x.address}`,
      began = this.record.began * 1000;
    const trader = pick([...a.makers, ...a.takers, ...a.wallets, ...a.stoppers, ...a.sessions]),
      payer = pick([...a.payers, ...a.walletPayers]),
      wallet = pick(a.wallets),
      market = pick(this.markets).name;
    const from = Math.round(chance(0.5) ? now() - between(1e6, 15e6) : between(began, now())),
      to = chance(0.5) ? 0 : Math.round(Math.min(now(), from + between(1e6, 20e6)));
    const range = { from, to, limit: pick([5, 40, 150]), oldestFirst: chance(0.5) },
      height = Math.max(1, this.newestHeight() - Math.floor(chance(0.5) ? between(0, 30) : between(0, this.newestHeight())));
    const order = (wanted) => {
      for (let i = 0; i < 200; i++) {
        const o = pick(requests.slice(chance(0.6) ? -600 : 0))?.actions[0];
        if (o?.kind === "place" && wanted(requests[o.request])) return o;
      }
      return { id: 1, account: wallet.address };
    };
    const span = { startTime: chance(0.15) ? 0 : Math.floor(from / 1000), ...(to && { endTime: Math.floor(to / 1000) }) };
    const [method, query] = pick([
      () => ["GetStatus", {}],
      () => ["GetMarkets", {}],
      () => ["GetCharters", {}],
      () => ["ListHandovers", {}],
      () => ["GetBlock", { headerOnly: true }],
      () => ["GetDay", {}],
      () => ["GetAccount", { account: at(trader) }],
      () => ["GetAccount", { account: at(payer) }],
      () => ["GetAccount", { account: `0x${pick(this.born.slice(-12)) ?? payer.address}` }],
      () => ["GetDepth", { market: this.markets[PLAIN].name, levels: 1000 }],
      () => ["GetOpenOrders", { account: at(pick([trader, pick(a.switches)])) }],
      () => ["ListAccountFills", { account: at(trader), range }],
      () => ["ListTrades", { market, range }],
      () => ["ListOrders", { account: at(trader), range }],
      () => ["ListTransfers", { account: at(payer), range }],
      () => [
        "ListCandles",
        { market, intervalSeconds: pick([1, 5, 60, 3600]), range: { from, to, limit: 500, oldestFirst: true } },
      ],
      () => ["ListFunding", { market, range }],
      () => ["ListFunding", { account: at(trader), range }],
      () => {
        const o = order(() => true);
        return ["GetOrder", { account: `0x${o.account}`, ...(o.name && chance(0.5) ? { clientId: o.name } : { id: o.id }) }];
      },
      () => {
        const w = pick(requests.slice(chance(0.6) ? -1500 : 0).filter((r) => r.actions[0].kind === "withdrawal"));
        return ["GetWithdrawal", w ? { account: `0x${w.account}`, id: w.id } : { number: 1 }];
      },
      () => ["ListFills", { from: { height }, accounts: [at(pick(a.stoppers))] }],
      () => ["ListOutcomes", { from: { height }, accounts: [at(payer)] }],
      () => ["/info", { type: "clearinghouseState", user: at(pick([wallet, payer])) }],
      () => ["/info", { type: "openOrders", user: at(wallet) }],
      () => ["/info", { type: "userFillsByTime", user: at(wallet), ...span }],
      () => ["/info", { type: "userNonFundingLedgerUpdates", user: at(payer), ...span }],
      () =>
        chance(0.3)
          ? ["/info", { type: pick(["userFills", "historicalOrders"]), user: at(wallet) }]
          : ["/info", { type: "l2Book", coin: this.markets[PLAIN].name }],
      () => ["/info", { type: "candleSnapshot", req: { coin: market, interval: "1m", ...span } }],
      () => {
        const o = order((r) => r.body);
        return ["/info", { type: "orderStatus", user: `0x${o.account}`, oid: o.name && chance(0.5) ? `0x${o.name}` : o.id }];
      },
    ])();
    this.ask(this.node(), method, query).then((q) => {
      if (q.answer?.coverage?.next && this.running && chance(0.7))
        this.ask(this.node(), method, { ...query, range: { ...query.range, after: q.answer.coverage.next } });
    });
  }

  // askForWholePast ends the run. Every node is asked the same questions.
  async askForWholePast(nodes) {
    const { record } = this;
    const whole = { limit: 5000, oldestFirst: true };
    this.listening = false;
    record.finalAt = Date.now();
    await Promise.all(
      nodes.map(async (node) => {
        const ask = async (method, query) => Object.assign(await this.ask(node, method, query), { final: true });
        for (const a of this.accounts.all) {
          const account = `0x${a.vault ?? a.address}`;
          for (const method of ["GetAccount", "GetOpenOrders"]) await ask(method, { account });
          for (const method of ["ListAccountFills", "ListOrders", "ListTransfers", "ListFunding"])
            await ask(method, { account, range: whole });
          if (a.wallet)
            for (const type of ["userFillsByTime", "userNonFundingLedgerUpdates"])
              for (const startTime of [0, record.began]) await ask("/info", { type, user: account, startTime });
        }
        for (const { name: market } of this.markets)
          for (const intervalSeconds of [1, 60, 3600]) await ask("ListCandles", { market, intervalSeconds, range: whole });
        for (const method of ["GetDay", "GetMarkets"]) await ask(method, {});
        for (const r of record.requests)
          if (r.actions[0].kind === "withdrawal") await ask("GetWithdrawal", { account: `0x${r.account}`, id: r.id });
      }),
    );
  }

  // cancelAtEveryNode waits until all count as healthy. It then sends each enough cancels of open orders, one at a time, to judge it by.
  async cancelAtEveryNode(nodes) {
    const lastFault = Math.min(Date.now(), Math.max(...this.record.spells.map((s) => s.to)));
    await sleep(Math.max(0, lastFault + RECOVERY_MS - Date.now()));
    const [maker] = this.accounts.outsiders;
    const orders = await this.rest(maker, nodes.length * CANCELS_FOR_ONE_DOUBT);
    await Promise.all(
      nodes.map(async (node) => {
        for (const target of orders.splice(0, CANCELS_FOR_ONE_DOUBT)) {
          const request = Object.assign(this.sign(maker, [{ kind: "cancel", target }]), { isFinal: true });
          await this.deliver(request, null, node);
        }
      }),
    );
  }

  // rest places orders until so many are open, and gives their IDs. It gives fewer if the network does not take them.
  async rest(maker, count) {
    const began = now();
    let open = [];
    for (const end = Date.now() + PATIENCE_MS; open.length < count && Date.now() < end; await sleep(100)) {
      const bids = Array.from({ length: 10 }, () => this.order(PLAIN, 0, POST_ONLY, -0.05, 100, 3600));
      await this.deliver(this.sign(maker, bids));
      const answer = await this.node()
        .call("GetOpenOrders", { account: `0x${maker.address}` }, PATIENCE_MS)
        .catch(() => null);
      open = answer?.orders?.map((o) => Number(o.id)).filter((id) => id >= began) ?? open;
    }
    return open;
  }

  async start() {
    const a = this.accounts,
      last = a.wallets.at(-1),
      vault = subaccount(last.address, 0),
      every = this.every.bind(this);
    this.running = this.listening = true;
    this.post(last, { type: "subAccountTransfer", subAccountUser: `0x${vault}`, isDeposit: true, usd: 2e12 }, [
      { kind: "open_subaccount", to: vault, amount: 2_000_000_000_000n },
    ]);
    await sleep(1500);
    last.vault = vault;
    for (const account of a.sessions) this.session(account);
    a.typists.forEach((typist, i) => this.type(typist, a.typists[(i + 1) % a.typists.length]));
    for (const node of this.nodes) this.feed(node);
    this.roam("StreamFills", "fills", {});
    this.roam("StreamOutcomes", "outcomes", { accounts: a.makers.map((m) => `0x${m.address}`) });
    this.roam("StreamDepth", "changes", { markets: [this.markets[PLAIN].name] });
    every(50, () => this.quote(pick(a.makers)));
    every(200, () => (chance(0.6) ? this.quote(pick(a.sessions)) : this.take(pick(a.sessions))));
    every(80, () => this.take(pick(a.takers)));
    every(150, () => this.startRaces());
    every(600, () => this.protect(pick(a.stoppers)));
    every(700, () => this.guard(pick(a.switches)));
    every(6000, () => this.lend(a.lenders[0]));
    every(200, () => this.pay(pick(a.payers)));
    every(350, () => this.payByWallet(pick(a.walletPayers)));
    every(160, () => this.tradeByWallet(pick(a.wallets)));
    every(200, () => this.deliver(pick(this.record.requests.slice(-3000))));
    for (const v of this.network.validators) if (v.liar) every(200, () => this.tempt(v));
    every(15, () => this.question());
    const wild = this.markets[WILD];
    every(1500, () => {
      this.network.prices[wild.name] = (Number(wild.price) * (1 + between(-0.008, 0.008))).toFixed(3);
    });
  }

  stop() {
    this.running = false;
    this.timers.forEach(clearInterval);
  }
}
