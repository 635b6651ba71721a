// Candles and volume on a canvas, with what the trader has asked to see over them.

import type { api, Market } from "@halyard-exchange/client";
import { CandlestickSeries, createSeriesMarkers, HistogramSeries, type IPriceLine, type ISeriesApi } from "lightweight-charts";
import { LineSeries, LineStyle, type SeriesMarker, type UTCTimestamp } from "lightweight-charts";
import { priceOf } from "../parts/format";
import { colour, createCanvas, localTime } from "./canvas";
import { Drawings, type Point } from "./drawings";
import { type Indicator, INDICATORS } from "./indicators";

/** A named line across the chart. Its tone is one of the style sheet's colours. */
export interface Mark {
  title: string;
  price: string;
  tone: string;
}

export class Plot {
  readonly drawings: Drawings;
  readonly #chart;
  readonly #prices;
  readonly #volumes;
  readonly #fills;
  readonly #up = colour("buy");
  readonly #down = colour("sell");
  #marks: IPriceLine[] = [];
  #indicators: { indicator: Indicator; series: ISeriesApi<"Line">[] }[] = [];
  #bars: { time: UTCTimestamp; close: number }[] = [];

  constructor(
    element: HTMLElement,
    market: Market,
    readonly intervalSeconds: number,
  ) {
    this.#chart = createCanvas(element);
    this.#chart.applyOptions({ timeScale: { barSpacing: 9, rightOffset: 12, secondsVisible: intervalSeconds < 60 } });
    this.#volumes = this.#chart.addSeries(HistogramSeries, {
      priceScaleId: "",
      lastValueVisible: false,
      priceLineVisible: false,
    });
    this.#volumes.priceScale().applyOptions({ scaleMargins: { top: 0.85, bottom: 0 } });
    const [upColor, downColor] = [this.#up, this.#down];
    const formatter = (price: number) => priceOf(market, String(price));
    this.#prices = this.#chart.addSeries(CandlestickSeries, {
      upColor,
      downColor,
      wickUpColor: upColor,
      wickDownColor: downColor,
      borderVisible: false,
      priceFormat: { type: "custom", minMove: Number(market.formatPrice(1n)), formatter },
    });
    this.#prices.priceScale().applyOptions({ scaleMargins: { top: 0.1, bottom: 0.2 } });
    this.#fills = createSeriesMarkers(this.#prices);
    this.drawings = new Drawings(intervalSeconds);
    this.#prices.attachPrimitive(this.drawings);
  }

  draw(candles: api.Candle[]) {
    const bars = candles.map((c) => ({ time: localTime(c.start), open: +c.open, high: +c.high, low: +c.low, close: +c.close }));
    this.#bars = bars;
    this.#prices.setData(bars);
    this.#volumes.setData(
      bars.map(({ time, open, close }, i) => ({
        time,
        value: +candles[i]!.value,
        color: `${close < open ? this.#down : this.#up}44`,
      })),
    );
    this.drawings.setCandles(bars.map((bar) => bar.time));
    this.#drawIndicators();
  }

  showIndicators(names: string[]) {
    for (const series of this.#indicators.flatMap(({ series }) => series)) this.#chart.removeSeries(series);
    this.#indicators = names.flatMap((name) => {
      const indicator = INDICATORS[name];
      if (!indicator) return [];
      const look = { color: indicator.colour, lineWidth: 1, priceLineVisible: false, crosshairMarkerVisible: false } as const;
      const add = () =>
        this.#chart.addSeries(LineSeries, { ...look, lastValueVisible: Boolean(indicator.apart) }, indicator.apart ? 1 : 0);
      return { indicator, series: indicator.lines([]).map(add) };
    });
    this.#chart.panes()[0]!.setStretchFactor(4);
    this.#drawIndicators();
  }

  #drawIndicators() {
    const closes = this.#bars.map((bar) => bar.close);
    for (const { indicator, series } of this.#indicators) {
      for (const [i, line] of indicator.lines(closes).entries())
        series[i]!.setData(this.#bars.flatMap(({ time }, at) => (line[at] === undefined ? [] : { time, value: line[at] })));
    }
  }

  mark(marks: Mark[]) {
    for (const line of this.#marks) this.#prices.removePriceLine(line);
    this.#marks = marks.map(({ title, price, tone }) =>
      this.#prices.createPriceLine({ title, price: +price, color: colour(tone), lineWidth: 1, lineStyle: LineStyle.Dashed }),
    );
  }

  /** Puts one arrow on each candle for the account's buys in it, and one for its sales. */
  showFills(fills: api.AccountFill[]) {
    const interval = BigInt(this.intervalSeconds * 1e6);
    const drawn = new Set(this.#bars.map((bar) => bar.time));
    const markers = new Map<string, SeriesMarker<UTCTimestamp>>();
    for (const fill of fills) {
      const time = localTime(fill.time - (fill.time % interval));
      if (!drawn.has(time)) continue;
      const marker: SeriesMarker<UTCTimestamp> =
        fill.side === "buy"
          ? { time, position: "belowBar", shape: "arrowUp", color: this.#up, text: "B" }
          : { time, position: "aboveBar", shape: "arrowDown", color: this.#down, text: "S" };
      markers.set(`${time} ${fill.side}`, marker);
    }
    this.#fills.setMarkers([...markers.values()].sort((a, b) => a.time - b.time));
  }

  /** The time and price under the pointer. */
  pointAt({ clientX, clientY }: { clientX: number; clientY: number }): Point | undefined {
    const { left, top } = this.#chart.chartElement().getBoundingClientRect();
    return this.drawings.pointAt(clientX - left, clientY - top);
  }

  /** Tells which candle is under the crosshair, by its place in the list that was drawn. */
  onHover(listener: (place: number | undefined) => void) {
    this.#chart.subscribeCrosshairMove(({ logical }) => listener(logical));
  }

  remove() {
    this.#chart.remove();
  }
}
