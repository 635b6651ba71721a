// One unbroken stream of blocks, made out of many validators'.

import type { Block } from "./block.js";
import { type Conn, reasonFor } from "./conn.js";
import { isFork, Refusal } from "./errors.js";
import { type Pool, Rota } from "./pool.js";
import type { Time } from "./unit.js";
import { Scope, sleep } from "./wait.js";

const ROUNDS_BEFORE_LOST = 2; // of asking every validator for a block's outcomes
const MAX_LOST_AT_ONCE = 256; // blocks passed over before asking again

/** How many spans of patience go by between second opinions on a stream that looks well. */
const SPANS_PER_OPINION = 30;
/** Ends the reading of a validator that has done nothing wrong. */
const PASSED_OVER = new Error("another validator is now preferred");

/**
 * On HTTP/1.1 a browser has six connections to a host, and a stream holds one. With all six held, an order would wait
 * in the browser for ever. So past this many, a stream starts at another validator if there is one.
 */
const STREAMS_PER_HOST = 3;

export interface Source<B> {
  /** One validator's stream, from a height on. */
  read(conn: Conn, from: number, signal: AbortSignal): AsyncIterable<B>;
  /** Stands in for a block that nobody has kept. Leave it out if all are kept. */
  lost?(block: Block): B;
  /** It stays with the preferred validator, and one that fails it is no longer preferred for anything. */
  leads?: boolean;
  /** Its heights are the validator's word, and each validator starts it afresh. */
  unproved?: boolean;
}

/**
 * Yields every block from a height on, or from the next, changing validators as needed. It returns when signal ends.
 * It throws only if the pool ends: the client is closed, or the chain has forked.
 */
export async function* follow<B extends { height: number; time?: Time }>(
  pool: Pool,
  source: Source<B>,
  from = 0,
  signal?: AbortSignal,
): AsyncGenerator<B> {
  const life = pool.scope(signal);
  try {
    yield* new Follower(pool, source, from, life.signal).blocks();
    if (!signal?.aborted) pool.throwIfEnded();
  } finally {
    life.end();
  }
}

class Follower<B extends { height: number; time?: Time }> {
  readonly #rota: Rota;
  /** The least that any validator offers in place of the next block. */
  #keptFrom = Infinity;
  /** Whether the stream's last block was old or undated when it came, or every validator has just failed. */
  #suspect = false;

  constructor(
    private readonly pool: Pool,
    private readonly source: Source<B>,
    /** The height to yield next, or 0 until the chain has been found. */
    private next: number,
    private readonly signal: AbortSignal,
  ) {
    const roomy = [pool.preferred, ...pool.conns].find((conn) => conn.streams < STREAMS_PER_HOST);
    this.#rota = new Rota(pool, source.leads ? pool.preferred : roomy);
  }

  async *blocks(): AsyncGenerator<B> {
    while (!this.signal.aborted) {
      const failure = yield* this.#readFrom(this.#rota.conn);
      if (isFork(failure)) this.pool.end(failure);
      if (this.signal.aborted) return;
      if (failure === PASSED_OVER) {
        this.#rota.conn = this.pool.preferred;
        continue;
      }
      if (failure instanceof Refusal && failure.keptFrom > this.next) this.#keptFrom = Math.min(this.#keptFrom, failure.keptFrom);
      if (this.source.leads) this.pool.demote(this.#rota.conn);
      this.#rota.next(failure);
      await this.#rota.pace(this.signal);
      if (this.source.lost && this.#keptFrom < Infinity && this.#rota.rounds >= ROUNDS_BEFORE_LOST)
        yield* this.#passOver(this.source.lost);
    }
  }

  /** Follows one validator until it fails, and returns why. */
  async *#readFrom(conn: Conn): AsyncGenerator<B, unknown> {
    const scope = new Scope([this.signal]);
    // A session is a WebSocket, which a browser does not count among its six connections.
    const held = this.source.leads ? 0 : 1;
    conn.streams += held;
    this.#suspect = this.#rota.rounds > 0;
    try {
      if (this.next === 0 || this.source.unproved) this.next = (await this.pool.head(scope.signal)).height + 1;
      void this.#watch(conn, scope);
      for await (const block of this.source.read(conn, this.next, scope.signal)) {
        scope.signal.throwIfAborted();
        if (!this.source.unproved) this.pool.saw(block.height);
        this.#suspect = this.pool.now() - (block.time ?? 0) > 1000 * this.pool.options.patienceMs;
        this.#advance(block.height);
        yield block;
      }
      return new Error("the validator ended the stream");
    } catch (error) {
      return reasonFor(error, scope.signal);
    } finally {
      conn.streams -= held;
      scope.end();
    }
  }

  #advance(height: number): void {
    // An unproved stream starts with the present state, which a halted validator can give again and again.
    if (height >= this.next) this.#rota.progressed();
    this.next = height + 1;
    this.#keptFrom = Infinity;
  }

  /**
   * Ends a stream that stalls. In each span of patience it must give a block, and reach the height that was proved
   * when the span began.
   *
   * A validator could also send true blocks ever later. A block's age shows that, but it proves nothing, since the chain
   * may be slow or our clock wrong. So an old block makes us ask another validator for its newest, which the stream must
   * then reach. We also ask now and then for no reason, in case a slow clock makes old blocks look new.
   */
  async #watch(serving: Conn, stream: Scope): Promise<void> {
    const { pool } = this;
    const { patienceMs } = this.#rota;
    const others = pool.conns.filter((conn) => conn !== serving);
    let opinions = pool.conns.indexOf(serving); // so the first to be asked is the next in the list
    for (let spans = Math.floor(Math.random() * SPANS_PER_OPINION); !stream.signal.aborted; spans++) {
      const due = Math.max(this.next, pool.height);
      if (others.length > 0 && (this.#suspect || spans === SPANS_PER_OPINION)) {
        const other = others[opinions % others.length]!;
        opinions++;
        spans = 0;
        const probe = pool.attempt((signal) => other.block(0, signal), patienceMs, stream.signal);
        probe.then(
          (block) => pool.saw(block.height),
          () => {},
        );
      }
      await sleep(patienceMs, stream.signal);
      if (this.next <= due) stream.end(new Error("it is silent, or behind the others"));
      else if (this.source.leads && pool.preferred !== serving) stream.end(PASSED_OVER);
    }
  }

  /** Yields stand-ins. Their headers are still fetched and checked, so that a reset of the book is never missed. */
  async *#passOver(lost: (block: Block) => B): AsyncGenerator<B> {
    const end = Math.min(this.#keptFrom, this.next + MAX_LOST_AT_ONCE);
    while (this.next < end) {
      const block = await this.pool.ask((conn, signal) => conn.block(this.next, signal), this.signal).catch(() => undefined);
      if (!block) return; // the stream is asked for this height again
      this.#advance(block.height);
      yield lost(block);
    }
  }
}
