import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { type Action, type Attestation, encodeAction } from "./action.js";
import { HalyardError, malformed } from "./errors.js";
import { merkleRoot } from "./merkle.js";
import { ladderAfter, writeLadder } from "./quotes.js";
import { type Address, addressOf, type ID, type Micros, parseAddress, type Time, timeOf } from "./unit.js";
import { Writer } from "./wire.js";

/** In one envelope. */
export const MAX_ACTIONS = 128;
const MAX_ENVELOPE_BYTES = 16_384;
const MAX_NONCE = Number.MAX_SAFE_INTEGER - MAX_ACTIONS;
/** How many runs of IDs a Signer remembers, so as not to use them again when it goes back to the clock. */
const REMEMBERED_RUNS = 256;
const IDS_PER_MILLISECOND = 1000;
const DEFAULT_TOLERANCE: Time = 5_000_000;

/** An ed25519 key. Its secret shows in no log or JSON: only `exportSeed` gives it. */
export class Key {
  readonly #seed: Uint8Array;
  readonly publicKey: Uint8Array;
  readonly address: Address;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.publicKey = ed25519.getPublicKey(seed);
    this.address = addressOf(sha256(this.publicKey));
  }

  static generate(): Key {
    return new Key(randomBytes(32));
  }

  /** Reads 64 hex digits. */
  static fromSeed(hex: string): Key {
    if (!/^[0-9a-f]{64}$/i.test(hex)) throw new HalyardError("bad_key", "a seed is 64 hex digits");
    return new Key(hexToBytes(hex));
  }

  exportSeed(): string {
    return bytesToHex(this.#seed);
  }

  sign(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#seed);
  }

  /**
   * Is `sign` with randomness added to the signature's nonce, so that no two calls give the same signature. The rest is
   * RFC 8032, 5.1.6. The nonce still depends on the key and the message, so poor randomness cannot give the key away.
   */
  signUnique(message: Uint8Array): Uint8Array {
    const { BASE, Fn: scalars } = ed25519.Point;
    const hashToScalar = (...parts: Uint8Array[]) => scalars.create(bytesToNumberLE(sha512(concatBytes(...parts))));
    const { prefix, scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(this.#seed);
    const nonce = hashToScalar(randomBytes(32), prefix, message);
    const commitment = BASE.multiply(nonce).toBytes();
    const challenge = hashToScalar(commitment, pointBytes, message);
    return concatBytes(commitment, scalars.toBytes(scalars.create(nonce + challenge * scalar)));
  }
}

type SigningMethod = "sign" | "signUnique";

/** Actions of one account under one signature. */
export interface Envelope {
  account: Address;
  /** The first action's ID. The others count up from it. */
  nonce: ID;
  actions: Action[];
  /** What `Submit` takes. */
  bytes: Uint8Array;
}

/** Every signed message starts by saying what it is, and for which chain. */
const message = (purpose: string, chainId: string) => new Writer().text(purpose).text(chainId);

/**
 * Signs for one account. Its IDs follow the clock and rise, even if the clock steps back a little. If it steps back by more
 * than validators tolerate, it must have been wrong, and rising IDs would all be refused as too new. They then go back with it.
 *
 * An account's IDs are shared by all its keys, and the second action to claim one is ignored. So give each busy
 * process a subaccount of its own.
 */
export class Signer {
  readonly account: Address;
  readonly #chainId: string;
  readonly #key: Key;
  #next: ID = 0;
  /** No ID from this on has been used. */
  #highest: ID = 0;
  /** The latest runs of IDs, oldest first. */
  readonly #used: { first: ID; end: ID }[] = [];

  /** The account is the key's own, unless it is given: a subaccount, or one that granted the key. */
  constructor(
    chainId: string,
    key: Key,
    account: Address = key.address,
    /** How far ahead of their clocks validators let an ID be: the genesis's `nonce_ahead_us`. */
    readonly tolerance: Time = DEFAULT_TOLERANCE,
  ) {
    this.account = parseAddress(account);
    this.#chainId = chainId;
    this.#key = key;
  }

  /**
   * Puts actions in one envelope, under fresh IDs. Without a clock reading it is `signUnique`. With one it uses no randomness:
   * two signers that are given the same reading and actions make the same envelope, which is one request and acts once.
   */
  sign(actions: Action[], now?: Time): Envelope {
    return now === undefined ? this.signUnique(actions, timeOf(Date.now())) : this.#signFresh(actions, now, "sign");
  }

  /**
   * Makes an envelope that no other call makes, even in another process. If that one takes the IDs first, the outcomes'
   * fingerprint says so.
   */
  signUnique(actions: Action[], now: Time): Envelope {
    return this.#signFresh(actions, now, "signUnique");
  }

  #signFresh(actions: Action[], now: Time, method: SigningMethod): Envelope {
    const envelope = this.#seal(this.#freshIds(actions.length, now), actions, method);
    this.#markUsed(envelope.nonce, envelope.nonce + actions.length);
    return envelope;
  }

  /** Sets aside all the IDs of one millisecond, and returns that millisecond. A wallet's action may get any ID in it. */
  reserveMillisecond(now: Time): number {
    // Any run of twice that length holds a whole millisecond.
    const first = this.#freshIds(2 * IDS_PER_MILLISECOND, now);
    const millisecond = Math.ceil(first / IDS_PER_MILLISECOND);
    this.#markUsed(first, (millisecond + 1) * IDS_PER_MILLISECOND);
    return millisecond;
  }

  /** The least ID that it could now sign under. A higher one that it has used dates from a clock that was ahead. */
  upcoming(now: Time): ID {
    return this.#next > now + this.tolerance ? now : Math.max(this.#next, now);
  }

  /** If it has used IDs above its latest, which date from a clock that was ahead, this is where those begin. */
  get postdatedFrom(): ID | undefined {
    return this.#highest > this.#next ? this.#next : undefined;
  }

  #markUsed(first: ID, end: ID): void {
    this.#highest = Math.max(this.#highest, end);
    this.#next = end;
    this.#used.push({ first, end });
    if (this.#used.length > REMEMBERED_RUNS) this.#used.shift();
  }

  /** The first of so many IDs that have not been used. */
  #freshIds(count: number, now: Time): ID {
    let first = this.upcoming(now);
    for (;;) {
      const overlapping = this.#used.find((run) => run.first < first + count && first < run.end);
      if (!overlapping) return first;
      first = overlapping.end;
    }
  }

  /** Signs actions under IDs that the caller has chosen, such as those of an earlier envelope. */
  signUnder(nonce: ID, actions: Action[]): Envelope {
    return this.#seal(nonce, actions, "sign");
  }

  #seal(nonce: ID, actions: Action[], method: SigningMethod): Envelope {
    if (actions.length === 0) throw malformed("an envelope needs an action");
    if (actions.length > MAX_ACTIONS) throw new HalyardError("too_large", `an envelope holds at most ${MAX_ACTIONS} actions`);
    const { account } = this;
    const encoded = actions.map(encodeAction);
    const signed = message("halyard/envelope", this.#chainId).address(account).uint(nonce, MAX_NONCE).uint(actions.length);
    const signature = this.#key[method](signed.raw(merkleRoot(encoded)).finish());

    const w = new Writer();
    if (account === this.#key.address) w.uint(1).raw(this.#key.publicKey);
    else w.uint(2).raw(this.#key.publicKey).address(account);
    w.uint(nonce).uint(actions.length).raw(signature);
    for (let i = 0; i < actions.length; i++) {
      w.raw(encoded[i]!);
      if (actions[i]!.kind !== "quote") continue;
      const levels = ladderAfter(actions, i);
      writeLadder(w, levels);
      i += levels.length;
    }
    const bytes = w.finish();
    if (bytes.length > MAX_ENVELOPE_BYTES)
      throw new HalyardError("too_large", `an envelope holds at most ${MAX_ENVELOPE_BYTES} bytes`);
    return { account, nonce, actions: actions.map(withPlainNumbers), bytes };
  }
}

/**
 * The action as outcomes will name it. Queries give IDs as bigints, which are encoded like numbers but equal none, and
 * nothing stops a caller in plain JavaScript from passing them on.
 */
function withPlainNumbers(action: Action): Action {
  if (action.kind === "cancel") return { ...action, order: Number(action.order) };
  if (action.kind === "cancel_market" || action.kind === "quote") return { ...action, market: Number(action.market) };
  if (action.kind !== "place") return action;
  const order = { ...action, market: Number(action.market) };
  if (order.replaces !== undefined) order.replaces = Number(order.replaces);
  return order;
}

/** Vouches for a deposit, as the custodian with that index in genesis. The chain is the genesis's `attestedChain`. */
export function attest(
  chainId: string,
  custodian: number,
  key: Key,
  deposit: { number: number; to: Address; amount: Micros },
): Attestation {
  const signed = message("halyard/deposit", chainId).uint(deposit.number).address(deposit.to).int(deposit.amount);
  return { custodian, signature: key.sign(signed.finish()) };
}
