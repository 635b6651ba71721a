// Builders and referrers, by docs/trading/fees.md, as a part of the replay. Those who pay a builder sign with their own keys, and have margin to spare.
import { micros } from "../wire.mjs";
import { floor, share, smallest } from "./arithmetic.mjs";
import { sharesAt } from "./pay.mjs";

export const REWARDS = ["approve_builder", "register_referrer", "set_referrer", "claim_rewards"];
const MILLION = 1_000_000n;

export class Rewards {
  dealings = new Map(); // by account
  codes = new Map();
  states = new Map(); // what each account had after each block
  forValidators = 0n; // of the block at hand

  constructor(j, { pay }) {
    Object.assign(this, { j, pay });
  }

  of(account) {
    if (!this.dealings.has(account)) this.dealings.set(account, { asBuilder: 0n, asReferrer: 0n, unclaimed: 0n });
    return this.dealings.get(account);
  }

  // act takes an action that a block has carried out.
  act(a, height) {
    const allowed = (ok, rule) => this.j.check(291, ok, rule, () => `block ${height}: ${a.kind} ${a.account}:${a.id}`);
    const own = this.of(a.account);
    const code = a.code?.toUpperCase();
    this.j.figure(`${a.kind} actions`);
    if (a.kind === "approve_builder") own.approval = a;
    else if (a.kind === "register_referrer") {
      allowed(!own.code && !this.codes.has(code), "a second code, or one that is taken");
      this.codes.set((own.code = code), a.account);
    } else if (a.kind === "set_referrer") {
      allowed(!own.referrer && ![undefined, a.account].includes(this.codes.get(code)), "a second referrer, or a false one");
      own.referrer = this.codes.get(code);
    } else if (allowed(own.unclaimed > 0n, "a claim of nothing")) {
      this.pay({ kind: "rewards", id: a.id, amount: own.unclaimed, to: a.account });
      own.unclaimed = 0n;
    }
  }

  // builderFee is what an account's order pays on a fill of that value.
  builderFee(account, value, isStale) {
    return isStale ? 0n : floor(value * BigInt(this.dealings.get(account)?.approval?.rate ?? 0), MILLION);
  }

  // shareFees follows a fill, each of whose parties has its `builderFee`. A fill for a withdrawal earns no referrer or validator anything.
  shareFees({ taker, maker, height }) {
    const shares = sharesAt(this.j.record, height);
    const venues = (party) => party.fee - party.builderFee;
    const fees = venues(taker) + venues(maker);
    let left = taker.order ? fees - share(fees, micros(this.j.record.genesis.rules.insurance_share)) : 0n;
    const wages = left > 0n ? smallest(left, floor(fees * shares.validators, MILLION)) : 0n;
    this.forValidators += wages;
    left -= wages;
    for (const party of [taker, maker]) {
      const { approval, referrer } = this.dealings.get(party.account) ?? {};
      if (party.builderFee) this.earn(approval.builder, "asBuilder", party.builderFee);
      if (!referrer || venues(party) <= 0n || left <= 0n) continue;
      const part = smallest(left, floor(smallest(venues(party), fees) * shares.referrers, MILLION));
      left -= part;
      this.earn(referrer, "asReferrer", part);
    }
  }

  earn(account, role, amount) {
    this.of(account)[role] += amount;
    this.of(account).unclaimed += amount;
    this.j.figure(role === "asBuilder" ? "fees to builders" : "shares to referrers");
  }

  // end gives what the block has set aside for validators.
  end(height) {
    const { forValidators } = this;
    this.forValidators = 0n;
    this.states.set(height, new Map([...this.dealings].map(([account, own]) => [account, describe(own)])));
    return forValidators;
  }
}

const describe = ({ code = "", referrer = "", asBuilder = 0n, asReferrer = 0n, unclaimed = 0n }) =>
  `code ${code}, referrer ${referrer}, ${asBuilder} as a builder, ${asReferrer} as a referrer, ${unclaimed} unclaimed`;

// servedRewards holds each answer about them against the replay.
export function servedRewards(j) {
  for (const { method, query, answer, node, sentAt } of j.record.questions) {
    if (method !== "GetRewards" || !(answer?.height <= j.blocks.length)) continue;
    const height = j.blocks.findLast((b) => b.height <= answer.height && j.rewards.states.has(b.height))?.height;
    const want = j.rewards.states.get(height)?.get(query.account.slice(2)) ?? describe({});
    const [asBuilder, asReferrer, unclaimed] = [answer.asBuilder, answer.asReferrer, answer.unclaimed].map(micros);
    const got = describe({ code: answer.code, referrer: answer.referrer?.slice(2), asBuilder, asReferrer, unclaimed });
    j.check(291, got === want, "other rewards", () => `${j.about(node, sentAt)}, at ${answer.height}: ${got}, not ${want}`);
  }
}
