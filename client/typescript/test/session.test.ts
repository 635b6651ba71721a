import assert from "node:assert/strict";
import { EventEmitter, on } from "node:events";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Conn } from "../src/conn.js";
import { type SubmitResponse, SessionUpdateSchema } from "../src/gen/halyard/v1/exchange_pb.js";
import { Key, type OpenSocket } from "../src/index.js";
import { Session } from "../src/session.js";

/** Sends three requests. The validator answers with those tags, and with the heights 1, 2 and 3. Gives each request's height. */
async function heightsAfter(tagsOf: (sent: bigint[]) => bigint[]): Promise<unknown[]> {
  const socket = new EventEmitter();
  const sent: bigint[] = [];
  const life = new AbortController();
  const messages = on(socket, "update", { signal: life.signal });
  const openSocket: OpenSocket = async () => ({
    send(_, options) {
      if (sent.push(options?.tag ?? 0n) < 3) return;
      const receipts = tagsOf(sent).map((tag, i) => ({ tag, height: BigInt(1 + i) }));
      socket.emit("update", create(SessionUpdateSchema, { receipts }));
    },
    updates: (async function* () {
      for await (const [update] of messages) yield update;
    })(),
  });
  const conn = { endpoint: "http://validator", refusalsIn: ({ height }: SubmitResponse) => Number(height) } as unknown as Conn;
  const session = new Session(conn, { account: Key.generate().address, quietMs: 1000, openSocket, onFills() {} });
  const reading = session
    .read(1, life.signal)
    .next()
    .catch(() => {});
  try {
    return await Promise.all([1, 2, 3].map(() => session.submit([], life.signal)));
  } finally {
    life.abort();
    await reading;
  }
}

test("answers find their requests by their tags", async () => {
  assert.deepEqual(await heightsAfter(([first, second, third]) => [third!, first!, second!]), [2, 3, 1]);
});

test("a node that gives no tags answers in order", async () => {
  assert.deepEqual(await heightsAfter(() => [0n, 0n, 0n]), [1, 2, 3]);
});

test("a second answer to one request ends the session", async () => {
  await assert.rejects(
    heightsAfter(([first]) => [first!, first!, first!]),
    /ended before its answer/,
  );
});
