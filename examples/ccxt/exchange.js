// All that a ccxt bot needs to know about Halyard is in this file: its URLs, and to sign for testnet.

import ccxt from "ccxt";

const url = process.env.HALYARD_URL ?? "http://127.0.0.1:8080";

export const exchange = new ccxt.pro.hyperliquid({
  walletAddress: process.env.ADDRESS,
  privateKey: process.env.PRIVATE_KEY, // never one that you use on Hyperliquid: these signatures are good on its testnet too
  urls: { api: { public: url, private: url, ws: { public: `${url.replace("http", "ws")}/ws` } } },
  options: { sandboxMode: true }, // which signs for testnet: Halyard refuses what could move real money on Hyperliquid
  enableRateLimit: false, // ccxt's throttle is tuned to Hyperliquid's limits
});

await exchange.loadHttpProxyAgent(); // without it, ccxt refuses a plain ws:// URL
await exchange.loadMarkets();
