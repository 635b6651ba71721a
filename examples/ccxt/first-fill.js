// Buys a little BTC at the market.

import { exchange } from "./exchange.js";

const symbol = "BTC/USDC:USDC";
const { markPrice } = await exchange.fetchFundingRate(symbol);
const order = await exchange.createOrder(symbol, "market", "buy", 0.001, markPrice); // pays at most 5% over that

for (const fill of await exchange.fetchMyTrades(symbol)) {
  if (fill.order !== order.id) continue;
  console.log(`bought ${fill.amount} BTC at ${fill.price} for a fee of ${fill.fee.cost}, in block ${fill.info.height}`);
}
await exchange.close();
