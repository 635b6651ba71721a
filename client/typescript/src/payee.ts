import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { malformed } from "./errors.js";
import { type Address, parseAddress } from "./unit.js";

/**
 * Is `parseAddress` for an address that a person has typed in order to pay it. It also refuses the zero address, and
 * mixed case that is not the address's checksum by EIP-55.
 */
export function parsePayee(text: string): Address {
  const address = parseAddress(text);
  if (BigInt(address) === 0n) throw malformed("nobody owns the zero address, so the money would be lost");
  const [typed, digits] = [text.slice(2), address.slice(2)];
  const hash = bytesToHex(keccak_256(utf8ToBytes(digits)));
  const checksummed = [...digits].map((digit, i) => (hash[i]! >= "8" ? digit.toUpperCase() : digit)).join("");
  if (![digits, digits.toUpperCase(), checksummed].includes(typed))
    throw malformed("the address has a mistake in it: its capital letters do not fit its checksum");
  return address;
}

/** What is transferred or deposited to this address goes to the insurance fund. It is "halyard/insurance" in ASCII. */
export const INSURANCE_ADDRESS: Address = "0x68616c796172642f696e737572616e6365000000";
