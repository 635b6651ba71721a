// Tokens that are paid on another chain to an address that was made for Halyard are lost.

import type { Abortable } from "./client.js";
import { malformed, Refusal } from "./errors.js";
import type { Queries } from "./query.js";
import { type Address, subaccount } from "./unit.js";

const SUBACCOUNTS = 0x10000;
/** How many of an owner's transfers are read to learn which subaccounts it uses. The ledger keeps no list of them. */
const RECENT_TRANSFERS = 1000;
/** How many of them are asked for together. */
const ACCOUNTS_AT_ONCE = 32;

let family: { owner: Address; subaccounts: Set<Address> } | undefined;

/** Deriving them all takes a moment, so the last owner's are kept. */
function subaccountsOf(owner: Address): Set<Address> {
  if (family?.owner !== owner)
    family = { owner, subaccounts: new Set(Array.from({ length: SUBACCOUNTS }, (_, n) => subaccount(owner, n))) };
  return family.subaccounts;
}

export interface WithdrawalOptions extends Abortable {
  /** The account's owner is an Ethereum wallet, which can spend what is paid to its own address. */
  ownerIsWallet?: boolean;
}

export async function checkOwnPayee(query: Queries, payer: Address, destination: string, options: WithdrawalOptions) {
  const digits = /^(?:0x)?([0-9a-f]{40})$/i.exec(destination)?.[1];
  if (!digits) return;
  const payee = `0x${digits.toLowerCase()}`;
  const checkKeysOf = async (account: Address) => {
    const holdings = await query.getAccount({ account }, options).catch((error: unknown) => {
      if (error instanceof Refusal && error.code === "unknown_account") return undefined;
      throw error;
    });
    if (holdings?.keys.some(({ address }) => address === payee))
      throw malformed("that is one of your trading keys: give the address of a wallet");
    return holdings;
  };
  const owner = (await checkKeysOf(payer))?.owner;
  if (!owner || (payee === owner && options.ownerIsWallet)) return;
  if (payee === owner) throw malformed("that is your own Halyard address, from which no wallet could spend");
  const subaccounts = subaccountsOf(owner);
  if (subaccounts.has(payee)) throw malformed("that is one of your subaccounts, which only a transfer can reach");

  // Money must be able to leave without history.
  const page = await query.listTransfers({ account: owner, range: { limit: RECENT_TRANSFERS } }, options).catch(() => undefined);
  const inUse = page?.transfers.flatMap(({ from, to }) => [from, to]).filter((address) => subaccounts.has(address)) ?? [];
  const unchecked = [...new Set([owner, ...inUse])].filter((account) => account !== payer);
  while (unchecked.length > 0) await Promise.all(unchecked.splice(0, ACCOUNTS_AT_ONCE).map(checkKeysOf));
}
