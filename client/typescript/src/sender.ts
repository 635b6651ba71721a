// Getting one account's actions into blocks, and hearing what became of them.

import { type Action, isCancel, mayWait, type Order } from "./action.js";
import type { Block } from "./block.js";
import { Calls } from "./calls.js";
import type { Conn } from "./conn.js";
import { blamesRequest, HalyardError, malformed } from "./errors.js";
import { splitIntoEnvelopes } from "./exits.js";
import { follow, PASSED_OVER, type Source } from "./follow.js";
import type { Rules } from "./genesis.js";
import { endsOrders, Outbox, type Parcel, saysBusy } from "./outbox.js";
import { checkPayeeOf } from "./payee.js";
import { faultOf, type Pool } from "./pool.js";
import { twapLifetimeMs } from "./twap.js";
import { Session, type Settled } from "./session.js";
import { type Envelope, MAX_ACTIONS, type Signer } from "./signer.js";
import type { OpenSocket } from "./socket.js";
import { type Fills, type Filter, type Outcomes, readOutcomes } from "./stream.js";
import { type Ticket, Tracker } from "./ticket.js";
import type { Time } from "./unit.js";
import { checkVaultAction } from "./vaults.js";
import { sleep, unlessAborted, Verdict } from "./wait.js";

const MAX_ENVELOPES = 128; // in one request
/** The most actions that one `send` takes. */
export const MAX_SEND = MAX_ENVELOPES * MAX_ACTIONS;
/** Of an IOC or FOK order sent with no expiry. It is short so that one held up on the way cannot trade on stale news. */
const IMMEDIATE_LIFETIME_MS = 10_000;
/** After this many blocks with nothing to wait for, the session is closed. */
const IDLE_BLOCKS = 120;

/** Each dispatch goes through the whole outbox. Above this many parcels, it rests for so many times as long as that took. */
const [MANY_PARCELS, RESTS] = [256, 4];

const hasOutcomes = ({ header }: Block) => (header?.statements.count ?? 0) > 0;
const hasFills = ({ header }: Block) => (header?.fills.count ?? 0) > 0;

export const outcomeSource = (filter: Filter): Source<Outcomes> => ({
  read: (conn, from, signal) => readOutcomes(conn, from, filter, signal),
  lost: (block) => ({ ...block, outcomes: [], lost: hasOutcomes(block) }),
});

/** A session that passes over a block misses its fills too, and a forced fill may be in a block that has no outcomes. */
export const sessionSource = (read: Source<Settled>["read"]): Source<Settled> => ({
  read,
  lost: (block) => ({ ...block, outcomes: [], lost: hasOutcomes(block) || hasFills(block) }),
  skip: (block) => ({ ...block, outcomes: [], lost: true }),
  leads: true,
});

/**
 * Passes on the blocks that were committed after some time. A block's own time does not show that, since one that a halt
 * held up is old when it commits. The next block's time does, so an old block waits for the next.
 */
class News<B extends Block> {
  #waiting: B[] = [];

  constructor(private since = 0) {}

  /** Returns the blocks that are now known to be new. */
  add(block: B): B[] {
    if (block.time < this.since) {
      this.#waiting = [block];
      return [];
    }
    this.since = 0;
    return [...this.#waiting.splice(0), block];
  }
}

/** A block takes a deadline in the wrong unit for one in 1970. The switch then fires at once, reaches no order, and is off. */
function checkDeadlineOf(action: Action, now: Time): void {
  if (action.kind !== "cancel_after" && action.kind !== "cancel_quotes_after") return;
  if (action.deadline > 0 && action.deadline < now / 100)
    throw malformed(`a deadline is in microseconds since 1970, and ${action.deadline} is long past; use timeOf(Date.now() + ms)`);
}

/**
 * Cuts parcels into requests. A response waits for all of its receipts, and those of cancels take long.
 * So where requests keep their order, they are also cut wherever envelopes that end orders meet others.
 * So are they where backups meet others, since a request has one flag.
 */
function requestsOf(parcels: Parcel[], keepOrder: boolean, outbox: Outbox): Parcel[][] {
  const areAlike = (a: Parcel, b: Parcel) => endsOrders(a) === endsOrders(b) && outbox.isBackup(a) === outbox.isBackup(b);
  const requests: Parcel[][] = [];
  for (const parcel of parcels) {
    const last = requests.at(-1);
    const fits = last && last.length < MAX_ENVELOPES && (!keepOrder || areAlike(last[0]!, parcel));
    if (fits) last.push(parcel);
    else requests.push([parcel]);
  }
  return requests;
}

export interface SenderOptions {
  rules: Rules;
  lifetimeMs: number;
  staleAfterMs: number;
  quietMs: number;
  openSocket: OpenSocket;
}

export class Sender {
  readonly #outcomeListeners = new Set<(block: Outcomes) => void>();
  readonly #fillListeners = new Set<(block: Fills) => void>();
  readonly #tickets: Tracker;
  readonly #outbox: Outbox;
  readonly #calls: Calls;
  #resting?: ReturnType<typeof setTimeout>;
  #missedDispatch = false;
  #timer?: ReturnType<typeof setTimeout>;
  #tracking?: Promise<void>;
  /** Is given when a cancel waits for the height to start from. */
  #cancelWaits = new Verdict<void>();
  #idleBlocks = 0;
  /** The newest, which may have ended. */
  #session?: Session;
  /** The last height whose fills were heard. A new session may start before it. */
  #fillsHeard = 0;
  /** A session that starts from an old block goes through the past, which listeners must not take for news. */
  #newFills = new News<Fills>();
  #newOutcomes = new News<Outcomes>();

