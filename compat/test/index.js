// One devnet serves all the suites at once: each has its own accounts and market. Within one, the steps run in order.

import { after, describe } from "node:test";
import "./node20.js";
import ccxtPro from "./ccxt-pro.js";
import ccxtRest from "./ccxt.js";
import desk from "./desk.js";
import { devnet } from "./devnet.js";
import examples from "./examples.js";
import { bracketsInCcxt, bracketsInNktkas, theStopOfAClosedPosition } from "./exits.js";
import funding from "./funding.js";
import hummingbot from "./hummingbot.js";
import listing from "./listing.js";
import manyRequests from "./many-requests.js";
import nktkas from "./nktkas.js";
import npmHyperliquid from "./npm-hyperliquid.js";
import replay from "./replay.js";
import subaccounts from "./subaccounts.js";
import triggers from "./triggers.js";
import twap from "./twap.js";
import types from "./types.js";
import vaults from "./vaults.js";

describe("Hyperliquid's clients on four validators", { concurrency: 1 }, () => {
  after(devnet.stop);
  describe("in the founding markets", { concurrency: true }, inFoundingMarkets);
  describe(manyRequests.name, manyRequests); // It quotes in the markets of the others.
  describe(listing.name, listing); // It comes last, since the others count the markets.
});

function inFoundingMarkets() {
  for (const suite of [
    ccxtRest,
    ccxtPro,
    triggers,
    bracketsInCcxt,
    bracketsInNktkas,
    funding,
    nktkas,
    npmHyperliquid,
    hummingbot,
    replay,
    types,
    twap,
    subaccounts,
    desk,
    vaults,
  ]) {
    describe(suite.name, { concurrency: 1 }, suite);
  }
  describe("two suites that both trade ETH", { concurrency: 1 }, () => {
    for (const suite of [theStopOfAClosedPosition, examples]) describe(suite.name, suite);
  });
}
