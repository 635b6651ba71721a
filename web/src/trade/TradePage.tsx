import { type api, type Market } from "@halyard-exchange/client";
import { useEffect, useMemo, useRef, useState } from "react";
import { useAccount } from "../account/account";
import { Balances } from "../account/Balances";
import { Holdings } from "../account/Holdings";
import { type Answer, FAST, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { Activity } from "./Activity";
import { Book, levelsFor } from "./Book";
import { Chart } from "./Chart";
import { MarketList, type Quote, Ticker, useQuotes } from "./Markets";
import { OrderForm, type OrderFormHandle } from "./OrderForm";
import { stakeOf } from "./plan";
import { Tape } from "./Tape";
import { Wallet } from "./Wallet";

const LAST_MARKET = "halyard.market";

export function TradePage({ name }: { name: string }) {
  const { client, genesis } = useSession();
  const named = (name: string | null) => genesis.markets.find((market) => encodeURI(market.name) === name);
  const market = name ? named(name) : (named(localStorage.getItem(LAST_MARKET)) ?? genesis.markets[0]);
  const quotes = useQuotes();
  const account = useAccount(client.account);
  useEffect(() => {
    if (market) localStorage.setItem(LAST_MARKET, encodeURI(market.name));
  }, [market]);

  if (!market) {
    return (
      <main className="notice">
        No market is named “{name}”. <a href={link.trade()}>See those that are.</a>
      </main>
    );
  }
  const quote = quotes.data?.[market.index];
  return (
    <main className="trade">
      <MarketList quotes={quotes} current={market} />
      <Ticker market={market} quote={quote} />
      <Chart market={market} position={account.data?.positions.find((p) => p.market === market.name)} />
      <Desk key={market.name} market={market} quote={quote} account={account} />
      <Holdings address={client.account} account={account} />
      <Tape market={market} />
    </main>
  );
}

/** The book, and the form whose estimates rest on it. */
function Desk({ market, quote, account }: { market: Market; quote?: Quote; account: Answer<api.GetAccountResponse | null> }) {
  const index = quote?.index;
  const [step, setStep] = useState(1n);
  const form = useRef<OrderFormHandle>(null);
  const depth = usePoll(
    FAST,
    async (client, options) => {
      const { bids, asks } = await client.query.getDepth({ market: market.name, levels: levelsFor(step) }, options);
      const read = ({ price, size }: api.Level) => ({ price: market.parsePrice(price), size: market.parseSize(size) });
      return { bids: bids.map(read), asks: asks.map(read) };
    },
    [levelsFor(step)],
  );
  const known = account.data !== undefined;
  const stake = useMemo(() => (index && known ? stakeOf(market, account.data ?? undefined, index) : undefined), [index, account]);
  return (
    <>
      <Book market={market} depth={depth} step={step} onStep={setStep} onPick={(price) => form.current?.setPrice(price)} />
      <section className="panel side" aria-label="Your orders and account">
        <OrderForm
          market={market}
          setting={stake && depth.data && { market, state: quote?.state, stake, depth: depth.data }}
          ref={form}
        />
        <Activity />
        {account.data && <Balances account={account.data} />}
        <Wallet />
      </section>
    </>
  );
}
