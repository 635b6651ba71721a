// Sends market orders until it is interrupted, and then checks that the chain has every fill that it was told of.
// It is given the client to use, which is the old release's.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [library, genesisFile, endpoints, keyFile] = process.argv.slice(2);
/** @type {typeof import("../../client/typescript/src/index.js")} */
const { Client, Key, marketOrder, parseGenesis, parseMicros } = await import(library);

const key = Key.fromSeed(readFileSync(keyFile, "utf8").trim());
const client = new Client({ genesis: parseGenesis(readFileSync(genesisFile, "utf8")), endpoints: endpoints.split(","), key });
const btc = client.market("BTC");
const terms = { market: btc.index, size: btc.parseSize("0.001"), reference: btc.parsePrice("65000"), slippage: parseMicros("0.01") };

let interrupted = false;
process.once("SIGINT", () => (interrupted = true));

/** @type {Map<number, number>} the height at which each order filled, by its ID */
const confirmed = new Map();

/** @param {"buy" | "sell"} side */
async function trade(side) {
  while (!interrupted) {
    try {
      const [ticket] = await client.send(marketOrder({ ...terms, side }));
      const result = await ticket.final;
      if (result.status === "filled") confirmed.set(ticket.id, result.height);
      console.log(result.status, "in", result.height);
    } catch (error) {
      console.log(String(error));
    }
    await sleep(100 * Math.random());
  }
}

await Promise.all(Array.from({ length: 32 }, (_, i) => trade(i % 2 ? "buy" : "sell")));

const last = [...confirmed.values()].reduce((a, b) => Math.max(a, b));
for (const fill of await client.pastFills({ from: 1, to: last, accounts: [key.address] })) {
  if (confirmed.get(fill.taker.order) === fill.height) confirmed.delete(fill.taker.order);
}
assert.deepEqual(confirmed, new Map(), "these orders were confirmed as filled, and the chain has no such fill");
client.close();
