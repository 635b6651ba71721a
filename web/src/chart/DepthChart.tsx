import type { Market } from "@halyard-exchange/client";
import { type PointerEvent, useState } from "react";
import { priceOf, sizeOf } from "../parts/format";
import { Pending } from "../parts/Table";
import { useDepth } from "../trade/Book";
import { type Depth, group, type Row } from "../trade/depth";

const LEVELS = 200;
/** The drawing is this many units wide and high, and is stretched to its panel. */
const SIDE = 1000;
const HEADROOM = 1.15;
const GRID = [0, 0.25, 0.5, 0.75, 1];

/** How much can be bought or sold up to each price. */
export function DepthChart({ market }: { market: Market }) {
  const depth = useDepth(market, LEVELS);
  if (!depth.data)
    return (
      <div className="frame">
        <Pending answer={depth} what="the book" />
      </div>
    );
  if (depth.data.bids.length + depth.data.asks.length === 0)
    return (
      <div className="frame">
        <p className="notice">The book is empty.</p>
      </div>
    );
  return <Slopes market={market} depth={depth.data} />;
}

function Slopes({ market, depth }: { market: Market; depth: Depth }) {
  const [pointer, setPointer] = useState<number>();
  const [bids, asks] = [group(depth.bids, 1n, "buy", LEVELS), group(depth.asks, 1n, "sell", LEVELS)];
  const middle = (Number((bids[0] ?? asks[0])!.price) + Number((asks[0] ?? bids[0])!.price)) / 2;
  const reach = HEADROOM * Math.max(1, ...[...bids, ...asks].map((row) => Math.abs(Number(row.price) - middle)));
  const tallest = HEADROOM * Math.max(Number(bids.at(-1)?.total ?? 0), Number(asks.at(-1)?.total ?? 0));
  const priceAt = (share: number) => BigInt(Math.max(0, Math.round(middle + reach * (2 * share - 1))));

  const x = (row: Row) => (SIDE * (Number(row.price) - middle + reach)) / (2 * reach);
  const y = (row: Row) => SIDE * (1 - Number(row.total) / tallest);
  const steps = (rows: Row[], edge: number) =>
    rows[0] && `M${x(rows[0])} ${SIDE}${rows.map((row) => `H${x(row)}V${y(row)}`).join("")}H${edge}V${SIDE}`;

  const follow = ({ clientX, currentTarget }: PointerEvent) => {
    const { left, width } = currentTarget.getBoundingClientRect();
    setPointer((clientX - left) / width);
  };
  const describe = (price: bigint) => {
    const isBid = Number(price) < middle;
    const last = isBid ? bids.findLast((row) => row.price >= price) : asks.findLast((row) => row.price <= price);
    return `${sizeOf(market, last?.total ?? 0n)} ${market.name} ${isBid ? "bid down" : "offered up"} to ${priceOf(market, price)}`;
  };
  return (
    <div className="frame depth">
      <svg
        viewBox={`0 0 ${SIDE} ${SIDE}`}
        preserveAspectRatio="none"
        role="img"
        aria-label="Depth"
        onPointerMove={follow}
        onPointerLeave={() => setPointer(undefined)}
      >
        <path className="grid" d={GRID.map((share) => `M${share * SIDE} 0V${SIDE}M0 ${share * SIDE}H${SIDE}`).join("")} />
        <path className="buy" d={steps(bids, -1)} />
        <path className="sell" d={steps(asks, SIDE + 1)} />
        {pointer !== undefined && <path className="note" d={`M${pointer * SIDE} 0V${SIDE}`} />}
      </svg>
      <p className="legend">
        {pointer === undefined ? `${describe(priceAt(0))} · ${describe(priceAt(1))}` : describe(priceAt(pointer))}
      </p>
      <div className="row note">
        {GRID.map((share) => (
          <span key={share}>{priceOf(market, priceAt(share))}</span>
        ))}
      </div>
    </div>
  );
}
