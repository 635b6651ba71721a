// A payment that is signed first and sent afterwards, so that a program can save it in between.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Action } from "./action.js";
import type { Envelope } from "./signer.js";
import type { Address, ID } from "./unit.js";

export type Payment = Extract<Action, { kind: "withdraw" | "transfer" | "move_margin" | "vault_deposit" | "vault_withdraw" }>;

type WithTextAmount<P> = P extends Payment ? Omit<P, "amount"> & { amount: string } : never;

/** Plain JSON. However often it is sent, it is one action with one ID, and so is paid at most once. */
export interface SignedPayment {
  account: Address;
  id: ID;
  /** Its amount is in micros. */
  payment: WithTextAmount<Payment>;
  /** In hex. */
  envelope: string;
  /** A height that was committed before it was signed. Its outcome is in a later block. */
  after: number;
}

export function packPayment({ account, nonce, bytes }: Envelope, payment: Payment, after: number): SignedPayment {
  return { account, id: nonce, payment: { ...payment, amount: String(payment.amount) }, envelope: bytesToHex(bytes), after };
}

export function unpackPayment({ account, id, payment, envelope }: SignedPayment): Envelope {
  return { account, nonce: id, actions: [{ ...payment, amount: BigInt(payment.amount) }], bytes: hexToBytes(envelope) };
}
