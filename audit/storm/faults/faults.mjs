// Every fault that a schedule can cause. Each is recorded as a spell for each node that it strikes; checks/spells.mjs reads those.
import fs from "node:fs";
import { sleep } from "../network.mjs";
import { damage, filesUnder } from "./folder.mjs";
import { Plot } from "./liars.mjs";

const LONGEST_STOP_MS = 20_000;
const POLL_MS = 250;
const DOUBTFUL_LOSSES = ["moved keys", "record", "everything", "rollback", "reboot", "power"];
const indexes = (nodes) => nodes.map((node) => node.index);
const forEach = (nodes, act) => Promise.all(nodes.map(act));

// NotReady is the one error of a schedule that is the product's fault, and not the storm's.
export class NotReady extends Error {}

export class Faults {
  constructor({ validators, observers, links, store }, record, chain, random, say) {
    Object.assign(this, { validators, observers, links, store, record, chain, random, say });
    this.nodes = [...validators, ...observers];
    this.liars = validators.filter((v) => v.liar);
    this.plot = new Plot(this.liars);
    this.f = Math.floor((validators.length - 1) / 3);
  }

  begin(kind, some, what = kind) {
    for (const node of some) this.record.spells.push({ node: node.index, kind, what, from: Date.now(), to: Infinity });
    if (some.length) this.say(`${what}: ${indexes(some)}`);
  }

  end(kind, some = this.nodes) {
    const open = this.record.spells.filter((s) => s.kind === kind && s.to === Infinity && indexes(some).includes(s.node));
    for (const spell of open) spell.to = Date.now();
    if (open.length) this.say(`end of ${kind}: ${[...new Set(open.map((s) => s.node))]}`);
  }

  // during counts some nodes as faulty for as long as `act` takes.
  async during(kind, some, what, act) {
    this.begin(kind, some, what);
    await act();
    this.end(kind, some);
  }

  // Processes and machines.

  start(some) {
    some = some.filter((v) => !v.child);
    this.end("down", some);
    this.end("pause", some);
    for (const v of some) v.start();
  }

  pause(some) {
    this.begin("pause", some);
    for (const v of some) v.pause();
  }

  resume(some) {
    this.end("pause", some);
    for (const v of some) v.resume();
  }

  // kill sends SIGKILL. `loss` names what else befalls each node before its next start.
  async kill(some, loss) {
    this.begin("down", some, loss || "kill");
    await forEach(some, (v) => v.kill());
    if (loss) await forEach(some, this.losses[loss]);
    if (DOUBTFUL_LOSSES.includes(loss)) for (const v of some) v.mayBeInDoubt = true;
  }

  losses = {
    wipe: (v) => v.wipe(),
    "new keys": (v) => v.wipe(),
    "moved keys": (v) => v.wipe(), // Their record of signatures was made in another home, so it counts as lost.
    old: (v) => v.restore().then(() => v.disk?.sync()), // An observer has no volume.
    bookless: (v) => v.loseBook(),
    damage: (v) => this.say(`${damage(v, this.random)}: ${v.index}`),
    record: (v) => v.loseRecord(),
    everything: (v) => [v.wipe(), v.loseRecord(), v.loseMemory()],
    reboot: (v) => v.loseMemory(),
    power: async (v) => {
      v.loseMemory();
      this.record.bytesLost.push(await v.disk.cutPower());
    },
    rollback: async (v) => {
      await v.disk.rollBack();
      this.chain.rewind(v, v.snapshotHeight);
    },
  };

  // terminate sends SIGTERM, to which a node owes a prompt exit with status 0.
  async terminate(some) {
    this.begin("down", some, "SIGTERM");
    await forEach(some, async (v) => {
      if (v.child) this.record.stops.push({ node: v.index, at: Date.now(), status: await v.terminate(LONGEST_STOP_MS) });
    });
  }

  // withoutSigners kills or pauses the remote signers of some validators for as long as `act` takes.
  async withoutSigners(some, how, act) {
    await this.during("signer", some, `${how} the signer`, async () => {
      await forEach(some, (v) => (how === "kill" ? v.signer.kill() : v.signer.pause()));
      await act();
      for (const { signer } of some) how === "kill" ? signer.start() : signer.resume();
    });
  }

  // Disks.

  async whilePaused(some, act) {
    this.pause(some);
    await sleep(50);
    await forEach(some, act);
    this.resume(some);
  }

  backUp(some) {
    return this.whilePaused(some, (v) => v.backUp());
  }

  snapshot(some) {
    for (const v of some) v.snapshotHeight = this.chain.newest;
    return this.whilePaused(some, (v) => v.disk.snapshot());
  }

  withHungDisks(some, act) {
    return this.during("disk", some, "hung disk", async () => {
      await forEach(some, (v) => v.disk.freeze());
      await act();
      await forEach(some, (v) => v.disk.thaw());
    });
  }

  // withFullDisks leaves each of `leaves` bytes free in turn, and rests after each. A node that is still running at the
  // end is left to recover by itself, and one that has exited is started again.
  withFullDisks(some, leaves, rest) {
    return this.mayExit(some, "full disk", async () => {
      for (const leave of leaves) {
        await forEach(some, (v) => v.disk.fill(leave));
        await rest();
      }
      await forEach(some, (v) => v.disk.makeRoom());
      await sleep(3000); // for a node that is on its way out
    });
  }

  withFailingDisks(some, act) {
    return this.mayExit(some, "failing disk", async () => {
      await forEach(some, (v) => v.disk.fail());
      await act();
      await this.kill(some);
      await forEach(some, (v) => v.disk.remount());
    });
  }

