import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import { api, type Block, Client, Key, Refusal } from "../src/index.js";
import { type Devnet, startDevnet, through } from "./devnet.js";

const key = Key.generate();
let net: Devnet;

before(async () => (net = await startDevnet([key.address])));
after(() => net.stop());

const catchingUp = () =>
  new ConnectError("behind", Code.Unavailable, undefined, [{ desc: api.RefusalSchema, value: { code: "catching_up" } }]);

/** In a halt an observer cannot confirm that its block is the newest, and it never votes. */
const haltedObserver: Interceptor = (next) => async (request) => {
  if (request.method.name === "GetBlock" && !(request.message as api.GetBlockRequest).height) throw catchingUp();
  const response = await next(request);
  if (request.method.name === "GetStatus") (response.message as api.GetStatusResponse).voting = false;
  return response;
};

test("a new client can cancel through an observer in a halt, and sends nothing else", async (t) => {
  const endpoints = [net.endpoints[0]!];
  const client = new Client({ ...net, endpoints, key, transport: through(haltedObserver, ...endpoints), patienceMs: 10_000 });
  t.after(() => client.close());
  await assert.rejects(
    client.send({ kind: "place", market: 0, side: "buy", price: 1n, size: 1n }),
    (error) => error instanceof Refusal && error.code === "catching_up",
  );
  const [ticket] = await client.send({ kind: "cancel_all" });
  assert.equal((await ticket.first).status, "done");
});

test("a new client learns the terms in a halt", async (t) => {
  const halted: Interceptor = (next) => (request) => {
    if (request.method.name === "GetCharters" && !(request.message as api.GetChartersRequest).unconfirmed) throw catchingUp();
    return next(request);
  };
  const client = new Client({ ...net, transport: through(halted, ...net.endpoints), patienceMs: 10_000 });
  t.after(() => client.close());
  await assert.rejects(client.charters(), { code: "catching_up" });
  assert.ok((await client.updateTerms()).markets.length > 0);
});

test("only payments wait for the check of a withdrawal, or fail with it", async (t) => {
  let halted = true;
  const noAccounts: Interceptor = (next) => (request) => {
    if (halted && request.method.name === "GetAccount") throw catchingUp();
    return next(request);
  };
  const client = new Client({ ...net, key, transport: through(noAccounts, ...net.endpoints), patienceMs: 10_000 });
  t.after(() => client.close());
  const withdraw = { kind: "withdraw", amount: 10_000_000n, destination: `0x${"12".repeat(20)}` } as const;

  const [unsent, cancel] = await client.send(withdraw, { kind: "cancel_all" });
  await assert.rejects(unsent.first, { code: "catching_up" });
  assert.equal((await cancel.first).status, "done");
  await assert.rejects(client.send(withdraw), { code: "catching_up" });

  halted = false;
  for (const destination of [withdraw.destination, "a bank"]) {
    const [[earlier, paid], [later]] = await Promise.all([
      client.send({ kind: "cancel_all" }, { ...withdraw, destination }),
      client.send({ kind: "cancel_market", market: 0 }),
    ]);
    assert.ok(earlier.id < later.id, "calls are signed in their order");
    assert.equal((await paid.first).status, "done");
  }
});

test("a stream stays with its validator while no other has a newer block", async (t) => {
  const reader = new Client({ ...net, patienceMs: 10_000 });
  t.after(() => reader.close());
  const { height } = await reader.head();
  let opinions = 0;
  const slowChain: Interceptor = (next) => async (request) => {
    if (request.stream) await once(request.signal, "abort");
    if (request.method.name === "GetBlock") {
      (request.message as api.GetBlockRequest).height = BigInt(height);
      opinions++;
    }
    return next(request);
  };
  let failovers = 0;
  const client = new Client({ ...net, transport: through(slowChain, ...net.endpoints), onFailover: () => failovers++ });
  t.after(() => client.close());
  const stream = client.fills({ from: height + 1 });
  stream.next().catch(() => {}); // it ends with the client
  while (opinions < 3 && failovers === 0) await sleep(50);
  assert.equal(failovers, 0);
});

test("a client that starts from an old block in order to cancel does not give its listeners the past", async (t) => {
  const patienceMs = 500;
  const reader = new Client({ ...net, patienceMs: 10_000 });
  t.after(() => reader.close());
  const old = await reader.head();
  let later = 0; // how many blocks are too old to pass for new
  for await (const block of reader.blocks({ from: old.height + 1 })) if (++later >= 3 && block.header) break;
  await sleep(3 * patienceMs);

  const claimsAnOldBlock: Interceptor = (next) => async (request) => {
    const response = await haltedObserver(next)(request);
    if (request.method.name === "GetStatus") (response.message as api.GetStatusResponse).height = BigInt(old.height);
    return response;
  };
  const endpoints = [net.endpoints[0]!];
  const client = new Client({ ...net, endpoints, key, transport: through(claimsAnOldBlock, ...endpoints), patienceMs });
  t.after(() => client.close());
  const firstOutcomes = new Promise<Block>((resolve) => client.onOutcomes(resolve));
  const firstFills = new Promise<Block>((resolve) => client.onFills(resolve));
  // With so little patience, a busy machine may fail to give even the old block.
  while (!(await client.send({ kind: "cancel_all" }).catch(() => undefined)));
  for (const { height } of [await firstOutcomes, await firstFills])
    assert.ok(height > old.height + 1, `block ${height}, which came just after block ${old.height}, was heard as new`);
});
