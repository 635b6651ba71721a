// Real replies are held against the types that @nktkas/hyperliquid publishes, by the TypeScript compiler.
// Strictly typed clients, such as NautilusTrader, fail on a reply that lacks a field. This suite trades DOT.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import * as hl from "@nktkas/hyperliquid";
import { devnet, repository, trader } from "./devnet.js";
import { eventually, has, post } from "./support.js";

const [coin, asset] = ["DOT", 10];

/** Asserts that a reply has all that a type requires. Halyard's own fields, such as a fill's height, may be added. */
async function assertIsA(type, reply) {
  const folder = await mkdtemp(join(repository, "compat/node_modules/.types-")); // from where the package is found
  const file = join(folder, "reply.mts");
  await writeFile(
    file,
    `import type { ${type} } from "@nktkas/hyperliquid/api/info";
     declare function check<const T extends ${type}>(reply: T): void;
     check(${JSON.stringify(reply)});`,
  );
  const compiler = join(repository, "client/typescript/node_modules/.bin/tsc");
  const options = ["--noEmit", "--strict", "--skipLibCheck", "--module", "nodenext"];
  await promisify(execFile)(compiler, [...options, file], { cwd: folder })
    .catch((error) => assert.fail(error.stdout))
    .finally(() => rm(folder, { recursive: true }));
}

export default function types() {
  const transport = new hl.HttpTransport({ apiUrl: devnet.endpoints[2] });
  const [makerKey, takerKey] = [trader(), trader()];
  const [maker, taker] = [makerKey, takerKey].map((key) => new hl.ExchangeClient({ transport, wallet: key.account }));
  const place = (client, buys, price) =>
    client.order({
      orders: [{ a: asset, b: buys, p: price, s: "1000", r: false, t: { limit: { tif: "Gtc" } } }],
      grouping: "na",
    });
  const ask = (type) => post(2, "/info", { type, user: takerKey.address, coin });

  it("describes a position", async () => {
    await devnet.pinIndex(coin, "5.5");
    await eventually(async () => has(await ask("activeAssetData"), { markPx: "5.5" }));
    await taker.updateLeverage({ asset, isCross: false, leverage: 10 });
    await place(maker, false, "5.5");
    await place(taker, true, "5.5");
    const state = await ask("clearinghouseState");
    has(state, { assetPositions: [{ position: { coin, szi: "1000.0" } }] });
    await assertIsA("ClearinghouseStateResponse", state);

    delete state.assetPositions[0].position.cumFunding.allTime; // to show that the check can fail
    await assert.rejects(assertIsA("ClearinghouseStateResponse", state), /allTime/);
  });

  it("describes a liquidation", async () => {
    await place(maker, true, "5.1");
    await devnet.pinIndex(coin, "5.15");
    await eventually(async () => has((await ask("userFills"))[0], { px: "5.1", liquidation: { markPx: "5.15" } }));
    await assertIsA("UserFillsResponse", await ask("userFills"));
  });

  it("explains a refused query in the field that the Python SDK reads", async () => {
    assert.match((await ask("vaultDetails")).msg, /does not serve/);
  });
}
