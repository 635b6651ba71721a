import type { api, Market } from "@halyard-exchange/client";
import { type MouseEvent, useEffect, useMemo, useRef, useState } from "react";
import { lacksBlocks } from "../account/coverage";
import { SLOW, STEADY, usePoll } from "../data/poll";
import { useSaved } from "../data/saved";
import { Choice } from "../parts/Choice";
import { Check } from "../parts/Field";
import { priceOf, roughUsd, sizeOf, words } from "../parts/format";
import { Menu } from "../parts/Menu";
import { Pending } from "../parts/Table";
import type { Drawing, Point } from "./drawings";
import { INDICATORS } from "./indicators";
import { type Mark, Plot } from "./plot";

const SECONDS = { "1s": 1, "15s": 15, "1m": 60, "5m": 300, "15m": 900, "1h": 3600, "4h": 14_400, "1d": 86_400 };
type Interval = keyof typeof SECONDS;

const MAX_CANDLES = 500;
const MAX_FILLS = 200;

/** The interval on which a chart opens, given its candles of a minute. A young market's would be nearly empty. */
const openingInterval = (minutes: number): Interval => (minutes < 5 ? "1s" : minutes < 30 ? "15s" : "1m");

/** How many clicks each drawing takes. */
const TOOLS = { "Horizontal line": 1, "Trend line": 2 };

export interface Overlay {
  position?: api.Position;
  /** The account's, in any market. */
  orders?: api.OpenOrder[];
}

/** Oldest first. After the first call it asks only for the newest that it has, and any since, unless those had gaps. */
function useCandles(market: Market, interval: Interval) {
  const held = useMemo(() => ({ candles: [] as api.Candle[], hasGaps: false }), [market, interval]);
  const answer = usePoll(
    STEADY,
    async (client, options) => {
      const range = { from: held.hasGaps ? undefined : held.candles.at(-1)?.start, limit: MAX_CANDLES };
      const { candles, coverage } = await client.query.listCandles(
        { market: market.name, intervalSeconds: SECONDS[interval], range },
        options,
      );
      held.hasGaps = lacksBlocks(coverage);
      const byStart = new Map([...held.candles, ...candles].map((candle) => [candle.start, candle]));
      held.candles = [...byStart.values()].sort((a, b) => Number(a.start - b.start)).slice(-MAX_CANDLES);
      return held.candles;
    },
    [held],
  );
  return { ...answer, hasGaps: held.hasGaps };
}

/** The account's newest fills in a market. They are unproved here: the table of fills proves them. */
function useFills(market: Market) {
  const ask = usePoll(
    SLOW,
    async (client, options) => {
      if (!client.account) return [];
      const { fills } = await client.query.listAccountFills({ account: client.account, range: { limit: MAX_FILLS } }, options);
      return fills.filter((fill) => fill.market === market.name);
    },
    [market],
  );
  return ask.data;
}

function marksOf(market: Market, { position, orders = [] }: Overlay): Mark[] {
  const marks = [
    { title: "Entry", price: position?.entryPrice ?? "", tone: "accent" },
    { title: "Liquidation", price: position?.liquidationPrice ?? "", tone: "waiting" },
  ];
  for (const order of orders.filter((order) => order.market === market.name && !order.schedule)) {
    const size = order.wholePosition ? "all" : sizeOf(market, market.parseSize(order.size) - market.parseSize(order.filled));
    if (order.armed || order.waiting) {
      const tone = order.waiting ? "muted" : order.trigger === "stop" ? "sell" : "buy";
      marks.push({ title: `${words(order.trigger)}: ${order.side} ${size}`, price: order.triggerPrice, tone });
    } else {
      marks.push({ title: `${words(order.side)} ${size}`, price: order.price, tone: order.side });
    }
  }
  return marks.filter((mark) => mark.price);
}

