// A client's one connection: it takes the account's envelopes, and gives back their receipts and its proved fills and outcomes.

import type { Fill } from "./block.js";
import type { Conn } from "./conn.js";
import { badProof, Refusal } from "./errors.js";
import type { SessionBlock, SubmitResponse } from "./gen/halyard/v1/exchange_pb.js";
import type { Envelope } from "./signer.js";
import type { OpenSocket, SessionSocket } from "./socket.js";
import { Filter, type Fills, gatherAll, gatherFills, gatherOutcomes, type Outcomes, readFills, readOutcomes } from "./stream.js";
import type { Address } from "./unit.js";
import { Scope, unlessAborted, Verdict } from "./wait.js";

/** How many blocks a session may prove before it gives their statements. */
const MAX_BLOCKS_AHEAD = 64;
/**
 * How many of the account's fills in one block a session may bring. A block with more is taken from the streams,
 * which have pages, so that no receipt waits behind it.
 */
const MAX_SESSION_FILLS = 10_000;

export interface SessionOptions {
  account: Address;
  /** How long the validator may hold back blocks that do not concern the account. */
  quietMs: number;
  openSocket: OpenSocket;
  /** Hears each block as soon as it is proved, which may be before its outcomes. */
  onFills(block: Fills): void;
  /** The `largeBlock` of the session before, which then need not be refused again. */
  largeBlock?: number;
}

/** One block's outcomes for the account, with its fills in that block. */
export interface Settled extends Outcomes {
  fills?: Fill[];
}

/** The first block of a stream, which is then ended. */
async function firstOf<B>(signal: AbortSignal, read: (signal: AbortSignal) => AsyncIterable<B>): Promise<B> {
  const life = new Scope([signal]);
  try {
    for await (const block of read(life.signal)) return block;
    throw new Error("the validator ended the stream");
  } finally {
    life.end();
  }
}

export class Session {
  /** Gives undefined if the session could not be opened. */
  #socket = new Verdict<SessionSocket | undefined>();
  /** One for each request without a receipt, by its tag, oldest first. */
  readonly #awaited = new Map<bigint, Verdict<SubmitResponse>>();
  #lastTag = 0n;
  /** Blocks that are proved, and await their statements. */
  readonly #unsettled: Fills[] = [];
  #life?: Scope;
  #ended = false;
  /** Until `read` is called, it has no socket. */
  isUnread = true;
  /** The last height that a validator has refused to bring on a socket. */
  largeBlock?: number;

  constructor(
    readonly conn: Conn,
    private readonly options: SessionOptions,
  ) {
    this.largeBlock = options.largeBlock;
  }

  /** Yields the account's outcomes from a height on. Call it once. */
  async *read(from: number, signal: AbortSignal): AsyncGenerator<Settled> {
    this.isUnread = false;
    if (from !== this.largeBlock) yield* this.#readSocket(from, signal);
    else this.#close();
    for (let height = from; this.largeBlock !== undefined && this.largeBlock >= height;) {
      height = this.largeBlock + 1;
      yield await this.#readLargeBlock(this.largeBlock, signal);
      [this.#socket, this.#ended] = [new Verdict(), false];
      yield* this.#readSocket(height, signal);
    }
  }

  /** Takes one block from the streams. Envelopes go by calls meanwhile. */
  async #readLargeBlock(height: number, signal: AbortSignal): Promise<Settled> {
    const own = [this.options.account];
    const outcomes = await firstOf(signal, (signal) => readOutcomes(this.conn, height, new Filter(own, [], true), signal));
    const filled = await firstOf(signal, (brief) => readFills(this.conn, height, new Filter(own), brief, signal));
    const fills = [...filled.fills]; // a listener may change what it is given
    this.options.onFills(filled);
    return { ...outcomes, fills };
  }

