import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { checkDestination, HalyardError, parseMicros, parsePayee } from "../src/index.js";
import { inRepository } from "./support.js";

test("payees and amounts are read as in every client", () => {
  const read = (path: string) => JSON.parse(readFileSync(inRepository(path), "utf8"));
  const { amounts } = read("client/testdata/payments.json");
  for (const { text, isPayee, isDestination, names = [] } of read("protocol/payee/testdata/payees.json")) {
    if (isPayee) assert.equal(parsePayee(text), `0x${text.slice(-40).toLowerCase()}`);
    else assert.throws(() => parsePayee(text), HalyardError, text);
    if (isDestination) assert.deepEqual(checkDestination(text), names);
    else assert.throws(() => checkDestination(text), HalyardError, text);
  }
  for (const { text, micros } of amounts) {
    if (micros) assert.equal(parseMicros(text), BigInt(micros));
    else assert.throws(() => parseMicros(text), HalyardError, text);
  }
});
