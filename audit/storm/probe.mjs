// Checks, on real `halyard node` processes, the promises that the storm's load does not reach.
//
//   make build && node audit/storm/probe.mjs CASE [SEED]        (from the root of a checkout; Node 20, no packages)
//
// It uses up to 600 loopback ports from $PORT (15100), and leaves nothing behind unless KEEP=1. It exits 0 if the promise is
// kept, 1 if it is broken, and 2 if the case could not be set up or did not exercise it. With no CASE it lists them.
import { execFile } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { sleep } from "./network.mjs";
import { backstop } from "./probes/backstop.mjs";
import { massBankruptcy } from "./probes/bankruptcy.mjs";
import { CHANGES } from "./probes/changes.mjs";
import { DISASTERS } from "./probes/disasters.mjs";
import { founding } from "./probes/founding.mjs";
import {
  BUY,
  CHAIN,
  INDEX,
  SELL,
  binary,
  expect,
  folder,
  launch,
  now,
  order,
  random,
  runNamedCase,
  say,
  trader,
  until,
} from "./probes/harness.mjs";
import { ordering } from "./probes/ordering.mjs";
import { screen } from "./probes/screen.mjs";
import { vaults } from "./probes/vaults.mjs";
import { request, walletFromSeed } from "./wallet.mjs";
import { IOC, POST_ONLY, STOP, envelope, hex, uint } from "./wire.mjs";

// P99. Each command has an account of its own, with one bid resting, so the chain shows exactly what it did.
async function exitStatus() {
  const maker = trader(1e6),
    typists = Array.from({ length: 900 }, () => trader(1000)),
    net = await launch([maker, ...typists]);
  await net.rest(maker, 1, () => order(SELL, INDEX + 100, 500_000));
  for (const t of typists) t.bid = await net.send(t, [order(BUY, 640_000, 100)]);
  await sleep(3000);
  for (const t of typists) if ((await net.openOrders(t)).length !== 1) throw new Error("a bid does not rest");

  const buy = ["order", "buy", "0.001", "BTC"];
  const WORK = {
    transfer: () => ["transfer", "5", `0x${maker.address}`],
    overdraw: () => ["transfer", "5000", `0x${maker.address}`],
    withdraw: (t) => ["withdraw", "5", "bank", "--out", path.join(folder, `${t.address}.json`)],
    "withdraw to a full disk": () => ["withdraw", "5", "bank", "--out", "/dev/full"],
    rest: () => [...buy, "--price", "63000"],
    take: () => buy,
    "take with exits": () => [...buy, "--with-stop", "60000", "--with-take-profit", "70000"],
    "post only": () => [...buy, "--price", "65100", "--post-only"],
    replace: (t) => [...buy, "--price", "63000", "--replace", t.bid],
    "replace with a dropped order": (t) => [...buy, "--price", "65100", "--post-only", "--replace", t.bid],
    cancel: (t) => ["cancel", t.bid],
    "cancel two, one unknown": (t) => ["cancel", t.bid, String(BigInt(t.bid) - 1000n)],
    "cancel all": () => ["cancel", "--all"],
  };
  const waiting = [...typists],
    commands = [],
    end = Date.now() + 100_000;
  async function type() {
    for (; Date.now() < end && waiting.length; await random.rest(0.5, 1.5)) {
      const who = waiting.pop(),
        kind = random.pick(Object.keys(WORK)),
        key = path.join(folder, `${who.address}.key`);
      fs.writeFileSync(key, `${who.seed.toString("hex")}\n`, { mode: 0o600 });
      const args = [...WORK[kind](who), "--timeout", random.pick(["200ms", "400ms", "1s", "3s", "8s", "45s"])];
      if (random.chance(0.4)) args.push("--via", String(random.pick([0, 1, 2, 3])));
      await new Promise((resolve) => {
        const child = execFile(binary, [...args, "--key", key, "--network", net.home], (_, out, complaint) =>
          resolve(commands.push({ who, kind, args, status: child.exitCode, said: out + complaint })),
        );
        if (random.chance(0.15)) setTimeout(() => child.kill("SIGINT"), random.between(100, 700));
      });
    }
  }
  async function strike() {
    while (Date.now() < end) {
      await random.rest(1, 6);
      const some = random.draw(net.validators, random.pick([1, 1, 2, 2, 4]));
      if (random.chance(0.5)) some.forEach((v) => v.pause());
      else await Promise.all(some.map((v) => v.kill()));
      if (some.length === 1 && !some[0].child && random.chance(0.5)) some[0].wipe();
      await random.rest(0.2, 7);
      some.forEach((v) => (v.child ? v.resume() : v.start()));
      await net.ready();
    }
  }
  await Promise.all([strike(), ...Array.from({ length: 16 }, type)]);
  await sleep(37_000); // After that no nonce can be taken any more.

  const judged = [],
    tally = {};
  for (const { who, kind, args, status, said } of commands) {
    const { balance, positions } = await net.ask("GetAccount", { account: `0x${who.address}` }),
      open = await net.openOrders(who);
    const found = {
      paid: positions.length === 0 && Number(balance) !== 1000,
      bought: positions.length > 0,
      cancelled: !open.some((o) => o.id === who.bid),
      placed: open.filter((o) => o.id !== who.bid).length,
    };
    const whole = {
      transfer: Number(balance) === 995,
      withdraw: Number(balance) === 995 && fs.existsSync(args[4]),
      "withdraw to a full disk": Number(balance) === 995,
      rest: found.placed === 1,
      take: found.bought,
      "take with exits": found.bought && found.placed === 2,
      replace: found.cancelled && found.placed === 1,
      cancel: found.cancelled,
      "cancel two, one unknown": found.cancelled,
      "cancel all": found.cancelled,
    }[kind];
    judged.push({ args: args.join(" "), status, said, found, whole, any: Object.values(found).some(Boolean) });
    tally[kind] ??= {};
    tally[kind][status] = (tally[kind][status] ?? 0) + 1;
  }
  for (const [kind, statuses] of Object.entries(tally)) say(`${kind}: ${JSON.stringify(statuses)}`);
  const check = (promise, cases, ok) =>
    expect(
      promise,
      cases.length,
      cases.filter((c) => !ok(c)),
    );
  const exited = (status) => judged.filter((c) => c.status === status);
  check("P99: status 1 means that nothing was done", exited(1), (c) => !c.any);
  check("P99: status 0 means that all was done", exited(0), (c) => c.whole);
  check("P99: status 3 gives the action's ID", exited(3), (c) => /\d{16}/.test(c.said));
  check("P99: status 4 follows some work, or a replacement", exited(4), (c) => c.any || c.args.includes("--replace"));
  check("P99: no other status follows any work", judged, (c) => [0, 1, 3, 4].includes(c.status) || !c.any);
  say(`of ${exited(3).length} commands whose outcome was unknown, ${exited(3).filter((c) => c.any).length} took effect`);
}

