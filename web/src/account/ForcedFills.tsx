// A notice of the fills that no order was behind: liquidations, deleveraging and settlements. It stays until it is dismissed.

import { type Abortable, type Address, type api, type Client, type Market, timeOf } from "@halyard-exchange/client";
import { useEffect, useState } from "react";
import { useOwnAccount } from "../data/live";
import { ONCE, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSaved } from "../data/saved";
import { useSession } from "../data/session";
import { dateTime, priceOf, sizeOf } from "../parts/format";
import { MAX_PAGE_ROWS } from "./Paged";

const TITLES: Record<string, string> = { liquidation: "Liquidated.", deleverage: "Deleveraged.", settlement: "Settled." };

/** In a liquidation the maker is an ordinary order. */
const isForced = ({ kind, orderId }: api.AccountFill) => kind !== "trade" && orderId === 0n;

/** The account's fills after a time, newest first. */
async function fillsAfter(client: Client, account: Address, time: number, options: Abortable) {
  const range = { from: BigInt(time + 1), limit: MAX_PAGE_ROWS };
  const { fills, coverage } = await client.query.listAccountFills({ account, range }, options);
  if (coverage?.gaps.some(({ cause }) => cause === "trailing")) throw new Error("The history is behind.");
  return fills;
}

export function ForcedFills() {
  const { account } = useSession().client;
  return account && <Notice key={account} address={account} />;
}

function Notice({ address }: { address: Address }) {
  const { genesis, clock } = useSession();
  // The time up to which there is nothing left to tell. It is saved, since most liquidations come while no page is open.
  const [toldUntil, setToldUntil] = useSaved(`told.${address}.${genesis.hash}`, 0);
  useEffect(() => void (toldUntil || setToldUntil(timeOf(clock()))), []);
  // Every fill changes a position or the balance, so the history is asked only then.
  const account = useOwnAccount().data;
  const holdings = account && JSON.stringify([account.balance, account.positions.map(({ market, size }) => [market, size])]);
  const fills = usePoll(
    ONCE,
    async (client, options) => (toldUntil && holdings !== undefined ? fillsAfter(client, address, toldUntil, options) : []),
    [holdings, toldUntil === 0],
  ).data;
  const [forced, setForced] = useState<api.AccountFill[]>([]);
  useEffect(() => {
    if (!fills?.[0]) return;
    const untold = fills.filter((fill) => isForced(fill) && fill.time > toldUntil);
    setForced(untold);
    if (untold.length === 0) setToldUntil(Math.max(toldUntil, Math.min(Number(fills[0].time), timeOf(clock()))));
  }, [fills, toldUntil]);

  const newest = forced[0];
  if (!newest) return null;
  const dismiss = () => {
    setToldUntil(Number(newest.time));
    setForced([]);
  };
  return (
    <p className="banner" role="status" aria-label="Forced fills">
      <b>{TITLES[newest.cause || newest.kind]}</b> {summaryOf(genesis.markets, forced)} The last was on {dateTime(newest.time)}.{" "}
      <a href={link.fill(newest.height, newest.sequence)}>See that fill</a> <button onClick={dismiss}>OK</button>
    </p>
  );
}

/** How much of each position was closed, and at what mean price. */
function summaryOf(markets: readonly Market[], fills: api.AccountFill[]): string {
  const sentences = markets.flatMap((market) =>
    ["sell", "buy"].flatMap((side) => {
      let [lots, steps] = [0n, 0n];
      for (const fill of fills.filter((fill) => fill.market === market.name && fill.side === side)) {
        lots += market.parseSize(fill.size);
        steps += market.parseSize(fill.size) * market.parsePrice(fill.price);
      }
      if (lots === 0n) return [];
      const position = side === "sell" ? "long" : "short";
      return `${sizeOf(market, lots)} ${market.name} of your ${position} was closed at ${priceOf(market, steps / lots)}.`;
    }),
  );
  return sentences.join(" ");
}
