// What committed blocks say of the actions that were sent. This computes only: the sender brings the blocks.

import { type Action, hasExpired, isCancel, isEdit, mayWait, type Order } from "./action.js";
import { type Block, type Fill, fingerprintOf, type Outcome } from "./block.js";
import { HalyardError, messageOf, Refusal } from "./errors.js";
import type { Rules } from "./genesis.js";
import type { Envelope } from "./signer.js";
import type { Outcomes } from "./stream.js";
import type { ID, Lots, Time } from "./unit.js";
import { Verdict } from "./wait.js";

/**
 * What committed blocks say of an action. A cancel that succeeded has the order's outcome, `cancelled`. One that came
 * too late is `refused`, with the reason `order_closed`.
 */
export interface Result extends Outcome {
  /**
   * No statement says this. It follows from the block at `height`, and from the proof that none before held another
   * outcome: the order has expired, or the book was reset, or the action grew too old to be taken, or another
   * envelope's action took its ID (the reason is then `replayed`), or the order that it was to cancel or replace has
   * ended without it.
   */
  inferred: boolean;
  /**
   * `filled` is only the least that the order traded. It was open and ended with no statement of its total, as in a reset
   * of the book. `filled` then adds up the fills that the session showed, and a liar can leave some out. A complete
   * subscription to `fills` has them all.
   */
  mayHaveFilledMore?: true;
  /**
   * For a replacement that was dropped with `order_closed`: the old order may have ended by this very replacement, as when a
   * move cannot tell what was left. Otherwise it changed nothing.
   */
  mayHaveCancelled?: true;
}

/**
 * An action may have left this machine, and nothing has yet proved what became of it. Signing it again could double it.
 * If the cause is a Refusal, that is only a validator's word: a liar may refuse an envelope and pass it on all the same.
 */
export class UnknownOutcome extends HalyardError {
  override name = "UnknownOutcome";

  constructor(
    /** It will tell. */
    readonly ticket: Ticket,
    cause: unknown,
  ) {
    const why = cause instanceof Refusal ? `; a validator said ${cause.message}` : `: ${messageOf(cause)}`;
    super("unknown_outcome", `action ${ticket.id} may have taken effect, or may yet${why}`, { cause });
  }
}

/**
 * Follows one action to its end. Await only what you need. A dropped order or refused action is a Result: `first` and
 * `final` reject only with `closed`, `fork`, or `no_outcome` if the action's fate cannot be proved. The exception is a payment that
 * `send` did not sign.
 */
export interface Ticket {
  readonly id: ID;
  /** As signed. */
  readonly action: Action;
  /** The action is a replacement that has the option `orKeepOld`. */
  readonly isEdit?: boolean;
  /**
   * Resolves when a validator says that it has received the action. If the client stops waiting for that, it rejects with
   * the last Refusal, or with `unreachable`. None of these proves what will happen: `first` will tell.
   */
  readonly receipt: Promise<void>;
  /**
   * The action's last outcome in the block that takes it. For an order that may be `resting`, `armed` or `waiting`; for any
   * other action it is the only one. If it rejects, an order may still rest.
   */
  readonly first: Promise<Result>;
  /** The last outcome: after it, an order can never fill again. */
  readonly final: Promise<Result>;
}

/** A ticket as the tracker and the outbox see it. */
export interface Entry {
  id: ID;
  action: Action;
  isEdit: boolean;
  envelope: Envelope;
  fingerprint: string;
  /** The IDs under which a cancel has been signed again, the newest last, with each envelope's fingerprint. */
  copies: { id: ID; fingerprint: string }[];
  /** The one order that the action removes, if any. */
  target?: ID;
  /** By its own link, or as the replacement of an order that may be. */
  mayBeInBracket: boolean;
  /** A validator took its envelope's cancels, and had no room for it. */
  shed: boolean;
  /** A replacement's cancel may have been carried out alone. The new order can still be placed. */
  parted: boolean;
  /** A replacement has ended before any block read it, and its old order may still be open. */
  owesCancel: boolean;
  /** The earlier orders that a cancel of many has too low an ID for. */
  missed: Entry[];
  /** A cancel of many would reach a later order if it were signed again. */
  keepsId?: boolean;
  /** Rises with each entry, as IDs do not when the clock is put back. */
  serial: number;
  receipt: Verdict<void>;
  first: Verdict<Result>;
  final: Verdict<Result>;
  /** It has had an outcome. */
  taken: boolean;
  /** By its newest outcome, and the fills of later blocks. */
  filled: Lots;
  /** Its outcome may have been in a lost block. */
  doubtful: boolean;
}

