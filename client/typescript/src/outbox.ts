// What to send, when, and to which validator. This computes only: the sender makes the requests.

import { type Action, isCancel, isEdit } from "./action.js";
import type { Fill } from "./block.js";
import { blamesRequest, HalyardError, messageOf, Refusal } from "./errors.js";
import type { Rules } from "./genesis.js";
import { SLOW_PAUSE_MS } from "./pool.js";
import { type Envelope, MAX_ACTIONS, type Signer } from "./signer.js";
import type { Outcomes } from "./stream.js";
import { cancels, type Entry, oldOrderOf, places, replaces, type Ticket, ticketOf, type Tracker } from "./ticket.js";
import type { ID, Time } from "./unit.js";

const MILLISECOND = 1000;
/** After a validator has said that it is busy, placements wait for about this long. It doubles until one is received again. */
const FIRST_BACKOFF = 500 * MILLISECOND;
const BACKOFF_DOUBLINGS = 2;
/** Bounds the envelopes of placements that await a validator's answer at once. */
const MAX_WINDOW = 512;
/**
 * A cancel that is turned down goes straight on to this many validators. After that it pauses between tries, since the
 * cause is most likely that its order has ended.
 */
const PROMPT_TRIES = 3;
const FIRST_PAUSE = 100 * MILLISECOND;
const PAUSE_DOUBLINGS = 4;
const REST_DOUBLINGS = 3;
/** The time with no new cut that the outbox takes for a halt. */
const HALT_AFTER = 5000 * MILLISECOND;
/**
 * Parcels are offered again, and the client's own cancels signed, at this many moments in a row and then at one in each
 * RETRY_GAP. All that are due by such a moment share its calls, so the calls do not grow with the parcels.
 */
const RETRY_BURST = 8;
const RETRY_GAP = 100 * MILLISECOND;
/** A timer of over 25 days would fire at once. */
const LONGEST_WAIT = 3_600_000 * MILLISECOND;
/** Few enough to fit any envelope. */
const CANCELS_PER_ENVELOPE = 32;

const BUSY = ["overloaded", "placements_shed", "rate_limited", "unknown_outcome"];

/** An envelope that is sent until its actions have their first outcomes. */
export interface Parcel {
  envelope: Envelope;
  /** The tickets that depend on it: they have had no outcome, or owe a cancel. */
  entries: Entry[];
  /** After this it is sent no more, though its cancels are. */
  deadline: Time;
  /** Of the next offer. */
  due: Time;
  inFlight: boolean;
  /** The validators of this round, by their place in the client's list. The last had the newest offer. */
  tried: number[];
  /** Offers in a row that a validator has taken or been too busy for, since the last halt. */
  heard: number;
  /** When the newest was made. */
  offered: Time;
  /** Offers in a row that ended with no receipt. */
  failures: number;
  /** Those that blamed the envelope itself. */
  refusals: number;
  failure?: unknown;
  /** The validators that have blamed the envelope or its account since its last receipt, in order. */
  blamers: Set<number>;
  /** When a block should have taken it, if the newest offer got a receipt, or left it in doubt. */
  awaitedBy?: Time;
  /** An offer was received or got no answer. From then on, "replayed" is good news. */
  mayHaveArrived: boolean;
  /** That was before any refusal, so it may be refused only because it has already acted. */
  mayHaveActed: boolean;
  /** An offer was refused with any other word. A liar may have passed it on, so "replayed" is good news after that too. */
  turnedAway: boolean;
  /** It has gone ahead of a later envelope, which is a third cause of that. */
  copied?: boolean;
}

export interface OutboxOptions {
  rules: Rules;
  validators: number;
  patience: Time;
  staleAfter: Time;
}

/** Whether the parcel removes an order, so that it must wait for nothing. */
const isUrgent = (p: Parcel) => p.entries.some((entry) => cancels(entry) || replaces(entry));
const backsOff = (p: Parcel) => p.entries.some(places) && !isUrgent(p);
const onlyCancels = (p: Parcel) => p.envelope.actions.every((action) => cancels({ action }));
export const endsOrders = ({ envelope }: Parcel) =>
  envelope.actions.some((a, i) => isCancel(a) || (a.kind === "place" && a.replaces && !isEdit(envelope.actions, i)));