  constructor(
    private readonly pool: Pool,
    private readonly signer: Signer,
    readonly options: SenderOptions,
  ) {
    const { rules, staleAfterMs } = options;
    this.#tickets = new Tracker(rules);
    this.#calls = new Calls({
      staleAfterMs,
      nonceWindowMs: rules.nonceBehind / 1000,
      now: () => pool.now(),
      post: (actions, waited) => this.#post(actions, waited),
    });
    this.#outbox = new Outbox(signer, this.#tickets, {
      rules,
      validators: pool.conns.length,
      patience: 1000 * pool.options.patienceMs,
      staleAfter: 1000 * staleAfterMs,
    });
  }

  /** Refuses a call for what can be told without asking anyone. */
  checkForm(actions: Action[]): void {
    if (actions.length > MAX_SEND)
      throw new HalyardError("too_large", `${actions.length} actions; send at most ${MAX_SEND} at a time`);
    actions.forEach(checkPayeeOf);
    actions.forEach(checkVaultAction);
    for (const action of actions) checkDeadlineOf(action, this.pool.now());
  }

  async send(actions: Action[]): Promise<Ticket[]> {
    this.checkForm(actions);
    const tracking = this.track();
    if (actions.some(isCancel)) this.#cancelWaits.give();
    return this.#calls.add(actions, tracking);
  }

  /** Signs the actions of a call that has waited so long, and sends them. */
  #post(actions: Action[], waited: Time): Ticket[] {
    this.pool.throwIfEnded();
    const now = this.pool.now();
    const batches = splitIntoEnvelopes(actions, MAX_ACTIONS).map((batch) => batch.map((a) => this.#withExpiry(a)));
    this.#outbox.renumberPostdated(now);
    const envelopes = batches.map((batch) => this.signer.signUnique(batch, now));
    const tickets = envelopes.flatMap((envelope) => this.#outbox.add(envelope, now, waited));
    this.#dispatch();
    return tickets;
  }

  /** Gives the nonce for a wallet's action, whose ID no other action of this client will have. */
  reserveMillisecond(): number {
    return this.signer.reserveMillisecond(this.pool.now());
  }

  /** Sends an envelope of one account action, which another of the account's keys has signed. */
  async sendSigned(envelope: Envelope): Promise<Ticket> {
    await this.track();
    this.pool.throwIfEnded();
    this.checkFresh(envelope);
    const [ticket] = this.#outbox.add(envelope, this.pool.now());
    this.#dispatch();
    return ticket!;
  }

  /** Refuses an envelope that took so long to sign that no block would take it. */
  checkFresh({ nonce }: Envelope): void {
    const { nonceBehind } = this.options.rules;
    if (this.pool.now() - nonce > nonceBehind)
      throw new HalyardError("nonce_too_old", `it must be signed within ${nonceBehind / 1e6} s of being asked for; try again`);
  }

  /** Signs one action, and does not send it. */
  sign(action: Action): Envelope {
    this.checkForm([action]);
    return this.signer.signUnique([action], this.pool.now());
  }

  /** Sends an envelope that any block above a height may have taken already. Going back so far takes a session of its own. */
  carry(envelope: Envelope, after: number): Ticket {
    this.pool.throwIfEnded();
    const carrier = new Sender(this.pool, this.signer, this.options);
    const [ticket] = carrier.#outbox.add(envelope, this.pool.now());
    void carrier.#settle(after + 1, 1);
    carrier.#dispatch();
    return ticket!;
  }

  onOutcomes(listener: (block: Outcomes) => void): () => void {
    return this.#listen(this.#outcomeListeners, listener);
  }

  onFills(listener: (block: Fills) => void): () => void {
    return this.#listen(this.#fillListeners, listener);
  }

  #listen<B>(listeners: Set<(block: B) => void>, listener: (block: B) => void): () => void {
    const listening = this.pool.scope();
    const own = (block: B) => listener(block);
    listeners.add(own);
    void listening.ended().then(() => listeners.delete(own));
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
    return (
      this.pool.height +
      Math.min(Math.ceil((lifetimeMs * 1000) / this.options.rules.blockInterval), this.options.rules.maxLifetime)
    );
  }

  #withExpiry(action: Action): Action {
    if (action.kind !== "place") return { ...action };
    return { ...action, expiry: action.expiry ?? this.expiry(this.#lifetimeMsOf(action)) };
  }

  #lifetimeMsOf(order: Order): number {
    if (order.schedule) return twapLifetimeMs(order.schedule);
    const isExit = order.reduceOnly && order.trigger;
    if (isExit && (order.link || order.replaces)) {
      // An exit ends with its position, and must not expire before that. The margin is for a validator that trails.
      const longestMs = (this.options.rules.maxLifetime * this.options.rules.blockInterval) / 1000;
      return Math.max(this.options.lifetimeMs, longestMs * 0.99);
    }
    return mayWait(order) ? this.options.lifetimeMs : IMMEDIATE_LIFETIME_MS;
  }

  /** Sends what is due, now or when it has rested. Without rests, the work of many calls would grow with their square. */
  #dispatch(): void {
    if (this.#resting) return void (this.#missedDispatch = true);
    const began = performance.now();
    this.#sendDue();
    if (this.#outbox.size <= MANY_PARCELS) return;
    const wake = () => {
      const isOwed = this.#missedDispatch;
      [this.#resting, this.#missedDispatch] = [undefined, false];
      if (isOwed) this.#dispatch();
    };
    this.#resting = setTimeout(wake, RESTS * (performance.now() - began));
  }

  /** Sends what the outbox says is due. Requests do not wait for each other, so one that hangs holds up no later cancel. */
  #sendDue(): void {
    const { pool } = this;
    clearTimeout(this.#timer);
    if (pool.ended) return;
    const now = pool.now();
    this.#outbox.follow(pool.conns.indexOf(pool.preferred), now);
    const { due, next } = this.#outbox.take(now);
    if (next < Infinity) this.#timer = setTimeout(() => this.#dispatch(), Math.ceil((next - now) / 1000));

    for (const index of this.#outbox.takeDoubted(pool.conns.indexOf(pool.preferred), now))
      pool.demote(pool.conns[index]!, "mishandled");
    const byValidator = new Map<Conn, Parcel[]>();
    for (const parcel of due) {
      const last = pool.conns[parcel.tried.at(-1) ?? -1];
      if (last === pool.preferred && this.#outbox.mayLeaveSilent(parcel, now)) pool.demote(last, "mishandled");
      const conn = pool.conns[this.#outbox.choose(parcel, pool.conns.indexOf(pool.preferred))]!;
      if (!byValidator.has(conn)) byValidator.set(conn, []);
      byValidator.get(conn)!.push(parcel);
    }
    for (const [conn, due] of byValidator) {
      const parcels = this.#outbox.withEarlierLinks(due, pool.conns.indexOf(conn), now);
      // Any validator but the session's, such as one that is asked for a second opinion, gets a call of its own.
      const session = this.#session?.conn === conn && !pool.sessionIsBusy ? this.#session : undefined;
      for (const request of requestsOf(parcels, session?.isOpen ?? false, this.#outbox))
        void this.#offer(conn, session ?? conn, request);
    }
  }

  /** Hands parcels to one validator, and tells the outbox what it said. */
  async #offer(conn: Conn, way: Conn | Session, parcels: Parcel[]): Promise<void> {
    const { pool } = this;
    const envelopes = parcels.map((p) => p.envelope);
    const { failures } = parcels[0]!;
    const backup = parcels.every((p) => this.#outbox.isBackup(p));
    const answers: unknown[] = await pool
      .attempt((signal) => way.submit(envelopes, signal, backup), pool.patienceMsAfter(failures))
      .catch((error) => parcels.map(() => error));
    if (pool.ended) return;
    for (const [i, parcel] of parcels.entries()) this.#outbox.answered(parcel, answers[i], pool.now());

    if (pool.demoteIfSlow(conn) && this.#session?.conn === conn) this.#session.leave(new Error("it says that it is slow"));
    const fault = answers.find((answer) => answer !== undefined && !blamesRequest(answer));
    if (fault !== undefined && conn === pool.preferred) {
      pool.route.trouble(pool.conns.indexOf(conn), pool.now());
      if (!saysBusy(fault) || this.#outbox.mayLeaveBusy(pool.now())) pool.demote(conn, faultOf(fault));
    }
    const reason = answers.find((answer) => answer !== undefined);
    const rounds = Math.floor((failures + 1) / pool.conns.length);
    if (reason !== undefined) pool.options.onFailover?.({ endpoint: conn.endpoint, reason, rounds });
    this.#dispatch();
  }

  /** Follows the account's outcomes, if nothing does. It finds the height to start from first, so that none of a later send is missed. */
  track(): Promise<void> {
    this.#idleBlocks = 0;
    return (this.#tracking ??= this.#findStart().then(
      ({ height }) => void this.#settle(height + 1),
      (error) => {
        this.#tracking = undefined;
        throw error;
      },
    ));
  }

  /**
   * Gives the last block, from which orders' expiries are counted. If that does not come within the patience, it asks all nodes
   * at once, and begins again with the best. Every node takes cancels, even in a halt, so if one waits then any proved block
   * will do. To start from an old one is slower, but no outcome is missed.
   */
  async #findStart(): Promise<Block> {
    const cancelWaits = (this.#cancelWaits = new Verdict());
    const recently = this.pool.now() - 2 * 1000 * this.pool.options.patienceMs;
    let last = this.pool.lastBlock();
    const patience = this.pool.scope(undefined, this.pool.options.patienceMs);
    try {
      return await unlessAborted(last, patience.signal);
    } catch {
      if (patience.signal.aborted && !cancelWaits.given) {
        const inTurn = last;
        const fromTheBest = this.pool.newestClaimed().then((claimed) => (claimed ? this.pool.lastBlock() : inTurn));
        last = Promise.race([inTurn, fromTheBest]);
      }
      await Promise.race([last.catch(() => {}), cancelWaits.promise]);
      const claimed = cancelWaits.given ? await this.pool.newestClaimed() : undefined;
      if (!claimed) return last;
      this.#newFills = new News(recently);
      this.#newOutcomes = new News(recently);
      return claimed;
    } finally {
      patience.end();
    }
  }

  #newSession(conn: Conn): Session {
    const { quietMs, openSocket } = this.options;
    return new Session(conn, {
      account: this.signer.account,
      quietMs,
      openSocket,
      onFills: (block) => this.#hearFills(block),
      largeBlock: this.#session?.largeBlock,
    });
  }

  /** Reads a new session, or the one that `#goBack` has prepared. */
  #readSession(conn: Conn, from: number, signal: AbortSignal): AsyncGenerator<Settled> {
    if (this.#session?.conn !== conn || !this.#session.isUnread) {
      this.#session?.dropIfUnread();
      this.#session = this.#newSession(conn);
    }
    return this.#session.read(from, signal);
  }

  /**
   * Moves the session to a nearer validator, and reports whether it did. That one could bring a later envelope to a block before
   * a far one brings an earlier. So the new session begins with copies of all that is still on its way.
   */
  #goBack(to: Conn): boolean {
    const { pool } = this;
    const old = this.#session;
    if (old?.conn !== pool.preferred || !old.isOpen || pool.sessionIsBusy) return false;
    this.#session = this.#newSession(to);
    const copies = this.#outbox.copyUnsettled(pool.now());
    while (copies.length > 0) this.#session.sendAhead(copies.splice(0, MAX_ENVELOPES));
    old.leave(PASSED_OVER);
    return true;
  }

  #hearFills(block: Fills): void {
    if (block.height <= this.#fillsHeard) return;
    this.#fillsHeard = block.height;
    for (const news of this.#newFills.add(block))
      for (const listener of this.#fillListeners) queueMicrotask(() => listener(news));
  }

  async #settle(from: number, idleBlocks = IDLE_BLOCKS): Promise<void> {
    const source = sessionSource((conn, from, signal) => this.#readSession(conn, from, signal));
    const following = this.pool.scope();
    // A carrier's brief session must not move the client's own.
    if (idleBlocks === IDLE_BLOCKS) void this.pool.seekHome((to) => this.#goBack(to), following.signal);
    try {
      for await (const { fills, ...block } of follow(this.pool, source, from)) {
        this.pool.route.cuts(this.#outbox.lastCut, block.header?.time ?? 0, this.pool.now());
        this.#outbox.settle(block, fills, this.pool.now());
        this.#dispatch();
        // A listener that throws must not end the tickets.
        for (const news of this.#newOutcomes.add(block))
          for (const listener of this.#outcomeListeners) queueMicrotask(() => listener(news));
        const listeners = this.#outcomeListeners.size + this.#fillListeners.size;
        this.#idleBlocks = this.#tickets.idle && listeners === 0 ? this.#idleBlocks + 1 : 0;
        if (this.#idleBlocks >= idleBlocks) return (this.#tracking = undefined);
      }
    } catch (error) {
      this.pool.end(error);
      this.#tickets.abandon(error);
      clearTimeout(this.#timer);
    } finally {
      following.end();
      this.#session?.dropIfUnread();
    }
  }
}
