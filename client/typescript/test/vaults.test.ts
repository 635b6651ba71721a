import assert from "node:assert/strict";
import { test } from "node:test";
import { type Action, Client, Key, parseMicros, vaultAddress } from "../src/index.js";
import { startDevnet } from "./devnet.js";

test("validators take each action on vaults and rewards as it was meant", async (t) => {
  const keys = [Key.generate(), Key.generate()];
  const net = await startDevnet(keys.map(({ address }) => address));
  const [leader, saver] = keys.map((key) => new Client({ ...net, key })) as [Client, Client];
  t.after(() => (leader.close(), saver.close(), net.stop()));
  const reasonFor = async (client: Client, action: Action) => (await client.do(action)).reason;
  const done = async (client: Client, action: Action) => assert.equal(await reasonFor(client, action), "");

  const terms = { lock: 0, commission: 200_000, costLimit: 30_000 };
  const opened = await leader.do({ kind: "open_vault", name: "fund", description: "é", amount: parseMicros("1000"), terms });
  const vault = vaultAddress(leader.account!, opened.id);
  await done(saver, { kind: "vault_deposit", vault, amount: parseMicros("300") });
  await done(saver, { kind: "vault_withdraw", vault, amount: parseMicros("100"), closingCost: 0 });
  await done(leader, { kind: "configure_vault", vault, takesDeposits: false, alwaysCloses: true });
  const seen = (await leader.query.getVault({ vault })).vault!;
  assert.deepEqual(
    [seen.description, seen.equity, seen.commission, seen.costLimit, seen.lossLimit, seen.takesDeposits, seen.alwaysCloses],
    ["é", "1200", "0.2", "0.03", "0.25", false, true],
  );
  await done(leader, { kind: "vault_distribute", vault, amount: 0n });
  assert.equal((await saver.query.getAccount({ account: saver.account })).equity, "100000");

  await done(leader, { kind: "register_referrer", code: "LEAD" });
  await done(saver, { kind: "set_referrer", code: "lead" });
  await done(saver, { kind: "approve_builder", builder: leader.account!, rate: 250, key: saver.account });
  const { referrer, builders } = await saver.query.getRewards({ account: saver.account });
  assert.deepEqual([referrer, builders[0]?.rate, builders[0]?.key], [leader.account, "0.00025", saver.account]);
  assert.equal(await reasonFor(leader, { kind: "claim_rewards" }), "insufficient_funds");

  // A validator's refusal proves nothing, so one that is left to refuse these leaves their outcome unknown for 30 s.
  const opening = { kind: "open_vault", name: "fund", amount: parseMicros("100") } as const;
  const hopeless: [Action, string][] = [
    [{ ...opening, amount: parseMicros("99.999999") }, "bad_amount"],
    [{ ...opening, name: "名名" }, "bad_request"],
    [{ ...opening, name: "two\nlines" }, "bad_request"],
    [{ ...opening, description: "\u202e" }, "bad_request"],
    [{ ...opening, terms: { lock: -1 } }, "bad_request"],
    [{ ...opening, terms: { commission: 500_001 } }, "bad_request"],
    [{ ...opening, terms: { costLimit: 999 } }, "bad_request"],
    [{ ...opening, terms: { lossLimit: 9_999 } }, "bad_request"],
    [{ kind: "vault_deposit", vault, amount: parseMicros("4.999999") }, "bad_amount"],
    [{ kind: "vault_withdraw", vault, amount: 0n }, "bad_amount"],
    [{ kind: "vault_withdraw", vault, amount: 1n, closingCost: 500_001 }, "bad_request"],
    [{ kind: "vault_distribute", vault, amount: -1n }, "bad_amount"],
    [{ kind: "approve_builder", builder: leader.account!, rate: 1001 }, "bad_request"],
    [{ kind: "set_referrer", code: "a b" }, "bad_request"],
  ];
  for (const [action, code] of hopeless) await assert.rejects(saver.do(action), { code });
  const utmost = { lock: 30 * 86_400_000_000, commission: 500_000, costLimit: 1000, lossLimit: 10_000 };
  await done(saver, { ...opening, name: "😀".repeat(30), description: "two\nlines", terms: utmost });
  await done(saver, { kind: "approve_builder", builder: leader.account!, rate: 1000 });
});
