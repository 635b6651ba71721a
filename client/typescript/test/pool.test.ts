import assert from "node:assert/strict";
import { test } from "node:test";
import type { Conn } from "../src/conn.js";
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
