// Reading whom to pay. A payment cannot be taken back, so whatever is surely a slip is refused.

import { type Address, parsePayee } from "@halyard-exchange/client";

/** Reads the receiver of a transfer from an account with those trading keys. */
export function readPayee(text: string, account: Address | undefined, keys: readonly { address: Address }[]): Address {
  const payee = parsePayee(text);
  if (payee === account) throw new Error("That is this account's own address.");
  if (keys.some(({ address }) => address === payee))
    throw new Error("That is one of this account's trading keys, and not an account.");
  return payee;
}

/** Some chains' addresses are 32 bytes long, and have no checksum. */
const LONG_ADDRESS = /^0x[0-9a-f]{64}$/i;

const MAX_DESTINATION_BYTES = 128;

/** A withdrawal may name any text that the custodians understand. What looks like an address must be one. */
export function readDestination(text: string): string {
  const bytes = new TextEncoder().encode(text).length;
  if (bytes > MAX_DESTINATION_BYTES)
    throw new Error(`Pay to: It may be ${MAX_DESTINATION_BYTES} bytes long, and is ${bytes}. A plain letter is one byte.`);
  if (/^0x\w*$/i.test(text) && !LONG_ADDRESS.test(text)) parsePayee(text);
  return text;
}

/** A bridge pays only addresses on its chain. An account that is not a wallet's has an address for which no wallet has the key. */
export function readBridgePayee(text: string, keyless: Address | undefined): string {
  if (text && parsePayee(text) === keyless)
    throw new Error("That is this account's Halyard address. No wallet could spend from it.");
  return text;
}
