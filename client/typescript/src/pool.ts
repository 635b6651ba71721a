// Choosing a validator, and moving on from one that fails.

import type { Block } from "./block.js";
import { ChainClock } from "./clock.js";
import { type Conn, reasonFor } from "./conn.js";
import { Behind, blamesRequest, HalyardError, isFork, messageOf, Refusal } from "./errors.js";
import type { HandoverHistory } from "./handover.js";
import { type Fault, isReady, Route } from "./homing.js";
import { type Time, timeOf } from "./unit.js";
import { Scope, sleep } from "./wait.js";

const FIRST_PAUSE_MS = 100; // after every validator has failed once
const MAX_DOUBLINGS = 3; // of the pause and the patience, as rounds go by
/** A validator that was a little behind is asked again after this pause, which doubles, for at most so long in all. */
const BEHIND_PAUSE_MS = 20;
const MAX_BEHIND_MS = 500;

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
  /** Those of the connections' verifier. */
  handovers?: HandoverHistory;
}

/** How long a client that has left a slow validator takes no notice if that one says so again. */
export const SLOW_PAUSE_MS = 10_000;

export const faultOf = (error: unknown): Fault =>
  error instanceof HalyardError && !(error instanceof Refusal) && error.code === "bad_proof" ? "lied" : "failed";

/** The validators that a client knows, and what it has learned of them. */
export class Pool {
  /** How long callers have waited for each validator and given up, since a call to it last ran to its end. */
  readonly #waitedInVain = new Map<Conn, Time>();
  /** The session is bringing a large block, behind which receipts would wait. */
  sessionIsBusy = false;
  #preferred: Conn;
  /** When a new block was last proved, or looked for. */
  #lookedAtMs = -Infinity;
  readonly #chainClock = new ChainClock();
  readonly #life = new AbortController();
  readonly #scopes = new Set<Scope>();
  readonly route: Route;
  readonly #leftAsSlow = new Map<Conn, number>();

  constructor(
    readonly conns: Conn[],
    readonly options: PoolOptions,
  ) {
    this.#preferred = conns[0]!;
    this.route = new Route(conns.length, 1000 * options.patienceMs);
    for (const conn of conns) {
      conn.life = this.#life.signal;
      conn.onProved = (block) => this.#noteProved(block);
    }
  }

