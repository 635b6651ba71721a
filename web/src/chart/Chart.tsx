import type { Market } from "@halyard-exchange/client";
import { useState } from "react";
import { lacksBlocks } from "../account/coverage";
import { SLOW, usePoll } from "../data/poll";
import { Choice } from "../parts/Choice";
import { percent } from "../parts/format";
import { Pending } from "../parts/Table";
import { Candles, type Overlay } from "./Candles";
import { DepthChart } from "./DepthChart";
import { TimeChart } from "./TimeChart";

const VIEWS = ["Candles", "Depth", "Funding rate"] as const;
const MAX_RATES = 720;

export function Chart({ market, ...overlay }: { market: Market } & Overlay) {
  const [view, setView] = useState<(typeof VIEWS)[number]>("Candles");
  return (
    <section className="panel chart" aria-label="Chart">
      <Choice label="View" className="tabs views" options={VIEWS} value={view} onChange={setView} />
      {view === "Candles" && <Candles market={market} {...overlay} />}
      {view === "Depth" && <DepthChart market={market} />}
      {view === "Funding rate" && <FundingChart market={market} />}
    </section>
  );
}

function FundingChart({ market }: { market: Market }) {
  const rates = usePoll(
    SLOW,
    async (client, options) => {
      const { funding, coverage } = await client.query.listFunding({ market: market.name, range: { limit: MAX_RATES } }, options);
      const points = funding.map(({ time, rate }) => ({ micros: time, value: Number(rate) })).reverse();
      return { points, hasGaps: lacksBlocks(coverage) };
    },
    [market],
  );
  return (
    <div className="frame">
      <TimeChart points={rates.data?.points} format={(rate) => percent(rate, 4)} step={0.000001} />
      <p className="legend">The share of their value that longs paid shorts, at each funding</p>
      {!rates.data && <Pending answer={rates} what="funding rates" />}
      {rates.data?.hasGaps && <p className="notice">Some payments of funding may be missing.</p>}
      {rates.data?.points.length === 0 && !rates.data.hasGaps && (
        <p className="notice">No funding has been paid in this market yet.</p>
      )}
    </div>
  );
}
