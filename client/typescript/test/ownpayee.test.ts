import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { checkOwnPayee } from "../src/ownpayee.js";
import type { Queries } from "../src/query.js";
import { subaccount } from "../src/unit.js";

test("the withdrawal of an owner of many subaccounts is checked in few round trips", async () => {
  const address = (digit: string) => `0x${digit.repeat(40)}`;
  const [owner, key, wallet] = [address("1"), address("2"), address("3")];
  const transfers = Array.from({ length: 1000 }, (_, n) => ({ from: owner, to: subaccount(owner, n + 1) }));
  let trips = 0;
  let trip: Promise<void> | undefined;
  const query = {
    listTransfers: async () => ({ transfers }),
    getAccount: async ({ account }: { account: string }) => {
      trip ??= setImmediate().then(() => {
        trips++;
        trip = undefined;
      });
      await trip;
      return { owner, keys: account === subaccount(owner, 1000) ? [{ address: key }] : [] };
    },
  } as unknown as Queries;

  await checkOwnPayee(query, owner, wallet, {});
  assert.ok(trips <= 40, `${trips} round trips`);
  await assert.rejects(checkOwnPayee(query, owner, key, {}), /one of your trading keys/);
});
