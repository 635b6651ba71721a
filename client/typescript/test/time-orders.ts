// Times this client for `halyard-lab ways`. Each line of input is a crossing order, and is answered with the time to its fill.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, Key, parseGenesis } from "../src/index.js";

const [genesisFile = "", endpoint = "", keyFile = ""] = process.argv.slice(2);
const key = Key.fromSeed(readFileSync(keyFile, "utf8").trim());
const client = new Client({ genesis: parseGenesis(readFileSync(genesisFile, "utf8")), endpoints: [endpoint], key });

for await (const line of createInterface({ input: process.stdin })) {
  const [side, market, price = "", size = ""] = line.split(" ");
  const began = performance.now();
  const result = await client.do({
    kind: "place",
    market: Number(market),
    side: side === "buy" ? "buy" : "sell",
    price: BigInt(price),
    size: BigInt(size),
    timeInForce: "ioc",
  });
  console.log(result.status === "filled" ? `${(performance.now() - began).toFixed(3)}ms` : result.status);
}
client.close();
