// Bounds on a validator's answers, which are checked before anything is decoded.

import { type DescField, type DescMessage, ScalarType } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { concatBytes } from "@noble/hashes/utils.js";
import { badProof } from "./errors.js";
import { Exchange } from "./gen/halyard/v1/exchange_pb.js";

export const MAX_MESSAGE_BYTES = 64 << 20;
/**
 * Bounds the nested messages and the items of lists in one answer. An empty one takes two bytes on the wire and a whole
 * object in memory, so a bound on bytes is not enough. The largest honest answer is a block of 65,536 fills, each with
 * its two parties and its proof. A larger one comes only in pages.
 */
const MAX_ELEMENTS = 300_000;
/** Bounds the JSON in which a call fails or a stream ends, which expands as much. */
const MAX_ERROR_BYTES = 64 << 10;
/** Each frame of a Connect stream starts with a byte of flags and four of length. One with a flag is the stream's end. */
const FRAME_PREFIX_BYTES = 5;

/** Throws if decoding the bytes would make too many objects. It returns how much of the room is left. */
export function countElements(schema: DescMessage, bytes: Uint8Array, room = MAX_ELEMENTS): number {
  const reader = new BinaryReader(bytes);
  while (reader.pos < reader.len) {
    const [number, wireType] = reader.tag();
    const field = schema.fields.find((field) => field.number === number);
    const isObject = !field || field.fieldKind === "message" || field.fieldKind === "list"; // an unknown field is kept as one
    if (isObject) room--;
    if (room < 0) throw badProof(`an answer has over ${MAX_ELEMENTS} elements`);
    // The decoder goes by the schema and not by the wire type, so where they differ it would read other fields than we count.
    if (wireType === WireType.StartGroup || (field && wireType !== wireTypeOf(field)))
      throw badProof(`field ${number} of an answer has another type than the schema gives`);
    if (field?.message) room = countElements(field.message, reader.bytes(), room);
    else reader.skip(wireType);
  }
  return room;
}

function wireTypeOf({ message, scalar }: DescField): WireType {
  if (message || scalar === ScalarType.STRING || scalar === ScalarType.BYTES) return WireType.LengthDelimited;
  return scalar === ScalarType.DOUBLE ? WireType.Bit64 : WireType.Varint;
}

/** Is `fetch` for calls of the API. Reading a response fails as soon as it passes a bound. */
export const boundedFetch: typeof fetch = async (url, init) => {
  const response = await fetch(url, init);
  if (!response.body) return response;
  const method = Exchange.methods.find(({ name }) => String(url).endsWith(`/${name}`))!;
  let check: Transformer<Uint8Array, Uint8Array>;
  if (response.status !== 200) check = whole(MAX_ERROR_BYTES, () => {});
  else if (method.methodKind === "unary") check = whole(MAX_MESSAGE_BYTES, (bytes) => countElements(method.output, bytes));
  else check = frames(method.output);
  return new Response(response.body.pipeThrough(new TransformStream(check)), response);
};

/** Bytes that have come and have not been passed on. */
class Backlog {
  #chunks: Uint8Array[] = [];
  length = 0;

  add(chunk: Uint8Array): void {
    this.#chunks.push(chunk);
    this.length += chunk.length;
  }

  /** Removes so many from the front. */
  take(length: number): Uint8Array {
    const taken = new Uint8Array(length);
    let used = 0;
    for (let at = 0; at < length;) {
      const chunk = this.#chunks[used]!;
      const part = chunk.subarray(0, length - at);
      taken.set(part, at);
      at += part.length;
      if (part.length < chunk.length) this.#chunks[used] = chunk.subarray(part.length);
      else used++;
    }
    this.#chunks = this.#chunks.slice(used);
    this.length -= length;
    return taken;
  }
}

/** Passes a body on once all of it has come and has been checked. */
function whole(maxBytes: number, check: (bytes: Uint8Array) => unknown): Transformer<Uint8Array, Uint8Array> {
  const backlog = new Backlog();
  return {
    transform(chunk) {
      backlog.add(chunk);
      if (backlog.length > maxBytes) throw badProof(`an answer has over ${maxBytes} bytes`);
    },
    flush(onward) {
      const bytes = backlog.take(backlog.length);
      check(bytes);
      onward.enqueue(bytes);
    },
  };
}

/** Passes a stream on, one checked frame at a time. */
function frames(schema: DescMessage): Transformer<Uint8Array, Uint8Array> {
  const backlog = new Backlog();
  let prefix: Uint8Array | undefined; // of the frame whose content is still to come
  return {
    transform(chunk, onward) {
      backlog.add(chunk);
      while (prefix || backlog.length >= FRAME_PREFIX_BYTES) {
        prefix ??= backlog.take(FRAME_PREFIX_BYTES);
        const isEnding = prefix[0] !== 0;
        const length = new DataView(prefix.buffer).getUint32(1);
        if (length > (isEnding ? MAX_ERROR_BYTES : MAX_MESSAGE_BYTES)) throw badProof(`a stream has a frame of ${length} bytes`);
        if (backlog.length < length) return;
        const content = backlog.take(length);
        if (!isEnding) countElements(schema, content);
        onward.enqueue(concatBytes(prefix, content));
        prefix = undefined;
      }
    },
  };
}
