// Runs the examples of Hyperliquid's Python SDK for vaults, builders and referrers against a devnet, and checks what each did.
// It works on a copy of the SDK, in which it changes only the testnet's URL and the two vaults' addresses. See ../README.md.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { after, before, describe, it } from "node:test";
import { promisify } from "node:util";
import "../test/node20.js";
import * as hl from "@nktkas/hyperliquid";
import { devnet, trader } from "../test/devnet.js";
import { eventually, has } from "../test/support.js";

const { HYPERLIQUID_SDK: sdk, PYTHON: python = "python3" } = process.env;
const BUILDER = "0x8c967e73e7b15087c42a10d344cff4c96d877f1d"; // as the example names it
const USD = 1_000_000;

describe("the Python SDK's examples", { concurrency: 1 }, () => {
  const [userKey, otherKey] = [trader(), trader()];
  const transport = new hl.HttpTransport({ apiUrl: devnet.endpoints[1], isTestnet: true });
  const [user, other] = [userKey, otherKey].map((key) => new hl.ExchangeClient({ transport, wallet: key.account }));
  const info = new hl.InfoClient({ transport });
  const copy = fs.mkdtempSync(path.join(os.tmpdir(), "hyperliquid-sdk-"));

  function replace(file, pattern, text) {
    const source = fs.readFileSync(path.join(copy, file), "utf8");
    assert.match(source, pattern);
    fs.writeFileSync(path.join(copy, file), source.replace(pattern, text));
  }

  // run returns how many of the example's requests succeeded.
  async function run(example) {
    const env = { ...process.env, PYTHONPATH: copy };
    const { stdout } = await promisify(execFile)(python, [path.join(copy, "examples", `${example}.py`)], { env });
    console.log(stdout);
    assert.doesNotMatch(stdout, /'err'|'error'/);
    return stdout.match(/'status': 'ok'/g)?.length ?? 0;
  }

  async function openVault(client, example) {
    const opening = { name: "example", description: "for the examples", initialUsd: 1000 * USD };
    const vault = (await client.createVault(opening)).response.data;
    replace(`examples/${example}.py`, /0x[0-9a-f]{40}/, vault);
    return vault;
  }

  before(async () => {
    assert.ok(sdk, "set HYPERLIQUID_SDK to a checkout of hyperliquid-python-sdk");
    for (const folder of ["hyperliquid", "examples"])
      fs.cpSync(path.join(sdk, folder), path.join(copy, folder), { recursive: true });
    replace("hyperliquid/utils/constants.py", /(?<=TESTNET_API_URL = ).*/, JSON.stringify(devnet.endpoints[0]));
    const config = { secret_key: userKey.privateKey, account_address: "" };
    fs.writeFileSync(path.join(copy, "examples/config.json"), JSON.stringify(config));
    await devnet.pinIndex("ETH", "1200"); // basic_vault bids 1100
    await eventually(async () => has(await info.activeAssetData({ user: userKey.address, coin: "ETH" }), { markPx: "1200.0" }));
  });

  after(async () => {
    fs.rmSync(copy, { recursive: true });
    await devnet.stop();
  });

  it("basic_vault places and cancels the vault's order", async () => {
    const vault = await openVault(user, "basic_vault");
    assert.equal(await run("basic_vault"), 2);
    has((await info.historicalOrders({ user: vault }))[0], { status: "canceled", order: { coin: "ETH", origSz: "0.2" } });
  });

  it("basic_vault_transfer deposits $5 in another's vault", async () => {
    const vaultAddress = await openVault(other, "basic_vault_transfer");
    assert.equal(await run("basic_vault_transfer"), 1);
    const equities = await info.userVaultEquities({ user: userKey.address });
    assert.equal(equities.find((held) => held.vaultAddress === vaultAddress).equity, "5.0");
  });

  it("basic_set_referrer names the holder of its code", async () => {
    await other.registerReferrer({ code: "ASDFASDF" });
    assert.equal(await run("basic_set_referrer"), 1);
    has((await info.referral({ user: userKey.address })).referredBy, { referrer: otherKey.address, code: "ASDFASDF" });
  });

  it("basic_builder_fee pays the builder, and the referrer", async () => {
    const asset = (await info.meta()).universe.findIndex(({ name }) => name === "ETH");
    const quote = (b, p) => ({ a: asset, b, p, s: "1", r: false, t: { limit: { tif: "Gtc" } } });
    await other.usdSend({ destination: BUILDER, amount: "100" });
    await other.order({ orders: [quote(true, "1199"), quote(false, "1200")], grouping: "na" });
    assert.equal(await run("basic_builder_fee"), 2);
    // 0.05 ETH is $60. The builder gets 0.001% of that, and the referrer a tenth of the venue's 0.035%.
    has(await info.userFills({ user: userKey.address }), [{ sz: "0.05", fee: "0.0216", builderFee: "0.0006" }]);
    has(await info.referral({ user: BUILDER }), { builderRewards: "0.0006" });
    has(await info.referral({ user: otherKey.address }), { unclaimedRewards: "0.0021" });
  });
});