export function ticketOf({ id, action, isEdit, receipt, first, final }: Entry): Ticket {
  return { id, action, isEdit, receipt: receipt.promise, first: first.promise, final: final.promise };
}

export const places = ({ action }: Entry) => action.kind === "place";
/** Whether the action removes orders now. The dead-man switch does not. */
export const cancels = ({ action }: { action: Action }) =>
  isCancel(action) && !["cancel_after", "cancel_quotes_after", "protect"].includes(action.kind);
/** Whether the action is a replacement whose cancel may be carried out alone. */
export const replaces = (entry: Entry) => places(entry) && entry.target !== undefined;

const mayBeGuard = ({ action, mayBeInBracket }: Entry) =>
  action.kind === "place" && Boolean(action.trigger || action.reduceOnly || mayBeInBracket);
export const oldOrderOf = ({ action }: Entry) => (action.kind === "place" && action.replaces) || undefined;
/** Whether the action is a replacement whose cancel has yet to run. */
const isUnread = (entry: Entry) => oldOrderOf(entry) !== undefined && !entry.isEdit && !entry.taken && !entry.parted;

/** The ID under which the action was last signed. */
const newestIdOf = ({ id, copies }: Entry) => copies.at(-1)?.id ?? id;

function targetOf(action: Action): ID | undefined {
  if (action.kind === "cancel") return action.order;
  return action.kind === "place" && action.replaces && !action.trigger ? action.replaces : undefined;
}

/** Whether a cancel that names no single order would remove this one, were its ID higher. */
function reaches(cancel: Action, order: Order): boolean {
  if (cancel.kind === "cancel_market" || cancel.kind === "quote") return cancel.market === order.market;
  if (cancel.kind === "cancel_by_client_id") return cancel.clientId.toLowerCase() === order.clientId?.toLowerCase();
  return true;
}

type Ending = Pick<Outcome, "status" | "reason">;

/** How a cancel or replacement ends when its order has ended without it. */
const overtaken = (entry: Entry): Ending => ({ status: places(entry) ? "dropped" : "refused", reason: "order_closed" });

const isOpen = ({ status }: Outcome) => status === "resting" || status === "armed" || status === "waiting";

/** Another of the account's keys may have used the entry's ID, so an outcome under that ID is the entry's only if it says so. */
function isOf(entry: Entry, outcome: Outcome): boolean {
  if (outcome.envelope !== "")
    return [entry, ...entry.copies].some(({ id, fingerprint }) => outcome.id === id && outcome.envelope === fingerprint);
  const overtaken = outcome.status === "cancelled" && outcome.filled === 0n; // true of whichever order has the ID
  return entry.action.kind === "place" && (entry.taken || overtaken);
}

const unseen = ({ id }: Entry) =>
  new HalyardError("no_outcome", `action ${id} may have had an outcome in a block whose outcomes the client could not see`);

/** Holds the tickets that have not ended: at most the account's open orders, and what it sent in the last nonce window. */
export class Tracker {
  readonly #open = new Map<ID, Entry>(); // under each ID that they have been signed with
  readonly #cancels = new Map<ID, Set<Entry>>(); // open cancels, by their order
  readonly #owing = new Map<Entry, ID>(); // those that have ended with owesCancel set, and their old orders
  /** Orders that a replacement or a cancel of many was to remove and has missed. */
  readonly #leftovers = new Set<ID>();
  #issued = 0;

  constructor(private readonly rules: Rules) {}

