// A live copy of one market's depth. No header commits to depth, so all of this is one validator's word.

import type { Conn } from "./conn.js";
import type { Market } from "./genesis.js";
import type { Lots, Ticks } from "./unit.js";

/** All that GetDepth gives. Levels beyond these stay unknown until they change. */
const SNAPSHOT_LEVELS = 10_000;

export interface Level {
  price: Ticks;
  size: Lots;
}

/** The best levels of a market after a block, best first. A side that has not changed is the same array as before. */
export interface Book {
  height: number;
  bids: Level[];
  asks: Level[];
}

class BookSide {
  readonly #sizes = new Map<Ticks, Lots>();
  #best?: Level[];

  constructor(
    private readonly market: Market,
    private readonly levels: number,
    private readonly better: (a: Ticks, b: Ticks) => boolean,
  ) {}

  set(level: { price: string; size: string }): void {
    const [price, size] = [this.market.parsePrice(level.price), this.market.parseSize(level.size)];
    if (size > 0n) this.#sizes.set(price, size);
    else this.#sizes.delete(price);
    this.#best = undefined;
  }

  clear(): void {
    this.#sizes.clear();
    this.#best = undefined;
  }

  best(): Level[] {
    return (this.#best ??= [...this.#sizes.keys()]
      .sort((a, b) => (this.better(a, b) ? -1 : 1))
      .slice(0, this.levels)
      .map((price) => ({ price, size: this.#sizes.get(price)! })));
  }
}

/** Yields the book now, and after every block. It gives none from below the height `least`, but catches up first. */
export async function* readBook(
  conn: Conn,
  market: Market,
  levels: number,
  least: number,
  signal: AbortSignal,
): AsyncGenerator<Book> {
  const [bids, asks] = [new BookSide(market, levels, (a, b) => a > b), new BookSide(market, levels, (a, b) => a < b)];
  const book = (height: bigint) => ({ height: Number(height), bids: bids.best(), asks: asks.best() });

  const snapshot = await conn.api.getDepth({ market: market.name, levels: SNAPSHOT_LEVELS }, { signal });
  for (const level of snapshot.bids) bids.set(level);
  for (const level of snapshot.asks) asks.set(level);
  if (snapshot.height >= least) yield book(snapshot.height);

  for await (const page of conn.api.streamDepth({ from: { height: snapshot.height + 1n }, markets: [market.name] }, { signal })) {
    // The copy may now have orders that have expired, so it is given up. The caller starts afresh from another snapshot.
    if (page.incomplete) throw new Error(`the validator's book has not followed block ${page.height}`);
    if (page.block?.bookReset) for (const side of [bids, asks]) side.clear();
    for (const change of page.changes) (change.side === "buy" ? bids : asks).set(change);
    if ((page.next?.height ?? 0n) > page.height && page.height >= least) yield book(page.height);
  }
}
