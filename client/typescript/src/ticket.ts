// What committed blocks say of the actions that were sent. This computes only: the sender brings the blocks.

import { type Action, hasExpired, isCancel } from "./action.js";
import { type Block, fingerprintOf, type Outcome } from "./block.js";
import { HalyardError } from "./errors.js";
import type { Rules } from "./genesis.js";
import type { Envelope } from "./signer.js";
import type { Outcomes } from "./stream.js";
import type { ID, Lots } from "./unit.js";
import { Verdict } from "./wait.js";

/**
 * What committed blocks say of an action. A cancel that succeeded has the order's outcome, `cancelled`. One that came
 * too late is `refused`, with the reason `order_closed`.
 */
export interface Result extends Outcome {
  /**
   * No statement says this. It follows from the block at `height`, and from the proof that none before held another
   * outcome: the order has expired, or the book was reset, or the action grew too old to be taken, or another
   * envelope's action took its ID (the reason is then `replayed`). If the order had
   * rested, `filled` may be short of what its fills add up to.
   */
  inferred: boolean;
}

/**
 * Follows one action to its end. Await only what you need. A dropped order or refused action is a Result: `first` and
 * `final` reject only with `closed`, `fork`, or `no_outcome` if the action's fate cannot be proved.
 */
export interface Ticket {
  readonly id: ID;
  /** As signed. */
  readonly action: Action;
  /**
   * Resolves when a validator says that it has received the action. It rejects with a Refusal, or with `unreachable`.
   * None of these proves what will happen: `first` will tell.
   */
  readonly receipt: Promise<void>;
  /** The first outcome. For an order that may be `resting` or `armed`; for any other action it is the only one. */
  readonly first: Promise<Result>;
  /** The last outcome: after it, an order can never fill again. */
  readonly final: Promise<Result>;
}

interface Entry {
  id: ID;
  action: Action;
  envelope: Envelope;
  fingerprint: string;
  first: Verdict<Result>;
  final: Verdict<Result>;
  filled: Lots;
  /** Its outcome may have been in a lost block. */
  doubtful: boolean;
}

const isOpen = ({ status }: Outcome) => status === "resting" || status === "armed" || status === "waiting";

/** Another of the account's keys may have used the entry's ID, so an outcome under that ID is the entry's only if it says so. */
function isOf(entry: Entry, outcome: Outcome): boolean {
  if (outcome.envelope !== "") return outcome.envelope === entry.fingerprint;
  const overtaken = outcome.status === "cancelled" && outcome.filled === 0n; // true of whichever order has the ID
  return entry.action.kind === "place" && (entry.first.given || overtaken);
}

/** Holds the tickets that have not ended: at most the account's open orders, and what it sent in the last nonce window. */
export class Tracker {
  readonly #open = new Map<ID, Entry>();
  readonly #cancels = new Map<ID, Set<Entry>>(); // open cancels, by their order

  constructor(private readonly rules: Rules) {}

  get idle(): boolean {
    return this.#open.size === 0;
  }

  issue(envelope: Envelope, receipt: Promise<void>): Ticket[] {
    const fingerprint = fingerprintOf(envelope.bytes);
    return envelope.actions.map((action, i) => {
      const entry: Entry = {
        id: envelope.nonce + i,
        action,
        envelope,
        fingerprint,
        first: new Verdict(),
        final: new Verdict(),
        filled: 0n,
        doubtful: false,
      };
      this.#open.set(entry.id, entry);
      if (action.kind === "cancel")
        this.#cancels.set(action.order, (this.#cancels.get(action.order) ?? new Set<Entry>()).add(entry));
      return { id: entry.id, action, receipt, first: entry.first.promise, final: entry.final.promise };
    });
  }