const codeOf = (error: unknown) => (error instanceof Refusal ? error.code : "");
export const saysBusy = (error: unknown) => BUSY.includes(codeOf(error));
/** Whether the newest offer's validator may well be carrying the parcel's cancels, but could not vouch for them. */
const isInDoubt = (p: Parcel) => codeOf(p.failure) === "unknown_outcome" && p.awaitedBy !== undefined;
/** Whether that validator has received the parcel, or has yet to answer its offer. */
const isWith = (p: Parcel, validator: number) =>
  (p.inFlight || (p.awaitedBy !== undefined && !isInDoubt(p))) && p.tried.at(-1) === validator;

/** From half of a time to one and a half times it, so that clients that were refused together come back apart. */
const jittered = (time: Time) => time * (0.5 + Math.random());
const pause = (doublings: number) => jittered(FIRST_PAUSE << Math.min(doublings, PAUSE_DOUBLINGS));
/** The wait after that many validators in a row have turned a cancel down. */
const cancelPause = (failures: number) => (failures < PROMPT_TRIES ? 0 : pause(failures - PROMPT_TRIES));

/** Takes the chosen tickets out of a parcel. */
function remove(p: Parcel, chosen: (entry: Entry) => boolean): Entry[] {
  if (!p.entries.some(chosen)) return [];
  const removed = p.entries.filter(chosen);
  p.entries = p.entries.filter((entry) => !removed.includes(entry));
  return removed;
}

/** Notes that the client itself keeps the parcel waiting. */
function holdBack(p: Parcel): void {
  p.failure ??= new Refusal({ code: "overloaded", detail: "the validators are busy, so the client held the order back" });
}

/** Why the parcel has no receipt. */
function verdictOn({ failure, mayHaveActed }: Parcel): unknown {
  if (!(failure instanceof Refusal))
    return new HalyardError("unreachable", `no validator took it; the last said ${messageOf(failure)}`);
  if (!mayHaveActed) return failure;
  const doubt = `one validator may have received it, and others then said ${failure.message}`;
  return new HalyardError("unreachable", doubt, { cause: failure });
}

export class Outbox {
  #parcels: Parcel[] = [];
  /** Placements wait until then. */
  #quietUntil: Time = 0;
  /** Retries wait until then. */
  #retryAt: Time = -Infinity;
  /** Offers in a row that got no answer. */
  #unanswered = 0;
  #lastCut: Time = 0;
  #backoffs = 0; // in a row
  /**
   * A busy validator narrows this to one envelope, and each receipt widens it by one, so that what has piled up in a
   * back-off does not go out all at once.
   */
  #window = MAX_WINDOW;
  #lastReading: Time = 0;
  /** The blamers of parcels that have since been received elsewhere, or given up. */
  readonly #doubted: number[] = [];
  /** When `takeDoubted` last gave any. */
  #doubtedAt: Time = -Infinity;
  /** When `mayLeaveBusy` will have earned back all the moves that it has allowed. */
  #movesEarnedAt: Time = -Infinity;

  constructor(
    private readonly signer: Signer,
    private readonly tracker: Tracker,
    private readonly options: OutboxOptions,
  ) {}

  get size(): number {
    return this.#parcels.length;
  }

