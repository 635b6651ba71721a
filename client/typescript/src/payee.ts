// This is the twin of Go's package protocol/payee. Its testdata/payees.json holds both to the same verdicts.

import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Action } from "./action.js";
import { malformed } from "./errors.js";
import type { Address } from "./unit.js";
import type { WalletAction } from "./wallet.js";

/** What is transferred or deposited to this address goes to the insurance fund. It is "halyard/insurance" in ASCII. */
export const INSURANCE_ADDRESS: Address = "0x68616c796172642f696e737572616e6365000000";
/** The same for the treasury. It is "halyard/treasury". */
export const TREASURY_ADDRESS: Address = "0x68616c796172642f747265617375727900000000";
const FUNDS = [INSURANCE_ADDRESS, TREASURY_ADDRESS];

/** The exchange's own addresses begin with "halyard/". Chains keep the others for burning tokens and for built-in contracts. */
const KEYLESS = /^0x(68616c796172642f|(dead)?0{28}|f{28})/;
const WHOLE_ADDRESS = /^(0x)?[0-9a-fA-F]{40}$/;
/** Some chains' addresses are 32 bytes long, and have no checksum. */
const LONG_ADDRESS = /^(0x)?[0-9a-fA-F]{64}$/;
const HAS_WORD = /[0-9a-zA-Z]{2}/;

// These find the remains of an address: its 0x, the short form that screens show, or most of its digits.
const PREFIX_OR_SHORT_FORM = /(^|[^0-9a-zA-Z])0[xX]|[0-9a-fA-F]{4}(…|\.\.\.)[0-9a-fA-F]{4}/;
const RUN_OF_DIGITS = /[0-9a-fA-FoOlI]{36,}/g;
const HAS_FOUR_LETTERS = /([a-fA-F][^a-fA-F]*){4}/; // which a bank's long numbers do not
const UNSEEN = /[^!-~]/g;

/**
 * Is `parseAddress` for an address that a person has typed in order to pay it. It also refuses an address to which nobody
 * has the key, and mixed case that is not the address's checksum by EIP-55.
 */
export function parsePayee(text: string): Address {
  if (!WHOLE_ADDRESS.test(text)) throw malformed(`"${text}" is not an address: 0x and 40 hex digits`);
  const typed = text.slice(-40);
  const digits = typed.toLowerCase();
  const hash = bytesToHex(keccak_256(utf8ToBytes(digits)));
  const checksummed = [...digits].map((digit, i) => (hash[i]! >= "8" ? digit.toUpperCase() : digit)).join("");
  if (![digits, digits.toUpperCase(), checksummed].includes(typed))
    throw malformed("the address has a mistake in it: its capital letters do not fit its checksum");
  const address = `0x${digits}`;
  if (KEYLESS.test(address) && !FUNDS.includes(address))
    throw malformed(`nobody has the key to ${BigInt(address) === 0n ? "the zero address" : "that address"}`);
  return address;
}

/**
 * Gives the addresses that a withdrawal's destination names. A destination is one address, or else words for the custodians,
 * among which whole addresses may stand between plain spaces. It refuses an address that `parsePayee` does or that exists
 * only inside the exchange, and any text that looks like a damaged address.
 */
export function checkDestination(text: string): Address[] {
  const words = text.split(" ");
  const named = words.filter((word) => WHOLE_ADDRESS.test(word)).map(parsePayee);
  if (named.some((address) => FUNDS.includes(address)))
    throw malformed("that is one of the exchange's funds, which only a transfer or a deposit can reach");
  const others = words.filter((word) => !WHOLE_ADDRESS.test(word) && !LONG_ADDRESS.test(word));
  const rest = others.join(" ");
  const isStrayBesideAddress = words.length > 1 && others.length < words.length && !HAS_WORD.test(rest);
  if (isStrayBesideAddress || looksLikeAddress(rest))
    throw malformed(
      `"${text}" is not an address, and looks like a damaged one: give 0x and 40 hex digits, with nothing before, after or among them`,
    );
  return named;
}

function looksLikeAddress(text: string): boolean {
  const runs = text.replace(UNSEEN, "").match(RUN_OF_DIGITS) ?? [];
  return runs.some((run) => HAS_FOUR_LETTERS.test(run)) || PREFIX_OR_SHORT_FORM.test(text);
}

/** Refuses a payment that would surely be lost. */
export function checkPayeeOf(action: Action | WalletAction): void {
  if (action.kind === "withdraw") checkDestination(action.destination);
  if (action.kind === "transfer") parsePayee(action.to);
}
