// Choosing a validator, and moving on from one that fails.

import type { Block } from "./block.js";
import { type Conn, reasonFor } from "./conn.js";
import { blamesRequest, HalyardError, isFork, messageOf, Refusal } from "./errors.js";
import { type Time, timeOf } from "./unit.js";
import { Scope, sleep } from "./wait.js";

const FIRST_PAUSE_MS = 100; // after every validator has failed once
const MAX_DOUBLINGS = 3; // of the pause and the patience, as rounds go by

/** A validator failed a call or a stream, and the next is being tried. */
export interface Failover {
  endpoint: string;
  reason: unknown;
  /** How many times in a row every validator has failed. Above 0, the client is cut off. */
  rounds: number;
}

export interface PoolOptions {
  patienceMs: number;
  clock: () => number;
  onFailover?: (failover: Failover) => void;
}

/** The validators that a client knows, and what it has learned of them. */
export class Pool {
  /** The greatest height proved so far. */
  height = 0;
  #preferred: Conn;
  readonly #life = new AbortController();
  readonly #scopes = new Set<Scope>();

  constructor(
    readonly conns: Conn[],
    readonly options: PoolOptions,
  ) {
    this.#preferred = conns[0]!;
  }

  get preferred(): Conn {
    return this.#preferred;
  }

  now(): Time {
    return timeOf(this.options.clock());
  }

  after(conn: Conn): Conn {
    return this.conns[(this.conns.indexOf(conn) + 1) % this.conns.length]!;
  }

  /** Stops preferring a validator, if it still is preferred. */
  demote(conn: Conn): void {
    if (this.#preferred === conn) this.#preferred = this.after(conn);
  }

  saw(height: number): void {
    this.height = Math.max(this.height, height);
  }

  /** A scope that also ends with the pool. */
  scope(parent?: AbortSignal, timeoutMs?: number): Scope {
    const scope = new Scope([parent], timeoutMs);
    if (this.#life.signal.aborted) scope.end(this.#life.signal.reason);
    this.#scopes.add(scope);
    void scope.ended().then(() => this.#scopes.delete(scope));
    return scope;
  }

  /** Ends every call and stream, present and future. */
  end(reason: unknown): void {
    this.#life.abort(reason);
    for (const scope of this.#scopes) scope.end(reason);
  }

  get ended(): boolean {
    return this.#life.signal.aborted;
  }

  /** The patience after so many failures in a row. It grows when all fail, so that a slow link gets through in the end. */
  patienceMsAfter(failures: number): number {
    return this.options.patienceMs << Math.min(Math.floor(failures / this.conns.length), MAX_DOUBLINGS);
  }

  throwIfEnded(): void {
    this.#life.signal.throwIfAborted();
  }

  /** Makes one call, which has only so long. A fork ends the pool, since nothing can be believed after it. */
  async attempt<T>(call: (signal: AbortSignal) => Promise<T>, timeoutMs: number, signal?: AbortSignal): Promise<T> {
    const scope = this.scope(signal, timeoutMs);
    try {
      scope.signal.throwIfAborted();
      return await call(scope.signal);
    } catch (error) {
      if (isFork(error)) this.end(error);
      throw reasonFor(error, scope.signal);
    } finally {
      scope.end();
    }
  }

  /**
   * Calls validators in turn until one succeeds, trying each at most once. A refusal may come of lag or lying, so it
   * stands only when a second validator refuses too, or none is left to ask.
   */
  async ask<T>(call: (conn: Conn, signal: AbortSignal) => Promise<T>, signal?: AbortSignal): Promise<T> {
    let refused: Refusal | undefined, failed: HalyardError | undefined;
    for (const rota = new Rota(this); rota.rounds === 0;) {
      const { conn } = rota;
      try {
        return await this.attempt((signal) => call(conn, signal), rota.patienceMs, signal);
      } catch (error) {
        this.throwIfEnded();
        signal?.throwIfAborted();
        if (blamesRequest(error) && blamesRequest(refused)) throw error;
        if (!blamesRequest(error)) this.demote(conn);
        if (error instanceof Refusal) refused = error.retryable ? (refused ?? error) : error;
        else
          failed = new HalyardError("unreachable", `no validator answered well; ${conn.endpoint}: ${messageOf(error)}`, {
            cause: error,
          });
        rota.next(error);
      }
    }
    throw refused ?? failed;
  }

  /** The newest block. A validator can pass off an old one as its newest, so one that is not recent sends us on to the rest. */
  async head(signal?: AbortSignal): Promise<Block> {
    let newest: Block | undefined;
    try {
      await this.ask(async (conn, signal) => {
        const block = await conn.block(0, signal);
        if (!newest || block.height > newest.height) newest = block;
        if (this.now() - block.time > 2 * 1000 * this.options.patienceMs) throw new Error("its newest block is old");
      }, signal);
    } catch (error) {
      this.throwIfEnded();
      if (!newest || signal?.aborted) throw error;
    }
    this.saw(newest!.height);
    return newest!;
  }
}

/** Goes round the validators for one call or stream. */
export class Rota {
  readonly #pool: Pool;
  #failures = 0; // in a row

  constructor(
    pool: Pool,
    public conn = pool.preferred,
  ) {
    this.#pool = pool;
  }

  /** How many times in a row every validator has failed. */
  get rounds(): number {
    return Math.floor(this.#failures / this.#pool.conns.length);
  }

  get patienceMs(): number {
    return this.#pool.patienceMsAfter(this.#failures);
  }

  /** Moves on from a validator that failed. */
  next(reason: unknown): void {
    const { endpoint } = this.conn;
    this.conn = this.#pool.after(this.conn);
    this.#failures++;
    this.#pool.options.onFailover?.({ endpoint, reason, rounds: this.rounds });
  }

  progressed(): void {
    this.#failures = 0;
  }

  /** Pauses at the end of a round. */
  async pace(signal: AbortSignal): Promise<void> {
    if (this.#failures % this.#pool.conns.length === 0)
      await sleep(FIRST_PAUSE_MS << Math.min(this.rounds - 1, MAX_DOUBLINGS), signal);
  }
}
