// Candles and volume on a canvas. Prices become floats here, where they are only pixels.

import type { api, Market } from "@halyard-exchange/client";
import {
  CandlestickSeries,
  createChart,
  CrosshairMode,
  HistogramSeries,
  type IPriceLine,
  LineStyle,
  type UTCTimestamp,
} from "lightweight-charts";
import { priceOf } from "../parts/format";

const colour = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** The library shows every time as UTC, so each is moved to read as local time. */
const localTime = (micros: bigint) => (Number(micros) / 1e6 - new Date().getTimezoneOffset() * 60) as UTCTimestamp;

export class Plot {
  readonly #chart;
  readonly #prices;
  readonly #volumes;
  readonly #up = colour("buy");
  readonly #down = colour("sell");
  #marks: IPriceLine[] = [];

  constructor(element: HTMLElement) {
    const [rule, faint] = [{ borderColor: colour("rule") }, { color: colour("raised") }];
    this.#chart = createChart(element, {
      autoSize: true,
      // Its logo needs an inline style, which the content security policy forbids. The footer gives the credit.
      layout: { background: { color: colour("panel") }, textColor: colour("muted"), fontSize: 11, attributionLogo: false },
      grid: { vertLines: faint, horzLines: faint },
      crosshair: { mode: CrosshairMode.Normal },
      localization: { locale: "en-US" },
      handleScroll: { vertTouchDrag: false }, // on a phone, that scrolls the page
      rightPriceScale: { ...rule, scaleMargins: { top: 0.08, bottom: 0.2 } },
      timeScale: { ...rule, timeVisible: true, barSpacing: 14, rightOffset: 5 },
    });
    this.#volumes = this.#chart.addSeries(HistogramSeries, {
      priceScaleId: "",
      lastValueVisible: false,
      priceLineVisible: false,
    });
    this.#volumes.priceScale().applyOptions({ scaleMargins: { top: 0.85, bottom: 0 } });
    const [upColor, downColor] = [this.#up, this.#down];
    this.#prices = this.#chart.addSeries(CandlestickSeries, {
      upColor,
      downColor,
      wickUpColor: upColor,
      wickDownColor: downColor,
      borderVisible: false,
    });
  }

  /** Forgets any zoom or scroll, which was of other candles. */
  reset(market: Market) {
    const formatter = (price: number) => priceOf(market, String(price));
    this.#prices.applyOptions({ priceFormat: { type: "custom", minMove: Number(market.formatPrice(1n)), formatter } });
    this.#prices.priceScale().setAutoScale(true);
    this.#chart.timeScale().resetTimeScale();
  }

  draw(candles: api.Candle[]) {
    const bars = candles.map((c) => ({
      time: localTime(c.start),
      open: +c.open,
      high: +c.high,
      low: +c.low,
      close: +c.close,
      value: +c.value,
    }));
    this.#prices.setData(bars.map(({ value, ...bar }) => bar));
    this.#volumes.setData(
      bars.map(({ time, value, open, close }) => ({ time, value, color: `${close < open ? this.#down : this.#up}44` })),
    );
  }

  /** Draws a named line at each price that is given. */
  mark(prices: Record<string, string | undefined>) {
    for (const line of this.#marks) this.#prices.removePriceLine(line);
    this.#marks = Object.entries(prices).flatMap(([title, price]) =>
      price
        ? this.#prices.createPriceLine({
            title,
            price: +price,
            color: colour("accent"),
            lineWidth: 1,
            lineStyle: LineStyle.Dashed,
          })
        : [],
    );
  }

  remove() {
    this.#chart.remove();
  }
}
