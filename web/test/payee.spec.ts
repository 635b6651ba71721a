import { type api, subaccount } from "@halyard-exchange/client";
import { expect, test } from "@playwright/test";
import { readBridgePayee } from "../src/wallet/payee";

test("a bridge is not asked to pay the trader's own subaccount", () => {
  const owner = `0x${"12".repeat(20)}`;
  const stranger = `0x${"34".repeat(20)}`;
  for (const payer of [{ account: owner }, { account: subaccount(owner, 1), owner }]) {
    const read = (to: string) => readBridgePayee(to, { ...payer, keys: [] } as unknown as api.GetAccountResponse, true, []);
    for (const n of [1, 2, 65535]) expect(() => read(subaccount(owner, n))).toThrow("one of your subaccounts");
    for (const wallet of [owner, stranger]) expect(read(wallet)).toBe(wallet);
  }
});
