import assert from "node:assert/strict";
import { test } from "node:test";
import { createRouterTransport } from "@connectrpc/connect";
import { api, Client, parseGenesis } from "../src/index.js";
import { vectors } from "./support.js";

// The README says that no fill is hidden if there is no filter.
test("with no filter, pastFills does not take a validator's word that blocks have no fills", async () => {
  const listFills = () => ({ pages: [], next: { height: 10n }, more: false });
  const transport = () => createRouterTransport((router) => router.service(api.Exchange, { listFills }));
  const genesis = parseGenesis(vectors("verdicts").networks.four.genesis);
  const client = new Client({ genesis, endpoints: ["liar"], transport, patienceMs: 200 });
  await assert.rejects(client.pastFills({ from: 5, to: 9, signal: AbortSignal.timeout(1000) })).finally(() => client.close());
});
