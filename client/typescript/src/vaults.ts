// The actions on vaults, builders and referrers, which need protocol 4. docs/trading/vaults.md and fees.md have their rules.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Action } from "./action.js";
import { HalyardError } from "./errors.js";
import { type Address, addressBytes, addressOf, formatMicros, type ID, type Micros, type Time } from "./unit.js";
import type { Writer } from "./wire.js";

/** What a leader promises, for good. The rates are in millionths. */
export interface VaultTerms {
  lock: Time;
  commission: number;
  costLimit: number;
  lossLimit: number;
}

const USUAL_TERMS: VaultTerms = { lock: 86_400_000_000, commission: 100_000, costLimit: 50_000, lossLimit: 250_000 };
const TERM_RANGES: Record<keyof VaultTerms, [number, number]> = {
  lock: [0, 30 * 86_400_000_000],
  commission: [0, 500_000],
  costLimit: [1000, 1_000_000],
  lossLimit: [10_000, 1_000_000],
};
export const USUAL_CLOSING_COST = 30_000;
const MAX_NAME_BYTES = 150;
const MAX_DESCRIPTION_BYTES = 750;
const MAX_CODE_BYTES = 128;
const NO_KEY = `0x${"00".repeat(20)}`;

export type VaultAction =
  /** The vault's address is `vaultAddress(leader, ticket.id)`. To trade it, make a client with that `account`. */
  | { kind: "open_vault"; name: string; description?: string; amount: Micros; terms?: Partial<VaultTerms> }
  /** If the vault has a position, `done` means that the request waits for its price, for 15 s or more. */
  | { kind: "vault_deposit"; vault: Address; amount: Micros }
  /** Takes at most `amount`. Closing positions for it may cost at most `closingCost` millionths of it, by default 3%. */
  | { kind: "vault_withdraw"; vault: Address; amount: Micros; closingCost?: number }
  | { kind: "configure_vault"; vault: Address; takesDeposits?: boolean; alwaysCloses?: boolean }
  /** Pays all holders in proportion. An amount of 0 pays out everything, and ends the vault. */
  | { kind: "vault_distribute"; vault: Address; amount: Micros }
  /** Has every order of `key` pay `rate` millionths of its fills. With no key, it is the most that an EIP-712 order may name. 0 revokes. */
  | { kind: "approve_builder"; builder: Address; rate: number; key?: Address }
  | { kind: "register_referrer"; code: string }
  | { kind: "set_referrer"; code: string }
  | { kind: "claim_rewards" };

/** The address of the vault that a leader opens by the action with that ID. */
export function vaultAddress(leader: Address, opening: ID): Address {
  const id = new Uint8Array(8);
  new DataView(id.buffer).setBigUint64(0, BigInt(opening));
  return addressOf(sha256(concatBytes(utf8ToBytes("halyard/vault"), addressBytes(leader), id)));
}

/** What could steer a terminal, turn the text round, or is no character. */
const STEERING = /[\0-\t\v-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\ufffd\p{Cs}]/u;

function requireRange(what: string, value: number, least: number, most: number): void {
  if (value < least || value > most)
    throw new HalyardError("bad_request", `${what} is ${value}, and must be from ${least} to ${most}`);
}

function requireAmount(amount: Micros, least: Micros): void {
  if (amount < least) throw new HalyardError("bad_amount", `the amount must be at least $${formatMicros(least)}`);
}

/** Refuses what no block could take. A validator would too, but that proves nothing, and so leaves the outcome unknown. */
export function checkVaultAction(a: Action | { kind: "approve_key" | "remove_key" }): void {
  switch (a.kind) {
    case "open_vault": {
      const { name, description = "", terms } = a;
      if (name.includes("\n") || STEERING.test(name) || STEERING.test(description))
        throw new HalyardError(
          "bad_request",
          "a vault's name is one line, and it and the description have no control characters",
        );
      requireRange("the name's length", [...name].length, 3, 50);
      requireRange("the description's length", [...description].length, 0, 250);
      for (const [term, [least, most]] of Object.entries(TERM_RANGES))
        requireRange(term, terms?.[term as keyof VaultTerms] ?? least, least, most);
      return requireAmount(a.amount, 100_000_000n);
    }
    case "vault_deposit":
      return requireAmount(a.amount, 5_000_000n);
    case "vault_withdraw":
      requireRange("closingCost", a.closingCost ?? USUAL_CLOSING_COST, 0, 500_000);
      return requireAmount(a.amount, 1n);
    case "vault_distribute":
      return requireAmount(a.amount, 0n);
    case "approve_builder":
      return requireRange("a builder's rate", a.rate, 0, 1000);
    case "register_referrer":
    case "set_referrer":
      if (!/^[0-9A-Za-z]{1,20}$/.test(a.code))
        throw new HalyardError("bad_request", "a referral code has 1 to 20 letters and digits of ASCII");
  }
}

const choice = (flag?: boolean) => (flag === undefined ? 0 : flag ? 2 : 1);

/** It gives undefined for any other kind of action. */
export function writeVaultAction(w: Writer, a: VaultAction): Writer | undefined {
  switch (a.kind) {
    case "open_vault": {
      const term = (name: keyof VaultTerms) => a.terms?.[name] ?? USUAL_TERMS[name];
      w.uint(26).text(a.name, MAX_NAME_BYTES);
      w.text(a.description ?? "", MAX_DESCRIPTION_BYTES).int(a.amount);
      return w.int(term("lock")).int(term("commission")).int(term("costLimit")).int(term("lossLimit"));
    }
    case "vault_deposit":
      return w.uint(27).address(a.vault).int(a.amount);
    case "vault_withdraw":
      w.uint(28).address(a.vault).int(a.amount);
      return w.int(a.closingCost ?? USUAL_CLOSING_COST);
    case "configure_vault":
      return w.uint(29).address(a.vault).uint(choice(a.takesDeposits)).uint(choice(a.alwaysCloses));
    case "vault_distribute":
      return w.uint(30).address(a.vault).int(a.amount);
    case "approve_builder":
      w.uint(31).address(a.builder).int(a.rate);
      return w.address(a.key ?? NO_KEY);
    case "register_referrer":
      return w.uint(32).text(a.code, MAX_CODE_BYTES);
    case "set_referrer":
      return w.uint(33).text(a.code, MAX_CODE_BYTES);
    case "claim_rewards":
      return w.uint(34);
  }
}
