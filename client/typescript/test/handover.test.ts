import assert from "node:assert/strict";
import { test } from "node:test";
import { createRouterTransport } from "@connectrpc/connect";
import { api, Client, type HalyardError, type Handover, type HandoverStore, parseGenesis } from "../src/index.js";
import { vectors } from "./support.js";

const { genesis, cases } = vectors("handovers");

const bytes = (text: string, encoding: "base64" | "hex" = "base64") => new Uint8Array(Buffer.from(text, encoding));

/** A client of one node, which serves a case's block, and its handovers one at a time. */
function clientOf(c: any, handovers: HandoverStore): Client {
  const getBlock = () => ({ block: { proof: { signedHeader: bytes(c.signed_header) } } });
  const listHandovers = ({ fromHeight }: api.ListHandoversRequest) => {
    const [height, handover] = Object.entries<Handover>(c.served ?? {}).find(([height]) => BigInt(height) >= fromHeight) ?? [];
    if (!handover) return {};
    const next = handover.next.map(({ key, power }) => ({ key: bytes(key, "hex"), power: BigInt(power) }));
    return { handovers: [{ signedHeader: bytes(handover.signed_header), next }], nextHeight: BigInt(height!) + 1n };
  };
  const transport = () => createRouterTransport((router) => router.service(api.Exchange, { getBlock, listHandovers }));
  return new Client({ genesis: parseGenesis(genesis), endpoints: ["http://node"], transport, handovers, patienceMs: 60_000 });
}

for (const c of cases) {
  test(`handovers: ${c.name}`, async () => {
    let learned = 0;
    const client = clientOf(c, {
      load: () => JSON.stringify(c.saved ?? []),
      save: (text) => (learned = JSON.parse(text).length),
    });
    const verdict = await client.head().then(
      () => "ok",
      (error: HalyardError) => ((error.cause as HalyardError | undefined) ?? error).code,
    );
    client.close();
    assert.deepEqual({ verdict, learned }, { verdict: c.verdict, learned: c.learned });
  });
}

test("a height is outlived once retired keys and one liar are a quorum of it", async () => {
  const client = clientOf(cases[0], { load: () => null, save: () => {} });
  await client.head().finally(() => client.close());
  assert.deepEqual(
    [9, 10, 11, 30].map((height) => client.isOutlived(height)),
    [true, true, false, false],
  );
});

test("a client believes nothing while its saved handovers are damaged", async () => {
  const client = clientOf(cases[0], { load: () => "[{", save: () => {} });
  await assert.rejects(client.head(), /saved handovers are damaged/);
  client.close();
});
