// Tokens that are paid on another chain to an address that was made for Halyard are lost.

import type { Abortable } from "./client.js";
import { malformed, Refusal } from "./errors.js";
import { checkDestination } from "./payee.js";
import type { Queries } from "./query.js";
import { type Address, subaccount } from "./unit.js";
import { breathe, unlessAborted } from "./wait.js";

const SUBACCOUNTS = 0x10000;
/** How many are derived before a cancel gets a chance to leave. */
const DERIVED_AT_ONCE = 128;
/** How many of an owner's transfers are read to learn which subaccounts it uses. */
const RECENT_TRANSFERS = 1000;
/** How many of them are asked for together. */
const ACCOUNTS_AT_ONCE = 32;

let family: { owner: Address; subaccounts: Promise<Set<Address>> } | undefined;

/** Deriving them all takes about a second, so the last owner's are kept. */
function subaccountsOf(owner: Address): Promise<Set<Address>> {
  if (family?.owner !== owner) family = { owner, subaccounts: deriveSubaccounts(owner) };
  return family.subaccounts;
}

async function deriveSubaccounts(owner: Address): Promise<Set<Address>> {
  const subaccounts = new Set<Address>();
  for (let n = 0; n < SUBACCOUNTS; n++) {
    subaccounts.add(subaccount(owner, n));
    if (n % DERIVED_AT_ONCE === 0) await breathe();
  }
  return subaccounts;
}

export interface WithdrawalOptions extends Abortable {
  /** The account's owner is an Ethereum wallet, which can spend what is paid to its own address. */
  ownerIsWallet?: boolean;
}

export const paysTradingKey = () => malformed("that is one of your trading keys: give the address of a wallet");

/** An account's owner, and the trading keys of that owner's accounts. */
interface Survey {
  owner: Address;
  subaccounts: Set<Address>;
  keys: Set<Address>;
}

/** Knows the addresses to which one account must not withdraw. */
export class OwnPayees {
  /** Settles when the surveys so far have ended. */
  #idle: Promise<unknown> = Promise.resolve();
  /** The survey that has yet to begin, if anyone waits for one. */
  #next?: Promise<Survey | undefined>;

  constructor(
    private readonly query: Queries,
    private readonly payer: Address,
  ) {}

  async check(destination: string, { signal, ownerIsWallet }: WithdrawalOptions = {}): Promise<void> {
    const payees = checkDestination(destination);
    if (payees.length === 0) return;
    const own = await (signal ? unlessAborted(this.#nextSurvey(), signal) : this.#nextSurvey());
    if (!own) return;
    for (const payee of payees) {
      if (payee === own.owner && ownerIsWallet) continue;
      if (own.keys.has(payee)) throw paysTradingKey();
      if (payee === own.owner) throw malformed("that is your own Halyard address, from which no wallet could spend");
      if (own.subaccounts.has(payee)) throw malformed("that is one of your subaccounts, which only a transfer can reach");
    }
  }

  /** One survey runs at a time. Each serves all who were waiting when it began, so none misses a key granted before it asked. */
  #nextSurvey(): Promise<Survey | undefined> {
    if (this.#next) return this.#next;
    this.#next = this.#idle.then(() => {
      this.#next = undefined;
      return this.#survey();
    });
    this.#idle = this.#next.catch(() => {}); // Those who waited for it have the error.
    return this.#next;
  }

  /** Gives nothing if there is no such account. */
  async #survey(): Promise<Survey | undefined> {
    const own = await this.#holdingsOf(this.payer);
    if (!own) return undefined;
    const { owner } = own;
    const subaccounts = await subaccountsOf(owner);
    // Money must be able to leave without history.
    const page = await this.query.listTransfers({ account: owner, range: { limit: RECENT_TRANSFERS } }).catch(() => undefined);
    const inUse = page?.transfers.flatMap(({ from, to }) => [from, to]).filter((address) => subaccounts.has(address)) ?? [];
    const isWhole = page && !page.coverage?.gaps.length && !page.coverage?.next.length;
    // This search of the ledger costs the node more, and one of 0.2.0 gives none.
    const found = isWhole ? undefined : await this.#holdingsOf(this.payer, { withKeyedSubaccounts: true });
    const keyed = found?.keyedSubaccounts?.addresses.filter((address) => subaccounts.has(address)) ?? [];
    const unread = [...new Set([owner, ...inUse, ...keyed])].filter((account) => account !== this.payer);
    const keys = [...own.keys];
    while (unread.length > 0) {
      const accounts = await Promise.all(unread.splice(0, ACCOUNTS_AT_ONCE).map((account) => this.#holdingsOf(account)));
      keys.push(...accounts.flatMap((holdings) => holdings?.keys ?? []));
    }
    return { owner, subaccounts, keys: new Set(keys.map(({ address }) => address)) };
  }

  #holdingsOf(account: Address, more?: { withKeyedSubaccounts: boolean }) {
    return this.query.getAccount({ account, ...more }).catch((error: unknown) => {
      if (error instanceof Refusal && error.code === "unknown_account") return undefined;
      throw error;
    });
  }
}
