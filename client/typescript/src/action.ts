// What a trader can sign. protocol/spec/encoding.md gives each action's effect and encoding.

import { hexToBytes } from "@noble/hashes/utils.js";
import { HalyardError, malformed } from "./errors.js";
import {
  type Address,
  type ID,
  type Lots,
  MAX_INT64,
  type Micros,
  MILLION,
  type Side,
  SIDES,
  type Ticks,
  type Time,
} from "./unit.js";
import { type VaultAction, writeVaultAction } from "./vaults.js";
import { numberOf, Writer } from "./wire.js";

const TIMES_IN_FORCE = ["limit", "post_only", "ioc", "fok"] as const;
const TRIGGERS = [undefined, "stop", "take_profit"] as const;
const LINKS = [undefined, "entry", "entry_exit", "position_exit"] as const;
const SELF_TRADE_RULES = ["cancel_maker", "cancel_taker", "cancel_both"] as const;
const LINKED = 3; // in place of the trigger: a second byte has the trigger and the link
const CLOCK = 3; // the trigger of a TWAP, in that second byte
const MAX_UINT16 = 0xffff;
const MAX_ATTESTATIONS = 64;
const FIRST_DEADLINE = 2 ** 50; // no chain will reach it as a height, and as a time it is in 2005
export const MAX_DESTINATION_BYTES = 128;

export type TimeInForce = (typeof TIMES_IN_FORCE)[number];

export interface Order {
  kind: "place";
  /** The market's index. */
  market: number;
  side: Side;
  /** The worst at which it may trade. */
  price: Ticks;
  size: Lots;
  /** "limit" by default. */
  timeInForce?: TimeInForce;
  reduceOnly?: boolean;
  /** The last height at which it may fill or, from 2^50 up, the last Time. Client.send chooses one if it is left out. */
  expiry?: number;
  /** Keeps the order out of the book until the index reaches a price. */
  trigger?: { kind: "stop" | "take_profit"; price: Ticks };
  /** Makes it a TWAP. `twapOrder` sets it. */
  schedule?: Schedule;
  /** Its part in a bracket. `bracket` and `positionExits` set it. */
  link?: (typeof LINKS)[number];
  /** Cancel that order, and place this one only if that is what ended it. */
  replaces?: ID;
  /** 32 hex digits, not all zero. It comes back in the order's outcomes. */
  clientId?: string;
}

/** When a TWAP trades, and how far from the index. The first slice is due at the time in the order's ID. */
export interface Schedule {
  slices: number;
  intervalSeconds: number;
  /** The share of the index by which a fill may be worse than it, in millionths. */
  slippage: bigint;
  /** The slices differ in size. */
  uneven?: boolean;
}

/** One custodian's word that a deposit has arrived. */
export interface Attestation {
  /** Its index in genesis. */
  custodian: number;
  signature: Uint8Array;
}

/** Changes how the book treats the order that follows it in the same `send`, which must have no trigger. */
export interface Options {
  kind: "options";
  /** A replacement is no larger than what is left of its old order. */
  onlyWhatIsLeft?: boolean;
  /** A replacement is an edit: its old order stays unless it trades or rests. It needs protocol 4. */
  orKeepOld?: boolean;
  /** What happens if the order meets one of its own account's. "cancel_maker" by default. */
  selfTrade?: (typeof SELF_TRADE_RULES)[number];
  /** The orders of an owner and all its subaccounts count as its own. */
  acrossOwner?: boolean;
}

/** Replaces an order with one that is no larger than what is left of it. Pass both actions to one `send`. */
export const move = (order: ID, to: Order): [Options, Order] => [
  { kind: "options", onlyWhatIsLeft: true },
  { ...to, replaces: order },
];

/**
 * Replaces a resting order, which stays as it was unless the new one trades or rests. Pass both actions to one `send`.
 * An edit is no cancel: until it has an outcome, a cancel of its ID only withdraws it, so cancel both orders to be rid of both.
 */
export const edit = (order: ID, to: Order, more: Omit<Options, "kind"> = {}): [Options, Order] => [
  { ...more, kind: "options", orKeepOld: true },
  { ...to, replaces: order },
];

