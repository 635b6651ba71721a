// Subaccounts in ATOM, through @nktkas/hyperliquid and ccxt.

import assert from "node:assert/strict";
import { it } from "node:test";
import * as hl from "@nktkas/hyperliquid";
import { devnet, trader, wallet } from "./devnet.js";
import { connect, has, refused } from "./support.js";

const asset = 21;
const USD = 1_000_000;

export default function subaccounts() {
  const [ownerKey, strangerKey] = [trader(), trader()];
  const [ownersBotKey, subsBotKey] = [wallet("an owner's bot"), wallet("a subaccount's bot")];
  const transport = new hl.HttpTransport({ apiUrl: devnet.endpoints[3], isTestnet: true });
  const [owner, stranger, ownersBot, subsBot] = [ownerKey, strangerKey, ownersBotKey, subsBotKey].map(
    (key) => new hl.ExchangeClient({ transport, wallet: key.account }),
  );
  const info = new hl.InfoClient({ transport });
  const user = ownerKey.address;
  const bid = { orders: [{ a: asset, b: true, p: "5.7", s: "10", r: false, t: { limit: { tif: "Alo" } } }], grouping: "na" };
  const worth = async (user) => (await info.clearinghouseState({ user })).marginSummary.accountValue;
  let first, second;

  it("creates two, and renames one", async () => {
    assert.equal(await info.subAccounts({ user }), null);
    first = (await owner.createSubAccount({ name: "grid" })).response.data;
    second = (await owner.createSubAccount({ name: "spare" })).response.data;
    await refused(owner.createSubAccount({ name: "grid" }), hl.ApiRequestError, /Another subaccount has that name/);
    await owner.subAccountModify({ subAccountUser: second, name: "basis" });
    has(await info.subAccounts({ user }), [
      { name: "grid", subAccountUser: first, master: user, number: 0 },
      { name: "basis", subAccountUser: second, number: 1 },
    ]);
  });

  it("moves money both ways", async () => {
    await owner.subAccountTransfer({ subAccountUser: first, isDeposit: true, usd: 1000 * USD });
    await owner.subAccountTransfer({ subAccountUser: first, isDeposit: false, usd: 100 * USD });
    await connect(ownerKey, 3).transfer("USDC", 50, "main", first);
    assert.deepEqual([await worth(user), await worth(first)], ["99050.0", "950.0"]);
    has(await info.userRole({ user: first }), { role: "subAccount", data: { master: user } });
    const updates = await info.userNonFundingLedgerUpdates({ user: first, startTime: 1 });
    has(updates[1].delta, { type: "subAccountTransfer", usdc: "100.0", user: first, destination: user });
  });

  it("trades by the owner's key, and by an API wallet of the subaccount's own", async () => {
    await owner.order(bid, { vaultAddress: first });
    await owner.approveAgent({ agentAddress: subsBotKey.address, agentName: "sub:0" });
    await subsBot.order(bid, { vaultAddress: first });
    assert.deepEqual([(await info.openOrders({ user: first })).length, await info.openOrders({ user })], [2, []]);

    await owner.approveAgent({ agentAddress: `0x${"0".repeat(40)}`, agentName: "sub:0" });
    assert.equal((await info.openOrders({ user: first })).length, 1);
    await refused(subsBot.order(bid, { vaultAddress: first }), hl.ApiRequestError, /./);
  });

  it("lets no other key move its money", async () => {
    await owner.approveAgent({ agentAddress: ownersBotKey.address, agentName: "bot" });
    for (const client of [stranger, ownersBot]) {
      const taking = client.subAccountTransfer({ subAccountUser: first, isDeposit: false, usd: 100 * USD });
      await refused(taking, hl.ApiRequestError, /is not a subaccount of the signer/);
    }
    await refused(stranger.order(bid, { vaultAddress: first }), hl.ApiRequestError, /approve one under the name "sub:N"/);
    await refused(ownersBot.createSubAccount({ name: "mine" }), hl.ApiRequestError, /Only the owner's own key/);
    assert.equal(await worth(first), "950.0");
  });

  it("trades by the owner's API wallet, until that is removed", async () => {
    await ownersBot.order(bid, { vaultAddress: first });
    assert.equal((await info.openOrders({ user: first })).length, 2);
    await owner.approveAgent({ agentAddress: `0x${"0".repeat(40)}`, agentName: "bot" });
    assert.equal((await info.openOrders({ user: first })).length, 1);
  });

  it("gives money back to an owner who had put all of it there", async () => {
    await owner.subAccountTransfer({ subAccountUser: second, isDeposit: true, usd: 99_050 * USD });
    has(await info.subAccounts({ user }), [{ name: "Subaccount 0" }, { name: "Subaccount 1" }]);
    await owner.subAccountTransfer({ subAccountUser: second, isDeposit: false, usd: 99_050 * USD });
    assert.equal(await worth(user), "99050.0");
  });
}
