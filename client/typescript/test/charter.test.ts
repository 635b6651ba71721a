import assert from "node:assert/strict";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { provedCharters, termsUnder } from "../src/charter.js";
import { type Block, INSURANCE_ADDRESS, parseGenesis, seatsOf } from "../src/index.js";
import { vectors } from "./support.js";

const { genesis: file, decrees, proof, ledger_root } = vectors("decrees");
const genesis = parseGenesis(JSON.stringify(file));
const blockAt = (height: number, time = genesis.time) => ({ height, time, header: { ledger: ledger_root } }) as Block;
const all = provedCharters(blockAt(5000), hexToBytes(proof));

test("the published charters decode to their decrees", () => {
  assert.equal(genesis.hash, decrees[0].file.genesis);
  assert.deepEqual(
    all.map(({ decree }) => decree),
    [undefined, undefined, ...decrees.map(({ hash }: { hash: string }) => hash)],
  );
  assert.deepEqual(all[3]!.changes.markets, [{ name: "BTC", makerFee: -50n, openInterestCap: 50_000_000_000_000n }]);
  assert.deepEqual(all[3]!.changes.rules, { insuranceShare: 0n, withdrawalFloor: 1_000_000_000_000n });
  assert.equal(all[3]!.changes.withdrawalFee, 1_000_000n);
  assert.deepEqual(all[3]!.changes.feeTiers, [{ volume: 5_000_000_000_000n, makerFee: -10n, takerFee: 300n }]);
  assert.deepEqual(all[4]!.changes.payouts![1], { to: INSURANCE_ADDRESS, amount: 12_500_000n });
  assert.deepEqual(all[4]!.changes.custodians, decrees[2].file.changes.custodians);
  assert.deepEqual(all[5]!.changes, { protocol: 3 });
});

test("a seat keeps its number, from the charter that adds it to the one that retires it", () => {
  const { key, node_key: nodeKey } = decrees[4].file.changes.change_seats.add[0];
  assert.deepEqual(seatsOf(genesis, { all }), [
    { ...genesis.validators[0], from: 1, until: 6256 },
    { name: "v1", region: "tokyo", power: 1n, key, nodeKey, from: 5256 },
  ]);
});

test("a proof with any byte changed is refused", () => {
  const genuine = hexToBytes(proof);
  for (let at = 0; at < genuine.length; at++) {
    const forged = genuine.map((byte, i) => (i === at ? byte ^ 1 : byte));
    assert.throws(() => provedCharters(blockAt(5000), forged), /bad_proof|malformed/, `byte ${at}`);
  }
});

test("the terms follow each charter from its height, and margins from their time", () => {
  const under = (charters: number, height: number, time?: number) =>
    termsUnder(genesis, { all: all.slice(0, charters + 1), asOf: blockAt(height, time) }).markets;
  assert.equal(under(1, 500), genesis.markets);
  assert.deepEqual(
    [under(2, 1254), under(2, 1255), under(4, 3254), under(4, 3255)].map((markets) => markets[1]!.status),
    ["pending", "open", "settling", "settled"],
  );
  const kite = under(4, 3255)[1]!;
  assert.deepEqual([kite.index, kite.parsePrice("1.875"), kite.settlementPrice], [1, 1875n, 1875n]);
  assert.deepEqual(kite.tiers, [{ above: 250_000_000_000n, initialMargin: 400_000n, maintenanceMargin: 200_000n }]);
  assert.deepEqual([under(3, 2254)[0]!.makerFee, under(3, 2255)[0]!.makerFee], [100n, -50n]);
  const from = all[3]!.changes.margins![0]!.from;
  assert.deepEqual([under(3, 2300, from - 1)[0]!.initialMargin, under(3, 2300, from)[0]!.initialMargin], [50_000n, 100_000n]);
});
