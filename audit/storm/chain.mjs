// Reads the truth into the record: whole heights, proved, from every node. It judges only the proofs.
import { EventEmitter, once } from "node:events";
import { txsDigest } from "./faults/liars.mjs";
import { sleep } from "./network.mjs";
import {
  H,
  base64,
  decodeFill,
  decodeStatement,
  decodeWithdrawal,
  namedBy,
  provenBlock,
  provenIndex,
  provenItem,
  trust,
} from "./wire.mjs";

const STREAMS = { fills: "StreamFills", statements: "StreamOutcomes" };

// A Chain emits "block" for each new height, and "fork" if two blocks of one height both have commits.
export class Chain extends EventEmitter {
  newest = 0;
  running = true;
  proved = new Map();
  rewinds = new Map();

  constructor(nodes, record) {
    super();
    Object.assign(this, { nodes, record, trusted: trust(record), keepBlocks: Number(record.flags["keep-blocks"]) });
    this.honest = nodes.filter((node) => !node.liar);
  }

  start() {
    for (const node of this.nodes) for (const list in STREAMS) this.follow(node, list);
    if (this.keepBlocks) this.collectBeforePruning();
  }

  nextBlock() {
    return once(this, "block");
  }

  // rewind reads a node's blocks again from that height, since it might now commit others.
  rewind(node, height) {
    this.rewinds.set(node, height);
  }

  prove(proof) {
    const key = H(Buffer.from(proof.signedHeader + proof.header + proof.certificateHash)).toString("hex");
    if (!this.proved.has(key)) this.proved.set(key, provenBlock(this.trusted, proof));
    return this.proved.get(key);
  }

  // read streams one list from a node, and gives the first height that it did not get, and why.
  async read(node, list, from, last = Infinity) {
    let next = from;
    let block, items;
    const onPage = (page) => {
      try {
        if (page.block) [block, items] = [this.prove(page.block.proof), []];
        if (block.height !== next) throw new Error(`it sent height ${block.height}`);
        for (const leaf of page.leaves ?? []) {
          if ((leaf.index ?? 0) !== items.length) throw new Error("a leaf is out of order");
          items.push(provenItem(leaf, block.header[list]));
        }
        if (Number(page.next.height) === next) return;
        if (items.length !== (block.header?.[list].count ?? 0)) throw new Error("some leaves were withheld");
      } catch (error) {
        const detail = `node ${node.index}, ${list} of height ${next}: ${error.message}`;
        if (node.liar) this.record.forgedPages++;
        else this.record.notes.push({ promise: list === "fills" ? 1 : 20, rule: "bad proof", detail });
        throw error;
      }
      this.keep(node, list, block, items);
      if (++next > last) throw new Error("done");
    };
    const query = { from: { height: from }, format: "FORMAT_PROVED" };
    const why = await node.stream(STREAMS[list], query, onPage, 15_000).catch((error) => error.message);
    return { next, why };
  }

  keep(node, list, block, items) {
    const { blocks, statements, sightings } = this.record;
    const { height, hash } = block;
    sightings.push({ node: node.index, list, height, hash });
    if (blocks.has(height) && blocks.get(height).hash !== hash)
      this.emit(
        "fork",
        `node ${node.index} proved ${hash} at height ${height}, after ${blocks.get(height).hash} had been proved`,
      );
    if (list === "fills" && !blocks.has(height))
      blocks.set(height, { ...block, fills: items.map(decodeFill), seenAt: Date.now() });
    if (list === "statements" && !statements.has(height)) statements.set(height, items.map(decodeStatement));
    if (height <= this.newest) return;
    this.newest = height;
    this.emit("block");
  }

  async follow(node, list) {
    for (let from = 1; this.running; await sleep(150)) {
      if (list === "fills" && this.rewinds.has(node)) {
        from = this.rewinds.get(node);
        this.rewinds.delete(node);
      }
      const { next, why } = await this.read(node, list, from);
      const further = list === "fills" ? this.newest : next + Math.floor((this.newest - next) / 2);
      from = Math.min(this.newest + 1, why.startsWith("not_kept") ? Math.max(next + 1, further) : next);
    }
  }

  async fromAny(method, query) {
    for (const node of this.honest) {
      const answer = await node.call(method, query, 5000).catch(() => null);
      if (answer) return answer;
    }
  }

