import type { Market, Side, Ticks } from "@halyard-exchange/client";
import type { Answer } from "../data/poll";
import { percent, priceOf, sizeOf } from "../parts/format";
import { Pending } from "../parts/Table";
import { type Depth, group, type Row } from "./depth";

const ROWS = 14;
const STEPS = [1n, 10n, 100n];

/** How many levels to fetch in order to fill the rows, and to estimate a market order's price. */
export const levelsFor = (step: Ticks) => Math.max(200, ROWS * Number(step));

interface Props {
  market: Market;
  depth: Answer<Depth>;
  step: Ticks;
  onStep: (step: Ticks) => void;
  onPick: (price: Ticks) => void;
}

export function Book({ market, depth, step, onStep, onPick }: Props) {
  return (
    <section className="panel book" aria-label="Order book">
      <h2>
        Order book
        <select aria-label="Group prices by" value={String(step)} onChange={(event) => onStep(BigInt(event.target.value))}>
          {STEPS.map((step) => (
            <option key={step} value={String(step)}>
              {market.formatPrice(step)}
            </option>
          ))}
        </select>
      </h2>
      <div className="line heading">
        <span>Price</span>
        <span>Size ({market.name})</span>
        <span>Total</span>
      </div>
      {depth.data ? (
        <Ladder market={market} depth={depth.data} step={step} onPick={onPick} stale={Boolean(depth.problem)} />
      ) : (
        <Pending answer={depth} what="the book" />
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
        <div key={rank} className="line" onClick={() => onPick(row.price)}>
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
