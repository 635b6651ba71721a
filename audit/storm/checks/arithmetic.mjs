// The arithmetic of docs/trading/margin.md, in millionths.
import { micros } from "../wire.mjs";

const MILLION = 1_000_000n;
export const floor = (a, b) => (a >= 0n ? a / b : -((-a + b - 1n) / b));
const ceil = (a, b) => -floor(-a, b);
export const share = (amount, rate) => ceil(amount * rate, MILLION);
export const largest = (a, b) => (a > b ? a : b);
export const smallest = (a, b) => (a < b ? a : b);
export const lotValue = (spec, price) => (price * micros(spec.tick) * micros(spec.lot)) / MILLION;