  #noteProved({ height, time }: Block): void {
    if (height <= this.height) return;
    this.#lookedAtMs = performance.now();
    this.#chainClock.note(time);
  }

  get preferred(): Conn {
    return this.#preferred;
  }

  now(): Time {
    return this.#chainClock.correct(timeOf(this.options.clock()));
  }

  after(conn: Conn): Conn {
    return this.conns[(this.conns.indexOf(conn) + 1) % this.conns.length]!;
  }

  /** Stops preferring a validator, if it still is preferred, and reports whether it was. */
  demote(conn: Conn, fault: Fault = "failed"): boolean {
    if (this.#preferred !== conn) return false;
    this.#preferred = this.conns[this.route.leave(this.conns.indexOf(conn), fault, this.now())]!;
    return true;
  }

  /** Until signal ends, goes back to each nearer validator that is ready, unless `moveSession` reports that it cannot. */
  async seekHome(moveSession: (to: Conn) => boolean, signal: AbortSignal): Promise<void> {
    const { patienceMs } = this.options;
    while (!signal.aborted) {
      await sleep(patienceMs / 2, signal);
      const [from, looked, proved] = [this.#preferred, this.now(), this.height];
      const to = this.conns[this.route.look(this.conns.indexOf(from), looked) ?? -1];
      if (!to) continue;
      const status = await this.attempt((signal) => to.api.getStatus({}, { signal }), patienceMs, signal).catch(() => undefined);
      const mayGo = status && isReady(status, proved) && this.#preferred === from && this.route.isCalm(looked);
      if (mayGo && moveSession(to)) this.#preferred = to;
    }
  }

  /** Demotes the preferred validator if it says that it is slow, and reports whether it did. If all are, that soon stops. */
  demoteIfSlow(conn: Conn): boolean {
    if (!conn.slow || conn !== this.#preferred || this.conns.length === 1) return false;
    const now = performance.now();
    if (now - (this.#leftAsSlow.get(conn) ?? -Infinity) < SLOW_PAUSE_MS) return false;
    this.#leftAsSlow.set(conn, now);
    this.demote(conn);
    return true;
  }

  /** The greatest height proved so far. */
  get height(): number {
    return Math.max(...this.conns.map((conn) => conn.height));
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
  async attempt<T>(call: (signal: AbortSignal) => Promise<T>, timeoutMs: number | undefined, signal?: AbortSignal): Promise<T> {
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
   * stands only when a second validator refuses too, or none is left to ask. Each call has the patience, unless it keeps time itself.
   */
  async ask<T>(
    call: (conn: Conn, signal: AbortSignal) => Promise<T>,
    signal?: AbortSignal,
    time?: "unbounded",
    first?: Conn,
  ): Promise<T> {
    let refused: Refusal | undefined, failed: HalyardError | undefined;
    for (const rota = new Rota(this, first); rota.rounds === 0;) {
      const { conn } = rota;
      const began = this.now();
      try {
        return await this.attempt((signal) => call(conn, signal), time ? undefined : rota.patienceMs, signal);
      } catch (error) {
        this.throwIfEnded();
        signal?.throwIfAborted();
        if (blamesRequest(error) && blamesRequest(refused)) throw error;
        const lacksThePast = error instanceof Refusal && error.code === "not_kept"; // it can still serve the present
        if (!blamesRequest(error) && !lacksThePast) this.demote(conn, faultOf(error));
        if (error instanceof Refusal) refused = error.retryable ? (refused ?? error) : error;
        else
          failed = new HalyardError("unreachable", `no validator answered well; ${conn.endpoint}: ${messageOf(error)}`, {
            cause: error,
          });
        rota.next(error);
      } finally {
        if (signal?.aborted) this.#noteAbandoned(conn, this.now() - began);
        else this.#waitedInVain.delete(conn);
      }
    }
    throw refused ?? failed;
  }

  /** Counts a call that its caller gave up. Callers less patient than the pool would otherwise never leave a silent validator. */
  #noteAbandoned(conn: Conn, waited: Time): void {
    const total = (this.#waitedInVain.get(conn) ?? 0) + Math.max(waited, 0);
    const isSilent = total >= 1000 * this.options.patienceMs;
    this.#waitedInVain.set(conn, isSilent ? 0 : total);
    if (isSilent) this.demote(conn);
  }

  /**
   * Proves a validator's newest block, unless a new one has been proved lately. Only a proved block shows a rollback, and an
   * answer about the present has none. A rollback ends the pool, and any other failure costs only this look.
   */
  async lookForRollback(conn: Conn, signal: AbortSignal): Promise<void> {
    const { patienceMs } = this.options;
    const [last, now] = [this.#lookedAtMs, performance.now()];
    if (now - last < patienceMs) return;
    this.#lookedAtMs = now;
    await this.attempt((signal) => conn.block(0, signal), patienceMs, signal).catch(() => (this.#lookedAtMs = last));
  }

  /** Is `#askSinceProved` for an answer that has no proof of the newest block, and so could hide a rollback. */
  askAboutNow<T>(call: (conn: Conn, signal: AbortSignal, proved: number) => Promise<T>, signal?: AbortSignal): Promise<T> {
    return this.#askSinceProved(async (conn, signal, proved) => {
      const look = this.lookForRollback(conn, signal);
      try {
        return await call(conn, signal, proved);
      } finally {
        await look;
        this.throwIfEnded();
      }
    }, signal);
  }

  /**
   * Is `ask` for a question about the present. The call is given the greatest height that had been proved when the question
   * was asked, and must throw Behind if the answer is older.
   */
  async #askSinceProved<T>(
    call: (conn: Conn, signal: AbortSignal, proved: number) => Promise<T>,
    signal?: AbortSignal,
    first?: Conn,
  ): Promise<T> {
    const {
      height,
      options: { handovers },
    } = this;
    await handovers?.resumed();
    // A handover's block has been proved too, if only by an earlier run. Retired keys could forge any below it.
    const proved = Math.max(height, handovers?.height ?? 0);
    const once = (conn: Conn, signal: AbortSignal) =>
      call(conn, signal, proved).catch((error) => {
        const reason = reasonFor(error, signal);
        const isOld = reason instanceof Refusal && reason.height > 0 && reason.height < proved;
        throw isOld ? new Behind(reason.height, proved) : reason;
      });
    return this.ask((conn, signal) => this.whileBehind(() => once(conn, signal), signal), signal, undefined, first);
  }

  /**
   * Repeats a call for a moment while its validator is behind. An honest one often is, by some milliseconds, since its
   * book and its history follow its blocks, and that is no reason to leave it.
   */
  async whileBehind<T>(call: () => Promise<T>, signal: AbortSignal): Promise<T> {
    const end = performance.now() + Math.min(this.options.patienceMs / 4, MAX_BEHIND_MS);
    for (let pauseMs = BEHIND_PAUSE_MS; ; pauseMs *= 2) {
      try {
        return await call();
      } catch (error) {
        if (!(error instanceof Behind) || signal.aborted || performance.now() + pauseMs > end) throw error;
      }
      await sleep(pauseMs, signal);
    }
  }

  /**
   * The newest block, which is never below one that has been proved before. A validator can pass off an old one as its
   * newest, so one that is not recent sends us on to the rest. It asks `first` first, if that is given.
   */
  head(signal?: AbortSignal, first?: Conn): Promise<Block> {
    return this.#newestOf((conn, signal) => conn.block(0, signal), signal, first);
  }

  /** As `head`, but it also answers while the chain is halted. A client starts from it, since it may have orders to cancel then. */
  lastBlock(signal?: AbortSignal): Promise<Block> {
    return this.#newestOf((conn, signal) => conn.lastBlock(signal), signal);
  }

  /**
   * Asks all nodes at once for their own newest blocks, and gives the highest. The node that gave it is preferred from then on.
   * It waits for no more once a block is recent.
   */
  async newestClaimed(): Promise<Block | undefined> {
    const { patienceMs } = this.options;
    const asking = this.scope();
    let newest: Block | undefined;
    const ask = async (conn: Conn) => {
      const block = await this.attempt((signal) => conn.claimedBlock(signal), patienceMs, asking.signal);
      if (newest && block.height <= newest.height) return;
      newest = block;
      this.#preferred = conn;
      if (this.#isRecent(block)) asking.end();
    };
    await Promise.allSettled(this.conns.map(ask));
    asking.end();
    this.throwIfEnded();
    return newest;
  }

  #isRecent(block: Block): boolean {
    return this.now() - block.time <= 2 * 1000 * this.options.patienceMs;
  }

  async #newestOf(
    fetch: (conn: Conn, signal: AbortSignal) => Promise<Block>,
    signal?: AbortSignal,
    first?: Conn,
  ): Promise<Block> {
    let newest: Block | undefined;
    try {
      await this.#askSinceProved(
        async (conn, signal, proved) => {
          const block = await fetch(conn, signal);
          if (block.height < proved) throw new Behind(block.height, proved);
          if (!newest || block.height > newest.height) newest = block;
          if (!this.#isRecent(block)) throw new Error("its newest block is old");
        },
        signal,
        first,
      );
    } catch (error) {
      this.throwIfEnded();
      if (!newest || signal?.aborted) throw error;
    }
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
