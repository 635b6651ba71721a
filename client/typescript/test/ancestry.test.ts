import assert from "node:assert/strict";
import { test } from "node:test";
import { createRouterTransport, type ServiceImpl } from "@connectrpc/connect";
import { isBoundBy } from "../src/handover.js";
import { api, Client, type HalyardError, parseGenesis } from "../src/index.js";
import { vectors } from "./support.js";

const { genesis, saved, receipts, cases } = vectors("ancestry");

const bytes = (text: string) => new Uint8Array(Buffer.from(text, "base64"));

/** The verdict of a client that has seen the founders retire. Its one node serves a case's block and headers. */
async function verdictOn(c: any, call: (client: Client) => Promise<unknown>): Promise<string> {
  const { signed_header, header, certificate_hash } = receipts[c.receipt];
  const proof = { signedHeader: bytes(signed_header), header: bytes(header), certificateHash: bytes(certificate_hash) };
  const node = {
    getBlock: () => ({ block: { proof } }),
    listHandovers: () => ({}),
    getAncestry({ fromHeight }: api.GetAncestryRequest) {
      const headers = c.served[`${fromHeight}`];
      if (!headers) throw new Error("no such header");
      return { headers: headers.map(bytes) };
    },
  };
  return verdictThrough(node, { genesis, saved }, call);
}

function verdictThrough(
  node: Partial<ServiceImpl<typeof api.Exchange>>,
  { genesis, saved }: any,
  call: (client: Client) => Promise<unknown>,
): Promise<string> {
  const client = new Client({
    genesis: parseGenesis(genesis),
    endpoints: ["http://node"],
    transport: () => createRouterTransport((router) => router.service(api.Exchange, node)),
    handovers: { load: () => JSON.stringify(saved), save: () => {} },
    patienceMs: 60_000,
  });
  return call(client)
    .then(
      () => "ok",
      (error: HalyardError) => ((error.cause as HalyardError | undefined) ?? error).code,
    )
    .finally(() => client.close());
}

/** A header begins with its height, which in these cases takes two bytes. */
function heightOf({ header }: { header: string }): number {
  const [low, high] = bytes(header);
  return low! - 128 + 128 * high!;
}

for (const c of cases) {
  test(`ancestry: a receipt or block that is ${c.receipt}, with ${c.name}`, async () => {
    const receipt = receipts[c.receipt];
    assert.equal(await verdictOn(c, (client) => client.verifyReceipt(receipt)), c.verdict);
    if (!receipt.handovers) assert.equal(await verdictOn(c, (client) => client.block(heightOf(receipt))), c.verdict);
  });
}

const pruned = vectors("vouched");

for (const c of pruned.cases) {
  test(`with its headers gone: a receipt that is ${c.receipt}, with ${c.name}`, async () => {
    const { signed_header, header, certificate_hash } = pruned.newest;
    const proof = { signedHeader: bytes(signed_header), header: bytes(header), certificateHash: bytes(certificate_hash) };
    const node = {
      listHandovers: () => ({}),
      getCharters: () => ({ block: { proof }, proof: bytes(pruned.charters) }),
      getAncestry: ({ fromHeight, takesVouched }: api.GetAncestryRequest) =>
        fromHeight > 0n && takesVouched ? { vouched: bytes(c.vouched) } : { headers: [proof.signedHeader] },
    };
    assert.equal(await verdictThrough(node, pruned, (client) => client.verifyReceipt(pruned.receipts[c.receipt])), c.verdict);
  });
}

test("a sitting key to which retired ones give all the power does not make their set a safe one", () => {
  const members = (...powers: bigint[]) => powers.map((power, key) => ({ key: `${key}`, power }));
  const sitting = members(1n, 1n, 1n, 1n);
  assert.ok(isBoundBy(members(1n, 1n, 1n, 1n, 1n), sitting));
  assert.ok(!isBoundBy(members(100n, 1n, 1n, 1n), sitting));
});