// P100. One account loses more orders than a block can end, while every validator is asked for its depth and its orders.
async function deadOrders() {
  const taker = trader(1e6),
    makers = Array.from({ length: 4 }, () => trader(1e7)),
    net = await launch([taker, ...makers]);
  const bid = (more) => () => order(BUY, INDEX - 1 - crypto.randomInt(50), 2, more);

  // Each way of dying rests its orders, and gives what sets their death off.
  const DEATHS = {
    async "a cancel of all"(maker) {
      await net.rest(maker, 100_000, bid());
      return () => net.send(maker, [{ kind: "cancel_all" }]);
    },
    async "a dead-man switch"(maker) {
      await net.rest(maker, 100_000, bid());
      return () => net.send(maker, [{ kind: "cancel_after", deadline: now() + 2e6 }]);
    },
    async "a cancel of the market, and a kill of all"(maker) {
      await net.rest(maker, 140_000, bid());
      return async () => {
        await net.send(maker, [{ kind: "cancel_market", market: 0 }]);
        await until(
          "the cancel",
          30,
          async () => (await net.validators[0].call("GetDepth", { market: "BTC" })).bids.length === 0,
        );
        await net.restart(net.validators);
      };
    },
    async expiry(maker) {
      const expiry = now() + 75e6;
      await net.rest(maker, 150_000, bid({ expiry }));
      await sleep((expiry - now()) / 1000 - 2000);
      return async () => {};
    },
  };
  for (const [death, prepare] of Object.entries(DEATHS)) {
    const maker = makers.pop(),
      setOff = await prepare(maker),
      from = await net.height(),
      answers = [];
    let asking = true;
    async function watch(v, method, query) {
      for (; asking; await sleep(10)) {
        const answer = await v.call(method, query, 5000).catch(() => null);
        if (answer)
          answers.push({ node: v.index, method, height: Number(answer.height), shown: (answer.bids ?? answer.orders).length });
      }
    }
    const watching = net.validators.flatMap((v) => [
      watch(v, "GetDepth", { market: "BTC" }),
      watch(v, "GetOpenOrders", { account: `0x${maker.address}`, limit: 1 }),
    ]);
    await setOff();
    await until("the orders to go", 60, async () => answers.at(-1).shown === 0);
    await net.send(taker, [order(SELL, INDEX - 100, 100, { style: IOC })]);
    await net.ready();
    await sleep(4000);
    asking = false;
    await Promise.all(watching);

    const ends = (await net.list("Outcomes", [maker], from)).filter((o) => ["cancelled", "expired"].includes(o.status)),
      first = Number(ends[0].height),
      last = Number(ends.at(-1).height);
    say(`${death}: ${ends.length} orders ended in blocks ${first} to ${last}`);
    const meanwhile = answers.filter((a) => a.height >= first && a.height < last);
    expect(
      "P100: no dead order is shown while it waits for its outcome",
      meanwhile.length,
      answers.filter((a) => a.height >= first && a.shown > 0),
    );
    expect("P8, P9: none of them fills", 1, await net.list("Fills", [maker], from));
  }
}

