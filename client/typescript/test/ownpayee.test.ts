import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { OwnPayees } from "../src/ownpayee.js";
import { sendChecked } from "../src/payments.js";
import type { Queries } from "../src/query.js";
import type { Sender } from "../src/sender.js";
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

  const payees = new OwnPayees(query, owner);
  await payees.check(wallet);
  assert.ok(trips <= 40, `${trips} round trips`);
  await assert.rejects(payees.check(key), /one of your trading keys/);
});

test("withdrawals that are checked together share queries, and miss no new key", async () => {
  const [owner, key] = [`0x${"1".repeat(40)}`, `0x${"2".repeat(40)}`];
  let queries = 0;
  let later: Promise<void>[] = [];
  const query = {
    listTransfers: async () => ({ transfers: [] }),
    getAccount: async () => {
      if (++queries > 1) return { owner, keys: [{ address: key }] };
      // The key is granted while this answer is on its way.
      later = Array.from({ length: 40 }, () => assert.rejects(payees.check(key), /one of your trading keys/));
      return { owner, keys: [] };
    },
  } as unknown as Queries;
  const payees = new OwnPayees(query, owner);
  await payees.check(key);
  await Promise.all(later);
  assert.equal(queries, 2);
});

test("no withdrawal goes to a key that its own call grants or revokes", async () => {
  const key = `0x${"a".repeat(40)}`;
  const sender = { checkForm() {}, send: () => assert.fail("something is sent") } as unknown as Sender;
  const payees = { check: async () => {} } as unknown as OwnPayees;
  const withdrawal = { kind: "withdraw", amount: 1n, destination: key } as const;
  const grant = { kind: "grant_key", key: `0x${"A".repeat(40)}`, until: 1 } as const;
  await assert.rejects(sendChecked(sender, payees, [grant, withdrawal]), /one of your trading keys/);
  await assert.rejects(sendChecked(sender, payees, [withdrawal, { kind: "revoke_key", key }]), /one of your trading keys/);
});

test("a subaccount's key is known without a whole history", async () => {
  const address = (digit: string) => `0x${digit.repeat(40)}`;
  const [owner, key, wallet] = [address("1"), address("2"), address("3")];
  const coverages = [undefined, { gaps: [{ cause: "missed" }], next: [] }, { gaps: [], next: [1] }];
  for (const coverage of coverages) {
    let isOld = false;
    const query = {
      listTransfers: async () => (coverage ? { transfers: [], coverage } : Promise.reject(new Error("there is no history"))),
      getAccount: async ({ account, withKeyedSubaccounts }: { account: string; withKeyedSubaccounts?: boolean }) => ({
        owner,
        keys: account === subaccount(owner, 700) ? [{ address: key }] : [],
        keyedSubaccounts: withKeyedSubaccounts && !isOld ? { addresses: [subaccount(owner, 700)] } : undefined,
      }),
    } as unknown as Queries;
    const payees = new OwnPayees(query, owner);
    await assert.rejects(payees.check(key), /one of your trading keys/);
    await payees.check(wallet);
    isOld = true;
    await payees.check(wallet);
  }
});