export function Candles({ market, ...overlay }: { market: Market } & Overlay) {
  const [chosen, choose] = useSaved<Interval | null>("interval", null);
  const [opening, setOpening] = useState<Interval>();
  const interval = chosen ?? opening ?? "1m";
  const candles = useCandles(market, interval);
  if (!chosen && !opening && candles.data) setOpening(openingInterval(candles.data.length));
  const fills = useFills(market);
  const [indicators, setIndicators] = useSaved<string[]>("indicators", []);
  const [hovered, setHovered] = useState<number>();

  const canvas = useRef<HTMLDivElement>(null);
  const [newest, setPlot] = useState<Plot>();
  // When the interval changes, the old plot is removed one render before the new one is here.
  const plot = newest?.intervalSeconds === SECONDS[interval] ? newest : undefined;
  useEffect(() => {
    const plot = new Plot(canvas.current!, market, SECONDS[interval]);
    plot.onHover(setHovered);
    setPlot(plot);
    return () => plot.remove();
  }, [market.name, interval]); // A decree makes a new object of each market, with the same tick.
  const marks = marksOf(market, overlay);
  useEffect(() => plot?.draw(candles.data ?? []), [plot, candles.data]);
  useEffect(() => plot?.showFills(fills ?? []), [plot, fills, candles.data]);
  useEffect(() => plot?.showIndicators(indicators), [plot, indicators]);
  useEffect(() => plot?.mark(marks), [plot, JSON.stringify(marks)]);
  const pen = usePen(market, plot);

  const toggle = (name: string) => (on: boolean) =>
    setIndicators(on ? [...indicators, name] : indicators.filter((other) => other !== name));
  const candle = candles.data?.[hovered ?? -1] ?? candles.data?.at(-1);
  return (
    <>
      <div className="tools">
        <Choice
          label="Interval"
          className="chips"
          options={Object.keys(SECONDS) as Interval[]}
          value={interval}
          onChange={choose}
        />
        <Menu label="Indicators">
          {Object.keys(INDICATORS).map((name) => (
            <Check key={name} label={name} checked={indicators.includes(name)} onChange={toggle(name)} />
          ))}
        </Menu>
        <Menu label="Draw">
          {Object.entries(TOOLS).map(([name, clicks]) => (
            <button key={name} onClick={() => pen.begin(clicks)}>
              {name}
            </button>
          ))}
          <button onClick={pen.undo}>Remove the last</button>
        </Menu>
      </div>
      <div className={candles.problem ? "frame stale" : "frame"}>
        <div className="canvas" role="img" aria-label={["Candles", ...marks.map((mark) => mark.title)].join(", ")} ref={canvas} />
        {pen.prompt && <div className="pen" onClick={pen.click} onMouseMove={pen.move} />}
        <p className="legend">{pen.prompt ?? (candle && <Legend market={market} candle={candle} />)}</p>
        {candles.hasGaps && <p className="notice">Some trades may be missing from these candles.</p>}
        {!candles.data && <Pending answer={candles} what="candles" />}
        {candles.data?.length === 0 && !candles.hasGaps && <p className="notice">No trades yet, so no candles.</p>}
      </div>
    </>
  );
}

function Legend({ market, candle }: { market: Market; candle: api.Candle }) {
  const tone = Number(candle.close) < Number(candle.open) ? "sell" : "buy";
  const prices = Object.entries({ O: candle.open, H: candle.high, L: candle.low, C: candle.close });
  const figures = [...prices.map(([name, price]) => [name, priceOf(market, price)]), ["V", roughUsd(Number(candle.value))]];
  return figures.map(([name, text]) => (
    <span key={name}>
      {name} <span className={tone}>{text}</span>
    </span>
  ));
}

/** The market's saved drawings, and the one that is being made. */
function usePen(market: Market, plot: Plot | undefined) {
  const [drawings, save] = useSaved<Drawing[]>(`drawings.${market.name}`, []);
  const [sketch, setSketch] = useState<{ clicks: number; points: Point[] }>();
  useEffect(() => plot?.drawings.show(drawings), [plot, drawings, sketch]);
  const withPointer = (event: MouseEvent) => [...sketch!.points, plot!.pointAt(event) ?? []].flat();
  return {
    prompt: sketch && (sketch.points.length === 0 ? "Click the chart to place the line." : "Click its other end."),
    begin: (clicks: number) => setSketch({ clicks, points: [] }),
    undo: () => (sketch ? setSketch(undefined) : save(drawings.slice(0, -1))),
    move(event: MouseEvent) {
      const points = withPointer(event);
      if (points.length === sketch!.clicks) plot!.drawings.show([...drawings, points]);
    },
    click(event: MouseEvent) {
      const points = withPointer(event);
      const finished = points.length === sketch!.clicks;
      if (finished) save([...drawings, points]);
      setSketch(finished ? undefined : { ...sketch!, points });
    },
  };
}