  /** Issues an envelope's tickets, and makes it due. Its time runs from the call that asked for it, which has waited so long. */
  add(envelope: Envelope, now: Time, waited: Time = 0): Ticket[] {
    this.#followClock(now);
    const entries = this.tracker.issue(envelope);
    const deadline = now - waited + (entries.some(places) ? this.options.staleAfter : this.options.rules.nonceBehind);
    const p: Parcel = {
      envelope,
      entries,
      deadline,
      due: now,
      inFlight: false,
      tried: [],
      heard: 0,
      offered: now,
      failures: 0,
      refusals: 0,
      blamers: new Set(),
      mayHaveArrived: false,
      mayHaveActed: false,
      turnedAway: false,
    };
    if (backsOff(p) && now < this.#quietUntil) holdBack(p);
    this.#parcels.push(p);
    this.#reachPostdated(entries, now);
    return entries.map(ticketOf);
  }

  /**
   * Gives a block to the tickets. First it signs again the cancels that the block would end as too old, though by this
   * machine's clock they are not: the clock is slow, or the process has slept.
   */
  settle(block: Outcomes, fills: Fill[] | undefined, now: Time): void {
    const oldest = (block.header?.time ?? 0) - this.options.rules.nonceBehind;
    for (const p of [...this.#parcels]) {
      const freshIdHelps = p.envelope.nonce < oldest && oldest < now;
      if (freshIdHelps && !this.#isRefused(p)) this.#renumber(p, now);
    }
    this.tracker.apply(block, fills);
    if (block.header) this.noteBlock(block.header.time, now);
  }

  /**
   * Gives fresh IDs to the cancels that were signed while the clock was ahead. Call it before signing anything new. A
   * cancel of many would otherwise have a higher ID than orders that follow it, and reach them.
   */
  renumberPostdated(now: Time): void {
    this.#followClock(now);
    const upcoming = this.signer.upcoming(now);
    for (const p of this.#parcels.filter((p) => p.envelope.nonce > upcoming && p.entries.some(cancels))) {
      this.#renumber(p, now);
      for (const entry of remove(p, cancels)) {
        const why = `cancel ${entry.id} was signed while the clock was ahead, and would reach later orders`;
        this.tracker.fail(entry, new HalyardError("no_outcome", why));
      }
      p.deadline = now; // since its envelope still holds those cancels
    }
  }

  /**
   * The validators to leave, if the preferred one is among them. Their refusals may have been lies. They may as well have
   * been true, so the client moves for that at most once in SLOW_PAUSE_MS.
   */
  takeDoubted(preferred: number, now: Time): number[] {
    const doubted = this.#doubted.splice(0);
    if (!doubted.includes(preferred) || now - this.#doubtedAt < SLOW_PAUSE_MS * MILLISECOND) return [];
    this.#doubtedAt = now;
    return doubted;
  }

  /**
   * Whether to move on from the preferred validator, which has said that it is busy. It may be alone in that, and only trying
   * others can show it. So this allows PROMPT_TRIES moves at once, and earns one more in each SLOW_PAUSE_MS.
   */
  mayLeaveBusy(now: Time): boolean {
    const earning = SLOW_PAUSE_MS * MILLISECOND;
    if (this.#movesEarnedAt - now > (PROMPT_TRIES - 1) * earning) return false;
    this.#movesEarnedAt = Math.max(this.#movesEarnedAt, now) + earning;
    return true;
  }

  /**
   * Whether to move on from the preferred validator, for want of a parcel's outcome. Unless a block that was cut well
   * after the receipt lacks it, it may only be that blocks are slow.
   */
  mayLeaveSilent(p: Parcel, now: Time): boolean {
    return this.wasLeftOut(p) && (this.#lastCut > p.awaitedBy! - this.options.patience / 2 || this.mayLeaveBusy(now));
  }

  /** Makes due the parcels in doubt that the preferred validator has not had. */
  follow(preferred: number, now: Time): void {
    for (const p of this.#parcels) {
      if (p.inFlight || !isInDoubt(p) || p.tried.includes(preferred)) continue;
      p.due = now;
      p.awaitedBy = undefined;
    }
  }

  /** Makes due the envelopes that a block with that time should have taken. */
  noteBlock(cut: Time, now: Time): void {
    this.#followClock(now);
    this.#lastCut = Math.max(this.#lastCut, cut);
    for (const p of this.#parcels) {
      if (!this.wasLeftOut(p)) continue;
      // If blocks come late, the one that would settle it may come only once the order is stale. So there is a last offer before that.
      const lastChance = p.deadline - this.options.patience / 2;
      if (cut > p.awaitedBy!) p.due = now;
      else if (lastChance > p.awaitedBy!) p.due = Math.min(p.due, lastChance);
    }
  }

  /** Whether a block has been cut since a validator received the parcel. Until then its silence says nothing against it. */
  wasLeftOut(p: Parcel): boolean {
    return p.awaitedBy !== undefined && this.#lastCut > p.awaitedBy - this.options.patience;
  }

  /**
   * Whether a parcel that is due is most likely still on its way: a validator has received it, and the block that should
   * take it has yet to come. One that such a block has left out must not wait again.
   *
   * Of a cancel that is left to the validator. It holds one back only if it has itself seen it in a lane that blocks have yet to read.
   */
  isBackup(p: Parcel): boolean {
    if (p.mayHaveArrived && endsOrders(p)) return true;
    return p.awaitedBy !== undefined && this.#lastCut <= p.awaitedBy;
  }

  /** The parcels to offer now, and the time at which to ask again at the latest. */
  take(now: Time): { due: Parcel[]; next: Time } {
    this.renumberPostdated(now);
    for (const p of this.#parcels) this.#review(p, now); // the loop also visits the parcels that it adds
    const cancelsLeftovers = this.#leftoversDue(now) <= now;
    if (cancelsLeftovers) this.#cancelLeftovers(now);
    this.#parcels = this.#parcels.filter((p) => p.entries.length > 0);

    const due = [];
    const haltsAt = this.#lastCut + HALT_AFTER;
    let next = this.#leftoversDue(now);
    let room = this.#window - this.#parcels.filter((p) => p.inFlight && backsOff(p)).length;
    for (const p of this.#parcels.filter((p) => !p.inFlight)) {
      if (now >= haltsAt)
        p.heard = 0; // Those that have it may lose it.
      else if (this.#restsUntil(p) > now) next = Math.min(next, haltsAt);
      const at = Math.max(p.due, backsOff(p) ? this.#quietUntil : 0, this.#isPaced(p) ? this.#retryAt : 0, this.#restsUntil(p));
      if (at <= now && backsOff(p) && room <= 0) {
        holdBack(p);
        next = Math.min(next, p.deadline); // or sooner, when an answer makes room
      } else if (at <= now) {
        if (backsOff(p)) room--;
        p.inFlight = true;
        p.offered = now;
        due.push(p);
      } else {
        next = Math.min(next, at, onlyCancels(p) ? Infinity : p.deadline);
      }
    }
    if (cancelsLeftovers || due.some((p) => this.#isPaced(p)))
      this.#retryAt = Math.max(this.#retryAt, now - (RETRY_BURST - 1) * RETRY_GAP) + RETRY_GAP;
    return { due, next };
  }

  /** Picks the validator for a parcel's next offer: the first, from the preferred one on, that it has not tried. */
  choose(p: Parcel, preferred: number): number {
    const { validators } = this.options;
    let choice = preferred;
    if (p.tried.length === validators) {
      choice = (p.tried.at(-1)! + 1) % validators; // a new round does not begin with the validator that has just had it
      p.tried = [];
    }
    while (p.tried.includes(choice)) choice = (choice + 1) % validators;
    p.tried.push(choice);
    return choice;
  }

  /**
   * Takes the parcels that are due at one validator. The book drops a replacement that comes a block before the order that
   * it names. So ahead of each go the earlier links of its chain that are still being sent, unless that validator has them.
   * Those are copies, on which no ticket depends.
   */
  withEarlierLinks(due: Parcel[], validator: number, now: Time): Parcel[] {
    if (!due.some((p) => p.entries.some(oldOrderOf))) return due;
    const elsewhere = new Map<ID | undefined, Parcel>();
    for (const p of this.#parcels)
      if (now < p.deadline && !isWith(p, validator)) for (const { id } of p.entries) elsewhere.set(id, p);
    const linksOf = (p: Parcel): Parcel[] =>
      p.entries.flatMap((entry) => {
        const link = elsewhere.get(oldOrderOf(entry));
        if (!link) return [];
        for (const { id } of link.entries) elsewhere.delete(id);
        link.copied = true;
        return [...linksOf(link), { ...link, entries: [], tried: [validator], blamers: new Set(), failures: p.failures }];
      });
    return due.flatMap((p) => [...linksOf(p), p]);
  }

  /** The envelopes that may be on their way to a block and are not stale, in the order of their IDs. */
  copyUnsettled(now: Time): Envelope[] {
    const unsettled = this.#parcels.filter(
      (p) => (p.inFlight || p.mayHaveArrived) && now < p.deadline && p.entries.some((entry) => !entry.first.given),
    );
    for (const p of unsettled) p.copied = true;
    return unsettled.map((p) => p.envelope).sort((a, b) => a.nonce - b.nonce);
  }

  /** The time of the newest cut. */
  get lastCut(): Time {
    return this.#lastCut;
  }

  /** Takes what a validator said to an offer: nothing if it was received, or a Refusal, or any other error. */
  answered(p: Parcel, error: unknown, now: Time): void {
    this.#followClock(now);
    p.inFlight = false;
    this.#unanswered = error === undefined || error instanceof Refusal ? 0 : this.#unanswered + 1;
    const arrivedEarlier = codeOf(error) === "replayed" && (p.mayHaveArrived || p.turnedAway || p.copied);
    p.heard = error === undefined || arrivedEarlier || saysBusy(error) ? p.heard + 1 : 0;
    if (error === undefined || arrivedEarlier) return this.#received(p, now);
    p.turnedAway ||= error instanceof Refusal && error.code !== "replayed";
    if (blamesRequest(error)) p.blamers.add(p.tried.at(-1)!);
    p.failure = error;
    p.failures++;
    p.awaitedBy = undefined;
    // Fetch does not say whether a request that failed had left this machine.
    if (!(error instanceof Refusal) || error.code === "unknown_outcome") {
      p.mayHaveArrived = true;
      p.mayHaveActed ||= p.refusals === 0;
    }

    if (saysBusy(error)) {
      this.#busy(p, now);
    } else if (blamesRequest(error)) {
      p.refusals++;
      p.due = now + cancelPause(p.failures);
    } else {
      const rounds = Math.floor(p.failures / this.options.validators);
      p.due = rounds === 0 ? now : now + pause(rounds - 1);
    }
  }

  /** If the clock has stepped back, so do the times that were set by it. Otherwise all would wait for as long as the step. */
  #followClock(now: Time): void {
    const step = now - this.#lastReading;
    this.#lastReading = now;
    if (step >= 0) return;
    this.#quietUntil += step;
    this.#retryAt += step;
    this.#doubtedAt += step;
    this.#movesEarnedAt += step;
    for (const p of this.#parcels) {
      p.deadline += step;
      p.due += step;
      p.offered += step;
      if (p.awaitedBy !== undefined) p.awaitedBy += step;
    }
  }

  #received(p: Parcel, now: Time): void {
    if (p.entries.some(places)) {
      this.#backoffs = 0;
      this.#window = Math.min(this.#window + 1, MAX_WINDOW);
    }
    for (const entry of p.entries) entry.receipt.give();
    p.blamers.delete(p.tried.at(-1)!);
    this.#doubted.push(...p.blamers);
    p.blamers.clear();
    p.failure = undefined;
    p.failures = 0;
    p.refusals = 0;
    p.mayHaveArrived = true;
    p.awaitedBy = now + this.options.patience;
    // A cancel is sent again by the clock, since it must be waiting when a halt ends.
    // Anything else is sent again only if a block goes by without it.
    p.due = isUrgent(p) ? p.awaitedBy : p.deadline;
  }

  /** Schedules a parcel that a validator had no room for. */
  #busy(p: Parcel, now: Time): void {
    // Refusals of envelopes that were on their way together count once.
    if (p.entries.some(places) && now >= this.#quietUntil) {
      this.#quietUntil = now + jittered(FIRST_BACKOFF << Math.min(this.#backoffs, BACKOFF_DOUBLINGS));
      this.#backoffs++;
      this.#window = 1;
    }
    // This validator has taken the cancels, so those that blamed them were wrong.
    if (["unknown_outcome", "placements_shed"].includes(codeOf(p.failure))) p.refusals = 0;
    // A validator says this in place of placements_shed, if it cannot vouch for the cancel.
    if (codeOf(p.failure) === "unknown_outcome") for (const entry of p.entries.filter(replaces)) entry.shed = true;
    if (codeOf(p.failure) === "unknown_outcome" && isUrgent(p)) {
      p.due = p.awaitedBy = now + this.options.patience; // It waits as if it were received, unless the client moves.
      return;
    }
    if (codeOf(p.failure) !== "placements_shed") {
      p.due = now + (isUrgent(p) ? cancelPause(p.failures) : jittered(FIRST_BACKOFF));
      return;
    }
    for (const entry of p.entries) {
      if (cancels(entry)) entry.receipt.give();
      else entry.shed = true;
    }
    // Within the patience, a block should have cancelled the order that a replacement names.
    p.due = now + (p.entries.some(replaces) ? this.options.patience : jittered(FIRST_BACKOFF));
  }

  /** Drops the tickets that need a parcel no more, and moves its cancels to other envelopes if they need that. */
  #review(p: Parcel, now: Time): void {
    p.entries = p.entries.filter((entry) => !entry.first.given || entry.owesCancel);
    // Any other old order may be a guard. Only the book can tell, so the replacement itself goes on being sent.
    const owing = remove(p, (entry) => entry.owesCancel && this.tracker.leavesStaleQuote(entry));
    this.tracker.cancelOldOrders(owing);
    if (p.inFlight || p.entries.length === 0) return;
    const refused = this.#isRefused(p);
    const expired = now >= p.deadline;
    if (refused) for (const entry of p.entries) entry.receipt.fail(verdictOn(p));

    const troubled = p.failures > 0 || (p.mayHaveArrived && now >= p.due);
    if (!onlyCancels(p) && (troubled || expired)) this.#separateCancels(p, now);
    // A cancel that validators refuse is still sent, as they may be lying. But it is not
    // signed again, so its ticket ends when its nonce has left the window.
    const aging = now - p.envelope.nonce > this.options.rules.nonceBehind / 2;
    if (onlyCancels(p) && aging && !refused) this.#renumber(p, now);

    if (refused || expired) this.#giveUp(p, refused);
  }

  /**
   * Slows the cancels of orders that no block has taken. In an overload most are of orders that were shed, and get no outcome,
   * so at their usual pace they would keep the overload up. Such a cancel is due again as soon as its order rests, or blocks stop.
   */
  #restsUntil(p: Parcel): Time {
    if (p.heard < PROMPT_TRIES || !p.entries.every((entry) => this.tracker.cancelsUnseenOrder(entry))) return 0;
    return p.offered + this.options.patience * 2 ** Math.min(p.heard - PROMPT_TRIES, REST_DOUBLINGS);
  }

  /** Whether a parcel's next offer counts as a retry. While no validator answers, all do but a cancel's first. */
  #isPaced(p: Parcel): boolean {
    return p.tried.length > 0 || (this.#unanswered >= this.options.validators && !p.entries.some(cancels));
  }

  #isRefused(p: Parcel): boolean {
    return p.refusals >= Math.min(2, this.options.validators);
  }

  /** Signs again those of a parcel's cancels that would do no more under fresh IDs. The others' orders are cancelled by ID. */
  #renumber(p: Parcel, now: Time): void {
    const fresh = this.signer.upcoming(now) + MAX_ACTIONS;
    const isUnproved = (entry: Entry) => cancels(entry) && !entry.first.given && !entry.keepsId;
    this.#resign(p, (entry) => isUnproved(entry) && this.tracker.mayRenumber(entry, fresh), now);
    for (const entry of p.entries.filter(isUnproved)) {
      entry.keepsId = true;
      this.tracker.cancelOneByOne(entry);
    }
  }

  /**
   * Takes the cancels out of an envelope that has other actions too, so that they can be sent again at their own pace,
   * and after the rest is stale.
   */
  #separateCancels(p: Parcel, now: Time): void {
    this.#resign(p, ({ action }) => action.kind === "cancel", now);
    // Any other cancel reaches the orders with lower IDs. It keeps its ID, so that it spares those signed since.
    for (const entry of remove(p, cancels)) this.#carry(p, [entry], this.signer.signUnder(entry.id, [entry.action]), now);
  }

  /** Moves those of a parcel's cancels that are chosen to a new envelope, under fresh IDs. */
  #resign(p: Parcel, chosen: (entry: Entry) => boolean, now: Time): void {
    const moved = remove(p, chosen);
    if (moved.length === 0) return;
    const actions = moved.map((entry) => entry.action);
    this.#carry(p, moved, this.signer.sign(actions, now), now);
    this.#reachPostdated(moved, now);
  }

  /** Makes a parcel of cancels that have been signed again. It goes on where the old parcel had got to. */
  #carry(old: Parcel, entries: Entry[], envelope: Envelope, now: Time): void {
    this.tracker.addCopies(entries, envelope);
    const p = { ...old, envelope, entries, inFlight: false, tried: [...old.tried], blamers: new Set(old.blamers) };
    if (envelope.nonce < old.envelope.nonce) {
      p.refusals = 0; // The clock has been put right, so the old refusals say nothing of this envelope.
      p.blamers.clear();
    }
    if (codeOf(old.failure) === "placements_shed") {
      p.failures = 0;
      p.awaitedBy = now + this.options.patience;
      p.due = p.awaitedBy;
    } else if (old.awaitedBy === undefined) {
      p.due = Math.min(old.due, now + cancelPause(old.failures));
    }
    this.#parcels.push(p);
  }

  /**
   * Stops sending all of a parcel but its cancels. If a replacement has grown stale, so has the quote that it was to
   * replace, and that is cancelled unless it may be a guard.
   */
  #giveUp(p: Parcel, refused: boolean): void {
    const givenUp = remove(p, (entry) => !cancels(entry));
    for (const entry of givenUp) entry.receipt.fail(verdictOn(p));
    if (givenUp.length > 0) this.#doubted.push(...p.blamers);
    const stale = givenUp.filter((entry) => !refused && this.tracker.leavesStaleQuote(entry));
    this.tracker.cancelOldOrders(stale);
  }

