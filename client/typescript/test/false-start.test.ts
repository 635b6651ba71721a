import assert from "node:assert/strict";
import { test } from "node:test";
import { Code, ConnectError } from "@connectrpc/connect";
import { RefusalSchema } from "../src/gen/halyard/v1/exchange_pb.js";
import { Client, Key, parseGenesis } from "../src/index.js";
import { vectors } from "./support.js";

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
