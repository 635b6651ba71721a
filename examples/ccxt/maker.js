// A market maker on unmodified ccxt. It keeps a bid and an ask around the index, and leans them against its position.

import { setTimeout as sleep } from "node:timers/promises";
import { exchange } from "./exchange.js";

const SYMBOL = "ETH/USDC:USDC";
const SIZE = 0.1;
const MAX_POSITION = 5 * SIZE;
const HALF_SPREAD = 0.001;
const REFRESH_MS = 1000;
const DEAD_MAN_MS = 15_000;

let running = true;
process.once("SIGINT", () => (running = false));

/** Goes by the exchange's list and not by memory, so it also finds the orders whose answers were lost. */
async function cancelQuotes() {
  const ids = (await exchange.fetchOpenOrders(SYMBOL)).map((order) => order.id);
  if (ids.length > 0) await exchange.cancelOrders(ids, SYMBOL);
}

async function quote() {
  const [{ markPrice }, positions, open] = await Promise.all([
    exchange.fetchFundingRate(SYMBOL),
    exchange.fetchPositions([SYMBOL]),
    exchange.fetchOpenOrders(SYMBOL),
    exchange.cancelAllOrdersAfter(DEAD_MAN_MS), // if this process dies, its quotes do too
  ]);
  const held = positions.reduce((sum, p) => sum + (p.side === "long" ? p.contracts : -p.contracts), 0);
  const centre = markPrice * (1 - (HALF_SPREAD * held) / MAX_POSITION);

  const [edits, fresh] = [[], []];
  for (const [side, sign] of Object.entries({ buy: 1, sell: -1 })) {
    if (sign * held + SIZE > MAX_POSITION) continue;
    const price = centre * (1 - sign * HALF_SPREAD);
    const order = { symbol: SYMBOL, type: "limit", side, amount: SIZE, price, params: { postOnly: true } };
    const old = open.find((o) => o.side === side);
    if (old) edits.push({ ...order, id: old.id });
    else fresh.push(order);
  }
  const surplus = open.map((o) => o.id).filter((id) => !edits.some((edit) => edit.id === id));

  // An edit takes one block, in which the old order ends and the new one rests: the book is never without a quote.
  if (surplus.length > 0) await exchange.cancelOrders(surplus, SYMBOL);
  if (edits.length > 0) await exchange.editOrders(edits);
  if (fresh.length > 0) await exchange.createOrders(fresh);
}

async function printFills() {
  while (running) {
    try {
      for (const fill of await exchange.watchMyTrades(SYMBOL)) console.log(`${fill.side} ${fill.amount} at ${fill.price}`);
    } catch (error) {
      if (running) console.error(`${error}`); // the next call connects again
      await sleep(REFRESH_MS);
    }
  }
}

printFills();
console.log(`quoting ${SYMBOL}; Ctrl-C stops`);
while (running) {
  // A quote may have crossed or filled meanwhile, or its outcome may be unknown. The next round starts from the facts.
  await quote().catch((error) => console.error(`${error}`));
  await sleep(REFRESH_MS);
}
await cancelQuotes().catch(cancelQuotes); // ccxt throws if one has just filled
console.log("all quotes are cancelled");
process.exit();
