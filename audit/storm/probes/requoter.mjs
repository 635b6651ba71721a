// A user of the built TypeScript client, for the probe `ordering`. It places, replaces and cancels orders far from the market.
import fs from "node:fs";
import path from "node:path";
import { sleep } from "../network.mjs";
import { INDEX, expect, say, trader } from "./harness.mjs";

export class Requoter {
  account = trader(5e6);
  told = []; // each ticket's last word
  waits = []; // from each cancel to the end of its order, in ms
  errors = {};

  async start(net) {
    const { Client, Key, parseGenesis } = await import("../../../client/typescript/dist/index.js");
    this.client = new Client({
      genesis: parseGenesis(fs.readFileSync(path.join(net.home, "genesis.json"), "utf8")),
      endpoints: net.nodes.map((v) => `http://127.0.0.1:${v.port}`),
      key: Key.fromSeed(this.account.seed.toString("hex")),
    });
    this.rounds = new Set();
    this.timer = setInterval(() => {
      const round = this.requote().finally(() => this.rounds.delete(round));
      this.rounds.add(round);
    }, 300);
  }

  note = (error) => void (this.errors[error.code ?? error.message] = (this.errors[error.code ?? error.message] ?? 0) + 1);

  async requote() {
    const bid = { kind: "place", market: 0, side: "buy", price: BigInt(INDEX - 10_000), size: 20n };
    const tickets = [];
    const send = (action) => this.client.send(action).then(([ticket]) => tickets.push(ticket), this.note);
    await send(bid);
    await sleep(1000);
    if (tickets[0]) await send({ ...bid, replaces: tickets[0].id });
    await sleep(1000);
    const [orders, cancelled] = [[...tickets], Date.now()];
    for (const { id } of orders) await send({ kind: "cancel", order: id });
    for (const ticket of orders) await ticket.final.then((result) => this.told.push({ ...result, id: ticket.id }), this.note);
    this.waits.push(Date.now() - cancelled);
  }

  async stop() {
    clearInterval(this.timer);
    await Promise.race([Promise.all(this.rounds), sleep(45_000)]);
  }

  async judge(net) {
    say(`the client's slowest cancel took ${Math.max(...this.waits)} ms; errors: ${JSON.stringify(this.errors)}`);
    expect("N70: the client's tickets all end", this.waits.length, [...this.rounds]);
    expect("N70: the client's cancels leave no order", this.waits.length, await net.openOrders(this.account));
    const outcomes = await net.list("Outcomes", [this.account], 1);
    const ranLater = (told) =>
      outcomes.some((o) => Number(o.id) === told.id && o.status === "resting" && Number(o.height) > told.height);
    expect("P32: no order rests after the client has called it ended", this.told.length, this.told.filter(ranLater));
    this.client.close();
  }
}