  get idle(): boolean {
    return this.#open.size === 0;
  }

  issue(envelope: Envelope): Entry[] {
    const fingerprint = fingerprintOf(envelope.bytes);
    return envelope.actions.map((action, i) => {
      const entry: Entry = {
        id: envelope.nonce + i,
        action,
        isEdit: isEdit(envelope.actions, i),
        envelope,
        fingerprint,
        copies: [],
        target: isEdit(envelope.actions, i) ? undefined : targetOf(action),
        mayBeInBracket: action.kind === "place" && this.#mayJoinBracket(action),
        shed: false,
        parted: false,
        owesCancel: false,
        missed: [],
        serial: this.#issued++,
        receipt: new Verdict(),
        first: new Verdict(),
        final: new Verdict(),
        taken: false,
        filled: 0n,
        doubtful: false,
      };
      this.#open.set(entry.id, entry);
      if (action.kind === "cancel")
        this.#cancels.set(action.order, (this.#cancels.get(action.order) ?? new Set<Entry>()).add(entry));
      return entry;
    });
  }

  /** Notes that cancels have been signed again, in that order. The outcome of any copy is the ticket's. */
  addCopies(entries: Entry[], envelope: Envelope): void {
    const fingerprint = fingerprintOf(envelope.bytes);
    for (const [i, entry] of entries.entries()) {
      entry.copies.push({ id: envelope.nonce + i, fingerprint });
      this.#open.set(envelope.nonce + i, entry);
    }
  }

  /**
   * Whether a cancel would do no more under a fresh ID. One that names no single order reaches all with lower IDs, so
   * it must not be moved past an order that it spared.
   */
  mayRenumber(cancel: Entry, fresh: ID = Infinity): boolean {
    if (cancel.action.kind === "cancel" || cancel.action.kind === "shrink") return true;
    for (const { id, serial, action } of this.#open.values()) {
      const isLater = id > cancel.id || serial > cancel.serial;
      if (action.kind === "place" && isLater && id < fresh && reaches(cancel.action, action)) return false;
    }
    return true;
  }

  /** Whether an entry cancels an order of this client's that no block so far has taken. */
  cancelsUnseenOrder({ action }: Entry): boolean {
    const order = action.kind === "cancel" ? this.#open.get(action.order) : undefined;
    return order !== undefined && places(order) && !order.taken && !order.doubtful;
  }

  /**
   * Whether an entry is a replacement whose old order should go, though the new one is given up. A guard must stay: an
   * order that has a trigger, is reduce-only or is in a bracket. If the new order is reduce-only, the old is taken for one.
   */
  leavesStaleQuote(entry: Entry): boolean {
    const { action } = entry;
    if (action.kind !== "place" || !replaces(entry) || entry.parted || action.reduceOnly) return false;
    const old = this.#open.get(entry.target!);
    if (old?.action.kind !== "place") return false; // An order that the client did not send may be a guard.
    return !mayBeGuard(old);
  }