/** Whether action `i` of an envelope is an edit. */
export function isEdit(actions: readonly Action[], i: number): boolean {
  const before = actions[i - 1];
  return before?.kind === "options" && Boolean(before.orKeepOld);
}

export type Action =
  | Order
  | { kind: "cancel"; order: ID }
  | { kind: "cancel_by_client_id"; clientId: string }
  | { kind: "cancel_market"; market: number }
  | { kind: "cancel_all" }
  /** The dead-man switch. A deadline of 0 disarms it. */
  | { kind: "cancel_after"; deadline: Time }
  /** Lets an order fill at most `size` in all, counting what it has filled. It keeps its place in the queue. */
  | { kind: "shrink"; order: ID; size: Lots }
  /** Cancels the earlier quotes in a market. `massQuote` puts new ones after it. */
  | { kind: "quote"; market: number }
  /** A second dead-man switch, which cancels quotes alone. */
  | { kind: "cancel_quotes_after"; deadline: Time }
  /** Pulls all quotes once they have filled `limit` within one `window`, and takes none for `pause`. Zeros switch it off. */
  | { kind: "protect"; limit: Micros; window: Time; pause: Time }
  | Options
  | { kind: "deposit"; number: number; to: Address; amount: Micros; attestations: Attestation[] }
  | { kind: "withdraw"; amount: Micros; destination: string }
  | { kind: "transfer"; to: Address; amount: Micros }
  | { kind: "open_subaccount"; number: number; amount: Micros }
  | { kind: "grant_key"; key: Address; until: Time }
  | { kind: "revoke_key"; key: Address }
  | { kind: "set_leverage"; market: number; leverage: number; isolated: boolean }
  | { kind: "move_margin"; market: number; amount: Micros }
  | VaultAction;

/**
 * An order that trades at once, at prices no worse than reference by more than slippage (a share of it, in
 * millionths), and drops what is left. Add a trigger at the reference price, and it is a stop-market order.
 */
export function marketOrder(terms: { market: number; side: Side; size: Lots; reference: Ticks; slippage: bigint }): Order {
  const { market, side, size, reference, slippage } = terms;
  const room = (reference * (slippage < 0n ? 0n : slippage > MILLION ? MILLION : slippage)) / MILLION;
  const price = side === "buy" ? reference + room : reference - room || 1n;
  return { kind: "place", market, side, size, price, timeInForce: "ioc" };
}

/** Ends a stranger's approval of the signer's own address as an API wallet, so that it can be paid. It needs no account. */
export const freeKey = (own: Address): Action => ({ kind: "grant_key", key: own, until: 0 });

/** Refuses to pay less than nothing. */
export function payment(amount: Micros): Micros {
  if (amount < 0n) throw new HalyardError("bad_amount", "the amount must be above 0");
  return amount;
}

/** Whether an order may outlive the block that takes it. */
export const mayWait = (order: Order) =>
  order.trigger !== undefined || order.schedule !== undefined || (order.timeInForce !== "ioc" && order.timeInForce !== "fok");

/** Whether an order's expiry has passed, for a block of that height and time. */
export const hasExpired = ({ expiry = Infinity }: Order, height: number, time: Time) =>
  expiry < (expiry >= FIRST_DEADLINE ? time : height);

/** Whether an action is one of the cancels, which are never too old to act. */
export const isCancel = ({ kind }: Action) =>
  kind.startsWith("cancel") || kind === "shrink" || kind === "quote" || kind === "protect";

export const encodeAction = (action: Action): Uint8Array => write(new Writer(), action).finish();

