// Times unmodified ccxt's orders, from when each is due until createOrder returns its committed answer.
// `halyard-lab crowd run --probe` starts it beside the load:  node probe.js URL UNTIL_UNIX_MS LIMIT_MS

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import ccxt from "ccxt";

const MEAN_GAP_MS = 50;
const SYMBOL = "BTC/USDC:USDC";
const [url, until, limit] = process.argv.slice(2);

const privateKey = `0x${createHash("sha256").update("halyard-lab/run/crowd/-1").digest("hex")}`; // funded by `crowd init`
const exchange = new ccxt.hyperliquid({
  walletAddress: new ccxt.hyperliquid().ethGetAddressFromPrivateKey(privateKey),
  privateKey,
  urls: { api: { public: url, private: url } },
  options: { sandboxMode: true },
  enableRateLimit: false, // or ccxt would queue the orders itself
});
await exchange.loadMarkets();
const { markPrice } = await exchange.fetchFundingRate(SYMBOL);

/** Every other order rests and is then cancelled; the rest trade with the crowd's quotes. */
async function probe(number, due) {
  const takes = number % 2 === 1;
  const side = number % 4 === 1 ? "sell" : "buy";
  const order = takes
    ? await exchange.createOrder(SYMBOL, "market", side, 0.0002, markPrice)
    : await exchange.createOrder(SYMBOL, "limit", side, 0.0002, markPrice * 0.98, { postOnly: true });
  const took = performance.now() - due;
  if (takes) assert.equal(order.filled, 0.0002);
  else assert.equal((await exchange.cancelOrder(order.id, SYMBOL)).status, "success");
  return took;
}

const [probes, errors] = [[], []];
for (let due = performance.now(); Date.now() < until; due -= MEAN_GAP_MS * Math.log(1 - Math.random())) {
  await sleep(due - performance.now());
  probes.push(probe(probes.length, due).catch((error) => (errors.push(error), Infinity)));
}
const times = (await Promise.all(probes)).sort((a, b) => a - b);
const at = (share) => Math.round(times[Math.ceil(times.length * share) - 1]);
const met = at(0.99) <= limit && errors.length === 0;
console.log(
  `ccxt:      ${times.length} orders, p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, max ${at(1)} ms: ${met ? "within" : "MISSES"} ${limit} ms at p99`,
);
if (errors.length > 0) console.log(`FAULT:     ${errors.length} of them failed, the first with ${errors[0]}`);
process.exit(met ? 0 : 1);
