// Every call that docs/api/hyperliquid-calls.md lists is made here, and its real reply is held against the type that
// @nktkas/hyperliquid publishes, by the TypeScript compiler. Strictly typed clients, such as NautilusTrader,
// fail on a reply that lacks a field. This suite trades DOT.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, it } from "node:test";
import { promisify } from "node:util";
import * as hl from "@nktkas/hyperliquid";
import { devnet, repository, trader, wallet } from "./devnet.js";
import { cloid, eventually, has, post, refused, socketURL } from "./support.js";

const [coin, asset] = ["DOT", 10];

/** The sections of the document, with the package's module for each and the ending of its types' names. */
const SECTIONS = {
  Actions: { module: "exchange", ending: "SuccessResponse" },
  Queries: { module: "info", ending: "Response" },
  Subscriptions: { module: "subscription", ending: "Event" },
};

// The pinned client has dropped this subscription, which others still use. Its messages are the query's answers.
const WEB_DATA = "webData2";
const BORROWED_TYPES = { [WEB_DATA]: "info.WebData2Response" };

/** The calls that a section's table lists, by what it says of them: "served", "empty" or "refused". */
async function documented(section) {
  const page = await readFile(join(repository, "docs/api/hyperliquid-calls.md"), "utf8");
  const table = page.split(/^## /m).find((text) => text.startsWith(section));
  const calls = { served: [], empty: [], refused: [] };
  for (const [, names, answer] of table.matchAll(/^\| ([*`].*?) \| (served|empty|refused) \|/gm)) {
    calls[answer].push(...Array.from(names.matchAll(/`(\w+)`/g), (match) => match[1]));
  }
  return calls;
}

/**
 * Asserts that each sample has all that its type requires. Halyard's own fields, such as a fill's height, may be added.
 * The samples are lists of replies, by section and then by call.
 */
async function assertTypes(samples) {
  const lines = [
    "type Json = null | boolean | number | string | Json[] | { [key: string]: Json };",
    "declare function asWritten<const T extends Json>(reply: T): T;", // whose result, unlike a literal, may have more fields
  ];
  for (const [section, calls] of Object.entries(samples)) {
    const { module, ending } = SECTIONS[section];
    lines.push(`import type * as ${module} from "@nktkas/hyperliquid/api/${module}";`);
    for (const [call, replies] of Object.entries(calls)) {
      const type = BORROWED_TYPES[call] ?? `${module}.${call[0].toUpperCase()}${call.slice(1)}${ending}`;
      lines.push(
        ...replies.map((reply) => `{ let wanted: ${type}; const reply = asWritten(${JSON.stringify(reply)}); wanted = reply; }`),
      );
    }
  }
  const folder = await mkdtemp(join(repository, "compat/node_modules/.types-")); // from where the package is found
  await writeFile(join(folder, "replies.mts"), lines.join("\n"));
  const compiler = join(repository, "client/typescript/node_modules/.bin/tsc");
  const options = ["--noEmit", "--strict", "--skipLibCheck", "--module", "nodenext"];
  const nameTheCall = (_, line) => lines[line - 1].match(/wanted: (.*?);/)?.[1];
  await promisify(execFile)(compiler, [...options, "replies.mts"], { cwd: folder })
    .catch((error) => assert.fail(error.stdout.replace(/replies\.mts\((\d+),\d+\)/g, nameTheCall)))
    .finally(() => rm(folder, { recursive: true }));
}

/** An empty list fits any type, so these must have an item in some sample of their call. */
const LISTS = {
  Queries: {
    clearinghouseState: (reply) => reply.assetPositions,
    l2Book: (reply) => reply.levels[0],
    portfolio: (reply) => reply[0][1].pnlHistory,
    webData2: (reply) => reply.openOrders,
  },
  Subscriptions: {
    allDexsClearinghouseState: (event) => event.clearinghouseStates[0][1].assetPositions,
    clearinghouseState: (event) => event.clearinghouseState.assetPositions,
    l2Book: (event) => event.levels[0],
    openOrders: (event) => event.orders,
    twapStates: (event) => event.states,
    userTwapHistory: (event) => event.history,
    userTwapSliceFills: (event) => event.twapSliceFills,
    userFills: (event) => event.fills,
    userFundings: (event) => event.fundings,
    userHistoricalOrders: (event) => event.orderHistory,
    userNonFundingLedgerUpdates: (event) => event.nonFundingLedgerUpdates,
    webData2: (event) => event.openOrders,
  },
};

function assertTells(section, call, replies) {
  const listOf = LISTS[section][call] ?? ((reply) => (Array.isArray(reply) ? reply : [reply]));
  const isTelling = (reply) => reply !== null && listOf(reply).length > 0;
  assert.ok(replies.some(isTelling), `${call} has shown nothing`);
}

export default function types() {
  const transport = new hl.HttpTransport({ apiUrl: devnet.endpoints[2], isTestnet: true });
  const socket = new hl.WebSocketTransport({ url: socketURL(2), isTestnet: true });
  after(() => socket.close());
  const [makerKey, takerKey] = [trader(), trader()];
  const [maker, taker] = [makerKey, takerKey].map((key) => new hl.ExchangeClient({ transport, wallet: key.account }));
  const user = takerKey.address;
  let vaultAddress;
  const samples = { Actions: {}, Queries: {}, Subscriptions: {} };
  const keep = (section, call, reply) => ((samples[section][call] ??= []).push(reply), reply);

  const wire = (buys, p, s = "1000", more) => ({ a: asset, b: buys, p, s, r: false, t: { limit: { tif: "Gtc" } }, ...more });
  const place = (client, ...orders) => client.order({ orders, grouping: "na" });
  const act = async (call, request) => keep("Actions", call, await taker[call](request));

  /** Every query takes what it needs of the same arguments. */
  async function ask(type, more) {
    const req = { coin, interval: "1m", startTime: 0 };
    const others = { oid: cloid(1), id: 1000 + asset, vaultAddress, builder: makerKey.address };
    const reply = await post(2, "/info", { type, user, coin, startTime: 0, req, ...others, ...more });
    assert.equal(reply?.response, undefined, type);
    return reply;
  }

  async function askAll() {
    const { served, empty } = await documented("Queries");
    for (const type of [...served, ...empty]) keep("Queries", type, await ask(type));
  }

  it("subscribes to everything", async () => {
    await devnet.pinIndex(coin, "5.5");
    await eventually(async () => has(await ask("activeAssetData"), { markPx: "5.5" }));
    // The published type of bbo has no place for an empty side.
    await place(maker, wire(true, "5.1"), wire(true, "5"), wire(false, "5.5", "1010", { c: cloid(5) }), wire(false, "5.9"));
    const subscriptions = new hl.SubscriptionClient({ transport: socket });
    const withoutArguments = ["allDexsAssetCtxs", "fastAssetCtxs"];
    for (const name of (await documented("Subscriptions")).served) {
      samples.Subscriptions[name] = [];
      if (name === WEB_DATA) {
        await socket.subscribe(name, { type: name, user }, (event) => keep("Subscriptions", name, event.detail));
        continue;
      }
      const topic = withoutArguments.includes(name) ? [] : [{ user, coin, interval: "1m" }];
      await subscriptions[name](...topic, (event) => keep("Subscriptions", name, event));
    }
    await eventually(() => has(samples.Subscriptions.fastAssetCtxs[0][coin], { markPx: "5.5", midPx: "5.3" }));
  });

  it("takes every action", async () => {
    await maker.registerReferrer({ code: "MAKER" });
    await act("setReferrer", { code: "MAKER" });
    await act("registerReferrer", { code: "TAKER" });
    await maker.setReferrer({ code: "TAKER" });
    await act("updateLeverage", { asset, isCross: false, leverage: 10 });
    await act("order", { orders: [wire(true, "5.5")], grouping: "na" });
    await act("updateIsolatedMargin", { asset, isBuy: true, ntli: 1_000_000 });

    const stop = { r: true, t: { trigger: { isMarket: true, triggerPx: "4", tpsl: "sl" } } };
    await act("order", {
      orders: [wire(true, "4.96", "10", { c: cloid(1) }), wire(false, "3.9", "10", stop)],
      grouping: "normalTpsl",
    });
    await act("order", { orders: [wire(false, "3.9", "0", stop)], grouping: "positionTpsl" });
    const bids = [wire(true, "4.97", "10"), wire(true, "4.98", "10", { c: cloid(2) })];
    const [first] = (await act("order", { orders: bids, grouping: "na" })).response.data.statuses;
    const moved = await act("batchModify", { modifies: [{ oid: first.resting.oid, order: wire(true, "4.99", "10") }] });
    await act("cancel", { cancels: [{ a: asset, o: moved.response.data.statuses[0].resting.oid }] });
    await act("modify", { oid: cloid(2), order: wire(true, "4.97", "10", { c: cloid(3) }) });
    await act("cancelByCloid", { cancels: [{ asset, cloid: cloid(3) }] });
    const twap = { a: asset, b: true, s: "10", r: false, m: 5, t: false };
    const { twapId } = (await act("twapOrder", { twap })).response.data.status.running;
    await eventually(() => assertTells("Subscriptions", "twapStates", samples.Subscriptions.twapStates));
    await eventually(async () => assert.notDeepEqual(await ask("userTwapSliceFills"), []));
    keep("Queries", "webData2", await ask("webData2"));
    await act("twapCancel", { a: asset, t: twapId });
    await act("scheduleCancel", { time: Date.now() + 3_600_000 });
    await act("noop", { nonce: Date.now() });

    await act("usdSend", { destination: makerKey.address, amount: "5" });
    await act("withdraw3", { destination: user, amount: "5" });
    await act("approveAgent", { agentAddress: wallet("typed agent").address, agentName: "typed" });
    const subAccountUser = (await act("createSubAccount", { name: "typed" })).response.data;
    await act("subAccountModify", { subAccountUser, name: "renamed" });
    await act("subAccountTransfer", { subAccountUser, isDeposit: true, usd: 20_000_000 });
    await act("approveBuilderFee", { builder: makerKey.address, maxFeeRate: "0.01%" });
    await act("claimRewards");
    vaultAddress = (await act("createVault", { name: "typed", description: "for the types", initialUsd: 200e6 })).response.data;
    await act("vaultTransfer", { vaultAddress, isDeposit: true, usd: 5e6 });
    await act("vaultModify", { vaultAddress, alwaysCloseOnWithdraw: true });
    await act("vaultDistribute", { vaultAddress, usd: 10e6 });
  });

  it("refuses the actions that Halyard has no equal of, and says what it has", async () => {
    for (const type of (await documented("Actions")).refused) {
      const request = { action: { type }, nonce: Date.now(), signature: { r: "0x1", s: "0x1", v: 27 } };
      const reply = await post(2, "/exchange", request);
      has(reply, { status: "err", code: "bad_request" });
      assert.match(reply.response, /is not supported: \w/);
    }
    await refused(taker.setReferrer({ code: "ANY" }), hl.ApiRequestError, /already_set/);
    const { msg } = await post(2, "/info", { type: "validatorSummaries" }); // the field that the Python SDK reads
    assert.match(msg, /does not serve/);
  });

  it("answers every query of an account with a position, orders and funding", async () => {
    await maker.cancelByCloid({ cancels: [{ asset, cloid: cloid(5) }] });
    await place(maker, wire(true, "5.8", "5000", { c: cloid(4) })); // a premium, so that there is funding to pay
    await eventually(async () => assert.notDeepEqual(await ask("userFunding"), []));
    await eventually(() => assertTells("Subscriptions", "clearinghouseState", samples.Subscriptions.clearinghouseState));
    await maker.cancelByCloid({ cancels: [{ asset, cloid: cloid(4) }] });
    await askAll();
    has(samples.Queries.orderStatus, [{ order: { order: { children: [{ isTrigger: true }] } } }]);
  });

  it("and of one that has been liquidated", async () => {
    await devnet.pinIndex(coin, "5.15");
    await eventually(async () => has((await ask("userFills"))[0], { px: "5.1", liquidation: { markPx: "5.15" } }));
    await eventually(() => assert.ok(samples.Subscriptions.notification.some((e) => e.notification.startsWith("Liquidated"))));
    await askAll();
  });

  it("has heard something from every call that is served", async () => {
    assert.deepEqual(Object.keys(samples.Actions).sort(), (await documented("Actions")).served.sort());
    for (const section of ["Queries", "Subscriptions"]) {
      const mayBeEmpty = ["perpsAtOpenInterestCap"];
      for (const call of (await documented(section)).served.filter((call) => !mayBeEmpty.includes(call))) {
        await eventually(() => assertTells(section, call, samples[section][call]));
      }
    }
  });

  it("gave only replies that fit the published types", async () => {
    await socket.close();
    await assertTypes(samples);
  });

  it("would have noticed a missing field", async () => {
    const [state, fees] = [samples.Queries.clearinghouseState[0], samples.Queries.userFees[0]];
    const update = samples.Subscriptions.orderUpdates[0];
    delete state.assetPositions[0].position.cumFunding.allTime;
    delete fees.feeSchedule.tiers.mm;
    delete update[0].order.origSz;
    const damaged = { Queries: { clearinghouseState: [state], userFees: [fees] }, Subscriptions: { orderUpdates: [update] } };
    await assert.rejects(assertTypes(damaged), /'allTime'.*'mm'.*'origSz'/s);
  });
}
