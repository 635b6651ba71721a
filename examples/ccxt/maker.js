// A market maker on unmodified ccxt. It keeps two bids and two asks around the index, and leans them against its position.

import { setTimeout as sleep } from "node:timers/promises";
import { exchange } from "./exchange.js";

const SYMBOL = "ETH/USDC:USDC";
const SIZE = 0.1;
const QUOTES = 2; // on each side
const MAX_POSITION = 5 * SIZE;
const HALF_SPREAD = 0.00015; // just inside the devnet's own makers, or it would never trade
const REFRESH_MS = 500;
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

  // Only the older quote of a side moves in a round. The other keeps its place in the queue,
  // and stays on the book even if the new one is dropped.
  const [edits, fresh, surplus] = [[], [], []];
  for (const [side, sign] of Object.entries({ buy: 1, sell: -1 })) {
    const wanted = sign * held + QUOTES * SIZE <= MAX_POSITION ? QUOTES : 0;
    const own = open.filter((o) => o.side === side).sort((a, b) => b.timestamp - a.timestamp);
    surplus.push(...own.slice(wanted).map((o) => o.id));
    if (wanted === 0) continue;
    const price = centre * (1 - sign * HALF_SPREAD);
    const order = { symbol: SYMBOL, type: "limit", side, amount: SIZE, price, params: { postOnly: true } };
    const old = own[QUOTES - 1];
    if (old) edits.push({ ...order, id: old.id });
    else fresh.push(order);
  }

  if (surplus.length > 0) await exchange.cancelOrders(surplus, SYMBOL);
  if (edits.length > 0) await exchange.editOrders(edits);
  if (fresh.length > 0) await exchange.createOrders(fresh);
}

/** A quote this close to the index often crosses, or fills before it is moved. Those are not worth a line. */
function report(error) {
  const routine = /would have immediately matched|already canceled, or filled/.test(error.message);
  if (!routine) console.error(`${error}`);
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
  // Whatever goes wrong in a round, the next one starts again from the exchange's list of open orders.
  await quote().catch(report);
  await sleep(REFRESH_MS);
}
await cancelQuotes().catch(cancelQuotes); // ccxt throws if one has just filled
console.log("all quotes are cancelled");
process.exit();