  /** Whether an order has a link, or may inherit one from the order that it replaces. */
  #mayJoinBracket(order: Order): boolean {
    if (order.link) return true;
    const old = this.#open.get(order.replaces ?? 0);
    if (!old) return Boolean(order.replaces); // The client cannot tell what it replaces.
    if (!old.mayBeInBracket || old.action.kind !== "place") return false;
    return old.action.market === order.market && old.action.side === order.side;
  }

  /** Settles what one block settles, given the account's fills in it. */
  apply(block: Outcomes, fills: Fill[] = []): void {
    const traded = this.#totalsAfter(fills);
    const ended = new Map<ID | undefined, Outcome>();
    const newest = new Map<Entry, Result>();
    for (const outcome of block.outcomes) if (!isOpen(outcome)) ended.set(outcome.id, outcome);
    for (const entry of this.#open.values()) entry.parted ||= replaces(entry) && ended.get(entry.target)?.reason === "replaced";
    for (const { id } of block.outcomes) this.#checkMissed(id, ended, block.header?.time ?? block.time);
    for (const outcome of block.outcomes) this.#record({ ...outcome, inferred: false }, newest);
    // This waits for the block's end, because one block can arm a stop, fire it and drop it.
    for (const [entry, result] of newest) entry.first.give(result);
    for (const [entry, total] of traded) if (entry.taken && total > entry.filled) entry.filled = total;
    for (const entry of this.#open.values()) {
      entry.doubtful ||= block.lost;
      const target = ended.get(entry.target);
      const ending = this.#infer(entry, block);
      if (ending?.status === "expired") this.#noteUnread(entry);
      const canNeverRest = ending?.reason === "nonce_too_old" && places(entry) && !entry.doubtful;
      if (canNeverRest)
        for (const cancel of [...(this.#cancels.get(entry.id) ?? [])]) this.#conclude(cancel, block.height, overtaken(cancel));
      if (ending) this.#conclude(entry, block.height, ending);
      else if (target && !entry.taken && !entry.parted) this.#conclude(entry, block.height, overtaken(entry));
      else if (!entry.first.given && this.#isTooOld(entry, block)) {
        // It may rest unseen, so it stays open, but no first outcome can come.
        entry.receipt.fail(unseen(entry));
        entry.first.fail(unseen(entry));
      }
    }
    for (const [entry, old] of this.#owing) {
      const isNewlyCancelled = !entry.owesCancel && ended.get(entry.id)?.status === "cancelled";
      entry.owesCancel = !ended.has(old) && !block.header?.reset && !this.#isTooOld(entry, block);
      if (!entry.owesCancel) this.#owing.delete(entry);
      else if (isNewlyCancelled && this.leavesStaleQuote(entry)) this.#leftovers.add(old);
    }
  }

  /** Has the orders from that ID on that a cancel of many is meant to reach cancelled by ID, and returns them. */
  cancelMissed(cancel: Entry, lowest: ID): Entry[] {
    const missed = this.#meantFor(cancel, ({ id }) => id >= lowest);
    cancel.missed = cancel.missed.concat(missed);
    for (const { id } of missed) this.#leftovers.add(id);
    return missed;
  }

  /**
   * Takes a cancel that no block has proved, and that will not be signed again. If it is a cancel of many, the orders that it
   * was meant for are cancelled by ID, since those cancels can be signed again through any halt. An order that no block has
   * taken is left out: it is older than the cancel, and so is the first to be too old.
   */
  cancelOneByOne(cancel: Entry): void {
    for (const { id } of this.#meantFor(cancel, (order) => order.taken || order.doubtful)) this.#leftovers.add(id);
  }

  /** The chosen ones among the open orders that a cancel of many is meant to reach. */
  #meantFor(cancel: Entry, chosen: (order: Entry) => boolean): Entry[] {
    const { kind } = cancel.action;
    if (!cancels(cancel) || kind === "cancel" || kind === "shrink") return [];
    return [...this.#open.values()].filter((entry) => {
      const { serial, action } = entry;
      if (action.kind !== "place" || serial > cancel.serial || !chosen(entry)) return false;
      const isQuote = action.timeInForce === "post_only" && !mayBeGuard(entry);
      return reaches(cancel.action, action) && (kind !== "quote" || isQuote);
    });
  }

  /** How far ahead of its clock a validator lets a cancel name an order. */
  get targetAhead(): Time {
    return 2 * this.rules.nonceAhead;
  }

  /**
   * Takes an ID that a block has an outcome for. A cancel of many is not done while an order that it missed is open. An order
   * that was too far ahead to name, and that no block can yet take, does not count: it is cancelled when its time nears.
   */
  #checkMissed(id: ID, ended: Map<ID | undefined, Outcome>, cut: Time): void {
    const cancel = this.#open.get(id);
    if (!cancel) return;
    const inReach = Math.max(newestIdOf(cancel) + this.targetAhead, cut + this.rules.nonceAhead);
    const order = cancel.missed.find((order) => order.id <= inReach && !order.final.given && !ended.has(order.id));
    if (!order) return;
    const why = `the clock was put back, so cancel ${cancel.id} missed order ${order.id}, which is being cancelled by its ID`;
    this.fail(cancel, new HalyardError("no_outcome", why));
  }

  /** Has the orders that those replacements name cancelled. */
  cancelOldOrders(replacements: Entry[]): void {
    for (const { target } of replacements) this.#leftovers.add(target!);
  }

  /** Infinity if there is none. */
  get lowestLeftover(): ID {
    let lowest = Infinity;
    for (const id of this.#leftovers) lowest = Math.min(lowest, id);
    return lowest;
  }

  /** The orders up to that ID that are left over, and have no cancel on its way. */
  takeLeftovers(highest: ID): ID[] {
    const orders = [...this.#leftovers].filter((id) => id <= highest);
    for (const id of orders) this.#leftovers.delete(id);
    return orders.filter((id) => !this.#cancels.has(id)).sort((a, b) => a - b);
  }

  /** Takes an order that was cancelled or expired on its way. If it is a replacement, its cancel has yet to run. */
  #noteUnread(entry: Entry): void {
    if (isUnread(entry)) this.#owing.set(entry, oldOrderOf(entry)!);
  }

  /** What each open order among a block's fills has traded, once they are counted. One that fills in part has no outcome. */
  #totalsAfter(fills: Fill[]): Map<Entry, Lots> {
    const totals = new Map<Entry, Lots>();
    for (const { maker, taker, size } of fills) {
      for (const party of [maker, taker]) {
        const entry = this.#open.get(party.order);
        if (entry && places(entry) && party.account === entry.envelope.account)
          totals.set(entry, (totals.get(entry) ?? entry.filled) + size);
      }
    }
    return totals;
  }

  /** Ends every ticket with an error. */
  abandon(error: unknown): void {
    for (const entry of this.#open.values()) this.fail(entry, error);
  }

  /** Takes one outcome of a block, and notes it in `newest` under its entry. */
  #record(result: Result, newest: Map<Entry, Result>): void {
    const entry = this.#open.get(result.id);
    if (entry && isOf(entry, result)) {
      const cameTooLate = entry.action.kind === "cancel" && result.reason === "order_closed";
      // Another of its copies may be what closed the order.
      if (cameTooLate && entry.doubtful && entry.copies.length > 0) this.fail(entry, unseen(entry));
      if (entry.action.kind === "deposit" && mayYetBeCredited(result)) {
        const why = `block ${result.height} refused action ${entry.id} (${result.reason})`;
        this.fail(entry, depositInDoubt(entry.action.number, why));
      }
      if (result.envelope === "") this.#noteUnread(entry);
      // If its old order is a lost replacement, that then owes its own cancel, and so on back.
      if (result.reason === "order_unseen" && this.leavesStaleQuote(entry)) this.cancelOldOrders([entry]);
      entry.taken = true;
      entry.filled = result.filled;
      entry.receipt.give();
      newest.set(entry, result);
      if (!isOpen(result)) this.#finish(entry, result);
      // An order that may have ended unseen has ended, if a cancel of it comes too late.
      const order = cameTooLate ? this.#open.get(entry.target!) : undefined;
      if (order?.doubtful && places(order)) this.fail(order, unseen(order));
    } else if (entry) {
      this.#recordRival(entry, result);
    }
    if (result.status === "cancelled") for (const cancel of this.#cancels.get(result.id) ?? []) this.#finish(cancel, result);
  }

  /** Takes an outcome under the entry's ID that is not known to be of its action. */
  #recordRival(entry: Entry, rival: Result): void {
    const { id, action } = entry;
    // A revocation or a cancel of one order runs even under a used ID, and an outcome will say so.
    if (entry.taken || action.kind === "revoke_key" || action.kind === "cancel") return;
    if (action.kind === "place" && rival.envelope === "") {
      entry.doubtful = true; // the first outcome, which says whose order this is, was missed
      if (!isOpen(rival)) this.#conclude(entry, rival.height, rival);
    } else if (isCancel(action)) {
      this.fail(entry, new HalyardError("no_outcome", `another action took the ID of cancel ${id}; send another`));
    } else {
      this.#conclude(entry, rival.height, { status: action.kind === "place" ? "dropped" : "refused", reason: "replayed" });
    }
  }

  /** How the action has ended, if the block's header alone shows that it will have no more outcomes. */
  #infer(entry: Entry, block: Block): Ending | undefined {
    const { id, action, taken } = entry;
    const { height, header } = block;
    const status = action.kind === "place" ? "dropped" : "refused";
    if (header?.reset && id <= header.time + this.rules.nonceAhead) return { status, reason: "book_reset" };
    // After an empty block, the next that is not will say in a statement that a resting order has expired.
    if (action.kind === "place" && hasExpired(action, height, header?.time ?? 0) && (header || !taken))
      return { status: "expired", reason: "" };
    const mayRestUnseen = entry.doubtful && action.kind === "place" && mayWait(action);
    if (!taken && !mayRestUnseen && this.#isTooOld(entry, block))
      return { status, reason: entry.shed && entry.parted ? "placements_shed" : "nonce_too_old" };
    return undefined;
  }

  /** Whether no later block can take the action. */
  #isTooOld(entry: Entry, { header }: Block): boolean {
    return header !== undefined && header.time > newestIdOf(entry) + this.rules.nonceBehind;
  }

  #conclude(entry: Entry, height: number, ending: Ending): void {
    const { id, action, filled, envelope } = entry;
    if (entry.doubtful) {
      this.fail(entry, unseen(entry));
    } else if (isCancel(action) && ending.reason === "nonce_too_old") {
      this.fail(entry, new HalyardError("no_outcome", `no block took cancel ${id} in time; send another`));
    } else if (cancels(entry) && action.kind !== "cancel") {
      // A cancel of many orders still acts, and has no outcome, when it is too old or its account has gone past its rate.
      this.fail(entry, new HalyardError("no_outcome", `cancel ${id} may have acted without an outcome`));
    } else if (action.kind === "deposit") {
      this.fail(entry, depositInDoubt(action.number, `no block took action ${id}`));
    } else {
      const clientId = action.kind === "place" ? (action.clientId?.toLowerCase() ?? "") : "";
      const { account } = envelope;
      const result: Result = { height, sequence: 0, account, id, ...ending, filled, clientId, envelope: "", inferred: true };
      this.#finish(entry, entry.taken ? { ...result, mayHaveFilledMore: true } : result);
    }
  }

  #finish(entry: Entry, ending: Result): void {
    const mayHaveCancelled = replaces(entry) && ending.reason === "order_closed" && (entry.parted || entry.doubtful);
    const result: Result = mayHaveCancelled ? { ...ending, mayHaveCancelled } : ending;
    entry.receipt.give();
    entry.first.give(result);
    entry.final.give(result);
    this.#forget(entry);
  }

  /** Ends one ticket with an error. */
  fail(entry: Entry, error: unknown): void {
    if (error instanceof HalyardError && error.code === "no_outcome") this.cancelOneByOne(entry);
    entry.receipt.fail(error);
    entry.first.fail(error);
    entry.final.fail(error);
    this.#forget(entry);
  }

  #forget(entry: Entry): void {
    for (const { id } of [entry, ...entry.copies]) this.#open.delete(id);
    this.#leftovers.delete(entry.id);
    if (entry.action.kind !== "cancel") return;
    const others = this.#cancels.get(entry.action.order);
    if (others?.delete(entry) && others.size === 0) this.#cancels.delete(entry.action.order);
  }
}

/** Whether a block has refused a deposit for a reason that can pass. */
function mayYetBeCredited({ status, reason }: Result): boolean {
  return status === "refused" && reason !== "replayed" && reason !== "bad_deposit";
}

/** The error of a deposit that has not been credited. Its attestations never expire, and whoever has seen them can send them. */
function depositInDoubt(number: number, why: string): HalyardError {
  const doubt = `${why}, but anyone who saw it can have deposit ${number} credited`;
  return new HalyardError("no_outcome", `${doubt}; send it again under that number, and no other`);
}
