// Getting one account's actions into blocks, and hearing what became of them.

import { type Action, mayWait, type Order } from "./action.js";
import type { Conn } from "./conn.js";
import { blamesRequest, HalyardError, messageOf, Refusal } from "./errors.js";
import { splitIntoEnvelopes } from "./exits.js";
import { follow, type Source } from "./follow.js";
import type { Rules } from "./genesis.js";
import { type Pool, Rota } from "./pool.js";
import { type Envelope, MAX_ACTIONS, type Signer } from "./signer.js";
import { Filter, type Outcomes, readOutcomes } from "./stream.js";
import { type Ticket, Tracker } from "./ticket.js";
import type { Time } from "./unit.js";
import { sleep, Verdict } from "./wait.js";

const MAX_ENVELOPES = 128; // in one request
/** The most actions that one `send` takes. */
export const MAX_SEND = MAX_ENVELOPES * MAX_ACTIONS;
/** Of an IOC or FOK order sent with no expiry. It is short so that one held up on the way cannot trade on stale news. */
const IMMEDIATE_LIFETIME_MS = 10_000;
/** After this many blocks with nothing to wait for, the stream of outcomes gives its connection back. */
const IDLE_BLOCKS = 120;

export const outcomeSource = (filter: Filter): Source<Outcomes> => ({
  read: (conn, from, signal) => readOutcomes(conn, from, filter, signal),
  lost: (block) => ({ ...block, outcomes: [], lost: (block.header?.statements.count ?? 0) > 0 }),
});

/** An envelope on its way to a validator. */
interface Parcel {
  envelope: Envelope;
  receipt: Verdict<void>;
  refusals: number;
  /** An offer got no answer, and may have got through. So "replayed" is good news. */
  unanswered: boolean;
  /** That was before any refusal, so it may be refused only because it has already acted. */
  mayHaveActed: boolean;
}

export class Sender {
  readonly #listeners = new Set<(block: Outcomes) => void>();
  readonly #tickets: Tracker;
  /** Envelopes that a validator says it has received, and the time after which a block should have taken them. */
  readonly #unheard = new Map<Envelope, { via: Conn; due: Time }>();
  #tracking?: Promise<void>;
  #idleBlocks = 0;
  #resending = false;

  constructor(
    private readonly pool: Pool,
    private readonly signer: Signer,
    private readonly rules: Rules,
    private readonly lifetimeMs: number,
  ) {
    this.#tickets = new Tracker(rules);
  }

  async send(actions: Action[]): Promise<Ticket[]> {
    if (actions.length > MAX_SEND)
      throw new HalyardError("too_large", `${actions.length} actions; send at most ${MAX_SEND} at a time`);
    await this.track();
    this.pool.throwIfEnded();
    const parcels: Parcel[] = [];
    for (const batch of splitIntoEnvelopes(actions, MAX_ACTIONS)) {
      const envelope = this.signer.sign(
        batch.map((a) => this.#withExpiry(a)),
        this.pool.now(),
      );
      parcels.push({ envelope, receipt: new Verdict(), refusals: 0, unanswered: false, mayHaveActed: false });
    }
    const tickets = parcels.flatMap(({ envelope, receipt }) => this.#tickets.issue(envelope, receipt.promise));
    void this.#deliver(parcels);
    return tickets;
  }

  listen(listener: (block: Outcomes) => void): () => void {
    const listening = this.pool.scope();
    const own = (block: Outcomes) => listener(block);
    this.#listeners.add(own);
    void listening.ended().then(() => this.#listeners.delete(own));
    void this.#trackWhenReachable(listening.signal);
    return () => listening.end();
  }

  async #trackWhenReachable(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      try {
        return await this.track();
      } catch {
        await sleep(this.pool.options.patienceMs, signal); // onFailover has heard why
      }
    }
  }

  /** The height at which an order signed now has lived so long. Call `track` first. */
  expiry(lifetimeMs: number): number {
    return this.pool.height + Math.min(Math.ceil((lifetimeMs * 1000) / this.rules.blockInterval), this.rules.maxLifetime);
  }

  #withExpiry(action: Action): Action {
    if (action.kind !== "place") return { ...action };
    return { ...action, expiry: action.expiry ?? this.expiry(this.#lifetimeMsOf(action)) };
  }

  #lifetimeMsOf(order: Order): number {
    const isExit = order.reduceOnly && order.trigger;
    if (isExit && (order.link || order.replaces)) {
      // An exit ends with its position, and must not expire before that. The margin is for a validator that trails.
      const longestMs = (this.rules.maxLifetime * this.rules.blockInterval) / 1000;
      return Math.max(this.lifetimeMs, longestMs * 0.99);
    }
    return mayWait(order) ? this.lifetimeMs : IMMEDIATE_LIFETIME_MS;
  }

