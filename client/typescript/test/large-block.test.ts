import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Conn } from "../src/conn.js";
import { SessionUpdateSchema } from "../src/gen/halyard/v1/exchange_pb.js";
import { Key, type OpenSocket } from "../src/index.js";
import { Session } from "../src/session.js";

const LARGE = 2;

/** Reads three heights from a validator whose sessions refuse one. Gives what was asked of it, and what was heard. */
async function read(from: number, largeBlock?: number): Promise<{ asked: string[]; settled: number[]; filled: number[] }> {
  const [asked, settled, filled]: [string[], number[], number[]] = [[], [], []];
  const openSocket: OpenSocket = async (url) => ({
    send() {},
    updates: (async function* () {
      const query = new URL(url).searchParams;
      asked.push(`session ${query.get("from")}`);
      for (let height = Number(query.get("from")); height !== LARGE; height++)
        yield create(SessionUpdateSchema, { blocks: [{}], statements: [{}] });
      const code = query.has("max_fills") ? "too_large" : "not_kept";
      yield create(SessionUpdateSchema, { end: { code, keptFrom: BigInt(LARGE + 1) } });
    })(),
  });
  const streamOf = (name: string) =>
    async function* ({ from }: { from: { height: bigint } }) {
      asked.push(`${name} ${from.height}`);
      yield { leaves: [], next: { height: from.height + 1n } };
    };
  const conn = {
    endpoint: "http://validator",
    api: { streamFills: streamOf("fills"), streamOutcomes: streamOf("outcomes") },
    verify: async (_: unknown, height: number) => ({ height }),
    verifyRun: async (_: unknown, height: number) => [{ height }],
  } as unknown as Conn;
  const onFills = ({ height }: { height: number }) => void filled.push(height);
  const session = new Session(conn, { account: Key.generate().address, quietMs: 1000, openSocket, onFills, largeBlock });
  for await (const { height } of session.read(from, new AbortController().signal)) if (settled.push(height) === 3) break;
  return { asked, settled, filled };
}

test("a block that is too large for the session comes from the streams", async () => {
  const asked = ["session 1", "outcomes 2", "fills 2", "session 3"];
  assert.deepEqual(await read(1), { asked, settled: [1, 2, 3], filled: [1, 2, 3] });
});

test("the next validator's session is not asked for it", async () => {
  assert.deepEqual((await read(LARGE, LARGE)).asked, ["outcomes 2", "fills 2", "session 3"]);
});