// P101. A rich trader sells through a shield of crumbs, among which stand orders that must not be dropped.
async function crumbs() {
  const ways = { "a placement": { style: IOC }, "a stop": { style: IOC, trigger: STOP, triggerPrice: INDEX + 1000 } };
  for (const [way, more] of Object.entries(ways)) {
    const taker = trader(2e7),
      shield = trader(250_000),
      backed = trader(251 * 200),
      large = trader(200 * 100),
      quoter = trader(1e6),
      makers = [shield, backed, large, quoter],
      net = await launch([taker, ...makers]);
    const bid = (lots) => () => order(BUY, INDEX - 1 - Math.floor(random.between(0, 100)), lots);
    await net.rest(shield, 20_000, bid(2));
    await net.rest(backed, 200, bid(2));
    await net.rest(large, 100, bid(1540)); // These are worth just over $1,000, and their owner has $200 for each.
    await net.rest(shield, 45_000, bid(2));
    await net.rest(quoter, 1, () => order(BUY, INDEX - 200, 10_000_000));
    const before = (await Promise.all(makers.map((m) => net.openOrders(m)))).flat(),
      from = await net.height();
    await net.send(taker, [order(SELL, INDEX - 1000, 5_000_000, more)]);
    await sleep(random.between(300, 900));
    await net.restart([random.pick(net.validators)]);
    await net.ready();
    await sleep(5000);

    const fills = await net.list("Fills", [taker], from),
      dropped = (await net.list("Outcomes", makers, from)).filter((o) => o.status === "dropped"),
      stayed = (await Promise.all(makers.map((m) => net.openOrders(m)))).flat();
    say(`${way}: of ${before.length} bids, ${fills.length} filled, ${dropped.length} were dropped and ${stayed.length} stayed`);
    expect(
      "P101: no order of $1,000 is dropped, nor one that has $250 behind it",
      dropped.length > 0 ? 300 : 0,
      dropped.filter((o) => o.account !== `0x${shield.address}`),
    );
    const best = stayed.reduce((price, o) => Math.max(price, Number(o.price)), 0);
    expect(
      "P101: nothing fills ahead of an order that stays",
      fills.length,
      fills.filter((f) => Number(f.price) < best),
    );
    await Promise.all(net.validators.map((v) => v.kill()));
  }
}

