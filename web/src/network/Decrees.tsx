import { type Changes, type Charters, formatMicros, INSURANCE_ADDRESS, type Margins } from "@halyard-exchange/client";
import { type Answer, narrow } from "../data/poll";
import { fixed } from "../parts/format";
import { Table } from "../parts/Table";

/** Every decree that has committed, newest first. A block proves all that this shows. */
export function Decrees({ charters }: { charters: Answer<Charters> }) {
  const next = (charters.data?.asOf.height ?? 0) + 1;
  return (
    <section className="card">
      <h2>Decrees</h2>
      <Table
        what="decrees"
        answer={narrow(charters, ({ all }) => all.filter(({ decree }) => decree).reverse())}
        empty="No decree has changed this network."
        headings={["<Charter", "<State", "From block", "<Changes"]}
      >
        {({ number, height, decree, changes }) => (
          <tr key={number} title={`Decree ${decree}`}>
            <td className="left">{number}</td>
            <td className={height > next ? "left waiting" : "left"}>{height > next ? "Pending" : "Enacted"}</td>
            <td>{fixed(height)}</td>
            <td className="left wraps">{sentencesOf(changes).join(" ")}</td>
          </tr>
        )}
      </Table>
    </section>
  );
}

const dollars = (amount: bigint) => `$${formatMicros(amount)}`;
const share = (millionths: bigint) => `${formatMicros(100n * millionths)}%`;

const SETTINGS: Record<string, [string, (value: bigint) => string]> = {
  makerFee: ["maker fee", share],
  takerFee: ["taker fee", share],
  band: ["band", share],
  openInterestCap: ["cap on open interest", dollars],
  insurancePerDay: ["insurance per day", dollars],
  insuranceShare: ["insurance fund’s share of fees", share],
  liquidationFee: ["liquidation fee", share],
  maxPremium: ["cap on the funding premium", share],
  withdrawalShare: ["share of custody that may be withdrawn in an hour", share],
  withdrawalFloor: ["amount that may always be withdrawn in an hour", dollars],
};

const settingsOf = (subject: string, settings: Record<string, bigint>) =>
  Object.entries(settings).map(([key, value]) => `${subject} ${SETTINGS[key]![0]} becomes ${SETTINGS[key]![1](value)}.`);

const marginsOf = ({ initialMargin, maintenanceMargin, minMargin, tiers }: Margins) =>
  [
    `${share(initialMargin)} initial and ${share(maintenanceMargin)} maintenance (at least ${dollars(minMargin)})`,
    ...tiers.map((tier) => `${share(tier.initialMargin)} and ${share(tier.maintenanceMargin)} above ${dollars(tier.above)}`),
  ].join(", ");

function sentencesOf({
  protocol,
  listings,
  markets,
  margins,
  rules,
  settlements,
  payouts,
  custodians,
  withdrawalFee,
  feeTiers,
  seats,
}: Changes): string[] {
  const from = (time: number) => (time ? `, from ${new Date(time / 1000).toLocaleString()}` : "");
  return [
    protocol ? [`Protocol ${protocol} begins.`] : [],
    listings?.map((m) => `${m.name} is listed, with margins of ${marginsOf(m)}.`),
    markets?.flatMap(({ name, ...settings }) => settingsOf(`${name}’s`, settings)),
    margins?.map((m) => `${m.name}’s margins become ${marginsOf(m)}${from(m.from)}.`),
    rules && settingsOf("The", rules),
    settlements?.map(({ name, price }) => `${name} is settled at ${dollars(price)}.`),
    payouts?.map(({ to, amount }) => `The treasury pays ${dollars(amount)} to ${to === INSURANCE_ADDRESS ? "insurance" : to}.`),
    seats?.retire.map((name) => `Validator ${name} retires.`),
    seats?.add.map(({ name, power }) => `Validator ${name} takes a new seat, with a power of ${power}.`),
    custodians && [
      `A deposit needs ${custodians.threshold} of ${custodians.keys.length} custodians, who replace the earlier ones.`,
    ],
    withdrawalFee === undefined ? [] : [`The fee on a withdrawal becomes ${dollars(withdrawalFee)}.`],
    feeTiers && ["All earlier fee tiers end."],
    feeTiers?.map(
      ({ volume, makerFee, takerFee }) =>
        `From ${dollars(volume)} of volume in 14 days, a maker pays at most ${share(makerFee)} and a taker ${share(takerFee)}.`,
    ),
  ].flatMap((sentences) => sentences ?? []);
}
