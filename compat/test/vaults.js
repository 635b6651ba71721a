// Vaults, builders and referrers in XTZ, through @nktkas/hyperliquid and ccxt.

import assert from "node:assert/strict";
import { it } from "node:test";
import * as hl from "@nktkas/hyperliquid";
import { devnet, trader, wallet } from "./devnet.js";
import { areProven, connect, eventually, has, refused } from "./support.js";

const [coin, asset] = ["XTZ", 37];
const USD = 1_000_000;

export default function vaults() {
  const [leaderKey, makerKey, builderKey, botKey] = [trader(), trader(), trader(), wallet("a leader's bot")];
  const transport = new hl.HttpTransport({ apiUrl: devnet.endpoints[1], isTestnet: true });
  const [leader, maker, builder, bot] = [leaderKey, makerKey, builderKey, botKey].map(
    (key) => new hl.ExchangeClient({ transport, wallet: key.account }),
  );
  const info = new hl.InfoClient({ transport });
  const order = (b, p, s, more) => ({
    orders: [{ a: asset, b, p, s, r: false, t: { limit: { tif: "Gtc" } } }],
    grouping: "na",
    ...more,
  });
  const worth = async (user) => (await info.clearinghouseState({ user })).marginSummary.accountValue;
  let vaultAddress;

  it("opens one by each client", async () => {
    await devnet.pinIndex(coin, "0.8");
    await eventually(async () => has(await info.activeAssetData({ user: leaderKey.address, coin }), { markPx: "0.8" }));
    await leader.approveAgent({ agentAddress: botKey.address, agentName: "bot" });
    const description = "It has a long description, with a word from abroad: 金庫. ".repeat(4) + "金".repeat(20);
    vaultAddress = (await leader.createVault({ name: "first", description, initialUsd: 1000 * USD })).response.data;
    const second = (await connect(leaderKey, 1).createVault("second", "by ccxt itself", 100)).response.data;
    has(await info.vaultDetails({ vaultAddress }), {
      name: "first",
      description,
      leader: leaderKey.address,
      leaderCommission: 0.1,
    });
    has(await info.userRole({ user: vaultAddress }), { role: "vault" });

    await leader.vaultDistribute({ vaultAddress: second, usd: 0 });
    assert.deepEqual(await info.leadingVaults({ user: leaderKey.address }), [{ address: vaultAddress, name: "first" }]);
    assert.equal(await worth(leaderKey.address), "99000.0");
  });

  it("takes a deposit, and locks it", async () => {
    await builder.vaultTransfer({ vaultAddress, isDeposit: true, usd: 3000 * USD });
    has(await info.userVaultEquities({ user: builderKey.address }), [{ vaultAddress, equity: "3000.0" }]);
    await refused(builder.vaultTransfer({ vaultAddress, isDeposit: false, usd: USD }), hl.ApiRequestError, /vault_locked/);
    await leader.vaultModify({ vaultAddress, allowDeposits: false });
    await refused(maker.vaultTransfer({ vaultAddress, isDeposit: true, usd: 5 * USD }), hl.ApiRequestError, /vault_closed/);
  });

  it("trades by the leader's API wallet, which cannot move money", async () => {
    await maker.order(order(false, "0.8", "2500"));
    await bot.order(order(true, "0.8", "2500"), { vaultAddress });
    await maker.order(order(true, "0.808", "2500"));
    await bot.order(order(false, "0.808", "2500"), { vaultAddress });
    await refused(bot.vaultTransfer({ vaultAddress, isDeposit: false, usd: USD }), hl.ApiRequestError, /not an API wallet/);
    await refused(leader.usdSend({ destination: vaultAddress, amount: "5" }), hl.ApiRequestError, /not_for_vault/);
    // ccxt's call to leave a vault has the same name, and takes its address in another place.
    await assert.rejects(connect(builderKey, 1).withdraw("USDC", 50, vaultAddress), /not_for_vault.*leave a vault/);
  });

  it("pays each holder its share, less the commission", async () => {
    const profit = Number(await worth(vaultAddress)) - 4000; // $20, less fees and any funding
    await leader.vaultDistribute({ vaultAddress, usd: 0 });
    const { delta } = (await info.userNonFundingLedgerUpdates({ user: builderKey.address, startTime: 1 })).at(-1);
    has(delta, { type: "vaultDistribution", vault: vaultAddress });
    assert.ok(
      profit > 18 && Math.abs(delta.usdc - (3000 + profit * 0.75 * 0.9)) < 1e-5,
      `${delta.usdc} of a profit of ${profit}`,
    );
    assert.equal(await info.vaultDetails({ vaultAddress }), null);
  });

  it("pays a builder only once it is approved, and a referrer a tenth", async () => {
    const named = order(true, "0.8", "2500", { builder: { b: builderKey.address, f: 20 } });
    await maker.order(order(false, "0.8", "5000"));
    await leader.order(named);
    await builder.registerReferrer({ code: "BUILT" });
    await leader.setReferrer({ code: "BUILT" });
    await leader.approveBuilderFee({ builder: builderKey.address, maxFeeRate: "0.05%" });
    assert.equal(await info.maxBuilderFee({ user: leaderKey.address, builder: builderKey.address }), 50);
    await bot.order(named);

    const fills = await info.userFills({ user: leaderKey.address });
    has(fills, [{ fee: "1.1", builderFee: "0.4" }, { fee: "0.7", builderFee: undefined }]); // prettier-ignore
    await areProven(fills, leaderKey.address);
    has(await info.referral({ user: builderKey.address }), { builderRewards: "0.4", unclaimedRewards: "0.47" });
    await builder.claimRewards();
    has((await info.userNonFundingLedgerUpdates({ user: builderKey.address, startTime: 1 })).at(-1).delta, { amount: "0.47" });
  });

  it("serves ccxt's own builder, referrer and vault calls", async () => {
    const userKey = trader();
    const user = connect(userKey, 2);
    Object.assign(user.options, { builder: builderKey.address, ref: "BUILT" }); // It approves the one and names the other unasked.
    const symbol = `${coin}/USDC:USDC`;
    await maker.order(order(false, "0.8", "5000"));
    await user.createOrder(symbol, "limit", "buy", 2500, 0.8);
    has(await info.userFills({ user: userKey.address }), [{ fee: "0.9", builderFee: "0.2" }]);
    has((await info.referral({ user: userKey.address })).referredBy, { referrer: builderKey.address });

    const vault = (await user.createVault("third", "traded by ccxt", 1000)).response.data;
    await user.createOrder(symbol, "limit", "buy", 2500, 0.8, { vaultAddress: vault });
    has(await user.fetchPositions([symbol], { user: vault }), [{ contracts: 2500, side: "long" }]);
    has(await info.userFills({ user: vault }), [{ fee: "0.7", builderFee: undefined }]);
    await assert.rejects(user.withdraw("USDC", 10 * USD, userKey.address, { vaultAddress: vault }), /vault_locked/); // for a day
  });
}
