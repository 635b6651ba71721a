// The storm's back office. It follows a book order by order, the index and an account, and exports statements.
// Like the rest of the crowd, it judges nothing.
import path from "node:path";
import { PATIENCE_MS, PLAIN, between, pick } from "./crowd.mjs";
import { runCommand, sleep } from "./network.mjs";
import { openSocket } from "./wallet.mjs";

const longestStayMs = () => between(2000, 25_000);

export class Watchers {
  constructor(crowd) {
    const { binary, home } = crowd.nodes.find((node) => !node.liar);
    Object.assign(this, { crowd, record: crowd.record, accounts: crowd.accounts, binary, folder: path.dirname(home) });
  }

  // roam reads a stream from one node after another, and adds each leg to `legs`.
  async roam(method, legs, nextQuery) {
    const { crowd } = this;
    for (; crowd.listening; await sleep(100)) {
      const node = crowd.node();
      const leg = { node: node.index, query: nextQuery(), openedAt: Date.now(), pages: [] };
      const until = Date.now() + longestStayMs();
      const onPage = (page) => {
        leg.pages.push(page);
        if (Date.now() > until || !crowd.listening) throw new Error("left");
      };
      legs.push(leg);
      await node.stream(method, leg.query, onPage, 15_000).catch(() => {});
    }
  }

  followBook() {
    return this.roam("StreamBookOrders", this.record.bookFeeds, () => ({ market: this.crowd.markets[PLAIN].name }));
  }

  // Where nodes prune, a stream that has fallen behind could never resume, so each leg starts from the present.
  followIndex() {
    const legs = this.record.indexFeeds;
    const reached = () => Number(legs.findLast((leg) => leg.pages.length)?.pages.at(-1).block.height ?? 0);
    return this.roam("StreamIndex", legs, () => ({ fromHeight: Number(this.record.flags["keep-blocks"]) ? 0 : reached() + 1 }));
  }

  followAccount() {
    const { takers, payers, desks } = this.accounts;
    const nextQuery = () => ({ account: `0x${pick([...takers, ...payers, ...desks]).address}` });
    return this.roam("StreamAccount", this.record.accountFeeds, nextQuery);
  }

  // readAgain has a node resume the index from the oldest block that it owes, and stream an account across a block.
  async readAgain(node) {
    const { record } = this;
    const end = Date.now() + PATIENCE_MS;
    const read = async (method, legs, query, isDone) => {
      const leg = { node: node.index, query, openedAt: Date.now(), pages: [], isFinal: true };
      const onPage = (page) => {
        leg.pages.push(page);
        if (isDone(leg.pages)) throw new Error("done");
      };
      legs.push(leg);
      leg.why = await node.stream(method, query, onPage, PATIENCE_MS).catch((error) => error.message);
      if (leg.why !== "done" && Date.now() < end) await sleep(1000).then(() => read(method, legs, query, isDone));
    };
    const fromHeight = Number(record.flags["keep-blocks"]) ? this.crowd.newestHeight() : 1;
    const account = `0x${this.accounts.takers[0].address}`;
    await Promise.all([
      read("StreamIndex", record.indexFeeds, { fromHeight }, (pages) => pages.at(-1).block.height >= record.lastHeight),
      read("StreamAccount", record.accountFeeds, { account }, (pages) => pages.length > 1),
    ]);
  }

  async followL4Book() {
    const { crowd } = this;
    for (; crowd.listening; await sleep(200)) {
      const node = crowd.node();
      const coin = crowd.markets[PLAIN].name;
      const leg = { node: node.index, query: { market: coin }, openedAt: Date.now(), messages: [] };
      let until = Date.now() + longestStayMs();
      const socket = await openSocket(node.port, "/ws", (text) => {
        const { channel, data } = JSON.parse(text);
        if (channel === "l4Book") leg.messages.push(data);
        if (channel === "error") until = 0;
      }).catch(() => null);
      if (!socket) continue;
      this.record.l4Feeds.push(leg);
      socket.send(JSON.stringify({ method: "subscribe", subscription: { type: "l4Book", coin } }));
      const watch = setInterval(() => (Date.now() > until || !crowd.listening) && socket.close(), 200);
      await socket.closed;
      clearInterval(watch);
    }
  }

  async exportStatements() {
    const { crowd, accounts } = this;
    for (; crowd.running; await sleep(between(500, 2000))) {
      const { address } = pick([...accounts.payers, ...accounts.walletPayers, ...accounts.desks, ...accounts.stoppers]);
      const sentAt = Date.now();
      const words = ["statement", `0x${address}`, "--network", this.folder];
      const [error, csv, said] = await runCommand(this.binary, path.join(this.folder, "accountant"), words);
      this.record.exports.push({ account: address, sentAt, doneAt: Date.now(), ok: !error, csv, said });
    }
  }

  start() {
    this.followBook();
    this.followBook();
    this.followL4Book();
    this.followIndex();
    this.followAccount();
    this.exportStatements();
  }
}
