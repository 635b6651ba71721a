import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { formatMicros } from "@halyard-exchange/client";
import ccxt from "ccxt";
import { devnet } from "./devnet.js";

/** Far above what a loaded laptop needs. */
const PATIENCE_MS = 60_000;

export const socketURL = (validator) => `${devnet.endpoints[validator].replace("http", "ws")}/ws`;

/** ccxt, with nothing changed but its URLs, and set to sign for testnet. Its own throttle is off, to save time. */
export function connect({ address, privateKey }, validator, Exchange = ccxt.hyperliquid) {
  const url = devnet.endpoints[validator];
  const api = { public: url, private: url, ws: { public: socketURL(validator) } };
  return new Exchange({
    walletAddress: address,
    privateKey,
    urls: { api },
    options: { sandboxMode: true },
    enableRateLimit: false,
  });
}

/** Posts JSON as it is, and gives the reply whatever its HTTP status. */
export async function post(validator, path, body) {
  const response = await fetch(devnet.endpoints[validator] + path, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: typeof body === "string" ? body : JSON.stringify(body),
  });
  return response.json();
}

/**
 * Repeats a check until it passes. It is for what another validator or a stream has yet to hear of.
 * What a trader asks of the validator that has just answered it must be right the first time.
 */
export async function eventually(check) {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(50)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** Asserts that actual has all that expected has. Objects may have more keys, but arrays no more items. */
export function has(actual, expected) {
  const cut = (a, e) => {
    if (Array.isArray(a) && Array.isArray(e)) return Array.from(a, (item, i) => cut(item, e[i]));
    if (!a || !e || typeof a !== "object" || typeof e !== "object") return a;
    return Object.fromEntries(Object.keys(e).map((key) => [key, cut(a[key], e[key])]));
  };
  assert.deepEqual(cut(actual, expected), expected);
}

export function near(actual, expected, within) {
  assert.ok(Math.abs(actual - expected) <= within, `${actual} is not within ${within} of ${expected}`);
}

/** Expects an exception of just that class, with that text. ccxt's classes descend from one another. */
export const refused = (call, Class, text) =>
  assert.rejects(call, (error) => {
    assert.equal(error.constructor, Class, `${error}`);
    assert.match(error.message, text);
    return true;
  });

/** A number as Hyperliquid writes it. */
const withPoint = (number) => (number.includes(".") ? number : `${number}.0`);

/** It is large, because nktkas would read a small one as an order's number. */
export const cloid = (number) => `0x${number.toString(16).padStart(32, "c")}`;

/**
 * Asserts that these, in Hyperliquid's form, are all the fills of an account: the same as the native
 * client finds by reading every block so far, and proving each against the validators' signatures.
 */
export async function areProven(fills, address) {
  const { native } = devnet;
  const last = Math.max((await native.head()).height, ...fills.map((fill) => fill.height));
  const proven = [];
  for await (const block of native.fills({ from: 1, accounts: [address], complete: true })) {
    for (const fill of block.fills) {
      const crossed = fill.taker.account === address;
      const party = crossed ? fill.taker : fill.maker;
      const market = native.genesis.markets[fill.market];
      proven.push({
        height: fill.height,
        sequence: fill.sequence,
        time: Math.floor(block.time / 1000),
        coin: market.name,
        side: (fill.takerSide === "buy") === crossed ? "B" : "A",
        px: withPoint(market.formatPrice(fill.price)),
        sz: withPoint(market.formatSize(fill.size)),
        fee: withPoint(formatMicros(party.fee)),
        oid: party.order,
        crossed,
      });
    }
    if (block.height >= last) break;
  }
  assert.ok(proven.length > 0);
  has(
    fills.map((fill) => ({ ...fill, oid: Number(fill.oid) })).sort((a, b) => a.tid - b.tid), // ccxt.pro quotes long numbers
    proven,
  );
}
