// Fetches and verifies withdrawal receipts with the `halyard` command, true ones and forged. It judges nothing.
import fs from "node:fs";
import path from "node:path";
import { isSilence } from "./checks/receipts.mjs";
import { PATIENCE_MS, between, pick } from "./crowd.mjs";
import { forgeries } from "./faults/forger.mjs";
import { runCommand, sleep } from "./network.mjs";
import { misleadClients, misleadObservers } from "./victims.mjs";
import { seatsAt, trust } from "./wire.mjs";

const via = (node) => (node ? ["--via", `http://127.0.0.1:${node.port}`] : []);

export class Custodian {
  constructor(honest, record, processes) {
    Object.assign(this, { honest, record, processes, binary: honest[0].binary, folder: path.dirname(honest[0].home) });
  }

  at(name) {
    return path.join(this.folder, name);
  }

  // The command leaves a node that is silent for 2 s, and so fails if it has no other. A named node is asked again for as
  // long as the crowd waits for any answer. The result has what the `earlier` tries said, and the verdict judges those too.
  async run(home, words, node) {
    const earlier = [];
    for (const end = Date.now() + PATIENCE_MS; ;) {
      const [error, text, said] = await runCommand(this.binary, this.at(home), ["receipt", ...words, ...via(node), "--json"]);
      const asksAgain = error && node && isSilence(said) && Date.now() < end;
      if (!asksAgain) return { at: Date.now(), status: error ? (error.code ?? error.signal) : 0, text, said, earlier };
      earlier.push({ said, at: Date.now() });
    }
  }

  async fetch(home, { account, id }, file, node) {
    const result = await this.run(home, ["get", `${id}`, `0x${account}`, "--out", file, "--network", this.folder], node);
    this.record.fetches.push({ account, id, owedBy: node?.index, ...result });
    return result.status === 0;
  }

  verify(home, file, node) {
    return this.run(home, ["verify", file, "--genesis", this.at("genesis.json")], node);
  }

  verifyFromGenesis(file) {
    const home = `${path.basename(file)}-home`;
    fs.rmSync(this.at(home), { recursive: true, force: true });
    return this.verify(home, file);
  }

  async fetchAndVerify(home, { account, id }, node) {
    const file = this.at(`${home}.json`);
    if (!(await this.fetch(home, { account, id }, file, node))) return false;
    this.record.verifications.push({ account, id, ...(await this.verifyFromGenesis(file)) });
    return true;
  }

  // sample checks receipts of any age, from any validator, while the faults go on.
  async sample(crowd) {
    for (; crowd.running; await sleep(between(500, 2000))) {
      const known = pick(this.record.questions.filter((q) => q.method === "GetWithdrawal" && q.answer && q.query.account));
      if (known) await this.fetchAndVerify("payee", { account: known.query.account.slice(2), id: known.query.id });
    }
  }

  owed() {
    const { withdrawals, lastHeight } = this.record;
    const all = [...withdrawals].flatMap(([height, list]) => list.map((w) => ({ ...w, height })));
    return all.filter((w) => w.height <= lastHeight).sort((a, b) => a.number - b.number);
  }

  // collectAll deals every withdrawal to one honest node. A node's first failure ends its share, since each may take PATIENCE_MS.
  async collectAll() {
    const owed = this.owed();
    await Promise.all(
      this.honest.map(async (node, i) => {
        for (const w of owed.filter(({ number }) => number % this.honest.length === i))
          if (!(await this.fetchAndVerify(`payee-${node.index}`, w, node))) return;
      }),
    );
  }

  // tryRetiredKeys forges in the name of each past set of which over two thirds have retired.
  async tryRetiredKeys() {
    const { record } = this;
    const keys = this.honest.flatMap((node) => node.retiredKeys ?? []);
    const power = (seats) => seats.reduce((sum, seat) => sum + seat.power, 0);
    const starts = [1, ...record.decrees.filter((d) => d.seat || d.leaver).map((d) => d.height)];
    for (let i = 0; i + 1 < starts.length; i++) {
      const [first, last] = [starts[i], starts[i + 1] - 1];
      const seats = seatsAt(trust(record), first)
        .filter((seat) => seat.power)
        .map((seat) => ({ ...seat, secret: keys.find(({ key }) => key.equals(seat.key))?.secret }));
      const withdrawal = this.owed().find((w) => first < w.height && w.height + 1 < last);
      if (withdrawal && 3 * power(seats.filter((seat) => seat.secret)) > 2 * power(seats))
        await this.tryForgeries(withdrawal, seats, last);
      const canForgeFromGenesis = i === 0 && seats.every((seat) => seat.secret) && !Number(record.flags["keep-blocks"]);
      if (withdrawal && canForgeFromGenesis) await misleadObservers(this, withdrawal, seats);
    }
  }

  async tryForgeries(withdrawal, seats, last) {
    const { record, honest } = this;
    const [trueFile, falseFile] = [this.at("true.json"), this.at("false.json")];
    if (!(await this.fetch("forger", withdrawal, trueFile, honest[0]))) return;
    const model = { receipt: JSON.parse(fs.readFileSync(trueFile)), withdrawal, block: record.blocks.get(withdrawal.height) };
    const all = forgeries({ ...model, seats, last, later: record.top });
    await misleadClients(this, withdrawal, last, all);
    for (const [i, { receipt, descendants, ...kind }] of all.entries()) {
      const [home, node] = [`informed-${last}-${i}`, honest[i % honest.length]];
      // The newest receipt brings every handover to this home.
      if (!(await this.fetch(home, this.owed().at(-1), this.at("newest.json"), node))) return;
      fs.writeFileSync(falseFile, JSON.stringify(receipt));
      const [naive, informed] = [await this.verifyFromGenesis(falseFile), await this.verify(home, falseFile, node)];
      record.forgeries.push({ ...kind, last, naive, informed });
      const { account, id } = withdrawal;
      record.verifications.push({ account, id, after: kind.name, ...(await this.verify(home, trueFile, node)) });
    }
  }
}