// P102. The network that accepts mainnet's signatures shows that they were well made.
async function mainnet() {
  const text = (s) => Buffer.concat([uint(s.length), Buffer.from(s)]);
  for (const domains of [["--accept-mainnet-replay"], ["--stock-domains"], []]) {
    const payee = trader(100),
      wallets = Array.from({ length: 24 }, () => ({ ...walletFromSeed(crypto.randomBytes(32)), dollars: 1000 })),
      net = await launch([payee, ...wallets], { domains });
    const payment = (type) => ({ type, destination: `0x${payee.address}`, amount: "5" }),
      bid = { a: 0, b: true, p: "64000", s: "0.001", r: false, t: { limit: { tif: "Gtc" } } };
    const byExchange = (action) => async (v, wallet) => {
      const { answer } = await v.post("/exchange", request(wallet, action, Date.now(), { chain: "Mainnet" }).body, 10_000);
      return answer.status === "ok";
    };
    const bySubmit = (type, number) => async (v, wallet) => {
      const { id, body } = request(wallet, payment(type), Date.now(), { chain: "Mainnet" }),
        { r, s, v: parity } = body.signature;
      const raw = Buffer.concat([
        uint(3),
        hex(wallet.address + wallet.address + r.slice(2) + s.slice(2)),
        Buffer.of(parity - 27),
        uint(id % 1000),
        ...[uint(number), text("Mainnet"), uint(body.nonce), uint(1), text(body.action.destination), text("5")],
        uint(28 * 86_400e6),
      ]);
      return (await v.call("Submit", { envelopes: [raw.toString("base64")] })).receipts[0].received;
    };
    const WAYS = {
      order: byExchange({ type: "order", orders: [bid], grouping: "na" }),
      usdSend: byExchange(payment("usdSend")),
      withdraw3: byExchange(payment("withdraw3")),
      "usdSend as an envelope": bySubmit("usdSend", 8),
      "withdraw3 as an envelope": bySubmit("withdraw3", 9),
    };
    const tried = [];
    for (const v of net.validators)
      for (const [way, send] of Object.entries(WAYS)) {
        const wallet = wallets.pop();
        tried.push({ way, wallet, accepted: await send(v, wallet) });
      }
    await sleep(3000);
    const results = [];
    for (const { way, wallet, accepted } of tried) {
      const { balance } = await net.ask("GetAccount", { account: `0x${wallet.address}` });
      results.push({ way, accepted, acted: Number(balance) !== 1000 || (await net.openOrders(wallet)).length > 0 });
    }
    if (domains[0] === "--accept-mainnet-replay") {
      const failed = results.find((r) => !r.accepted || !r.acted);
      if (failed) throw new Error(`the control failed: ${JSON.stringify(failed)}`);
    } else {
      expect(
        `P102: mainnet's signatures are refused after \`halyard ${["init", ...domains].join(" ")}\``,
        results.length,
        results.filter((r) => r.accepted || r.acted),
      );
    }
    await Promise.all(net.validators.map((v) => v.kill()));
  }
}

// P50. Cancels of open orders reach a validator over 30 s after they were signed, as they do if it is slow to read its sockets.
async function lateCancels() {
  const maker = trader(1e6),
    net = await launch([maker]);
  await net.rest(maker, 4000, () => order(BUY, 640_000, 2));
  const signed = now(),
    envelopes = (await net.openOrders(maker)).map(({ id }, i) =>
      envelope(CHAIN, maker, signed + i, [{ kind: "cancel", target: id }]).toString("base64"),
    );
  await sleep(32_000);
  const { receipts } = await net.validators[0].call("Submit", { envelopes }, 10_000);
  expect(
    "P50: a current validator takes every cancel of an open order",
    receipts.length,
    receipts.filter((r) => !r.received),
  );
}

// P114. A maker replaces its only ask many times a block, while takers buy and one validator after another is killed.
async function requotes() {
  const maker = trader(1e7),
    takers = Array.from({ length: 8 }, () => trader(1e6)),
    net = await launch([maker, ...takers]),
    [home, ...others] = net.validators;
  const ask = (replaces) => order(SELL, INDEX + 10 + crypto.randomInt(50), 100_000, { style: POST_ONLY, replaces });
  let quote = await net.send(maker, [ask()], { via: home });
  await until("the first quote", 10, async () => (await net.openOrders(maker)).length);
  const from = await net.height(),
    end = Date.now() + 40_000;
  async function repeat(pauseMs, step) {
    for (; Date.now() < end; await sleep(pauseMs)) await step();
  }
  await Promise.all([
    repeat(40, async () => (quote = await net.send(maker, [ask(quote)], { via: home }))),
    ...takers.map((taker) => repeat(150, () => net.send(taker, [order(BUY, INDEX + 100, 20, { style: IOC })]))),
    repeat(3000, () => net.restart([random.pick(others)]).then(net.ready)),
  ]);
  await sleep(2000);
  if ((await net.openOrders(maker)).length !== 1) throw new Error("a replacement was lost, so the maker stopped quoting");
  const outcomes = await net.list("Outcomes", takers, from);
  expect(
    "P114: no taker falls through a maker that requotes",
    outcomes.length,
    outcomes.filter((o) => o.reason === "no_liquidity"),
  );
}

