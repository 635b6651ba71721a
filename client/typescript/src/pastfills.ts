// The fills of a range of heights, read from as many validators as it takes.

import { before, type Block, type Cursor, type Fill } from "./block.js";
import type { Conn } from "./conn.js";
import { badProof, Behind } from "./errors.js";
import { type FillsPage, Format } from "./gen/halyard/v1/exchange_pb.js";
import type { Pool } from "./pool.js";
import type { Filter } from "./stream.js";
import { provedFill } from "./verifier.js";
import { breathe } from "./wait.js";

/** How many heights a validator must list in a span of patience, or else give way to the next. */
const LEAST_HEIGHTS_PER_SPAN = 256;

/** The fills of a range, as far as they have been read. */
export class FillList {
  readonly #batches: Fill[][] = [];
  /** Where the list goes on. */
  #at: Cursor;

  constructor(
    private readonly pool: Pool,
    from: number,
    private readonly to: number,
    private readonly filter: Filter,
  ) {
    this.#at = { height: Math.max(from, 1), sequence: 0 };
  }

  get #isWhole(): boolean {
    return this.#at.height > this.to;
  }

  /** Rejects unless validators have read the whole range. One that is behind gives way to the next. */
  async read(signal?: AbortSignal): Promise<Fill[]> {
    while (!this.#isWhole) {
      const start = this.#at;
      try {
        // A validator's turn is many calls, so it is bounded by signal, and each call by the patience.
        await this.pool.ask((conn) => this.#readFrom(conn, signal), signal, "unbounded");
      } catch (error) {
        if (!before(start, this.#at) || this.pool.ended || signal?.aborted) throw error;
      }
    }
    return this.#batches.flat();
  }

  /** Goes on at one validator, until the list is whole or the validator fails, is behind or is slow. */
  async #readFrom(conn: Conn, signal?: AbortSignal): Promise<void> {
    const { pool } = this;
    const { patienceMs } = pool.options;
    let span = { start: performance.now(), height: this.#at.height };
    while (!this.#isWhole) {
      if (performance.now() - span.start > patienceMs) {
        if (this.#at.height - span.height < LEAST_HEIGHTS_PER_SPAN) throw new Error("it lists fills slowly");
        span = { start: performance.now(), height: this.#at.height };
      }
      await pool.attempt((signal) => pool.whileBehind(() => this.#readPage(conn, signal), signal), patienceMs, signal);
    }
  }

  /** Adds a validator's next answer. Of one that is false in any part, it keeps nothing. */
  async #readPage(conn: Conn, signal: AbortSignal): Promise<void> {
    const from = { height: BigInt(this.#at.height), sequence: this.#at.sequence };
    const answer = await conn.api.listFills({ from, format: Format.PROVED, ...this.filter.names }, { signal });
    const fills = await this.#check(conn, answer.pages);
    const last = fills.at(-1);
    const afterLast = last ? { height: last.height, sequence: last.sequence + 1 } : this.#at;
    const next = { height: Number(answer.next?.height ?? 0), sequence: answer.next?.sequence ?? 0 };
    // Only a proved fill moves the list on within a height, so every answer that counts brings its end nearer.
    const movesOn = last !== undefined || next.height > this.#at.height;
    if (answer.more && (before(next, afterLast) || !movesOn))
      throw badProof(`the list of fills does not move on from block ${afterLast.height}`);

    this.#batches.push(fills);
    this.#at = next.height > afterLast.height ? { height: next.height, sequence: 0 } : afterLast;
    if (!answer.more && !this.#isWhole) throw new Behind(this.#at.height - 1, this.to);
  }

  /** Proves the fills of an answer, up to the list's last height. */
  async #check(conn: Conn, pages: FillsPage[]): Promise<Fill[]> {
    const fills: Fill[] = [];
    let at = this.#at;
    let block: Block | undefined;
    for (const page of pages.filter((page) => page.height <= this.to)) {
      if (!block || page.block) block = await conn.verify(page.block, Number(page.height));
      for (const leaf of page.leaves) {
        const fill = provedFill(block, leaf);
        if (before(fill, at) || fill.height > this.to || !this.filter.hasFill(fill))
          throw badProof(`block ${fill.height}: fill ${fill.sequence} is repeated, out of order or not asked for`);
        fills.push(fill);
        at = { height: fill.height, sequence: fill.sequence + 1 };
        await breathe();
      }
    }
    return fills;
  }
}
