import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createRouterTransport } from "@connectrpc/connect";
import type { Conn } from "../src/conn.js";
import { Exchange } from "../src/gen/halyard/v1/exchange_pb.js";
import { LEFT_FOR_MS } from "../src/homing.js";
import { nearestFirst } from "../src/nearest.js";
import { Pool } from "../src/pool.js";

test("calls with short deadlines leave a silent validator", async () => {
  let ms = 0;
  const conns = [{}, {}] as Conn[];
  const pool = new Pool(conns, { patienceMs: 2000, clock: () => ms });
  for (const isAnswered of [false, false, true]) {
    const deadline = new AbortController();
    const call = async (conn: Conn) => {
      if (conn !== conns[0]) return true;
      ms += 1000;
      deadline.abort();
      throw deadline.signal.reason;
    };
    assert.equal(await pool.ask(call, deadline.signal).catch(() => false), isAnswered);
  }
});

test("moves go round all validators, but do not drift down the list", () => {
  let ms = 0;
  const conns = [{}, {}, {}, {}] as Conn[];
  const pool = new Pool(conns, { patienceMs: 2000, clock: () => ms });
  const moves = (count: number, apartMs: number) =>
    Array.from({ length: count }, () => {
      ms += apartMs;
      pool.demote(pool.preferred);
      return conns.indexOf(pool.preferred);
    });
  assert.deepEqual(moves(6, 1000), [1, 2, 3, 0, 1, 2]);
  assert.deepEqual(moves(4, LEFT_FOR_MS), [0, 1, 0, 1]);
});

test("nearestFirst puts the far after the near, and the failing last", async () => {
  const transport = (endpoint: string) =>
    createRouterTransport(({ service }) =>
      service(Exchange, {
        async getStatus() {
          if (endpoint === "failing") throw new Error("down");
          if (endpoint === "far") await setTimeout(500);
          return {};
        },
      }),
    );
  assert.deepEqual(await nearestFirst(["failing", "far", "near"], transport), ["near", "far", "failing"]);
});
