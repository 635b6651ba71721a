import { causeOf, type Fill, formatMicros, splitFee } from "@halyard-exchange/client";
import { useHead } from "../data/live";
import { ONCE, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { Fact, Facts } from "../parts/Facts";
import { dateTime, fixed, money, priceOf, sizeOf, usd, words } from "../parts/format";
import { Pending } from "../parts/Table";

/** All that this page shows is read from the proof. */
export function FillPage({ height, sequence }: { height: number; sequence: number }) {
  const proved = usePoll(
    ONCE,
    async (client, options) => {
      const block = await client.block(height, options);
      const count = block.header?.fills.count ?? 0;
      return { time: block.time, count, fill: sequence < count ? await client.fill({ height, sequence }, options) : undefined };
    },
    [height, sequence],
  );
  const { fill, time = 0, count } = proved.data ?? {};
  const newest = useHead().data?.height ?? Infinity;
  const notYet = !proved.data && height > newest;
  return (
    <main className="page">
      <h1>{`Fill ${height}.${sequence}`}</h1>
      {fill && <Proved fill={fill} time={time} />}
      {proved.data && !fill && (
        <p className="notice">
          There is no such fill. <a href={link.block(height)}>Block {fixed(height)}</a> has{" "}
          {count ? `${fixed(count)}, numbered from 0` : "none"}.
        </p>
      )}
      {notYet && <p className="notice">There is no such fill. The newest block is {fixed(newest)}.</p>}
      {!proved.data && !notYet && <Pending answer={proved} what="a proof of this fill" />}
    </main>
  );
}

function Proved({ fill, time }: { fill: Fill; time: number }) {
  const market = useSession().genesis.markets[fill.market]!;
  const needsCharters = fill.kind === "deleverage";
  const charters = usePoll(ONCE, async (client, options) => (needsCharters ? client.charters(options) : { all: [] }), [
    fill,
  ]).data;
  const party = (role: "maker" | "taker", buys: boolean) => {
    const { account, order } = fill[role];
    const { fee, haircut } = splitFee(fill, role);
    const charge = haircut === 0n ? `fee ${usd(formatMicros(fee), 6)}` : `haircut ${usd(formatMicros(haircut), 6)}`;
    return (
      <>
        <AccountLink address={account} /> <span className={buys ? "buy" : "sell"}>{buys ? "bought" : "sold"}</span> · {charge} ·{" "}
        {order ? `order ${order}` : "no order"}
      </>
    );
  };
  return (
    <section className="card">
      <Facts>
        <Fact label="Status" tone="good">
          ✓ Final: this browser verified its place in the block, and the block's commit
        </Fact>
        <Fact label="Block">
          <a href={link.block(fill.height)}>{fixed(fill.height)}</a> · {dateTime(time)}
        </Fact>
        <Fact label="Kind">{charters ? words(causeOf(fill, market, charters)) : "–"}</Fact>
        <Fact label="Market">
          <a href={link.trade(market.name)}>{market.name}</a>
        </Fact>
        <Fact label="Price">{priceOf(market, fill.price)}</Fact>
        <Fact label="Size">{`${sizeOf(market, fill.size)} ${market.name} (${money(market.notional(fill.price, fill.size))})`}</Fact>
        <Fact label="Taker">{party("taker", fill.takerSide === "buy")}</Fact>
        <Fact label="Maker">{party("maker", fill.takerSide === "sell")}</Fact>
      </Facts>
    </section>
  );
}