  /** Opens a socket, and yields its outcomes. It returns at a `largeBlock`. */
  async *#readSocket(from: number, signal: AbortSignal): AsyncGenerator<Settled> {
    const { account, quietMs, openSocket } = this.options;
    const host = this.conn.endpoint.replace(/^http/, "ws").replace(/\/+$/, "");
    const ownStatement = new Filter([account], [], true);
    const url = `${host}/session?account=${account}&from=${from}&quiet_ms=${Math.ceil(quietMs)}&max_fills=${MAX_SESSION_FILLS}`;
    this.#life = new Scope([signal]);
    try {
      const socket = await openSocket(url, this.#life.signal);
      this.#socket.give(socket);
      let nextBlock = from;
      for await (const { receipts, blocks, statements, handovers, end } of socket.updates) {
        this.#deliver(receipts);
        if (handovers.length > 0) await this.conn.offer(handovers);
        await this.#checkBlocks(blocks, nextBlock);
        nextBlock += blocks.length;
        for (const { leaves } of statements) {
          const block = this.#unsettled.shift();
          if (!block) throw badProof("statements came for a block that had not");
          yield { ...(await gatherAll(block, leaves, gatherOutcomes(block, ownStatement))), fills: block.fills };
        }
        if (!end) continue;
        const isOfNextBlock = this.#unsettled.length === 0 && end.keptFrom === BigInt(nextBlock + 1);
        if (end.code !== "too_large" || !isOfNextBlock) throw new Refusal(end);
        this.largeBlock = nextBlock;
        return;
      }
    } finally {
      this.#life.end();
      this.#close();
    }
  }

  #close(): void {
    this.#ended = true;
    this.#socket.give(undefined);
    for (const answer of this.#awaited.values()) answer.fail(new Error("the session ended before its answer"));
    this.#awaited.clear();
  }

  /** Ends a session that nobody will read, so that its requests go by calls. */
  dropIfUnread(): void {
    if (!this.isUnread) return;
    this.isUnread = false;
    this.#close();
  }

  /** Puts copies in line ahead of any later request. Nothing depends on their answer. */
  sendAhead(envelopes: Envelope[]): void {
    void this.#socket.promise.then((socket) => socket && !this.#ended && this.#send(socket, envelopes, false)).catch(() => {});
  }

  /** Whether a request would leave at once. */
  get isOpen(): boolean {
    return this.#socket.given && !this.#ended;
  }

  /**
   * Is `Conn.submit` over the session, where requests leave in the order of the calls and may be answered in any.
   * If the session does not open, or has ended, it makes that call instead.
   */
  async submit(envelopes: Envelope[], signal: AbortSignal, backup = false): Promise<(Refusal | undefined)[]> {
    try {
      return await this.#submit(envelopes, signal, backup);
    } catch (error) {
      // The envelopes go to another validator now, and their outcomes should not wait for this one.
      if (signal.aborted) this.leave(new Error("it did not answer a request"));
      throw error;
    }
  }

  /** Ends the session, so that its reader goes on at the next validator. */
  leave(reason: Error): void {
    this.#life?.end(reason);
  }

  async #submit(envelopes: Envelope[], signal: AbortSignal, backup: boolean): Promise<(Refusal | undefined)[]> {
    const socket = await unlessAborted(this.#socket.promise, signal);
    if (!socket || this.#ended) return this.conn.submit(envelopes, signal, backup);
    return this.conn.refusalsIn(await unlessAborted(this.#send(socket, envelopes, backup).promise, signal), envelopes);
  }

  #send(socket: SessionSocket, envelopes: Envelope[], backup: boolean): Verdict<SubmitResponse> {
    const answer = new Verdict<SubmitResponse>();
    const tag = ++this.#lastTag;
    const raws = envelopes.map((e) => e.bytes);
    socket.send(raws, { tag, backup });
    this.#awaited.set(tag, answer);
    return answer;
  }

  /** Hands each response to the request with its tag. A node that gives no tags answers the oldest. */
  #deliver(responses: SubmitResponse[]): void {
    for (const response of responses) {
      const tag = response.tag || (this.#awaited.keys().next().value ?? 0n);
      const answer = this.#awaited.get(tag);
      if (!answer) throw badProof("an answer came to no request");
      this.#awaited.delete(tag);
      answer.give(response);
    }
  }

  /** Checks that blocks are the next ones committed, and that their fills are in them. */
  async #checkBlocks(claimed: SessionBlock[], first: number): Promise<void> {
    if (claimed.length === 0) return;
    if (this.#unsettled.length + claimed.length > MAX_BLOCKS_AHEAD)
      throw badProof(`over ${MAX_BLOCKS_AHEAD} blocks came without their statements`);
    const proofs = claimed.map((b) => b.proof);
    const ownFills = new Filter([this.options.account]);
    for (const [i, block] of (await this.conn.verifyRun(proofs, first)).entries()) {
      const filled = await gatherAll(block, claimed[i]!.fills, gatherFills(block, ownFills));
      this.#unsettled.push({ ...filled, fills: [...filled.fills] }); // a listener may change what it is given
      this.options.onFills(filled);
    }
  }
}