  // withBadStore takes the cold store away, or has every file in it give other bytes. That makes no node faulty.
  async withBadStore(how, act) {
    this.say(`the store is ${how}`);
    const away = `${this.store}-away`;
    const volumes = how === "wrong" ? filesUnder(this.store).filter(({ file }) => file.endsWith(".vol")) : [];
    const garble = () => {
      for (const { file } of volumes) {
        const garbled = fs.readFileSync(file).map((byte, at) => (at % 97 ? byte : ~byte));
        fs.writeFileSync(file, garbled, { flag: "r+" });
      }
    };
    how === "wrong" ? garble() : fs.renameSync(this.store, away);
    await act();
    how === "wrong" ? garble() : fs.renameSync(away, this.store);
    this.say("the store is back");
  }

  // mayExit is a fault of the disk during which a node may exit or panic. Afterwards it may not.
  async mayExit(some, what, act) {
    const before = some.map((v) => ({ v, surprises: v.surprises.length, logged: fs.statSync(v.log).size }));
    await this.during("disk", some, what, act);
    for (const { v, surprises, logged } of before) {
      const hasExited = v.surprises.length > surprises;
      if (hasExited) this.record.spells.push({ node: v.index, kind: "down", what: "exit", from: v.endedAt, to: Infinity });
      if (hasExited) this.record.excusedCrashes++;
      for (const surprise of v.surprises.splice(surprises)) this.say(`${v.index}, as it may: ${surprise.slice(0, 200)}`);
      v.excusedLog.push([logged, fs.statSync(v.log).size]);
    }
    this.start(some);
  }

  // Links.

  pairs(some, from = this.nodes) {
    return some.flatMap((a) => from.filter((b) => !some.includes(b)).map((b) => [a.index, b.index]));
  }

  // cut parts some nodes from all the others, or only from those in `from`.
  cut(some, from) {
    // If those cut off together are a quorum, it is the others that are cut off.
    const isQuorum = 3 * some.filter((v) => !v.observer).length > 2 * this.validators.length;
    this.begin("cut", isQuorum ? this.nodes.filter((v) => !some.includes(v)) : some, from ? "partial cut" : "cut");
    this.links({ cut: this.pairs(some, from) });
  }

  join(close) {
    this.end("cut");
    this.links({ cut: [], close });
  }

  withPortCut(some, port, act) {
    return this.during("links", some, `cut ${port}`, async () => {
      this.links({ cut: this.pairs(some), port });
      await act();
      this.links({ cut: [], close: this.random.chance(0.5) });
    });
  }

  withSlowLinks(some, slowMs, act) {
    return this.during("links", some, `links slower by ${slowMs} ms`, async () => {
      this.links({ slow: indexes(some), slowMs });
      await act();
      this.links({ slow: [] });
      await sleep(slowMs);
    });
  }

  // withLongLinks makes no node faulty.
  async withLongLinks(delayMs, act) {
    this.links({ delayMs });
    await act();
    this.links({ delayMs: Number(this.record.flags.delay) });
  }

  // withRaces has the crowd's racers send all their envelopes to each of some nodes.
  async withRaces(some, act) {
    this.record.raceRoute = indexes(some);
    await act();
    this.record.raceRoute = [];
  }

  flap(some, times, rest) {
    return this.during("links", some, "flapping links", async () => {
      for (let i = 0; i < times; i++) {
        await rest();
        this.links({ cut: this.pairs(some) });
        await rest();
        this.links({ cut: [], close: this.random.chance(0.5) });
      }
    });
  }

  // Lies.

  withLies(behaviours, act) {
    return this.during("lie", this.liars, behaviours.join(" and "), async () => {
      await this.plot.begin(behaviours);
      await act();
      await this.plot.end();
    });
  }

  // Recovery.

  nextBlock() {
    return this.chain.nextBlock();
  }

  heal() {
    this.join(true);
    this.resume(this.nodes);
    this.start(this.nodes);
  }

  // The runbook asks for operators only if those in doubt would be a quorum with f liars. Any other wait for one is a failure.
  mayNeedGoAhead() {
    const count = this.validators.length;
    const mostLiars = Math.floor((count - 1) / 3);
    return 3 * (this.validators.filter((v) => v.mayBeInDoubt).length + mostLiars) > 2 * count;
  }

  async goAheadIfTooManyAreInDoubt(isFounding = false) {
    if (!this.mayNeedGoAhead()) return;
    for (const v of this.validators) {
      const { ledger, protocol } = JSON.parse((await v.command("status", "--json", "--timeout", "2s")).stdout || "{}");
      if (!ledger?.all_in_doubt) continue;
      const from = Date.now();
      // It gives up nothing, but for a cold store at the founding, which no validator has marked yet.
      const advised = (await v.command("recover")).stdout.match(/--height \d+ --root \w+( --give-up-store)?$/m);
      if (!advised || (advised[1] && !isFounding)) continue;
      const { error } = await v.command("recover", ...advised[0].split(" "));
      if (error) continue;
      this.record.goAheads.push({ from, to: Date.now() + POLL_MS, height: ledger.height, protocol });
      return this.say(`go-ahead from block ${ledger.height}: ${v.index}`);
    }
  }

  founded(limitMs) {
    return this.ready(limitMs, this.nodes, true);
  }

  async ready(limitMs, some = this.nodes, isFounding = false) {
    for (const end = Date.now() + limitMs; ; await sleep(POLL_MS)) {
      const ready = await forEach(some, (v) => v.ready());
      const late = some.filter((_, i) => !ready[i]);
      if (late.length === 0) return some.forEach((v) => (v.mayBeInDoubt = false));
      await this.goAheadIfTooManyAreInDoubt(isFounding);
      if (Date.now() > end)
        throw new NotReady(`nodes ${indexes(late)} were not ready within ${limitMs / 1000} s of the last fault`);
    }
  }
}
