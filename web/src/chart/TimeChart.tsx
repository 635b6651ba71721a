import { BaselineSeries, type IChartApi, type ISeriesApi } from "lightweight-charts";
import { useEffect, useRef } from "react";
import { colour, createCanvas, localTime } from "./canvas";

interface Props {
  /** Oldest first. */
  points?: { micros: bigint | number; value: number }[];
  format: (value: number) => string;
  /** The least difference that `format` shows. */
  step: number;
}

/** One figure over time, green above zero and red below. */
export function TimeChart({ points, format, step }: Props) {
  const element = useRef<HTMLDivElement>(null);
  const drawn = useRef<{ chart: IChartApi; series: ISeriesApi<"Baseline"> }>(null);
  useEffect(() => {
    const chart = createCanvas(element.current!);
    chart.applyOptions({ handleScroll: false, handleScale: false, timeScale: { lockVisibleTimeRangeOnResize: true } });
    const [gain, loss] = [colour("buy"), colour("sell")];
    const series = chart.addSeries(BaselineSeries, {
      lineWidth: 2,
      topLineColor: gain,
      topFillColor1: `${gain}33`,
      topFillColor2: `${gain}08`,
      bottomLineColor: loss,
      bottomFillColor1: `${loss}08`,
      bottomFillColor2: `${loss}33`,
      priceLineVisible: false,
      priceFormat: { type: "custom", minMove: step, formatter: (value: number) => format(value) },
    });
    drawn.current = { chart, series };
    return () => chart.remove();
  }, []);
  useEffect(() => {
    // The library takes one point a second at most.
    const bySecond = new Map(points?.map(({ micros, value }) => [localTime(micros), value]));
    const { chart, series } = drawn.current!;
    series.setData([...bySecond].map(([time, value]) => ({ time, value })));
    series.applyOptions({ pointMarkersVisible: bySecond.size === 1 });
    chart.timeScale().fitContent();
  }, [points]);
  return <div className="canvas" ref={element} />;
}
