import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import { api, Client, Key, Refusal } from "../src/index.js";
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
