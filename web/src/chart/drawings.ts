// Lines that a trader draws. Their ends are times and prices, so they keep their meaning in every interval.

import type { IPrimitivePaneView, ISeriesPrimitive, SeriesAttachedParameter } from "lightweight-charts";
import { colour } from "./canvas";

export interface Point {
  /** In seconds, as the chart has it. */
  time: number;
  price: number;
}

/** A horizontal line through one point, or a trend line between two. */
export type Drawing = Point[];

export class Drawings implements ISeriesPrimitive {
  #host?: SeriesAttachedParameter;
  #drawings: Drawing[] = [];
  /** Of the candles. The chart places them side by side, whatever gaps there are between them. */
  #times: number[] = [];
  readonly #colour = colour("text");

  constructor(private readonly intervalSeconds: number) {}

  attached(host: SeriesAttachedParameter) {
    this.#host = host;
  }

  setCandles(times: number[]) {
    this.#times = times;
  }

  show(drawings: Drawing[]) {
    this.#drawings = drawings;
    this.#host?.requestUpdate();
  }

  /** What is under a pixel. Beyond the candles, time goes on at one interval for each place. */
  pointAt(x: number, y: number): Point | undefined {
    const place = this.#host!.chart.timeScale().coordinateToLogical(x);
    const price = this.#host!.series.coordinateToPrice(y);
    if (place === null || price === null || this.#times.length === 0) return undefined;
    const nearest = Math.min(Math.max(Math.round(place), 0), this.#times.length - 1);
    return { time: this.#times[nearest]! + (Math.round(place) - nearest) * this.intervalSeconds, price };
  }

  #pixelOf({ time, price }: Point): [number, number] {
    const nearest = Math.max(
      this.#times.findLastIndex((start) => start <= time),
      0,
    );
    const inside = time >= this.#times[0]! && nearest < this.#times.length - 1;
    const place = inside ? nearest : nearest + Math.floor((time - this.#times[nearest]!) / this.intervalSeconds);
    const { chart, series } = this.#host!;
    return [chart.timeScale().logicalToCoordinate(place as never) ?? NaN, series.priceToCoordinate(price) ?? NaN];
  }

  #paint(context: CanvasRenderingContext2D, width: number) {
    context.strokeStyle = this.#colour;
    context.beginPath();
    for (const points of this.#drawings) {
      const [start, end] = points.map((point) => this.#pixelOf(point));
      if (end) {
        context.moveTo(...start!);
        context.lineTo(...end);
      } else {
        context.moveTo(0, start![1]);
        context.lineTo(width, start![1]);
      }
    }
    context.stroke();
  }

  readonly #views: IPrimitivePaneView[] = [
    {
      renderer: () => ({
        draw: (target) => target.useMediaCoordinateSpace(({ context, mediaSize }) => this.#paint(context, mediaSize.width)),
      }),
    },
  ];

  paneViews = () => this.#views;
}
