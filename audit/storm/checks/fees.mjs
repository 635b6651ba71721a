// Fee tiers and the fee on withdrawals, by docs/trading/fees.md. No run is long enough for a day's volume to lapse.
import { micros } from "../wire.mjs";
import { largest, lotValue, smallest } from "./arithmetic.mjs";
import { marketsAt } from "./charters.mjs";

const decreed = ({ decrees = [] }, height, term) => decrees.findLast((d) => d.height <= height && term in d)?.[term];
const tiersAt = (record, height) => decreed(record, height, "tiers") ?? [];
export const withdrawalFeeAt = (record, height) => micros(decreed(record, height, "withdrawalFee") ?? "0");

// volumes leaves `ownerOf`, and `volumeAt`, which is what an account's owner has traded up to and in a block.
export function volumes(j) {
  const { record } = j;
  const openings = record.requests.flatMap((r) => r.actions).filter((a) => a.kind.startsWith("open_"));
  const owners = new Map(openings.map((a) => [a.to ?? a.vault, a.account]));
  const sums = new Map();
  j.ownerOf = (address) => owners.get(address) ?? address;
  j.volumeAt = (address, height) => sums.get(j.ownerOf(address))?.findLast((s) => s.height <= height)?.volume ?? 0n;
  for (const { height, fills } of j.blocks.filter((b) => tiersAt(record, b.height).length))
    for (const { market, maker, taker, price, size } of fills) {
      const spec = marketsAt(record, height)[market];
      const parties = [maker, taker].map((party) => j.ownerOf(party.account));
      if (!taker.order || parties[0] === parties[1] || micros(spec.maker_fee) + micros(spec.taker_fee) === 0n) continue;
      for (const owner of parties) {
        if (!sums.has(owner)) sums.set(owner, []);
        sums.get(owner).push({ height, volume: j.volumeAt(owner, height) + size * lotValue(spec, price) });
      }
    }
}

const tierOf = (tiers, volume) => tiers.filter((t) => micros(t.volume) <= volume).length;

// ratesOf gives what an account pays in a block, in millionths of a trade's value.
export function ratesOf(j, address, spec, height) {
  const market = { maker: micros(spec.maker_fee), taker: micros(spec.taker_fee) };
  const tiers = tiersAt(j.record, height);
  const tier = tiers[tierOf(tiers, j.volumeAt(address, height - 1)) - 1];
  if (!tier) return market;
  const takerRate = (t) => largest(smallest(market.taker, micros(t.taker)), -market.maker);
  return { tier, taker: takerRate(tier), maker: largest(smallest(market.maker, micros(tier.maker)), -takerRate(tiers.at(-1))) };
}

export function fees(j) {
  const { record, blocks, check } = j;
  for (const f of blocks.flatMap((b) => b.fills))
    if (f.maker.fee < 0n)
      check(250, f.maker.fee + f.taker.fee >= 0n, "a rebate beyond the fee", () => `${f.height}/${f.sequence}`);
  for (const { method, query, answer, node, sentAt } of record.questions) {
    if (method !== "GetAccount" || !(answer?.height <= blocks.length)) continue;
    // An empty block leaves the ledger as it was, even if a charter begins with it.
    const height = blocks.findLast((b) => b.header && b.height <= answer.height)?.height;
    const where = () => `${j.about(node, sentAt)}: ${JSON.stringify(answer)}`;
    const [tiers, fee] = [tiersAt(record, height), withdrawalFeeAt(record, height)];
    const volume = j.volumeAt(query.account.slice(2), height);
    const isTrue = micros(answer.volume || "0") === volume && (answer.feeTier ?? 0) === tierOf(tiers, volume);
    if (tiers.length) check(250, isTrue, "another volume or tier", () => `${where()}, not ${volume}`);
    const room = largest(0n, micros(answer.transferable) - fee);
    if (fee) check(251, micros(answer.withdrawable) <= room, "withdrawable leaves no room for the fee", where);
  }
}
