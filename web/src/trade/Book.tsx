import type { api, Lots, Market, Side, Ticks } from "@halyard-exchange/client";
import { type UIEvent, useRef, useState } from "react";
import { type Answer, FAST, usePoll } from "../data/poll";
import { Choice } from "../parts/Choice";
import { percent, priceOf, sizeOf } from "../parts/format";
import { Pending } from "../parts/Table";
import { type Depth, group, type Row, rowOf } from "./depth";
import { Tape } from "./Tape";

/** Of each side at first, and added each time that it is scrolled to its end. */
const ROWS = 40;
const STEPS = [1n, 10n, 100n, 1000n];
/** Enough to estimate a market order's price. */
const MIN_LEVELS = 200;
/** The most that a validator gives. */
const MAX_LEVELS = 10_000;
const NEAR_END_PIXELS = 100;

/** A change in `levels` counts from the next call, so the book in view stays where it is scrolled to. */
export function useDepth(market: Market, levels: number): Answer<Depth> {
  const wanted = useRef(levels);
  wanted.current = levels;
  return usePoll(
    FAST,
    async (client, options) => {
      const { bids, asks } = await client.query.getDepth({ market: market.name, levels: wanted.current }, options);
      const read = ({ price, size }: api.Level) => ({ price: market.parsePrice(price), size: market.parseSize(size) });
      return { bids: bids.map(read), asks: asks.map(read) };
    },
    [market],
  );
}

/** The depth, and how much of it is shown. */
export function useBook(market: Market) {
  const [{ step, rows }, setShown] = useState({ step: 1n, rows: ROWS });
  const levels = Math.min(MAX_LEVELS, Math.max(MIN_LEVELS, rows * Number(step)));
  return {
    depth: useDepth(market, levels),
    step,
    rows,
    setStep: (step: Ticks) => setShown({ step, rows: ROWS }),
    showMore: () => setShown({ step, rows: rows + ROWS }),
  };
}

interface Props {
  market: Market;
  book: ReturnType<typeof useBook>;
  /** This account's open orders, in any markets. */
  own?: api.OpenOrder[];
  onPick?: (price: Ticks) => void;
}

/** The book, or the latest trades in its place. */
export function Book({ market, book, own, onPick }: Props) {
  const { depth, step, setStep } = book;
  const [view, setView] = useState<"Book" | "Trades">("Book");
  return (
    <section className="panel book" aria-label="Order book and trades">
      <div className="row top">
        <Choice label="List" options={["Book", "Trades"]} value={view} onChange={setView} />
        {view === "Book" && (
          <select aria-label="Group prices by" value={String(step)} onChange={(event) => setStep(BigInt(event.target.value))}>
            {STEPS.map((step) => (
              <option key={step} value={String(step)}>
                {market.formatPrice(step)}
              </option>
            ))}
          </select>
        )}
      </div>
      <div className="line heading">
        <span>Price</span>
        <span>Size ({market.name})</span>
        <span>{view === "Book" ? "Total" : "Time"}</span>
      </div>
      {view === "Trades" && <Tape market={market} />}
      {view === "Book" && !depth.data && <Pending answer={depth} what="the book" />}
      {view === "Book" && depth.data && (
        <Ladder key={step} market={market} book={book} depth={depth.data} own={own} onPick={onPick} />
      )}
    </section>
  );
}

/** How much of each row of a side is in those orders. */
function lotsByRow(market: Market, orders: api.OpenOrder[], step: Ticks, side: Side): Map<Ticks, Lots> {
  const lots = new Map<Ticks, Lots>();
  for (const order of orders) {
    if (order.market !== market.name || order.side !== side || order.armed || order.waiting) continue;
    const row = rowOf(market.parsePrice(order.price), step, side);
    lots.set(row, (lots.get(row) ?? 0n) + market.parseSize(order.size) - market.parseSize(order.filled));
  }
  return lots;
}

function Ladder({ market, book, depth, own = [], onPick }: Props & { depth: Depth }) {
  const { step } = book;
  const [bids, asks] = [group(depth.bids, step, "buy", book.rows), group(depth.asks, step, "sell", book.rows)];
  const deepest = Math.max(1, Number(bids.at(-1)?.total ?? 0), Number(asks.at(-1)?.total ?? 0));
  const [bid, ask] = [depth.bids[0]?.price, depth.asks[0]?.price];
  const rows = (rows: Row[], side: Side) => {
    const owned = lotsByRow(market, own, step, side);
    // The asks grow upward, so they scroll from 0 down.
    const onScroll = ({ currentTarget: { scrollHeight, scrollTop, clientHeight } }: UIEvent) => {
      if (rows.length === book.rows && scrollHeight - clientHeight - Math.abs(scrollTop) < NEAR_END_PIXELS) book.showMore();
    };
    return (
      <div className={side === "buy" ? "bids" : "asks"} onScroll={onScroll}>
        {rows.length === 0 && <p className="notice">No {side === "buy" ? "bids" : "asks"}.</p>}
        {rows.map((row, rank) => (
          <div
            key={rank}
            className={owned.has(row.price) ? "line own" : "line"}
            title={owned.has(row.price) ? `Yours: ${sizeOf(market, owned.get(row.price)!)} ${market.name}` : undefined}
            onClick={() => onPick?.(row.price)}
          >
            <i style={{ transform: `scaleX(${Number(row.total) / deepest})` }} />
            <span className={side}>{priceOf(market, row.price)}</span>
            <span>{sizeOf(market, row.size)}</span>
            <span>{sizeOf(market, row.total)}</span>
          </div>
        ))}
      </div>
    );
  };
  return (
    <div className={book.depth.problem ? "ladder stale" : "ladder"}>
      {rows(asks, "sell")}
      <div className="line spread">
        <span>Spread</span>
        <span>{bid && ask ? priceOf(market, ask - bid) : "–"}</span>
        <span>{bid && ask ? percent(Number(ask - bid) / Number(ask), 3) : ""}</span>
      </div>
      {rows(bids, "buy")}
    </div>
  );
}
