// The canonical encoding of all that is signed or hashed: see protocol/spec/encoding.md.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { malformed } from "./errors.js";
import { type Address, addressBytes, addressOf } from "./unit.js";

const MAX_UINT64 = 2n ** 64n - 1n;

function whole(n: number | bigint): bigint {
  if (typeof n !== "bigint" && !Number.isSafeInteger(n)) throw malformed(`${n} is not an exact whole number`);
  return BigInt(n);
}

/** Encodes. It throws `malformed` rather than write a value that would be read as another. */
export class Writer {
  readonly #bytes: number[] = [];

  uint(n: number | bigint, limit: number | bigint = MAX_UINT64): this {
    let rest = whole(n);
    if (rest < 0n || rest > limit) throw malformed(`${n} is not between 0 and ${limit}`);
    for (; rest >= 0x80n; rest >>= 7n) this.#bytes.push(Number(rest & 0x7fn) | 0x80);
    this.#bytes.push(Number(rest));
    return this;
  }

  int(n: number | bigint): this {
    const value = whole(n);
    return this.uint(value < 0n ? -2n * value - 1n : 2n * value);
  }

  raw(bytes: Uint8Array, length = bytes.length): this {
    if (bytes.length !== length) throw malformed(`${bytes.length} bytes where ${length} belong`);
    for (const byte of bytes) this.#bytes.push(byte);
    return this;
  }

  text(text: string, limit?: number): this {
    const bytes = utf8ToBytes(text);
    return this.uint(bytes.length, limit).raw(bytes);
  }

  address(address: Address): this {
    return this.raw(addressBytes(address));
  }

  finish(): Uint8Array {
    return Uint8Array.from(this.#bytes);
  }
}

/** The number by which a name is encoded. */
export function numberOf<Name>(name: Name, names: readonly Name[]): number {
  const number = names.indexOf(name);
  if (number < 0) throw malformed(`"${name}" is not one of ${names.filter(Boolean).join(", ")}`);
  return number;
}

/** Decodes hostile input. It throws `malformed` at anything but a value's one encoding. */
export class Reader {
  readonly #bytes: Uint8Array;
  #at = 0;

  private constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  /** Reads one value that fills bytes exactly. */
  static decode<T>(bytes: Uint8Array, read: (r: Reader) => T): T {
    const r = new Reader(bytes);
    const value = read(r);
    if (!r.done) throw malformed("bytes are left over");
    return value;
  }

  get done(): boolean {
    return this.#at === this.#bytes.length;
  }

  uint64(): bigint {
    for (let value = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.#bytes[this.#at++];
      if (byte === undefined || (byte === 0 && shift > 0n)) break;
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80 && value <= MAX_UINT64) return value;
    }
    throw malformed("bad or missing integer");
  }

  uint(limit = Number.MAX_SAFE_INTEGER): number {
    const value = this.uint64();
    if (value > limit) throw malformed(`${value} is above the limit of ${limit}`);
    return Number(value);
  }

  int64(): bigint {
    const value = this.uint64();
    return (value >> 1n) ^ -(value & 1n);
  }

  bool(): boolean {
    return this.uint(1) === 1;
  }

  choice<Name>(names: readonly Name[]): Name {
    return names[this.uint(names.length - 1)]!;
  }

  raw(length: number): Uint8Array {
    if (length > this.#bytes.length - this.#at) throw malformed("cut short");
    return this.#bytes.subarray(this.#at, (this.#at += length));
  }

  bytes(limit?: number): Uint8Array {
    return this.raw(this.uint(limit));
  }

  hex(length: number): string {
    return bytesToHex(this.raw(length));
  }

  address(): Address {
    return addressOf(this.raw(20));
  }

  /** The bytes that read goes over. */
  span(read: (r: Reader) => unknown): Uint8Array {
    const start = this.#at;
    read(this);
    return this.#bytes.subarray(start, this.#at);
  }

  /** Memory grows with the items present, not with the count that the input claims. */
  list<T>(read: (r: Reader) => T): T[] {
    const items = [];
    for (let count = this.uint(); count > 0; count--) items.push(read(this));
    return items;
  }
}
