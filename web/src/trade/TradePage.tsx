import type { Market, Side } from "@halyard-exchange/client";
import { useEffect, useRef } from "react";
import { type OpenOrdersPage, useOpenOrders, useOrdersCovering } from "../account/account";
import { Balances } from "../account/Balances";
import { Holdings } from "../account/Holdings";
import { Activity } from "../Activity";
import { Chart } from "../chart/Chart";
import { useOwnAccount } from "../data/live";
import { usePhone } from "../data/phone";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { MoneyButtons } from "../wallet/Money";
import { Book, useBook } from "./Book";
import { MarketList, takesOrders, Ticker, useQuotes } from "./Markets";
import { chosenSide, OrderForm, type OrderFormHandle } from "./OrderForm";
import { useSetting } from "./setting";

const LAST_MARKET = "halyard.market";

/** A desktop shows everything at once. A phone has two pages: the chart, or the form beside the book. */
export function TradePage({ name, chartFirst }: { name: string; chartFirst: boolean }) {
  const { client, genesis } = useSession();
  const named = (name: string | null) =>
    genesis.markets.find((market) => encodeURI(market.name) === name) ??
    genesis.markets.find((market) => encodeURI(market.name).toLowerCase() === name?.toLowerCase());
  const market = name
    ? named(name)
    : [named(localStorage.getItem(LAST_MARKET)), ...genesis.markets].find((m) => m && takesOrders(m));
  const phone = usePhone();
  const quotes = useQuotes();
  const account = useOwnAccount();
  const orders = useOpenOrders(client.account);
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
  if (!takesOrders(market)) {
    return (
      <main className="notice">
        {market.settlementPrice
          ? `${market.name} was settled at ${market.formatPrice(market.settlementPrice)}, and its positions were closed at that price.`
          : `${market.name} is about to be listed.`}{" "}
        <a href={link.trade()}>See the other markets.</a>
      </main>
    );
  }
  const quote = quotes.data?.[market.index];
  const position = account.data?.positions.find((p) => p.market === market.name);
  const chart = <Chart key={market.name} market={market} position={position} orders={orders.data?.orders} />;
  if (phone && chartFirst) {
    return (
      <main className="trade charting">
        <Ticker market={market} quote={quote} linkTo={link.chart} />
        {chart}
        <BookAlone key={`book ${market.name}`} market={market} orders={orders.data} />
        <div className="row even sides">
          <SideLink market={market} side="buy" />
          <SideLink market={market} side="sell" />
        </div>
      </main>
    );
  }
  return (
    <main className="trade">
      {!phone && <MarketList quotes={quotes} current={market} />}
      <Ticker market={market} quote={quote} linkTo={link.trade} />
      {!phone && chart}
      <Desk key={`desk ${market.name}`} market={market} orders={orders.data} />
      <Holdings address={client.account} account={account} orders={orders} />
    </main>
  );
}

function SideLink({ market, side }: { market: Market; side: Side }) {
  return (
    <a className={`primary ${side}ing`} href={link.trade(market.name)} onClick={() => chosenSide.set(side)}>
      {side === "buy" ? "Buy / Long" : "Sell / Short"}
    </a>
  );
}

interface Props {
  market: Market;
  /** The account's oldest. */
  orders?: OpenOrdersPage;
}

const useOwnOrders = ({ market, orders }: Props) =>
  useOrdersCovering(market, useSession().client.account, orders) ?? orders?.orders;

function BookAlone(props: Props) {
  return <Book market={props.market} book={useBook(props.market)} own={useOwnOrders(props)} />;
}

/** The book, and the form whose estimates rest on it. */
function Desk({ market, orders }: Props) {
  const phone = usePhone();
  const account = useOwnAccount();
  const form = useRef<OrderFormHandle>(null);
  const book = useBook(market);
  const own = useOwnOrders({ market, orders });
  const setting = useSetting(market, book.depth.data);
  return (
    <>
      <Book market={market} book={book} own={own} onPick={(price) => form.current?.setPrice(price)} />
      <section className="panel side" aria-label="Your orders and account">
        {market.settlementPrice && (
          <p className="notice">
            {market.name} is about to be settled at {market.formatPrice(market.settlementPrice)}. Positions can only be reduced.
          </p>
        )}
        <OrderForm market={market} setting={setting} ref={form} />
        {!phone && <Activity />}
        {account.data && (
          <div className="stack funds">
            <Balances account={account.data} />
            {!phone && <MoneyButtons />}
          </div>
        )}
      </section>
    </>
  );
}
