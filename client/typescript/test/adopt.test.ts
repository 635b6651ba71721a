import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { OpenOrderSchema } from "../src/gen/halyard/v1/exchange_pb.js";
import { adopt, type Genesis } from "../src/index.js";

test("the copy of a stop has its trigger only until the stop has fired", () => {
  const terms = { markets: [{ name: "ETH", index: 0, parsePrice: BigInt, parseSize: BigInt }] } as unknown as Genesis;
  const stop = create(OpenOrderSchema, { market: "ETH", price: "99", size: "5", filled: "0", reduceOnly: true });
  const triggerOf = (state: object) => adopt(terms, { ...stop, trigger: "stop", triggerPrice: "95", ...state }).trigger;
  assert.deepEqual(triggerOf({ armed: true }), { kind: "stop", price: 95n });
  assert.deepEqual(triggerOf({ waiting: true }), { kind: "stop", price: 95n });
  assert.equal(triggerOf({}), undefined);
});
