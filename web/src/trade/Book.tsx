import type { api, Market, Side, Ticks } from "@halyard-exchange/client";
import { useState } from "react";
import { type Answer, FAST, usePoll } from "../data/poll";
import { Choice } from "../parts/Choice";
import { percent, priceOf, sizeOf } from "../parts/format";
import { Pending } from "../parts/Table";
import { type Depth, group, type Row } from "./depth";
import { Tape } from "./Tape";

const ROWS = 14;
const STEPS = [1n, 10n, 100n];

/** How many levels to fetch in order to fill the rows, and to estimate a market order's price. */
export const levelsFor = (step: Ticks) => Math.max(200, ROWS * Number(step));

export function useDepth(market: Market, levels: number): Answer<Depth> {
  return usePoll(
    FAST,
    async (client, options) => {
      const { bids, asks } = await client.query.getDepth({ market: market.name, levels }, options);
      const read = ({ price, size }: api.Level) => ({ price: market.parsePrice(price), size: market.parseSize(size) });
      return { bids: bids.map(read), asks: asks.map(read) };
    },
    [market, levels],
  );
}

interface Props {
  market: Market;
  depth: Answer<Depth>;
  step: Ticks;
  onStep: (step: Ticks) => void;
  onPick?: (price: Ticks) => void;
}

/** The book, or the latest trades in its place. */
export function Book({ market, depth, step, onStep, onPick }: Props) {
  const [view, setView] = useState<"Book" | "Trades">("Book");
  return (
    <section className="panel book" aria-label="Order book and trades">
      <div className="row top">
        <Choice label="List" options={["Book", "Trades"]} value={view} onChange={setView} />
        {view === "Book" && (
          <select aria-label="Group prices by" value={String(step)} onChange={(event) => onStep(BigInt(event.target.value))}>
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
        <Ladder market={market} depth={depth.data} step={step} onPick={onPick} stale={Boolean(depth.problem)} />
      )}
    </section>
  );
}

function Ladder({
  market,
  depth,
  step,
  onPick,
  stale,
}: Pick<Props, "market" | "step" | "onPick"> & { depth: Depth; stale: boolean }) {
  const [bids, asks] = [group(depth.bids, step, "buy", ROWS), group(depth.asks, step, "sell", ROWS)];
  const deepest = Math.max(1, Number(bids.at(-1)?.total ?? 0), Number(asks.at(-1)?.total ?? 0));
  const [bid, ask] = [depth.bids[0]?.price, depth.asks[0]?.price];
  const rows = (rows: Row[], side: Side) => (
    <div className={side === "buy" ? "bids" : "asks"}>
      {rows.length === 0 && <p className="notice">No {side === "buy" ? "bids" : "asks"}.</p>}
      {rows.map((row, rank) => (
        <div key={rank} className="line" onClick={() => onPick?.(row.price)}>
          <i style={{ transform: `scaleX(${Number(row.total) / deepest})` }} />
          <span className={side}>{priceOf(market, row.price)}</span>
          <span>{sizeOf(market, row.size)}</span>
          <span>{sizeOf(market, row.total)}</span>
        </div>
      ))}
    </div>
  );
  return (
    <div className={stale ? "ladder stale" : "ladder"}>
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
