// A live copy of one market's book, order by order. Like depth, it is one validator's word.

import type { Conn } from "./conn.js";
import { badProof, Behind } from "./errors.js";
import type { BookOrder as DescribedOrder } from "./gen/halyard/v1/exchange_pb.js";
import type { Market } from "./genesis.js";
import { type Address, type ID, type Lots, parseAddress, type Side, type Ticks } from "./unit.js";

/** Bounds one snapshot or one block's changes, and so the memory that a liar can take with either. */
const MAX_ORDERS = 1 << 22;

/** A bid or an ask that is in the depth. */
export interface BookOrder {
  /** Names the order in a copy of the book, and is the same at every validator. At one price, the lowest fills first. */
  arrival: number;
  account: Address;
  id: ID;
  /** Hex, or empty. */
  clientId: string;
  side: Side;
  price: Ticks;
  /** What is left; 0 in a change that removes the order. */
  size: Lots;
}

/** A market's whole book after a block, or else what that block changed. */
export interface BookUpdate {
  height: number;
  snapshot: boolean;
  orders: BookOrder[];
}

/** A copy of one market's orders, to be given every update of `Client.bookOrders`. */
export class OrderBook {
  height = 0;
  readonly #orders = new Map<number, BookOrder>();

  apply({ height, snapshot, orders }: BookUpdate): void {
    if (snapshot) this.#orders.clear();
    this.height = height;
    for (const order of orders) {
      if (order.size > 0n) this.#orders.set(order.arrival, order);
      else this.#orders.delete(order.arrival);
    }
  }

  /** The bids or the asks as they would fill. It sorts them anew each time. */
  side(side: Side): BookOrder[] {
    const direction = side === "buy" ? -1 : 1;
    return [...this.#orders.values()]
      .filter((order) => order.side === side)
      .sort((a, b) => direction * Number(a.price - b.price) || a.arrival - b.arrival);
  }
}

/** Yields a snapshot from the height `least` or later, and then each block's changes. */
export async function* readBookOrders(
  conn: Conn,
  market: Market,
  least: number,
  signal: AbortSignal,
): AsyncGenerator<BookUpdate> {
  let update: BookUpdate | undefined;
  for await (const page of conn.api.streamBookOrders({ market: market.name }, { signal })) {
    const height = Number(page.height);
    if (height < least) throw new Behind(height, least);
    update ??= { height, snapshot: true, orders: [] };
    if (height !== update.height || page.snapshot !== update.snapshot)
      throw badProof(`a page of the book at block ${height} came out of turn, where block ${update.height} was due`);
    if (update.orders.length + page.orders.length > MAX_ORDERS)
      throw badProof(`block ${height} came with over ${MAX_ORDERS} orders`);
    for (const order of page.orders) update.orders.push(parseOrder(market, order));
    if (page.more) continue;
    yield update;
    update = { height: height + 1, snapshot: false, orders: [] };
  }
}

function parseOrder(market: Market, order: DescribedOrder): BookOrder {
  return {
    arrival: Number(order.arrival),
    account: parseAddress(order.account),
    id: Number(order.id),
    clientId: order.clientId,
    side: order.side === "sell" ? "sell" : "buy",
    price: market.parsePrice(order.price),
    size: market.parseSize(order.size),
  };
}
