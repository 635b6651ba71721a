// Every payment has a record in the browser's storage, from before it leaves until its owner has read how it ended. Forms
// only write records. Each open page follows those that it finds, so neither a reload nor a second tab loses one.

import type { Client, SignedPayment } from "@halyard-exchange/client";
import { useMemo, useSyncExternalStore } from "react";
import type { Attempt } from "../bridge/attempt";
import { Store, useStore } from "../data/store";

export interface Progress {
  text: string;
  isOver?: boolean;
  /** The money has moved. */
  isPaid?: boolean;
  /** Of the block whose verified commit says so. */
  height?: number;
  /** Its end may never be learned, so its owner may stop following it. */
  isInDoubt?: boolean;
  /** Which of a deposit's steps it has reached. */
  at?: number;
}

/** A deposit through the bridge has an attempt's fields. Any other payment has `signed`, unless it is still being signed. */
export interface Kept extends Attempt {
  /** It tells this payment from others in its slot. The deposits that earlier releases saved have neither this nor `what`. */
  serial?: number;
  what?: string;
  signed?: SignedPayment;
  ending?: Progress;
}

const PREFIX = "halyard.saved.";
const CREDITED = 3;

const suffixOf = ({ genesis, account }: Client) => `.${genesis.hash}.${account}`;

function parse(text: string | null): Kept | undefined {
  const saved = JSON.parse(text ?? "null") as Kept | string | null;
  // Earlier releases saved a deposit as its bare hash, or with an end that names only its step.
  if (typeof saved === "string") return { hash: saved };
  if (saved?.ending?.at === CREDITED) saved.ending.isPaid = true;
  return saved ?? undefined;
}

/** An account's place for one kind of payment. It holds one at a time, which is what keeps a payment from being made twice. */
export class Slot {
  readonly key: string;

  constructor(
    client: Client,
    readonly name: string,
  ) {
    this.key = PREFIX + name + suffixOf(client);
  }

  read = () => parse(localStorage.getItem(this.key));

  /** Takes the slot for a new payment, or throws. */
  begin(payment: Kept): Kept {
    const last = this.read();
    if (last && !last.ending) throw new Error("Another is still on its way.");
    const begun = { ...payment, serial: Math.random() };
    this.#write(begun);
    return begun;
  }

  /** Adds to a payment's record, and tells whether it could. It cannot once any tab has ended or forgotten that payment. */
  amend({ serial }: Kept, change: Kept): boolean {
    const now = this.read();
    if (!now || now.serial !== serial || now.ending) return false;
    this.#write({ ...now, ...change });
    return true;
  }

  forget({ serial }: Kept) {
    if (this.read()?.serial === serial) this.#write(undefined);
  }

  #write(payment: Kept | undefined) {
    if (payment) localStorage.setItem(this.key, JSON.stringify(payment));
    else localStorage.removeItem(this.key);
    dispatchEvent(new StorageEvent("storage", { key: this.key })); // The browser tells only the other tabs.
  }
}

function onStorage(listener: () => void) {
  addEventListener("storage", listener);
  return () => removeEventListener("storage", listener);
}

/** The account's slots that hold a payment. */
export function useSlots(client: Client): Slot[] {
  const suffix = suffixOf(client);
  const isSlot = (key: string) => key.startsWith(PREFIX) && key.endsWith(suffix);
  const keys = useSyncExternalStore(onStorage, () => JSON.stringify(Object.keys(localStorage).filter(isSlot).sort()));
  const slotAt = (key: string) => new Slot(client, key.slice(PREFIX.length, -suffix.length));
  return useMemo(() => (JSON.parse(keys) as string[]).map(slotAt), [client, keys]);
}

/** What this page has learned of the payments that have not ended, by `nameOf`. */
const learned = new Store<Record<string, Progress>>({});

const nameOf = (slot: Slot, { serial }: Kept) => `${slot.key} ${serial}`;

/** Shows a payment's progress in this page, or saves it for all if it is the end. */
export function report(slot: Slot, payment: Kept, progress: Progress) {
  if (progress.isOver) slot.amend(payment, { ending: progress });
  else learned.set({ ...learned.get(), [nameOf(slot, payment)]: progress });
}

/** A slot's payment, if it has one, and how far that has come, if anything is known of that yet. */
export function usePayment(slot: Slot): { payment?: Kept; progress?: Progress } {
  const text = useSyncExternalStore(onStorage, () => localStorage.getItem(slot.key));
  const payment = useMemo(() => parse(text), [text]);
  const all = useStore(learned);
  return { payment, progress: payment && (payment.ending ?? all[nameOf(slot, payment)]) };
}