  // collect records what the replay needs of a block besides its fills and outcomes. It reports whether it got all of that.
  async collect(height) {
    const { record } = this;
    const header = record.blocks.get(height)?.header;
    if (!header) return false;
    const index = await this.fromAny("GetIndex", { height });
    if (index) record.indexes.set(height, provenIndex(index.index, header));
    const full = await this.fromAny("GetBlock", { height, withTxs: true, headerOnly: true });
    if (full?.txs && H(base64(full.txs[1])).toString("hex") === header.body) {
      record.bodies.set(height, base64(full.txs[1]));
      record.txsDigests.set(height, txsDigest(full.txs.map(base64)));
    }
    const block = header.withdrawals.count && (await this.fromAny("GetBlock", { height, format: "FORMAT_PROVED" }));
    if (block) {
      const receipts = block.withdrawalLeaves.map((leaf) => decodeWithdrawal(provenItem(leaf, header.withdrawals)));
      record.withdrawals.set(height, receipts);
    }
    return Boolean(index && full && (block || !header.withdrawals.count));
  }

  // collectBeforePruning keeps a few blocks behind the newest, since the end of the run would be too late.
  // Nobody answers in a blackout, so it asks again for as long as a block is kept.
  async collectBeforePruning() {
    const wanted = new Set();
    for (let next = 1; this.running; await sleep(100)) {
      while (next < this.newest - 2) wanted.add(next++);
      for (const height of wanted)
        if ((await this.collect(height)) || height <= this.newest - this.keepBlocks) wanted.delete(height);
    }
  }

  // readAgain asks every honest node for all the fills that it owes.
  async readAgain() {
    const last = (this.record.lastHeight = this.newest);
    const oldestOwed = () => (this.keepBlocks ? Math.min(last, this.newest - this.keepBlocks + 4) : 1);
    await Promise.all(
      this.honest.map(async (node) => {
        let at = { next: 1 };
        for (const end = Date.now() + 45_000; at.next <= last && Date.now() < end; await sleep(300))
          at = await this.read(node, "fills", Math.max(at.next, oldestOwed()), last);
        this.record.rereads.push({ node: node.index, reached: at.next - 1, why: at.why });
        const listed = await node.call("ListHandovers", {}, 5000).catch(() => null);
        this.record.handoverCounts.push({ node: node.index, count: listed?.handovers?.length ?? 0 });
      }),
    );
  }

  // finish fills the record's holes, notes which outcomes are still kept, and stops following.
  async finish() {
    const { record } = this;
    record.top = this.newest;
    record.outcomesKeptMs = 1000 * Number((await this.fromAny("GetStatus", {}))?.keepOutcomesSeconds);
    for (let height = 1; height <= record.top; height++) {
      record.outcomesReadAt.set(height, Date.now());
      for (const node of this.honest) if (!record.blocks.has(height)) await this.read(node, "fills", height, height);
      for (const node of this.honest)
        if (!record.kept.has(height) && (await this.read(node, "statements", height, height)).next > height)
          record.kept.add(height);
      await this.collect(height);
    }
    await Promise.all(this.honest.map((node) => this.readAncestries(node)));
    this.running = false;
  }

  // readAncestries asks a node for the headers that lead to the blocks with withdrawals and, unless it prunes, to some others.
  async readAncestries(node) {
    const { blocks, lastHeight, ancestries } = this.record;
    const isOwed = ({ height, header }) => header?.withdrawals.count || (!this.keepBlocks && height % 37 === 1);
    const end = Date.now() + 45_000;
    for (const { height } of [...blocks.values()].filter((block) => block.height < lastHeight && isOwed(block))) {
      const headers = [];
      const ask = (fromHeight) => node.call("GetAncestry", { height, fromHeight }, 5000).catch(() => null);
      for (let from = 0; from !== height;) {
        const page = (await ask(from))?.headers ?? [];
        headers.push(...page);
        const next = page.length ? Math.min(...[...namedBy(page.at(-1)).named.keys()].filter((h) => h >= height)) : Infinity;
        if (next < (from || Infinity)) from = next;
        else if (Date.now() > end) break;
        else await sleep(300);
      }
      ancestries.push({ node: node.index, height, headers });
    }
  }
}
