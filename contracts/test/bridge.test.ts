import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { toHex, zeroAddress } from "viem";
import {
  BASE,
  Bridge,
  CAP,
  custodians,
  DISPUTE,
  type Node,
  NONE,
  PAID,
  paying,
  QUEUED,
  RETURNED,
  seats,
  someone,
  startNode,
  USD,
} from "./chain";

let node: Node;
before(async () => (node = await startNode()));
after(() => node.stop());

const fails = (call: Promise<unknown>, error: string) => assert.rejects(call, new RegExp(error));

test("a payment waits out the dispute, and is made once", async () => {
  const [b, payee] = [await Bridge.deploy(node), someone()];
  await b.claim(0n, 1n, BASE, BASE + 1n);
  await b.post(paying([payee, 70n]));
  await b.wait(DISPUTE - 600);
  await b.claim(1n);
  assert.equal(await b.balance(payee), 0n);
  await b.wait(600);
  await b.claim(1n, 1n);
  await b.claim(1n);
  assert.equal(await b.balance(payee), 70n * USD);
  assert.equal(await b.balance(b.address), 99_930n * USD);
});

test("a batch needs enough hot keys, each once, on these very contents", async () => {
  const [b, batch] = [await Bridge.deploy(node), paying([someone(), 70n])];
  const good = await b.signBatch(batch);
  const order = 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141n;
  const twin = { ...good[2]!, v: 55 - good[2]!.v, s: toHex(order - BigInt(good[2]!.s), { size: 32 }) };
  await fails(b.call("post", [batch, []]), "TooFewSignatures");
  await fails(b.call("post", [batch, good.slice(1)]), "TooFewSignatures");
  await fails(b.call("post", [batch, [good[0], good[1], good[1]]]), "BadSignature");
  await fails(b.call("post", [batch, [good[0], good[1], { ...good[1], seat: 2 }]]), "BadSignature");
  await fails(b.call("post", [batch, [good[0], good[1], { ...good[2], seat: 4 }]]), "BadSignature");
  await fails(b.call("post", [batch, [good[0], good[1], twin]]), "ECDSAInvalidSignatureS");
  await fails(b.call("post", [batch, [good[0], good[1], { ...good[2], v: 0 }]]), "ECDSAInvalidSignature");
  await fails(b.call("post", [batch, await b.signBatch(batch, b.keys("cold"))]), "BadSignature");
  await fails(b.call("post", [paying([someone(), 70n]), good]), "BadSignature");
  await fails(b.call("post", [{ ...batch, refunds: [true] }, good]), "BadSignature");
  await b.call("post", [batch, good]);
});

test("no signature can be replayed: here, from another chain or contract, or after a void", async () => {
  const [b, batch] = [await Bridge.deploy(node), paying([someone(), 70n])];
  const twin = await Bridge.deploy(node, b.signers);
  await fails(b.call("post", [batch, await twin.signBatch(batch)]), "BadSignature");
  await fails(b.call("post", [batch, await b.signBatch(batch, undefined, { chainId: 1 })]), "BadSignature");
  const good = await b.signBatch(batch);
  await b.call("post", [batch, good]);
  await fails(b.call("post", [batch, good]), "BadSignature");

  const order = b.order({ keepWithdrawals: 0n });
  await fails(b.call("govern", [order, await twin.signOrder(order)]), "BadSignature");
  await fails(b.call("govern", [order, await b.signOrder(order, undefined, { chainId: 1 })]), "BadSignature");
  const signed = await b.signOrder(order);
  await b.call("govern", [order, signed]);
  await fails(b.call("govern", [order, signed]), "BadSignature");
  await fails(b.call("post", [batch, good]), "BadSignature");
});

