// What every probe needs: a network of its own, traders, and a verdict.
import crypto from "node:crypto";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { makeNetwork, sleep } from "../network.mjs";
import { seeded } from "../schedules.mjs";
import { LIMIT, envelope, keyFromSeed } from "../wire.mjs";

export const CHAIN = "probe",
  BUY = 0,
  SELL = 1,
  INDEX = 650_000; // BTC's price in ticks, at which a lot is worth 65 cents
export const binary = path.resolve(process.env.HALYARD ?? "bin/halyard"),
  folder = fs.mkdtempSync(path.join(os.tmpdir(), "probe-")),
  seed = process.argv[3] ?? crypto.randomInt(1e6),
  random = seeded(seed),
  began = Date.now(),
  started = [];
export const now = () => Date.now() * 1000;
export const say = (text) => console.log(`${((Date.now() - began) / 1000).toFixed(1).padStart(6)} s  ${text}`);

let broken = false;
export function expect(promise, cases, violations) {
  if (cases === 0) throw new Error(`not exercised: ${promise}`);
  broken ||= violations.length > 0;
  say(`${violations.length ? `BROKEN ${violations.length} times:` : "kept:"} ${promise} (${cases} cases)`);
  for (const violation of violations.slice(0, 8)) say(`    ${JSON.stringify(violation)}`);
}

// expectThat is for a promise with one case. `seen` is shown if it is broken.
export const expectThat = (promise, holds, seen) => expect(promise, 1, holds ? [] : [seen]);

export async function until(what, seconds, test) {
  for (const end = Date.now() + 1000 * seconds; Date.now() < end; await sleep(100)) {
    const value = await test().catch(() => null);
    if (value) return value;
  }
  throw new Error(`gave up waiting for ${what}`);
}

export function trader(dollars) {
  const secret = crypto.randomBytes(32);
  return { ...keyFromSeed(secret), seed: secret, dollars, nextID: 0 };
}

export const order = (side, price, size, more = {}) => ({
  kind: "order",
  market: 0,
  style: LIMIT,
  side,
  price,
  size,
  expiry: now() + 3600e6,
  ...more,
});

// launch starts four validators, so f is 1. It gives the means to trade on them, and to strike them.
export async function launch(accounts, options = {}) {
  const home = path.join(folder, `net-${started.length}`);
  const { validators, observers, prices, genesis, links } = await makeNetwork({
    binary,
    folder: home,
    port: Number(process.env.PORT ?? 15100) + 10 * started.length,
    count: 4,
    chainID: CHAIN,
    custodian: trader(0).key.toString("hex"),
    funds: accounts.map((a) => [a.address, a.dollars]),
    ...options,
  });
  const nodes = [...validators, ...(observers ?? [])];
  started.push(...nodes);
  nodes.forEach((v) => v.start());
  const net = {
    home,
    validators,
    nodes,
    prices,
    genesis,
    links,
    ready: () => until("the nodes", 120, async () => (await Promise.all(nodes.map((v) => v.ready()))).every(Boolean)),
    ask: (method, query) => until(method, 60, () => random.pick(validators).call(method, query, 20_000)),
    height: async () => Number((await net.ask("GetStatus")).height),

    // send gives the ID of the first action, once a validator has received the envelope.
    async send(who, actions, { id = Math.max(now(), who.nextID), via } = {}) {
      who.nextID = id + actions.length;
      const envelopes = [envelope(CHAIN, who, id, actions).toString("base64")];
      await until("a receipt", 25, async () => {
        const [receipt] = (await (via ?? random.pick(validators)).call("Submit", { envelopes }, 10_000)).receipts;
        return receipt.received || receipt.refusal.code === "replayed";
      });
      return String(id);
    },

    // list gives all that some accounts have of fills or of outcomes, from a height to the present.
    async list(kind, who, height) {
      const items = [];
      for (let answer = { more: true, next: { height } }; answer.more;) {
        answer = await net.ask(`List${kind}`, { accounts: who.map((a) => `0x${a.address}`), from: answer.next });
        for (const page of answer.pages) page[kind.toLowerCase()].forEach((item) => items.push(item));
      }
      return items;
    },

    async openOrders(who) {
      const orders = [];
      for (let afterId = "1"; afterId !== "0";) {
        const page = await net.ask("GetOpenOrders", { account: `0x${who.address}`, afterId, limit: 10_000 });
        orders.push(...page.orders);
        afterId = page.nextAfterId;
      }
      return orders;
    },

    // rest places orders until the account has that many open.
    async rest(who, count, make) {
      for (let tries = 0; ; tries++) {
        const open = (await net.openOrders(who)).length;
        if (open >= count) return;
        if (tries === 30) throw new Error(`only ${open} of ${count} orders rest`);
        for (let left = count - open; left > 0; left -= 128) {
          await net.send(who, Array.from({ length: Math.min(128, left) }, make));
          await sleep(15);
        }
        await sleep(2000);
      }
    },

    async restart(some) {
      await Promise.all(some.map((v) => v.kill()));
      some.forEach((v) => v.start());
    },
  };
  await net.ready();
  await sleep(2000);
  return net;
}

// runNamedCase runs the one that the command line names, and exits.
export async function runNamedCase(cases) {
  process.on("exit", () => {
    for (const v of started) v.child?.kill("SIGKILL");
    if (!process.env.KEEP) fs.rmSync(folder, { recursive: true, force: true, maxRetries: 10 });
  });
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
  setTimeout(() => {
    say("out of time");
    process.exit(broken ? 1 : 2);
  }, 600_000);
  try {
    const run = cases[process.argv[2]];
    if (!run) throw new Error(`the cases are ${Object.keys(cases).join(", ")}`);
    say(`seed ${seed}, in ${folder}`);
    await run();
    const surprises = started.flatMap((v) => v.surprises);
    expect("P45: no validator exits", started.length, surprises);
    process.exit(broken ? 1 : 0);
  } catch (error) {
    say(`could not go on: ${error.stack}`);
    process.exit(broken ? 1 : 2);
  }
}