  /** Settles what one block settles, and gives the envelopes with an action that has yet to be heard of. */
  apply(block: Outcomes): Set<Envelope> {
    for (const outcome of block.outcomes) this.#record({ ...outcome, inferred: false });
    const waiting = new Set<Envelope>();
    for (const entry of this.#open.values()) {
      entry.doubtful ||= block.lost;
      const ending = this.#infer(entry, block);
      if (ending) this.#conclude(entry, block.height, ending);
      else if (!entry.first.given) waiting.add(entry.envelope);
    }
    return waiting;
  }

  /** Ends every ticket with an error. */
  abandon(error: unknown): void {
    for (const entry of this.#open.values()) this.#fail(entry, error);
  }

  #record(result: Result): void {
    const entry = this.#open.get(result.id);
    if (entry && isOf(entry, result)) {
      entry.filled = result.filled;
      entry.first.give(result);
      if (!isOpen(result)) this.#finish(entry, result);
    } else if (entry) {
      this.#recordRival(entry, result);
    }
    if (result.status === "cancelled") for (const cancel of this.#cancels.get(result.id) ?? []) this.#finish(cancel, result);
  }

  /** Takes an outcome under the entry's ID that is not known to be of its action. */
  #recordRival(entry: Entry, rival: Result): void {
    const { id, action } = entry;
    // A revocation or a cancel of one order runs even under a used ID, and an outcome will say so.
    if (entry.first.given || action.kind === "revoke_key" || action.kind === "cancel") return;
    if (action.kind === "place" && rival.envelope === "") {
      entry.doubtful = true; // the first outcome, which says whose order this is, was missed
      if (!isOpen(rival)) this.#conclude(entry, rival.height, rival);
    } else if (isCancel(action)) {
      this.#fail(entry, new HalyardError("no_outcome", `another action took the ID of cancel ${id}; send another`));
    } else {
      this.#conclude(entry, rival.height, { status: action.kind === "place" ? "dropped" : "refused", reason: "replayed" });
    }
  }

  /** How the action has ended, if the block's header alone shows that it will have no more outcomes. */
  #infer({ id, action, first }: Entry, { height, header }: Block): Pick<Outcome, "status" | "reason"> | undefined {
    const status = action.kind === "place" ? "dropped" : "refused";
    if (header?.reset && id <= header.time + this.rules.nonceAhead) return { status, reason: "book_reset" };
    // After an empty block, the next that is not will say in a statement that a resting order has expired.
    if (action.kind === "place" && hasExpired(action, height, header?.time ?? 0) && (header || !first.given))
      return { status: "expired", reason: "" };
    if (!first.given && header && header.time > id + this.rules.nonceBehind) return { status, reason: "nonce_too_old" };
    return undefined;
  }

  #conclude(entry: Entry, height: number, ending: Pick<Outcome, "status" | "reason">): void {
    const { id, action, filled, envelope } = entry;
    if (entry.doubtful) {
      this.#fail(
        entry,
        new HalyardError("no_outcome", `action ${id} may have had its outcome in a block whose outcomes no validator kept`),
      );
    } else if (isCancel(action) && ending.reason === "nonce_too_old") {
      this.#fail(entry, new HalyardError("no_outcome", `no block took cancel ${id} in time; send another`));
    } else {
      const clientId = action.kind === "place" ? (action.clientId?.toLowerCase() ?? "") : "";
      const { account } = envelope;
      this.#finish(entry, { height, sequence: 0, account, id, ...ending, filled, clientId, envelope: "", inferred: true });
    }
  }

  #finish(entry: Entry, result: Result): void {
    entry.first.give(result);
    entry.final.give(result);
    this.#forget(entry);
  }

  #fail(entry: Entry, error: unknown): void {
    entry.first.fail(error);
    entry.final.fail(error);
    this.#forget(entry);
  }

  #forget(entry: Entry): void {
    this.#open.delete(entry.id);
    if (entry.action.kind !== "cancel") return;
    const cancels = this.#cancels.get(entry.action.order);
    if (cancels?.delete(entry) && cancels.size === 0) this.#cancels.delete(entry.action.order);
  }
}
