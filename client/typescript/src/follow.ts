// One unbroken stream of blocks, made out of many validators'.

import type { Block } from "./block.js";
import { type Conn, reasonFor } from "./conn.js";
import { blamesRequest, isFork, Refusal } from "./errors.js";
import { faultOf, type Pool, Rota } from "./pool.js";
import { checkedFills } from "./stream.js";
import { type Time, wholeNumber } from "./unit.js";
import { Scope, sleep } from "./wait.js";

const ROUNDS_BEFORE_LOST = 2; // of asking every validator for a block that is known to exist
const MAX_LOST_AT_ONCE = 256; // blocks passed over before asking again
/** How far above the oldest block that is kept a session starts again, since pruning goes on meanwhile. */
const PRUNING_MARGIN = 16;
/**
 * A little less than the time for which nodes keep outcomes by default, in microseconds. One node's word that it has pruned
 * so old a block will do if the others are down, since they would have pruned it too.
 */
const LONG_GONE = 50 * 60_000_000;

/** How many spans of patience go by between second opinions on a stream that looks well. */
const SPANS_PER_OPINION = 30;
/** How many validators in a row must fail to bring a block before the link is suspected. */
const STALLS_BEFORE_DOUBT = 3;
/** The pace at which a block's fills must come, if the block is to be waited for beyond the patience. */
const SLOWEST_FILL_MS = 1;
/** The longest that one validator gets for one block. */
const MAX_GRACE_MS = 600_000;
/** Ends the reading of a validator that has done nothing wrong. */
export const PASSED_OVER = new Error("another validator is now preferred");

/**
 * On HTTP/1.1 a browser has six connections to a host, and a stream holds one. With all six held, an order would wait
 * in the browser for ever. So past this many, a stream starts at another validator if there is one.
 */
const STREAMS_PER_HOST = 3;

export interface Source<B> {
  /** One validator's stream, from a height on. */
  read(conn: Conn, from: number, signal: AbortSignal): AsyncIterable<B>;
  /** Stands in for a block of which only the header is kept. Leave it out if that cannot be. */
  lost?(block: Block): B;
  /** Stands in for a block and all before it, whose headers are gone too. Without it, the stream throws `not_kept`. */
  skip?(block: Block): B;
  /** It stays with the preferred validator, and one that fails it is no longer preferred for anything. */
  leads?: boolean;
  /** As `leads`, but its failures do not change which validator is preferred. */
  staysWithPreferred?: boolean;
  /** Its heights are the validator's word, and each validator starts it afresh. */
  unproved?: boolean;
  /** It throws a refusal that blames the request, once a second validator has refused too. */
  mayBeRefused?: boolean;
}

/**
 * Yields every block from a height on, or from the next, changing validators as needed. It returns when signal ends.
 * It throws only if the validators no longer keep the next block, or the pool ends: the client is closed, or the chain has forked.
 */
export async function* follow<B extends { height: number; time?: Time }>(
  pool: Pool,
  source: Source<B>,
  from = 0,
  signal?: AbortSignal,
): AsyncGenerator<B> {
  const life = pool.scope(signal);
  try {
    yield* new Follower(pool, source, wholeNumber(from, "a height"), life.signal).blocks();
    if (!signal?.aborted) pool.throwIfEnded();
  } finally {
    life.end();
  }
}

/** The evidence that validators do not have what a stream needs next. */
class Absence {
  /** For each validator that has said `not_kept`, the height that it offers instead. */
  readonly #keptFrom = new Map<Conn, number>();
  /** The failures that began when the block was known to exist. Before that, an honest validator has nothing to say. */
  #attempts = 0;
  /** The greatest height that was known at the first of them. */
  #proved = 0;

  constructor(private readonly validators: number) {}

  /** Takes a failure to give the block at a height, in an attempt that began when `proved` was the greatest known. */
  note(conn: Conn, failure: unknown, height: number, proved: number): void {
    if (failure instanceof Refusal && failure.keptFrom > height) this.#keptFrom.set(conn, failure.keptFrom);
    if (proved < height) return;
    this.#attempts++;
    this.#proved ||= proved;
  }

  get isClaimed(): boolean {
    return this.#keptFrom.size > 0;
  }

  /** Over a third of the validators claim it, and so an honest one. */
  get isVouchedFor(): boolean {
    return 3 * this.#keptFrom.size > this.validators;
  }

  /** It is claimed, and every validator has had its chances to give the block. */
  get isUncontested(): boolean {
    return this.isClaimed && this.#attempts >= ROUNDS_BEFORE_LOST * this.validators;
  }

  /** Whether the claims are enough to pass over a block, and all before it. */
  covers(block: Block, now: Time): boolean {
    return this.isVouchedFor || (this.isClaimed && now - block.time > LONG_GONE);
  }