// P115. Stops fall due when the only bid is 2% below the index. In two of the rounds, validators are killed while they wait.
async function heldStops() {
  const stranger = trader(1e6),
    seller = trader(1e6),
    net = await launch([stranger, seller]),
    waits = [];
  await net.rest(stranger, 1, () => order(BUY, 0.98 * INDEX, 100_000));
  const timeOf = async (height) => Number((await net.ask("GetBlock", { height, headerOnly: true })).block.time);
  for (const struck of [[], [random.pick(net.validators)], net.validators]) {
    const from = await net.height(),
      id = await net.send(seller, [order(SELL, 0.97 * INDEX, 100, { style: IOC, trigger: STOP, triggerPrice: INDEX + 1000 })]),
      outcomes = async () => (await net.list("Outcomes", [seller], from)).filter((o) => o.id === id);
    const placed = await until("the stop", 20, async () => (await outcomes())[0]);
    await sleep(random.between(0, 2000));
    await net.restart(struck);
    const ended = await until("the stop's end", 60, async () => (await outcomes()).find((o) => o.status !== "armed"));
    waits.push({ status: ended.status, us: (await timeOf(ended.height)) - (await timeOf(placed.height)) });
    await net.ready();
  }
  say(`the stops waited ${waits.map((wait) => wait.us / 1e6).join(", ")} s`);
  expect(
    "P115: a stop takes a far bid only after 5 s, and then does",
    waits.length,
    waits.filter((wait) => wait.us < 5e6 || wait.status !== "filled"),
  );
}

// P116 and P117. Revocations overtake their grants, and cancels their orders.
// All validators are killed in between, and one is wiped.
// Every other account is a control, which sends only the grant and the order.
async function overtaken() {
  const owners = Array.from({ length: 40 }, () => trader(10_000)),
    net = await launch(owners),
    early = now(),
    orderID = early + 8e6;
  const cases = owners.map((owner, i) => ({ owner, key: trader(0), control: i % 2 === 0 })),
    overtaking = cases.filter((c) => !c.control),
    from = await net.height();
  const answered = async (id, count) =>
    (await net.list("Outcomes", owners, from)).filter((o) => Number(o.id) === id).length >= count;
  const sendAs = (who, id, actions) => net.send(who, actions, { id });
  for (const { owner, key } of overtaking) {
    await sendAs(owner, early + 1, [
      { kind: "revoke", key: key.address },
      { kind: "cancel", target: orderID },
    ]);
  }
  await until("the revocations", 20, () => answered(early + 1, overtaking.length));
  await Promise.all(net.validators.map((v) => v.kill()));
  random.pick(net.validators).wipe();
  net.validators.forEach((v) => v.start());
  await net.ready();
  await sleep(Math.max(3000, (orderID - now()) / 1000));

  for (const { owner, key } of cases) {
    await sendAs(owner, early, [{ kind: "grant", key: key.address, until: now() + 3600e6 }]);
    await sendAs(owner, orderID, [order(BUY, 640_000, 100)]);
  }
  await until("the grants", 20, () => answered(early, cases.length));
  const envelopes = cases.map(({ owner, key }) =>
    envelope(CHAIN, { ...key, address: owner.address }, now(), [order(BUY, 639_000, 100)]).toString("base64"),
  );
  await net.ask("Submit", { envelopes });
  await sleep(3000);
  const results = [];
  for (const { owner, control } of cases) {
    const ids = (await net.openOrders(owner)).map((o) => Number(o.id));
    const result = { account: owner.address, placed: ids.includes(orderID), keyIsLive: ids.some((id) => id !== orderID) };
    if (!control) results.push(result);
    else if (!result.placed || !result.keyIsLive) throw new Error(`the control failed: ${JSON.stringify(result)}`);
  }
  expect(
    "P116: a revocation stands against the grant that it overtook",
    results.length,
    results.filter((r) => r.keyIsLive),
  );
  expect(
    "P117: a cancel ends the order that it overtook by 8 s",
    results.length,
    results.filter((r) => r.placed),
  );
}

const CASES = {
  "exit-status": exitStatus,
  "dead-orders": deadOrders,
  crumbs,
  mainnet,
  "late-cancels": lateCancels,
  requotes,
  "held-stops": heldStops,
  overtaken,
  ordering,
  vaults,
  backstop,
  "mass-bankruptcy": massBankruptcy,
  founding,
  screen,
  ...CHANGES,
  ...DISASTERS,
};

await runNamedCase(CASES);