test("any custodian locks, and only the cold keys unlock, void, or strip a liar", async () => {
  const [b, thief, owner] = [await Bridge.deploy(node), someone(), someone()];
  const liar = b.signers[3]!;
  await b.post({ ...paying([thief, 500n]), refunds: [true] });
  await fails(b.call("lock", []), "NotALocker");
  await fails(b.call("lock", [], liar.cold.address), "NotALocker");
  const early = await b.signOrder(b.order());
  await b.call("lock", [], liar.hot.address);
  await b.wait(DISPUTE);
  await fails(b.claim(1n), "IsLocked");
  await fails(b.post(paying([thief, 1n])), "IsLocked");
  await fails(b.call("deposit", [owner, 10n * USD]), "IsLocked");
  await fails(b.call("govern", [b.order(), early]), "BadSignature");
  await fails(b.call("govern", [b.order(), await b.signOrder(b.order(), b.keys("hot"))]), "BadSignature");
  await fails(b.call("govern", [b.order(), (await b.signOrder(b.order())).slice(1)]), "TooFewSignatures");
  await fails(b.govern({ deadline: 1n }), "Expired");

  liar.mayLock = false;
  await b.govern({ keepWithdrawals: 0n, keepSettled: BASE });
  await fails(b.call("lock", [], liar.hot.address), "NotALocker");
  await b.claim(1n, BASE + 1n);
  await b.post({ ...paying([owner, 20n]), refunds: [false] });
  assert.deepEqual(await b.states(1n, BASE + 1n), [QUEUED, NONE]);
  await b.wait(DISPUTE);
  await b.claim(1n, BASE + 1n);
  assert.deepEqual([await b.balance(thief), await b.balance(owner), await b.balance(b.address)], [0n, 20n * USD, 99_980n * USD]);
});

test("a void cannot have a payment made twice", async () => {
  const [b, payee] = [await Bridge.deploy(node), someone()];
  const batch = { ...paying([payee, 70n], [zeroAddress, 30n]), refunds: [true] };
  await b.call("deposit", [someone(), 200_000n * USD]);
  for (let round = 0; round < 2; round++) {
    await b.post(batch);
    await b.wait(DISPUTE);
    await b.claim(1n, 2n, BASE + 1n);
    await b.govern({ keepWithdrawals: 0n, keepSettled: BASE });
  }
  assert.deepEqual(await b.states(1n, 2n, BASE + 1n), [PAID, RETURNED, PAID]);
  assert.equal(await b.balance(b.address), 199_930n * USD);
  assert.equal(await b.read("lastDeposit"), BASE + 3n);
});

test("retired signers can do nothing, also once every founder has been replaced", async () => {
  const [b, batch] = [await Bridge.deploy(node), paying([someone(), 70n])];
  const founders = b.signers;
  for (const [seat, heir] of custodians(4).entries()) {
    const [signers, signed] = [b.signers.with(seat, heir), await b.signBatch(batch)];
    await b.govern({ signers: seats(signers) });
    b.signers = signers;
    await fails(b.call("post", [batch, signed]), "BadSignature");
    await fails(b.call("lock", [], founders[seat]!.hot.address), "NotALocker");
    const [hot, cold] = [founders.map(({ hot }) => hot), founders.map(({ cold }) => cold)];
    await fails(b.call("post", [batch, await b.signBatch(batch, hot)]), "BadSignature");
    await fails(b.call("govern", [b.order(), await b.signOrder(b.order(), cold)]), "BadSignature");
  }
  const dropped = b.signers[3]!;
  await b.govern({ signers: seats(b.signers.slice(0, 3)) });
  await fails(b.call("lock", [], dropped.hot.address), "NotALocker");
  await b.post(batch);
});

test("a committee is a majority of distinct keys", async () => {
  const b = await Bridge.deploy(node);
  const [first, second, ...rest] = seats(b.signers);
  for (const threshold of [0, 2, 5]) await fails(b.govern({ threshold }), "BadSigners");
  await fails(b.govern({ threshold: 0, signers: [] }), "BadSigners");
  for (const change of [
    { hot: first!.hot },
    { cold: first!.cold },
    { hot: first!.cold },
    { cold: second!.hot },
    { hot: zeroAddress },
  ]) {
    await fails(b.govern({ signers: [first, { ...second, ...change }, ...rest] }), "BadSigners");
  }
});

test("a blocked recipient holds up nobody, and its money returns to its account once", async () => {
  const [b, blocked, other] = [await Bridge.deploy(node), someone(), someone()];
  const batch = paying([blocked, 50n], [other, 60n]);
  await b.callToken("setBlocked", [blocked, true]);
  await b.post(batch);
  await b.wait(DISPUTE);
  await b.claim(1n, 2n);
  assert.deepEqual(await b.states(1n, 2n), [QUEUED, PAID]);
  await b.wait(DISPUTE);
  await b.claim(1n, 1n);
  await b.callToken("setBlocked", [blocked, false]);
  await b.claim(1n);
  assert.deepEqual(await b.states(1n), [RETURNED]);
  assert.equal(await b.balance(blocked), 0n);
  assert.deepEqual(await b.read("deposits", [BASE + 2n, 2n]), [
    { account: batch.withdrawals[0]!.account, amount: 50n * USD, sender: zeroAddress },
    { account: zeroAddress, amount: 0n, sender: zeroAddress },
  ]);
});