  /** Gives every validator its chances again. */
  renew(): void {
    this.#attempts = 0;
    this.#proved = 0;
  }

  /** The first height that some validator says it has, or that did not exist when they were asked. */
  get end(): number {
    return Math.min(...this.#keptFrom.values(), this.#proved + 1);
  }
}

class Follower<B extends { height: number; time?: Time }> {
  readonly #rota: Rota;
  #absence: Absence;
  /** Whether the stream's last block was old or undated when it came, or every validator has just failed. */
  #suspect = false;
  /** How many validators have blamed the request since the last block. */
  #refusals = 0;
  /** The attempts at the next block that have run out of time. */
  #stalls = 0;
  /** How long those took whose validator was in reach, and had the block. */
  #wastedMs = 0;

  constructor(
    private readonly pool: Pool,
    private readonly source: Source<B>,
    /** The height to yield next, or 0 until the chain has been found. */
    private next: number,
    private readonly signal: AbortSignal,
  ) {
    const roomy = [pool.preferred, ...pool.conns].find((conn) => conn.streams < STREAMS_PER_HOST);
    this.#rota = new Rota(pool, this.#staysWithPreferred ? pool.preferred : roomy);
    this.#absence = new Absence(pool.conns.length);
  }

  get #staysWithPreferred(): boolean {
    return Boolean(this.source.leads || this.source.staysWithPreferred);
  }

