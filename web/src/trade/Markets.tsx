import type { api, Market, Ticks } from "@halyard-exchange/client";
import { type KeyboardEvent, memo, useMemo, useRef, useState } from "react";
import { lacksBlocks } from "../account/coverage";
import { useExchange } from "../data/live";
import { type Answer, narrow, SLOW, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { Fact, Facts } from "../parts/Facts";
import { countdown, percent, priceOf, roughUsd, signed, tone } from "../parts/format";
import { useShortcut } from "../parts/shortcut";
import { Pending } from "../parts/Table";

export interface Quote {
  market: Market;
  state: api.Market;
  index: Ticks;
  /** The last 24 hours' trades, unless some of them are missing. */
  day?: api.Candle;
}

export const takesOrders = ({ status }: Market) => status === "open" || status === "settling";

/** By market. */
export function useQuotes(): Answer<Quote[]> {
  const days = usePoll(SLOW, (client, options) => client.query.getDay({}, options), []);
  const { genesis } = useSession();
  const exchange = useExchange();
  return useMemo(() => {
    const quoteOf = (market: Market, state: api.Market): Quote => ({
      market,
      state,
      index: market.parsePrice(state.indexPrice),
      day: lacksBlocks(days.data?.coverage) ? undefined : days.data?.markets[market.index],
    });
    return narrow(exchange, ({ markets }) =>
      genesis.markets.slice(0, markets.length).map((market) => quoteOf(market, markets[market.index]!)),
    );
  }, [exchange, days, genesis]);
}

/** From the first trade of the last 24 hours to the index now. */
function Change({ quote: { state, day } }: { quote: Quote }) {
  if (!day?.open) return <span className="note">–</span>;
  const change = Number(state.indexPrice) / Number(day.open) - 1;
  return <span className={tone(change.toFixed(4))}>{signed(percent(change))}</span>;
}

export const MarketList = memo(function MarketList({ quotes, current }: { quotes: Answer<Quote[]>; current: Market }) {
  const [filter, setFilter] = useState("");
  const field = useRef<HTMLInputElement>(null);
  useShortcut("m", () => field.current?.focus());
  const wanted = filter.trim().toUpperCase();
  const shown = quotes.data?.filter(({ market }) => market.status !== "settled" && market.name.toUpperCase().includes(wanted));
  const choose = (event: KeyboardEvent) => {
    const best = shown?.find(({ market }) => market.name.toUpperCase() === wanted) ?? shown?.[0];
    if (event.key !== "Enter" || !best) return;
    location.hash = link.trade(best.market.name);
    setFilter("");
    field.current?.blur();
  };
  return (
    <nav className="panel markets" aria-label="Markets">
      <input
        aria-label="Find a market"
        placeholder="Find a market"
        value={filter}
        onChange={(e) => setFilter(e.target.value)}
        onKeyDown={choose}
        ref={field}
      />
      {!shown && <Pending answer={quotes} what="markets" />}
      {shown?.length === 0 && <p className="notice">No market matches.</p>}
      <div className={quotes.problem ? "scroll stale" : "scroll"}>
        {/* The field above reaches each of them, so the Tab key need not stop at forty. */}
        {shown?.map((quote) => (
          <a key={quote.market.index} href={link.trade(quote.market.name)} aria-current={quote.market === current} tabIndex={-1}>
            <b>{quote.market.name}</b>
            <span>{priceOf(quote.market, quote.index)}</span>
            <Change quote={quote} />
          </a>
        ))}
      </div>
    </nav>
  );
});

export function Ticker({ market, quote, linkTo }: { market: Market; quote?: Quote; linkTo: (name: string) => string }) {
  const { genesis, clock } = useSession();
  const picker = useRef<HTMLSelectElement>(null);
  useShortcut("m", () => picker.current?.focus()); // only one of this and the list is ever shown
  return (
    <section className="panel ticker">
      <title>{`${quote ? priceOf(market, quote.index) : ""} ${market.name} · Halyard`}</title>
      <h1>{market.name}-USD</h1>
      <select
        aria-label="Market"
        value={market.name}
        onChange={(event) => (location.hash = linkTo(event.target.value))}
        ref={picker}
      >
        {genesis.markets
          .filter((other) => other === market || takesOrders(other))
          .map(({ name }) => (
            <option key={name} value={name}>
              {name}-USD
            </option>
          ))}
      </select>
      <Facts layout="strip">
        <Fact
          label={quote?.state.stale ? "Index (stale)" : "Index"}
          hint="Margin and liquidation use this price"
          tone={quote?.state.stale ? "waiting" : undefined}
        >
          {quote ? priceOf(market, quote.index) : "–"}
        </Fact>
        <Fact label="24 h change">{quote ? <Change quote={quote} /> : "–"}</Fact>
        <Fact label="24 h volume">{quote?.day ? roughUsd(Number(quote.day.value)) : "–"}</Fact>
        <Fact label="Open interest">
          {quote ? roughUsd(Number(quote.state.openInterest) * Number(quote.state.indexPrice)) : "–"}
        </Fact>
        <Fact label="Next funding" hint="The share of their value that longs will pay shorts, if the premium stays">
          {quote
            ? `${percent(quote.state.fundingRate, 4)} in ${countdown(Number(quote.state.nextFundingTime) / 1e6 - clock() / 1000)}`
            : "–"}
        </Fact>
      </Facts>
    </section>
  );
}
