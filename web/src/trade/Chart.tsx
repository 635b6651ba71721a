import type { api, Market } from "@halyard-exchange/client";
import { useEffect, useMemo, useRef, useState } from "react";
import { STEADY, usePoll } from "../data/poll";
import { Choice } from "../parts/Choice";
import { Pending } from "../parts/Table";
import { Plot } from "./plot";

const SECONDS = { "1m": 60, "5m": 300, "15m": 900, "1h": 3600, "4h": 14_400, "1d": 86_400 };
type Interval = keyof typeof SECONDS;

const MAX_CANDLES = 500;

/** Oldest first. After the first call it asks only for the newest that it has, and any since. */
function useCandles(market: Market, interval: Interval) {
  const held = useMemo(() => ({ candles: [] as api.Candle[] }), [market, interval]);
  return usePoll(
    STEADY,
    async (client, options) => {
      const range = { from: held.candles.at(-1)?.start, limit: MAX_CANDLES };
      const { candles } = await client.query.listCandles(
        { market: market.name, intervalSeconds: SECONDS[interval], range },
        options,
      );
      const byStart = new Map([...held.candles, ...candles].map((candle) => [candle.start, candle]));
      held.candles = [...byStart.values()].sort((a, b) => Number(a.start - b.start)).slice(-MAX_CANDLES);
      return held.candles;
    },
    [held],
  );
}

export function Chart({ market, position }: { market: Market; position?: api.Position }) {
  const [interval, chooseInterval] = useState<Interval>("1m");
  const candles = useCandles(market, interval);
  const canvas = useRef<HTMLDivElement>(null);
  const [plot, setPlot] = useState<Plot>();
  useEffect(() => {
    const plot = new Plot(canvas.current!);
    setPlot(plot);
    return () => plot.remove();
  }, []);
  useEffect(() => plot?.reset(market), [plot, market, interval]);
  useEffect(() => plot?.draw(candles.data ?? []), [plot, candles.data]);
  useEffect(
    () => plot?.mark({ Entry: position?.entryPrice, Liquidation: position?.liquidationPrice }),
    [plot, position?.entryPrice, position?.liquidationPrice],
  );
  return (
    <section className="panel chart" aria-label="Chart">
      <Choice label="Interval" options={Object.keys(SECONDS) as Interval[]} value={interval} onChange={chooseInterval} />
      <div className={candles.problem ? "canvas stale" : "canvas"} ref={canvas} />
      {!candles.data && <Pending answer={candles} what="candles" />}
      {candles.data?.length === 0 && <p className="notice">No trades yet, so no candles.</p>}
    </section>
  );
}