  async *blocks(): AsyncGenerator<B> {
    while (!this.signal.aborted) {
      const proved = this.pool.height;
      const wanted = this.next;
      const began = performance.now();
      const failure = yield* this.#readFrom(this.#rota.conn);
      if (isFork(failure)) this.pool.end(failure);
      if (this.next === wanted && !this.source.unproved) await this.#noteStall(this.#rota.conn, performance.now() - began);
      if (this.signal.aborted) return;
      if (failure === PASSED_OVER) {
        this.#rota.conn = this.pool.preferred;
        continue;
      }
      if (this.source.mayBeRefused && blamesRequest(failure) && ++this.#refusals > 1) throw failure;
      if (!this.source.unproved) this.#absence.note(this.#rota.conn, failure, this.next, proved);
      if (this.source.leads) this.pool.demote(this.#rota.conn, faultOf(failure));
      this.#rota.next(failure);
      if (this.source.leads) this.#rota.conn = this.pool.preferred;
      await this.#rota.pace(this.signal);
      if (this.#absence.isUncontested) yield* this.#passOver();
      // The newest block proves that the next one exists, if it does.
      else if (this.#absence.isClaimed && proved < this.next) await this.pool.head(this.signal).catch(() => {});
    }
  }

  /**
   * Takes an attempt that brought no block. If the validator has the block and answers promptly, the block may be too large
   * for the link to bring in that time.
   */
  async #noteStall(conn: Conn, tookMs: number): Promise<void> {
    const { patienceMs } = this.pool.options;
    const ranOutOfTime = tookMs > patienceMs / 2; // A timer may fire a little early.
    if (!ranOutOfTime || ++this.#stalls < STALLS_BEFORE_DOUBT) return;
    const head = await this.pool.attempt((signal) => conn.block(0, signal), patienceMs, this.signal).catch(() => undefined);
    if (head && head.height >= this.next) this.#wastedMs += tookMs;
  }

  /**
   * How long a validator may take over its first block, whatever the patience. It grows with the time that has been wasted.
   * It grows more slowly with more validators, since a third of them may waste time on purpose.
   */
  get #graceMs(): number {
    return Math.min((2 * this.#wastedMs) / (Math.floor(this.pool.conns.length / 3) + 1), MAX_GRACE_MS);
  }

  /** Follows one validator until it fails, and returns why. */
  async *#readFrom(conn: Conn): AsyncGenerator<B, unknown> {
    const scope = new Scope([this.signal]);
    // A session is a WebSocket, which a browser does not count among its six connections.
    const held = this.source.leads ? 0 : 1;
    conn.streams += held;
    this.#suspect = this.#rota.rounds > 0;
    if (this.source.leads) this.pool.sessionIsBusy = this.#graceMs > 0;
    try {
      const wasPreferred = this.pool.preferred === conn;
      if (this.next === 0 || this.source.unproved) this.next = (await this.pool.head(scope.signal, conn)).height + 1;
      if (wasPreferred && this.pool.preferred !== conn) return PASSED_OVER; // it has just failed that question
      this.#watch(conn, scope).catch((error) => scope.end(error));
      for await (const block of this.source.read(conn, this.next, scope.signal)) {
        scope.signal.throwIfAborted();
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
    this.#refusals = 0;
    this.#stalls = 0;
    this.#wastedMs = 0;
    if (this.source.leads) this.pool.sessionIsBusy = false;
    this.#absence = new Absence(this.pool.conns.length);
  }

  /**
   * Ends a stream that stalls. In each span of patience it must give a block, and reach the height that was proved
   * when the span began. It is excused if another validator has no newer block either. The whole chain is slow then, and
   * if every client moved at once they would only add to the validators' work. It is also excused while one large block's
   * fills arrive at a fair pace.
   *
   * A validator could also send true blocks ever later. A block's age shows that, but it proves nothing, since the chain
   * may be slow or our clock wrong. So an old block makes us ask another validator for its newest, which the stream must
   * then reach. We also ask now and then for no reason, in case a slow clock makes old blocks look new.
   */
  async #watch(serving: Conn, stream: Scope): Promise<void> {
    const { pool } = this;
    const { patienceMs } = this.#rota;
    const began = performance.now();
    const others = pool.conns.filter((conn) => conn !== serving);
    let opinions = pool.conns.indexOf(serving); // so the first to be asked is the next in the list
    for (let spans = Math.floor(Math.random() * SPANS_PER_OPINION); !stream.signal.aborted; spans++) {
      const awaited = this.next;
      const due = Math.max(awaited, pool.height);
      checkedFills.delete(stream.signal);
      if (others.length > 0 && (this.#suspect || spans === SPANS_PER_OPINION)) {
        const other = others[opinions % others.length]!;
        opinions++;
        spans = 0;
        pool.attempt((signal) => other.block(0, signal), patienceMs, stream.signal).catch(() => {}); // it raises the pool's height
      }
      if (this.source.unproved) void pool.lookForRollback(serving, stream.signal);
      await sleep(patienceMs, stream.signal);
      if (performance.now() - began < this.#graceMs) continue;
      if (this.next === awaited && (checkedFills.get(stream.signal) ?? 0) > patienceMs / SLOWEST_FILL_MS) continue;
      const mayBeExcused = others.length > 0 && this.next <= due && !this.#isBehind;
      const chainIsSlow = mayBeExcused && (await this.#confirmSlowChain(others[opinions++ % others.length]!, stream));
      if (this.next <= due && !chainIsSlow) stream.end(new Error("it is silent, or behind the others"));
      else if (this.#staysWithPreferred && pool.preferred !== serving) stream.end(PASSED_OVER);
    }
  }

  /** Whether the block that the stream is to give next is known to exist. */
  get #isBehind(): boolean {
    return this.pool.height >= this.next;
  }

  /** Whether another validator promptly says that it lacks the stream's next block too. */
  async #confirmSlowChain(other: Conn, stream: Scope): Promise<boolean> {
    try {
      await this.pool.attempt((signal) => other.block(0, signal), this.#rota.patienceMs / 2, stream.signal);
      // The height of a stream without proofs may be a lie. A true one is at most a block above the other's.
      const gaveFalseHeight = this.source.unproved && this.next - 1 > this.pool.height + 1;
      return !this.#isBehind && !gaveFalseHeight;
    } catch {
      return false;
    }
  }

  /** Yields stand-ins. Their headers are still fetched and checked, so that a reset of the book is never missed. */
  async *#passOver(): AsyncGenerator<B> {
    const missing = this.#absence;
    const end = Math.min(missing.end, this.next + MAX_LOST_AT_ONCE);
    missing.renew();
    while (this.next < end) {
      const headers = new Absence(this.pool.conns.length);
      const block = await this.#fetch(this.next, headers);
      if (!block && headers.isClaimed) return yield* this.#skipPast(headers);
      // The stream is then asked for this height again.
      if (!block || !this.source.lost || !missing.covers(block, this.pool.now())) return;
      this.#advance(block.height);
      yield this.source.lost(block);
    }
  }

  /** Goes on past blocks that validators have pruned, if the stream may have a gap. */
  async *#skipPast(pruned: Absence): AsyncGenerator<B> {
    const keptFrom = Math.max(pruned.end, this.next + 1);
    if (!this.source.skip) {
      if (!pruned.isVouchedFor) return;
      const detail = `the validators no longer keep block ${this.next}; they have those from ${keptFrom} on`;
      throw new Refusal({ code: "not_kept", detail, keptFrom: BigInt(keptFrom) });
    }
    const block = await this.#fetch(keptFrom + PRUNING_MARGIN < this.pool.height ? keptFrom + PRUNING_MARGIN : keptFrom);
    if (!block || !pruned.covers(block, this.pool.now())) return;
    this.#advance(block.height);
    yield this.source.skip(block);
  }

  /** The block at a height, if any validator gives it. */
  #fetch(height: number, absence?: Absence): Promise<Block | undefined> {
    const call = (conn: Conn, signal: AbortSignal) =>
      conn.block(height, signal).catch((error) => {
        absence?.note(conn, reasonFor(error, signal), height, this.pool.height);
        throw error;
      });
    return this.pool.ask(call, this.signal).catch(() => undefined);
  }
}
