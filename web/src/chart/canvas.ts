// What every chart shares. Figures become floats in this folder, where they are only pixels.

import { createChart, CrosshairMode, type UTCTimestamp } from "lightweight-charts";

export const colour = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** The library shows every time as UTC, so each is moved to read as local time. */
export const localTime = (micros: bigint | number) =>
  (Math.floor(Number(micros) / 1e6) - new Date().getTimezoneOffset() * 60) as UTCTimestamp;

export function createCanvas(element: HTMLElement) {
  const [rule, faint] = [{ borderColor: colour("rule") }, { color: colour("raised") }];
  return createChart(element, {
    autoSize: true,
    layout: {
      background: { color: colour("panel") },
      textColor: colour("muted"),
      fontSize: 11,
      panes: { separatorColor: colour("rule") },
      // Its logo needs an inline style, which the content security policy forbids. The footer gives the credit.
      attributionLogo: false,
    },
    grid: { vertLines: faint, horzLines: faint },
    crosshair: { mode: CrosshairMode.Normal },
    localization: { locale: "en-US" },
    handleScroll: { vertTouchDrag: false }, // on a phone, that scrolls the page
    rightPriceScale: rule,
    timeScale: { ...rule, timeVisible: true },
  });
}
