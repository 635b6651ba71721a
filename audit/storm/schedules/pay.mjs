// Schedules in which validators have a share of the fees. The network's first hour ends during the run, and so pays them.
import fs from "node:fs";
import path from "node:path";
import { accountOfKey } from "../checks/pay.mjs";
import { sleep } from "../network.mjs";
import { enact } from "./decrees.mjs";

export const SECONDS_TO_THE_HOUR = 50;

// shareFees gives one founder's pay to a vault's leader, whose history is then judged. The others' opens their operators' accounts.
async function shareFees(n, r) {
  const { record, validators } = n;
  const [toValidators, toReferrers] = r.pick([
    [20, 10],
    [33, 40], // which use up the treasury's part of some fills
  ]);
  const founders = JSON.parse(fs.readFileSync(path.join(path.dirname(validators[0].home), "upgrade.json"))).seats;
  const earlier = record.decrees.find((d) => d.shares);
  const payees = earlier?.shares.payees ?? founders.map((seat) => accountOfKey(seat.operator_key));
  const words = [`--validators-share ${toValidators}% --referrers-share ${toReferrers}%`];
  const leader = record.requests.find((request) => request.actions[0].kind === "open_vault")?.account;
  const founder = validators.findLast((v) => !v.seat); // who still sits
  if (leader && founder && !earlier) {
    payees[founder.index] = leader;
    words.push(`--payee ${record.genesis.validators[founder.index].name}=0x${leader}`);
  }
  const shares = { validators: BigInt(toValidators * 1e4), referrers: BigInt(toReferrers * 1e4), payees };
  const height = await enact(n, words.join(" "), { shares });
  while (n.chain.newest < height + 4) await sleep(100);
}

export const PAY = {
  // One validator is down for long enough to be named, and then to have no report. All are killed as the hour ends.
  async pay(n, r) {
    await shareFees(n, r);
    await n.kill(r.draw(n.validators, 1));
    await r.rest(12, 14);
    n.heal();
    await n.ready(90_000);
    const left = Date.parse(n.record.genesis.time) + 3600_000 - Date.now();
    if (left < 0) return r.rest(3, 6);
    await sleep(left + r.between(-200, 600));
    await n.kill(n.nodes);
    n.heal();
    await n.ready(90_000);
  },

  // The liars go on reporting prices, and send no vote.
  async mute(n, r) {
    await shareFees(n, r);
    await n.withLies(["vote_none"], async () => {
      const from = Date.now();
      await r.rest(18, 22);
      (n.record.mutes ??= []).push({ seats: n.liars.map((liar) => liar.index), from, to: Date.now() });
    });
    await n.ready(90_000);
    await r.rest(3, 6);
  },
};
