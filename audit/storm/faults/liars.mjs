// The lab's liars, as validators of the storm's network. lab/faults.md describes each lie.
import fs from "node:fs";
import path from "node:path";
import { outwaitedHeights, rejectedHeights } from "../operator.mjs";
import { walletFromSeed } from "../wallet.mjs";
import { H, hex, keyFromSeed, uint } from "../wire.mjs";

const words = (text) => text.trim().split(/\s+/);

// FALSE_BLOCKS are the lies whose block must never commit.
export const FALSE_BLOCKS = words(`invent_fill overfill overdraw fill_expired fill_dead break_priority ignore_cancels censor
  replay_certificate omit_certificate forge_request tamper_request overfill_request fill_expired_request fill_cancelled_request`);
export const SPOILED_TURNS = words(
  `empty slow stall stall_inside stall_split stall_beyond withhold equivocate reencode unlevel_cut phantom_cut`,
);
export const ALWAYS_ON = words(`vote_all vote_none drop_orders junk_gossip false_report fork_lane withhold_batches false_stamps
  false_prices false_witness absent_witness withhold_precommit bad_chunk beg_checkpoints drip_chunks relay_height twin`);

// Liars work out the keys of the accounts that trade for them from the seed of their plot.
const PLOT_SEED = 1;
const secret = (role, number) => H(Buffer.from(`halyard-lab/${PLOT_SEED}/${role}/${number}`));

// enlist turns validators that have yet to start into liars, which are honest until they are briefed.
export function enlist(liars, labBinary, genesis) {
  for (const liar of liars) Object.assign(liar, { liar: true, binary: labBinary, words: () => ["liar", "--home", liar.home] });
  const natives = [1, 2].map((number) => keyFromSeed(secret("account", number)));
  const wallets = [3, 4].map((number) => walletFromSeed(secret("wallet", number)));
  genesis.accounts.unshift(...[...natives, ...wallets].map((a) => ({ address: `0x${a.address}`, collateral: "100000" })));
}

// pardon lets every validator keep its turns. Or else a liar that is late once, as at the start, rests for longer than the run,
// and one that seems mute is passed over unread. Only the lab's build can pardon, and it is honest until it is briefed.
export function pardon(validators, labBinary) {
  for (const v of validators) {
    fs.writeFileSync(path.join(v.home, "nobody-rests"), "");
    Object.assign(v, { runsAs: labBinary, words: () => ["liar", "--home", v.home] });
  }
}

// privateKey reads a key file, and gives the key as Go has it: the seed, and then the public key.
function privateKey(validator, name) {
  const seed = hex(fs.readFileSync(path.join(validator.home, name), "utf8").trim());
  return Buffer.concat([seed, keyFromSeed(seed).key]).toString("base64");
}

// A Plot is all that the liars have been told to do. They know each spell by its place, so those that have ended stay in it.
export class Plot {
  spells = [];

  constructor(liars) {
    this.liars = liars;
  }

  begin(behaviours) {
    const liars = this.liars.map((liar) => liar.index);
    this.spells.push({ from: new Date(), until: new Date(Date.now() + 3_600_000), liars, behaviours, delay_ns: 1.5e9 });
    return this.brief();
  }

  end() {
    this.spells.at(-1).until = new Date();
    return this.brief();
  }

  async brief() {
    const keysOf = (liar) => ({ consensus: privateKey(liar, "validator.key"), node: privateKey(liar, "node.key") });
    const keys = Object.fromEntries(this.liars.map((liar) => [liar.index, keysOf(liar)]));
    const body = JSON.stringify({ seed: PLOT_SEED, keys, spells: this.spells });
    for (const liar of this.liars) {
      const answer = await fetch(`http://127.0.0.1:${liar.port + 1}/plot`, { method: "POST", body });
      if (!answer.ok) throw new Error(`liar ${liar.index} refused its plot: ${await answer.text()}`);
    }
  }
}

// confessions gives a liar's own account of the lies that it tried, from its log.
export function confessions(liar) {
  const lines = fs.readFileSync(liar.log, "utf8").match(/^lie \{.*\}$/gm) ?? [];
  return lines.map((line) => JSON.parse(line.slice("lie ".length)));
}

// refusedHeights lists the heights at which honest validators have turned down a block. One with no certificate is left to
// the witnesses, who refuse it in silence. So their logs can show only that they waited its turn out.
export function refusedHeights(validators) {
  const honest = validators.filter((v) => !v.liar);
  const uncertified = (liar) => {
    const outwaited = honest.flatMap((v) => outwaitedHeights(v, liar));
    return confessions(liar).flatMap((c) => (c.behaviour === "omit_certificate" && outwaited.includes(c.height) ? c.height : []));
  };
  return [...honest.flatMap(rejectedHeights), ...validators.filter((v) => v.liar).flatMap(uncertified)];
}

// txsDigest is the name by which a confession refers to a block's transactions.
export function txsDigest(txs) {
  return H(uint(txs.length), ...txs.flatMap((tx, i) => [uint(i), uint(tx.length), tx])).toString("hex");
}
