// An order can fill only while its signer may trade. So before a key is replaced, the owner signs that key's stops again.

import type { Order, TimeInForce } from "./action.js";
import type { Abortable, Client } from "./client.js";
import { malformed } from "./errors.js";
import { WHOLE_POSITION } from "./exits.js";
import type { OpenOrder } from "./gen/halyard/v1/exchange_pb.js";
import type { Genesis } from "./genesis.js";
import type { Address, Side } from "./unit.js";

const LARGEST_PAGE = 10_000;

/**
 * One validator's word on the account's stops and take-profits that a key has signed. They end with that key, unless they
 * are adopted first.
 */
export async function stopsOf(client: Client, key: Address, options?: Abortable): Promise<OpenOrder[]> {
  const stops: OpenOrder[] = [];
  for (let afterId = 0n; ;) {
    const page = await client.query.getOpenOrders({ account: client.account, afterId, limit: LARGEST_PAGE }, options);
    stops.push(...page.orders.filter(({ triggerPrice, signer }) => triggerPrice && signer === key.toLowerCase()));
    if (page.nextAfterId <= afterId) return stops;
    afterId = page.nextAfterId;
  }
}

/**
 * Replaces a reduce-only stop or take-profit with the same order under a new ID, so that it is the sender's. It keeps its
 * client ID and its place in a bracket, and no fill comes between the old and the new. One that has fired and rests becomes
 * a reduce-only order with no trigger or bracket, so that it stays in the book.
 *
 * You sign these terms, so check them first. A validator may have misreported them, or a stolen key have chosen them.
 */
export function adopt(terms: Genesis, stop: OpenOrder): Order {
  const market = terms.markets.find(({ name }) => name === stop.market);
  if (!market) throw malformed(`there is no market ${stop.market}`);
  if (!stop.reduceOnly || (stop.trigger !== "stop" && stop.trigger !== "take_profit"))
    throw malformed(`order ${stop.id} is not a reduce-only stop or take-profit`);
  const hasFired = !stop.armed && !stop.waiting;
  return {
    kind: "place",
    market: market.index,
    side: stop.side as Side,
    price: market.parsePrice(stop.price),
    size: stop.wholePosition ? WHOLE_POSITION : market.parseSize(stop.size) - market.parseSize(stop.filled),
    timeInForce: stop.timeInForce as TimeInForce,
    reduceOnly: true,
    expiry: Number(stop.expiry),
    trigger: hasFired ? undefined : { kind: stop.trigger, price: market.parsePrice(stop.triggerPrice) },
    replaces: Number(stop.id),
    clientId: stop.clientId || undefined,
  };
}