  /** Offers envelopes to validators in turn until each is received, or is refused twice, or has grown too old to be taken. */
  async #deliver(parcels: Parcel[]): Promise<void> {
    const scope = this.pool.scope(undefined, this.rules.nonceBehind / 1000);
    let failure: unknown;
    for (const rota = new Rota(this.pool); parcels.length > 0 && !scope.signal.aborted;) {
      failure = await this.#offer(parcels, rota, scope.signal);
      parcels = parcels.filter((p) => !p.receipt.given);
      if (parcels.length === 0 || scope.signal.aborted) break;
      rota.next(failure);
      await rota.pace(scope.signal);
    }
    const { reason } = scope.signal;
    const error =
      reason?.code === "timeout"
        ? new HalyardError("unreachable", `no validator took it; the last said ${messageOf(failure)}`)
        : reason;
    for (const { receipt } of parcels) receipt.fail(error);
    scope.end();
  }

  /** Tries one validator, and says why if some are still without a receipt. */
  async #offer(parcels: Parcel[], { conn, patienceMs }: Rota, signal: AbortSignal): Promise<unknown> {
    try {
      const envelopes = parcels.map((p) => p.envelope);
      const refusals = await this.pool.attempt((signal) => conn.submit(envelopes, signal), patienceMs, signal);
      parcels.forEach((parcel, i) => this.#judge(parcel, refusals[i], conn));
      if (refusals.some((refusal) => refusal?.retryable)) this.pool.demote(conn);
      return refusals.find((_, i) => !parcels[i]!.receipt.given);
    } catch (error) {
      this.pool.demote(conn);
      // Fetch does not say whether a request that failed had left this machine.
      for (const parcel of error instanceof Refusal ? [] : parcels) {
        parcel.unanswered = true;
        parcel.mayHaveActed ||= parcel.refusals === 0;
      }
      return error;
    }
  }

  #judge(parcel: Parcel, refusal: Refusal | undefined, via: Conn): void {
    if (!refusal || (refusal.code === "replayed" && parcel.unanswered)) {
      this.#expect(parcel.envelope, via);
      parcel.receipt.give();
    } else if (blamesRequest(refusal) && ++parcel.refusals >= Math.min(2, this.pool.conns.length)) {
      const doubt = `one validator may have received it, and others then said ${refusal.message}`;
      parcel.receipt.fail(parcel.mayHaveActed ? new HalyardError("unreachable", doubt, { cause: refusal }) : refusal);
    }
  }

  #expect(envelope: Envelope, via: Conn): void {
    this.#unheard.set(envelope, { via, due: this.pool.now() + 1000 * this.pool.options.patienceMs });
  }

  /** Follows the account's outcomes, if nothing does. It finds the height to start from first, so that none of a later send is missed. */
  track(): Promise<void> {
    this.#idleBlocks = 0;
    return (this.#tracking ??= this.pool.head().then(
      ({ height }) => void this.#settle(height + 1),
      (error) => {
        this.#tracking = undefined;
        throw error;
      },
    ));
  }

  async #settle(from: number): Promise<void> {
    const source = { ...outcomeSource(new Filter([this.signer.account], [], true)), leads: true };
    try {
      for await (const block of follow(this.pool, source, from)) {
        const waiting = this.#tickets.apply(block);
        for (const envelope of this.#unheard.keys()) if (!waiting.has(envelope)) this.#unheard.delete(envelope);
        // A listener that throws must not end the tickets.
        for (const listener of this.#listeners) queueMicrotask(() => listener(block));
        if (block.header && !this.#resending) void this.#resend(block.header.time);
        this.#idleBlocks = this.#tickets.idle && this.#listeners.size === 0 ? this.#idleBlocks + 1 : 0;
        if (this.#idleBlocks >= IDLE_BLOCKS) return (this.#tracking = undefined);
      }
    } catch (error) {
      this.pool.end(error);
      this.#tickets.abandon(error);
    }
  }

  /** Gives other validators the envelopes that one said it had received, and that blocks have since gone by without. */
  async #resend(now: Time): Promise<void> {
    const late = [...this.#unheard].filter(([, { due }]) => now > due).slice(0, MAX_ENVELOPES);
    if (late.length === 0) return;
    this.#resending = true;
    for (const [, { via }] of late) this.pool.demote(via);
    const envelopes = late.map(([envelope]) => envelope).sort((a, b) => a.nonce - b.nonce);
    const via = await this.pool
      .ask((conn, signal) => conn.submit(envelopes, signal).then(() => conn))
      .catch(() => this.pool.preferred);
    for (const envelope of envelopes) this.#expect(envelope, via);
    this.#resending = false;
  }
}