test("a pause of the token returns none of the payments that have long waited for the cap", async () => {
  const b = await Bridge.deploy(node);
  await b.call("deposit", [someone(), CAP]);
  await b.call("deposit", [someone(), CAP]);
  await b.post(paying([someone(), 900_000n], [someone(), 600_000n], [someone(), 5n]));
  await b.wait(3 * DISPUTE);
  await b.claim(1n, 2n, 3n);
  await b.callToken("setBlocked", [b.address, true]);
  await b.claim(2n, 3n);
  await b.claim(3n);
  assert.deepEqual(await b.states(1n, 2n, 3n), [PAID, QUEUED, QUEUED]);
  await b.callToken("setBlocked", [b.address, false]);
  await b.wait(86_400);
  await b.claim(2n, 3n);
  assert.deepEqual(await b.states(2n, 3n), [PAID, PAID]);
});

test("what can never be paid is returned, and a caller who is short of gas cannot force a return", async () => {
  const b = await Bridge.deploy(node);
  await b.post(paying([zeroAddress, 1n], [b.address, 1n], [b.token, 1n], [someone(), CAP / USD + 1n], [someone(), 1n]));
  await b.wait(2 * DISPUTE);
  await fails(b.call("claim", [[5n]], undefined, 100_000n), "TooLittleGas");
  await b.claim(1n, 2n, 3n, 4n, 5n);
  assert.deepEqual(await b.states(1n, 2n, 3n, 4n, 5n), [RETURNED, RETURNED, RETURNED, RETURNED, PAID]);
});

test("a refund goes once to whoever paid, and waits while that address is blocked", async () => {
  const b = await Bridge.deploy(node);
  await fails(b.post({ withdrawals: [], refunds: [false, true] }), "BadBatch");
  await b.post({ withdrawals: [], refunds: [true] });
  await b.callToken("setBlocked", [node.user, true]);
  await b.wait(3 * DISPUTE);
  await b.claim(BASE + 1n);
  assert.deepEqual(await b.states(BASE + 1n), [QUEUED]);
  await b.callToken("setBlocked", [node.user, false]);
  await b.claim(BASE + 1n, BASE + 1n);
  assert.equal(await b.balance(node.user), 10n * CAP);
});

test("the cap bounds deposits and the outflow, and refills in a day", async () => {
  const b = await Bridge.deploy(node);
  await fails(b.call("deposit", [someone(), 10n * USD - 1n]), "BadAmount");
  await fails(b.call("deposit", [someone(), CAP + 1n]), "BadAmount");
  await fails(b.call("deposit", [zeroAddress, CAP]), "BadAccount");
  await b.call("deposit", [someone(), CAP]);
  await b.call("deposit", [someone(), CAP]);
  await b.post(paying([someone(), 900_000n], [someone(), 600_000n]));
  await b.wait(30 * 86_400);
  await b.claim(1n, 2n);
  await b.govern();
  await b.wait(11 * 3600);
  await b.claim(2n);
  assert.deepEqual(await b.states(1n, 2n), [PAID, QUEUED]);
  await b.wait(3600);
  await b.claim(2n);
  assert.deepEqual(await b.states(2n), [PAID]);
});

test("with 41 of 60, forty signatures fail, and the largest calls fit a transaction", async (t) => {
  const b = await Bridge.deploy(node, custodians(60), 41);
  const many = (count: number) => paying(...Array.from({ length: count }, () => [someone(), 1n] as Parameters<typeof paying>[0]));
  const one = many(1);
  await fails(b.call("post", [one, (await b.signBatch(one)).slice(1)]), "TooFewSignatures");
  const gas: Record<string, bigint> = { deposit: await b.call("deposit", [someone(), 10n * USD]) };
  gas["post 1"] = await b.post(one);
  gas["post 160"] = await b.post(many(160));
  await b.wait(DISPUTE);
  gas["claim 1"] = await b.claim(1n);
  gas["claim 128"] = await b.claim(...Array.from({ length: 128 }, (_, i) => BigInt(i + 2)));
  gas.lock = await b.call("lock", [], b.signers[59]!.hot.address);
  gas.unlock = await b.govern();
  gas["replace all"] = await b.govern({ signers: seats(custodians(60)) });
  for (const [call, used] of Object.entries(gas)) {
    t.diagnostic(`${call}: ${used} gas`);
    assert.ok((used * 6n) / 5n < 2n ** 24n, call);
  }
});