function write(w: Writer, a: Action): Writer {
  switch (a.kind) {
    case "place":
      return writeOrder(w.uint(1), a);
    case "cancel":
      return w.uint(2).uint(a.order);
    case "cancel_by_client_id":
      return w.uint(3).raw(clientIdBytes(a.clientId));
    case "cancel_market":
      return w.uint(4).uint(a.market, MAX_UINT16);
    case "cancel_all":
      return w.uint(5);
    case "cancel_after":
      return w.uint(6).int(a.deadline);
    case "shrink":
      if (a.size <= 0n) throw malformed("a shrink needs a size above zero");
      return w.uint(8).uint(a.order).uint(a.size, MAX_INT64);
    case "quote":
      return w.uint(9).uint(a.market, MAX_UINT16);
    case "cancel_quotes_after":
      return w.uint(10).int(a.deadline);
    case "protect":
      return w.uint(11).int(a.limit).int(a.window).int(a.pause);
    case "options": {
      const selfTrade = numberOf(a.selfTrade ?? "cancel_maker", SELF_TRADE_RULES);
      return w.uint(15).uint((a.onlyWhatIsLeft ? 1 : 0) | (selfTrade << 1) | (a.acrossOwner ? 8 : 0) | (a.orKeepOld ? 16 : 0));
    }
    case "deposit":
      w.uint(16).uint(a.number).address(a.to).int(payment(a.amount)).uint(a.attestations.length, MAX_ATTESTATIONS);
      for (const { custodian, signature } of a.attestations) w.uint(custodian, 0xff).raw(signature, 64);
      return w;
    case "withdraw":
      return w.uint(17).int(payment(a.amount)).text(a.destination, MAX_DESTINATION_BYTES);
    case "transfer":
      return w.uint(18).address(a.to).int(payment(a.amount));
    case "open_subaccount":
      return w.uint(19).uint(a.number, MAX_UINT16).int(payment(a.amount));
    case "grant_key":
      return w.uint(20).address(a.key).int(a.until);
    case "revoke_key":
      return w.uint(21).address(a.key);
    case "set_leverage":
      return w
        .uint(22)
        .uint(a.market, MAX_UINT16)
        .uint(a.leverage, MAX_UINT16)
        .uint(a.isolated ? 1 : 0);
    case "move_margin":
      return w.uint(23).uint(a.market, MAX_UINT16).int(a.amount);
    default:
      if (!writeVaultAction(w, a)) throw malformed(`no action is of the kind "${a.kind}"`);
      return w;
  }
}

function writeOrder(w: Writer, o: Order): Writer {
  if (o.expiry === undefined) throw malformed("the order has no expiry");
  if (o.replaces === 0) throw malformed("the order replaces order 0");
  if (o.schedule && (o.trigger || o.link || o.replaces || o.timeInForce !== "ioc"))
    throw malformed("a TWAP is IOC, has no trigger or link, and replaces no order");
  const trigger = o.schedule ? CLOCK : numberOf(o.trigger && (o.trigger.kind ?? ""), TRIGGERS);
  const link = numberOf(o.link, LINKS);
  const hasSecondByte = link !== 0 || trigger === CLOCK;
  const flags =
    numberOf(o.side, SIDES) |
    (numberOf(o.timeInForce ?? "limit", TIMES_IN_FORCE) << 1) |
    (o.reduceOnly ? 1 << 3 : 0) |
    ((hasSecondByte ? LINKED : trigger) << 4) |
    (o.replaces !== undefined ? 1 << 6 : 0) |
    (o.clientId !== undefined ? 1 << 7 : 0);
  w.raw(hasSecondByte ? Uint8Array.of(flags, trigger | (link << 2)) : Uint8Array.of(flags));
  w.uint(o.market, MAX_UINT16).uint(o.price, MAX_INT64).uint(o.size, MAX_INT64).uint(o.expiry);
  if (o.trigger) w.uint(o.trigger.price, MAX_INT64);
  if (o.schedule) writeSchedule(w, o.schedule);
  if (o.replaces !== undefined) w.uint(o.replaces);
  if (o.clientId !== undefined) w.raw(clientIdBytes(o.clientId));
  return w;
}

function writeSchedule(w: Writer, { slices, intervalSeconds, slippage, uneven }: Schedule): void {
  if (slices < 2 || intervalSeconds < 1) throw malformed("a TWAP needs at least two slices, at least a second apart");
  w.uint(slices, MAX_UINT16).uint(intervalSeconds, MAX_UINT16).uint(slippage, MILLION);
  w.uint(uneven ? 1 : 0);
}

function clientIdBytes(id: string): Uint8Array {
  if (!/^[0-9a-f]{32}$/i.test(id) || /^0+$/.test(id)) throw malformed("a client id is 32 hex digits, not all zero");
  return hexToBytes(id);
}
