import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createRouterTransport } from "@connectrpc/connect";
import { parseHeader } from "../src/commit.js";
import { Exchange } from "../src/gen/halyard/v1/exchange_pb.js";
import { Client, type HalyardError, parseGenesis, RolledBack, Verifier } from "../src/index.js";
import { inRepository, vectors } from "./support.js";

const { chain_id, validator, cases } = JSON.parse(readFileSync(inRepository("protocol/timeline/testdata/verdicts.json"), "utf8"));
const NOTHING = new Uint8Array();

const newVerifier = () =>
  new Verifier({ chainId: chain_id, validators: [{ name: "only", key: validator.key, power: BigInt(validator.power) }] as any });

const verdictOf = (verifier: Verifier, step: any) =>
  verifier
    .block({ signedHeader: new Uint8Array(Buffer.from(step.signed_header, "base64")), header: NOTHING, certificateHash: NOTHING })
    .then(
      () => "ok",
      (error: HalyardError) => (error instanceof RolledBack ? `rolled_back ${error.kept}` : error.code),
    );

for (const [name, steps] of Object.entries<any[]>(cases)) {
  test(`timelines: ${name}`, async () => {
    const verifier = newVerifier();
    for (const step of steps) assert.equal(await verdictOf(verifier, step), step.verdict);
  });
}

// Bug 2503.
test("a rollback across a change of seats is told once, and the next run works", async () => {
  const file = JSON.parse(readFileSync(inRepository("protocol/timeline/testdata/given-up-handover.json"), "utf8"));
  const validators = file.founders.map(({ key, power }: any) => ({ key, power: BigInt(power) }));
  for (const header of file.gives_one_up) {
    let saved = JSON.stringify(file.saved);
    const store = { load: () => saved, save: (text: string) => (saved = text) };
    const run = (signed_header: string) => verdictOf(new Verifier({ chainId: "test", validators }, store), { signed_header });
    assert.equal(await run(file.by_retired_keys), "bad_proof");
    assert.equal(await run(file.keeps_both), "ok");
    assert.equal(await run(header), "rolled_back 14");
    assert.equal(await run(header), "ok");
    assert.deepEqual(JSON.parse(saved), file.saved.slice(0, 1));
  }
});

test("a place that was saved as JSON shows a rollback to the next run", async () => {
  const [before, after] = cases["a rollback that is seen much later"];
  const [first, next] = [newVerifier(), newVerifier()];
  await verdictOf(first, before);
  next.timelines.place = JSON.parse(JSON.stringify(first.timelines.place));
  assert.equal(await verdictOf(next, after), after.verdict);
});

// Bug 3007.
test("a client that only asks is told of a rollback, whether the new chain is lower or not", async (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  for (const name of ["a second rollback to before the first", "a rollback that is seen much later"]) {
    let [step] = cases[name];
    const header = () => new Uint8Array(Buffer.from(step.signed_header, "base64"));
    const transport = createRouterTransport(({ service }) =>
      service(Exchange, {
        getBlock: () => ({ block: { proof: { signedHeader: header() } } }),
        getAccount: () => ({ height: name.includes("later") || step === cases[name][0] ? 12n : 5n }),
      }),
    );
    const validators = [{ name: "only", region: "", key: validator.key, power: BigInt(validator.power) }];
    const genesis = { ...parseGenesis(vectors("verdicts").networks.four.genesis), chainId: chain_id, validators };
    const client = new Client({ genesis, endpoints: ["http://127.0.0.1:1"], transport: () => transport });
    t.after(() => client.close());
    await client.query.getAccount({});
    step = cases[name][1];
    nowMs += 2000;
    await assert.rejects(client.query.getAccount({}), { code: "rolled_back" });
  }
});

// Bug 3918.
test("a new client refuses a given-up block from the one node that has missed the rollback", async (t) => {
  const nodeAt = (step: any) => {
    const signedHeader = new Uint8Array(Buffer.from(step.signed_header, "base64"));
    return createRouterTransport(({ service }) =>
      service(Exchange, { getStatus: () => ({ height: 1n }), getBlock: () => ({ block: { proof: { signedHeader } } }) }),
    );
  };
  const [givenUp, present] = cases["a rollback that is seen much later"];
  const validators = [{ name: "only", region: "", key: validator.key, power: BigInt(validator.power) }];
  const genesis = { ...parseGenesis(vectors("verdicts").networks.four.genesis), chainId: chain_id, validators };
  const endpoints = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
  const client = new Client({
    genesis,
    endpoints,
    transport: (endpoint) => nodeAt(endpoint === endpoints[0] ? givenUp : present),
  });
  t.after(() => client.close());
  const heightOf = (step: any) => parseHeader(chain_id, Buffer.from(step.signed_header, "base64")).height;
  await assert.rejects(client.block(heightOf(givenUp)));
  assert.equal((await client.block(heightOf(present))).height, heightOf(present));
});

// Bug 4372.
test("a new client hears the newest block of the node that gives it an old one", async (t) => {
  const [givenUp, present] = cases["a rollback that is seen much later"].map((step: any) =>
    Buffer.from(step.signed_header, "base64"),
  );
  const [old, newest] = [givenUp, present].map((header) => BigInt(parseHeader(chain_id, header).height));
  const transport = createRouterTransport(({ service }) =>
    service(Exchange, {
      getStatus: () => ({ height: newest }),
      getBlock: ({ height }) => ({ block: { proof: { signedHeader: height === old ? givenUp : present } } }),
    }),
  );
  const validators = [{ name: "only", region: "", key: validator.key, power: BigInt(validator.power) }];
  const genesis = { ...parseGenesis(vectors("verdicts").networks.four.genesis), chainId: chain_id, validators };
  const client = new Client({ genesis, endpoints: ["http://127.0.0.1:1"], transport: () => transport });
  t.after(() => client.close());
  await assert.rejects(client.block(Number(old)), /given up/);
});
