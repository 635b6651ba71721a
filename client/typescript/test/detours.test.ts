// A detour is a run of handovers that ends with the validators that it began with. A list of handovers forms a chain
// with or without one, so retired keys can put in a false detour, and any node can leave out a true one.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { createRouterTransport } from "@connectrpc/connect";
import { api, Client, type HalyardError, type Handover, parseGenesis, Verifier, type WithdrawalReceipt } from "../src/index.js";
import { vectors } from "./support.js";

const published = vectors("detours");
const genesis = parseGenesis(published.genesis);
const headers: string[] = published.headers;
const lists: Record<string, Handover[]> = published.handovers;
const receipts: Record<string, WithdrawalReceipt> = published.receipts;
const forgeries: Record<string, WithdrawalReceipt> = published.forged;
const trueHandovers = lists["the true ones"]!;

const bytes = (text: string, encoding: "base64" | "hex" = "base64") => new Uint8Array(Buffer.from(text, encoding));
const isBadProof = (error: HalyardError) => ((error.cause as HalyardError | undefined) ?? error).code === "bad_proof";

/** Serves the block of one receipt, and lists all its handovers whichever are asked for. */
interface PastNode {
  receipt: WithdrawalReceipt;
  handovers: Handover[];
}

function clientOf(t: TestContext, node: PastNode, store: { saved: Handover[] }): Client {
  const block = () => {
    const { signed_header, header, certificate_hash } = node.receipt;
    return { proof: { signedHeader: bytes(signed_header), header: bytes(header), certificateHash: bytes(certificate_hash) } };
  };
  const service = {
    getBlock: () => ({ block: block() }),
    getWithdrawal: () => ({ block: block(), leaf: { item: bytes(node.receipt.item) } }),
    getCharters: () => ({ block: block(), proof: bytes(published.charters), height: 1000n }),
    getAncestry: ({ fromHeight }: api.GetAncestryRequest) => ({ headers: [bytes(headers.at(Number(fromHeight) - 1)!)] }),
    listHandovers: () => ({
      handovers: node.handovers.map(({ signed_header, next }) => ({
        signedHeader: bytes(signed_header),
        next: next.map(({ key, power }) => ({ key: bytes(key, "hex"), power: BigInt(power) })),
      })),
    }),
  };
  const client = new Client({
    genesis,
    endpoints: ["http://node"],
    transport: () => createRouterTransport((router) => router.service(api.Exchange, service)),
    handovers: { load: () => JSON.stringify(store.saved), save: (text) => (store.saved = JSON.parse(text)) },
    patienceMs: 60_000,
  });
  t.after(() => client.close());
  return client;
}

for (const [held, saved] of Object.entries(lists)) {
  for (const [shown, lie] of Object.entries(lists)) {
    test(`detours: a client holds ${held}, and is shown ${shown}`, async (t) => {
      const [node, store] = [{ receipt: receipts[30]!, handovers: lie }, { saved }];
      const client = clientOf(t, node, store);
      for (const [height, forged] of Object.entries(forgeries)) {
        node.receipt = forged;
        await assert.rejects(client.block(Number(height)), isBadProof);
        await assert.rejects(client.verifyReceipt(forged), isBadProof);
        await assert.rejects(client.verifyReceipt({ ...forged, handovers: lie }), isBadProof);
      }

      node.handovers = trueHandovers;
      for (const receipt of Object.values(receipts)) {
        node.receipt = receipt;
        await client.verifyReceipt({ ...receipt, handovers: lie });
        const withdrawal = await client.verifyReceipt(receipt);
        const fetched = await client.withdrawalReceipt(withdrawal.account, withdrawal.id);
        assert.deepEqual(await new Verifier(genesis).withdrawal(fetched.receipt), withdrawal);
        if (saved === trueHandovers) assert.deepEqual(fetched.receipt.handovers, receipt.handovers);
      }
      assert.deepEqual(store.saved, saved);
    });
  }
}

test("a client within a detour asks for what a receipt leaves out", async (t) => {
  const client = clientOf(t, { receipt: receipts[30]!, handovers: trueHandovers }, { saved: trueHandovers.slice(0, 1) });
  const { height } = await client.verifyReceipt({ ...receipts[30]!, handovers: lists["the true detour left out"]! });
  assert.equal(height, 30);
});

test("the charters of retired validators are not the present", async (t) => {
  const node = { receipt: receipts[5]!, handovers: [] };
  await clientOf(t, node, { saved: [] }).charters();
  await assert.rejects(clientOf(t, node, { saved: trueHandovers }).charters(), { code: "catching_up" });
});

test("a receipt's handovers are saved once a node bears them out", async (t) => {
  const store = { saved: [] };
  const client = clientOf(t, { receipt: receipts[30]!, handovers: trueHandovers }, store);
  await client.verifyReceipt(receipts[30]!);
  assert.equal(store.saved.length, 0);
  await client.block(30);
  assert.deepEqual(store.saved, trueHandovers);
});

test("a client that has been idle does not undo what another has saved in their store", async (t) => {
  const [node, store] = [{ receipt: receipts[5]!, handovers: forgeries[33]!.handovers! }, { saved: [] }];
  const idle = clientOf(t, node, store);
  await idle.block(5);
  await clientOf(t, { receipt: receipts[30]!, handovers: trueHandovers }, store).block(30);
  node.receipt = forgeries[33]!;
  await assert.rejects(idle.block(33), isBadProof);
  assert.deepEqual(store.saved, trueHandovers);
});
