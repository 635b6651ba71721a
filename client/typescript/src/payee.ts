import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Action } from "./action.js";
import { malformed } from "./errors.js";
import { type Address, parseAddress } from "./unit.js";
import type { WalletAction } from "./wallet.js";

// client/testdata/payments.json holds this file and the Go client to the same rules.

const ADDRESS_LIKE = /^(0x\w*|[0-9a-f]{40})$/i;
/** Some chains' addresses are 32 bytes long, and have no checksum. */
const LONG_ADDRESS = /^0x[0-9a-fA-F]{64}$/;
/** What a paste can bring along at either end, and nobody sees. */
const UNSEEN = /^[\p{Z}\p{Cc}\p{Cf}]+|[\p{Z}\p{Cc}\p{Cf}]+$/gu;
/** Chains keep such addresses for burning tokens and for built-in contracts. No search could find a key with so many zeros. */
const KEYLESS = /^0x(dead)?0{28}/;
/** It begins the addresses of the insurance fund and the treasury. */
const FUND_PREFIX = `0x${bytesToHex(utf8ToBytes("halyard/"))}`;

/**
 * Is `parseAddress` for an address that a person has typed in order to pay it. It also refuses the zero address, and
 * mixed case that is not the address's checksum by EIP-55.
 */
export function parsePayee(text: string): Address {
  const typed = /^(?:0x)?([0-9a-fA-F]{40})$/.exec(text)?.[1];
  if (!typed) throw malformed(`"${text}" is not an address: 0x and 40 hex digits`);
  const address = parseAddress(`0x${typed}`);
  if (BigInt(address) === 0n) throw malformed("nobody owns the zero address, so the money would be lost");
  const digits = address.slice(2);
  const hash = bytesToHex(keccak_256(utf8ToBytes(digits)));
  const checksummed = [...digits].map((digit, i) => (hash[i]! >= "8" ? digit.toUpperCase() : digit)).join("");
  if (![digits, digits.toUpperCase(), checksummed].includes(typed))
    throw malformed("the address has a mistake in it: its capital letters do not fit its checksum");
  return address;
}

/**
 * Refuses a withdrawal's destination that looks like an address, unless `parsePayee` takes it and it can exist outside the
 * exchange. Any other text passes.
 */
export function checkDestination(text: string): void {
  if (!ADDRESS_LIKE.test(text.replace(UNSEEN, "")) || LONG_ADDRESS.test(text)) return;
  const payee = parsePayee(text);
  if (payee.startsWith(FUND_PREFIX))
    throw malformed("that is one of the exchange's funds, which only a transfer or a deposit can reach");
  if (KEYLESS.test(payee)) throw malformed("nobody has the key to that address, so the money would be lost");
}

/** Refuses a payment that would surely be lost. */
export function checkPayeeOf(action: Action | WalletAction): void {
  if (action.kind === "withdraw") checkDestination(action.destination);
  if (action.kind === "transfer") parsePayee(action.to);
}

/** What is transferred or deposited to this address goes to the insurance fund. It is "halyard/insurance" in ASCII. */
export const INSURANCE_ADDRESS: Address = "0x68616c796172642f696e737572616e6365000000";
