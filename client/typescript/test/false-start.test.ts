import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Code, ConnectError, createRouterTransport } from "@connectrpc/connect";
import { Exchange, RefusalSchema } from "../src/gen/halyard/v1/exchange_pb.js";
import { Client, Key, parseGenesis } from "../src/index.js";
import { inRepository, vectors } from "./support.js";

// A custodian reads `replayed` as saying that the deposit has been credited.
test("a liar's refusal of a block is not given as that of an action", async () => {
  const refuse = async () => {
    throw new ConnectError("no", Code.InvalidArgument, undefined, [{ desc: RefusalSchema, value: { code: "replayed" } }]);
  };
  const client = new Client({
    genesis: parseGenesis(vectors("verdicts").networks.four.genesis),
    endpoints: ["http://127.0.0.1:1"],
    key: Key.generate(),
    transport: () => ({ unary: refuse, stream: refuse }),
  });
  try {
    const deposit = client.send({ kind: "deposit", number: 7, to: client.account!, amount: 1n, attestations: [] });
    await assert.rejects(deposit, { code: "unreachable" });
  } finally {
    client.close();
  }
});

// Bug 4121.
test("two liars at the head of the list do not keep the newest block from a client", async (t) => {
  const { chain_id, validator, cases } = JSON.parse(
    readFileSync(inRepository("protocol/timeline/testdata/verdicts.json"), "utf8"),
  );
  const signedHeader = new Uint8Array(Buffer.from(cases["a stream across a rollback"][0].signed_header, "base64"));
  const lie = () => {
    throw new ConnectError("no", Code.InvalidArgument, undefined, [{ desc: RefusalSchema, value: { code: "bad_request" } }]);
  };
  const validators = [{ name: "only", region: "", key: validator.key, power: BigInt(validator.power) }];
  const client = new Client({
    genesis: { ...parseGenesis(vectors("verdicts").networks.four.genesis), chainId: chain_id, validators },
    endpoints: [1, 2, 3].map((port) => `http://127.0.0.1:${port}`),
    transport: (endpoint) =>
      createRouterTransport(({ service }) =>
        service(Exchange, { getBlock: endpoint.endsWith("3") ? () => ({ block: { proof: { signedHeader } } }) : lie }),
      ),
  });
  t.after(() => client.close());
  assert.equal((await client.head()).height, 6);
});
