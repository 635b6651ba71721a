// What validators agree on, and its decoding. Nothing here checks a proof: that is the verifier's work.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { MAX_DESTINATION_BYTES } from "./action.js";
import { malformed, REASONS } from "./errors.js";
import { HASH_BYTES } from "./merkle.js";
import { type Address, type ID, type Lots, type Micros, type Side, SIDES, type Ticks, type Time } from "./unit.js";
import type { Reader } from "./wire.js";

const MAX_UINT32 = 0xffff_ffff;
const FILL_KINDS = ["trade", "liquidation", "deleverage"] as const;
const STATUSES = ["resting", "armed", "filled", "cancelled", "expired", "dropped", "done", "refused", "waiting"] as const;

/** An order may be `armed` and then `resting`, and ends at most once. Any other action is `done` or `refused`. */
export type Status = (typeof STATUSES)[number];

/** A block that over two thirds of the validators have committed. */
export interface Block {
  height: number;
  /** The cut's; for an empty block, which has none, CometBFT's. */
  time: Time;
  /** Absent if the block is empty: it raised the height and did nothing else. */
  header?: Header;
}

/** Commits to all that a block does. Hashes are in hex. */
export interface Header {
  height: number;
  time: Time;
  /** The book was lost: every order from before this block is gone. */
  reset: boolean;
  /** Nothing took liquidity in this block, because makers' cancels were held up. */
  cancelOnly: boolean;
  /** The ledger's root before the block, the body's hash, and the root after. */
  parent: string;
  body: string;
  ledger: string;
  fills: List;
  withdrawals: List;
  statements: List;
  bookOrders: bigint;
  bookDigest: bigint;
}

export interface List {
  root: string;
  count: number;
}

/** The place of an item: its block, and its index among that block's. It is the same at every validator. */
export interface Cursor {
  height: number;
  sequence: number;
}

export interface Fill extends Cursor {
  kind: (typeof FILL_KINDS)[number];
  /** The market's index. */
  market: number;
  takerSide: Side;
  price: Ticks;
  size: Lots;
  maker: Party;
  taker: Party;
}

export interface Party {
  account: Address;
  /** 0 if it traded without an order. */
  order: ID;
  /** All that it was charged, a haircut included: see `splitFee`. Negative if it was paid. */
  fee: Micros;
}

/** A committed fact about one order or other action. */
export interface Outcome extends Cursor {
  account: Address;
  id: ID;
  status: Status;
  /** A refusal code, or empty. */
  reason: string;
  /** Of the order, in its whole life so far. */
  filled: Lots;
  /** In hex, or empty. */
  clientId: string;
  /** In an action's first outcome: the fingerprint of the envelope that it came in, in hex. Otherwise empty. */
  envelope: string;
}

/** All of one account's outcomes in one block. */
export interface Statement {
  account: Address;
  outcomes: Outcome[];
}

/** Money that has left the ledger. */
export interface Withdrawal extends Cursor {
  /** Counts all withdrawals from 1, so that none is paid twice. */
  number: number;
  account: Address;
  id: ID;
  amount: Micros;
  destination: string;
}

export const before = (a: Cursor, b: Cursor) => a.height < b.height || (a.height === b.height && a.sequence < b.sequence);

const RESET_KIND = 1;
const CANCEL_ONLY_KIND = 2;

export function readHeader(r: Reader): Header {
  const list = () => ({ root: r.hex(HASH_BYTES), count: r.uint(MAX_UINT32) });
  const height = r.uint();
  const time = Number(r.int64());
  const kind = r.uint(CANCEL_ONLY_KIND);
  return {
    height,
    time,
    reset: kind === RESET_KIND,
    cancelOnly: kind === CANCEL_ONLY_KIND,
    parent: r.hex(HASH_BYTES),
    body: r.hex(HASH_BYTES),
    ledger: r.hex(HASH_BYTES),
    fills: list(),
    withdrawals: list(),
    statements: list(),
    bookOrders: r.uint64(),
    bookDigest: r.uint64(),
  };
}

export function readFill(r: Reader, at: Cursor): Fill {
  const party = () => ({ account: r.address(), order: r.uint(), fee: r.int64() });
  return {
    ...at,
    kind: r.choice(FILL_KINDS),
    market: r.uint(0xffff),
    takerSide: r.choice(SIDES),
    price: r.int64(),
    size: r.int64(),
    maker: party(),
    taker: party(),
  };
}

export function readStatement(r: Reader, { height }: Cursor): Statement {
  const account = r.address();
  let sequence = r.uint(MAX_UINT32);
  const outcomes = r.list(() => ({
    height,
    sequence: sequence++,
    account,
    id: r.uint(),
    status: r.choice(STATUSES),
    reason: reasonNamed(r.uint(0xff)),
    filled: r.int64(),
    ...readOptionalFields(r),
  }));
  return { account, outcomes };
}

const HAS_CLIENT_ID = 1;
const HAS_ENVELOPE = 2;
const FINGERPRINT_BYTES = 8;

function readOptionalFields(r: Reader): Pick<Outcome, "clientId" | "envelope"> {
  const flags = r.uint(HAS_CLIENT_ID | HAS_ENVELOPE);
  return {
    clientId: flags & HAS_CLIENT_ID ? readClientId(r) : "",
    envelope: flags & HAS_ENVELOPE ? r.hex(FINGERPRINT_BYTES) : "",
  };
}

/** What the first outcome of each of an envelope's actions has as its `envelope`. */
export const fingerprintOf = (envelope: Uint8Array): string => bytesToHex(sha256(envelope).subarray(0, FINGERPRINT_BYTES));

const reasonNamed = (code: number) => REASONS[code] ?? `code_${code}`;

function readClientId(r: Reader): string {
  const id = r.hex(16);
  if (/^0+$/.test(id)) throw malformed("client id is zero");
  return id;
}

export function readWithdrawal(r: Reader, at: Cursor): Withdrawal {
  return {
    ...at,
    number: r.uint(),
    account: r.address(),
    id: r.uint(),
    amount: r.int64(),
    destination: new TextDecoder("utf-8", { ignoreBOM: true }).decode(r.bytes(MAX_DESTINATION_BYTES)),
  };
}

/**
 * Divides what a party was charged into a true fee and a haircut, which is its part in a bankruptcy.
 * Only a deleveraging has haircuts. One is negative if the party's own loss was covered.
 */
export function splitFee(fill: Fill, role: "maker" | "taker"): { fee: Micros; haircut: Micros } {
  const charged = fill[role].fee;
  const isFee = fill.kind !== "deleverage" || (role === "taker" && charged > 0n);
  return isFee ? { fee: charged, haircut: 0n } : { fee: 0n, haircut: charged };
}

/** One market's index after a block. */
export interface IndexPrice {
  price: Ticks;
  /** No quorum has reported it lately. */
  stale: boolean;
}

/** Reads every market's index, and passes over the hash of all else in the ledger. */
export function readIndex(r: Reader): IndexPrice[] {
  const prices = r.list(() => ({ price: r.int64(), stale: r.bool() }));
  r.raw(HASH_BYTES);
  return prices;
}