  /**
   * Takes actions that have just been signed under fresh IDs. If the clock has been put back, a cancel of many among them
   * has a lower ID than some orders that were sent before it. Those are cancelled by ID, and are sent no more.
   */
  #reachPostdated(signed: Entry[], now: Time): void {
    const lowest = this.signer.postdatedFrom;
    if (lowest === undefined) return;
    const missed = new Set(signed.flatMap((entry) => this.tracker.cancelMissed(entry, lowest)));
    for (const p of this.#parcels) if (p.entries.some((order) => missed.has(order))) p.deadline = now;
  }

  /** When the next order that is left over can be cancelled. Validators refuse a cancel of one that is far ahead. */
  #leftoversDue(now: Time): Time {
    const wait = this.tracker.lowestLeftover - this.tracker.targetAhead - Math.max(now, this.#lastCut);
    return wait === Infinity ? wait : Math.max(this.#retryAt, now + Math.min(wait, LONGEST_WAIT));
  }

  #cancelLeftovers(now: Time): void {
    const present = Math.max(now, this.#lastCut);
    // A validator whose clock trails ours refuses the second kind for a while, and with them their whole envelope.
    for (const ahead of [this.options.rules.nonceAhead, this.tracker.targetAhead]) {
      const actions = this.tracker.takeLeftovers(present + ahead).map((order): Action => ({ kind: "cancel", order }));
      while (actions.length > 0) this.add(this.signer.sign(actions.splice(0, CANCELS_PER_ENVELOPE), now), now);
    }
  }
}
