// Reading whom to pay. A payment cannot be taken back, so whatever is surely a slip is refused.

import { type Address, type api, checkDestination, parsePayee, subaccount } from "@halyard-exchange/client";

/** Reads the receiver of a transfer from an account with those trading keys. */
export function readPayee(text: string, account: Address | undefined, keys: readonly { address: Address }[]): Address {
  const payee = parsePayee(text);
  if (payee === account) throw new Error("That is this account's own address.");
  if (keys.some(({ address }) => address === payee))
    throw new Error("That is one of this account's trading keys, and not an account.");
  return payee;
}

const MAX_DESTINATION_BYTES = 128;

/** A withdrawal may name any text that the custodians understand. What looks like an address must be one. */
export function readDestination(text: string): string {
  const bytes = new TextEncoder().encode(text).length;
  if (bytes > MAX_DESTINATION_BYTES)
    throw new Error(`Pay to: It may be ${MAX_DESTINATION_BYTES} bytes long, and is ${bytes}. A plain letter is one byte.`);
  checkDestination(text);
  return text;
}

const SUBACCOUNTS = 0x10000;
let family: { owner: Address; subaccounts: Set<Address> } | undefined;

/** Deriving them all takes a moment, so the last owner's are kept. */
function subaccountsOf(owner: Address): Set<Address> {
  if (family?.owner !== owner)
    family = { owner, subaccounts: new Set(Array.from({ length: SUBACCOUNTS }, (_, n) => subaccount(owner, n))) };
  return family.subaccounts;
}

/**
 * A bridge pays only addresses on its chain, where no wallet has the key of an address that was made for Halyard.
 * `contracts` are the bridge's own and its token's, as far as they are known.
 */
export function readBridgePayee(
  text: string,
  own: api.GetAccountResponse,
  isWallets: boolean,
  contracts: (string | undefined)[],
): Address {
  const payee = parsePayee(text);
  if (!isWallets && [own.account, own.owner].includes(payee))
    throw new Error("That is this account's Halyard address. No wallet could spend from it.");
  const owner = own.owner || own.account;
  if (payee !== owner && subaccountsOf(owner).has(payee))
    throw new Error("That is one of your subaccounts. No wallet could spend from it. Use Transfer to move money there.");
  if (own.keys.some(({ address }) => address === payee))
    throw new Error("That is one of this account's trading keys. Give the address of a wallet.");
  if (contracts.includes(payee))
    throw new Error("That is the contract of the bridge or of its token. Give the address of a wallet.");
  return payee;
}
