// The WebSocket under a session. Nothing that comes through it is verified.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { countElements } from "./decode.js";
import { SubmitRequestSchema, type SessionUpdate, SessionUpdateSchema } from "./gen/halyard/v1/exchange_pb.js";

/** A WebSocket cannot tell its sender to wait, so one that has sent this much more than we have read is closed. */
const MAX_UNREAD_BYTES = 64 << 20;
/** Even an empty message takes room. */
const costOf = (message: Uint8Array) => message.length + 256;

/** An open session, as docs/api/streams.md describes it. */
export interface SessionSocket {
  send(envelopes: Uint8Array[], options?: { tag?: bigint; backup?: boolean }): void;
  /** Ends by throwing the reason. */
  updates: AsyncIterable<SessionUpdate>;
}

/** Opens a session that lasts until signal ends. */
export type OpenSocket = (url: string, signal: AbortSignal) => Promise<SessionSocket>;

/** Node has no WebSocket of its own before version 22, and that one takes a message of any size. */
async function webSocketClass(): Promise<typeof WebSocket> {
  const isNode = (globalThis as { process?: { versions?: { node?: string } } }).process?.versions?.node !== undefined;
  return isNode || !globalThis.WebSocket ? (await import("ws")).default : globalThis.WebSocket;
}

function close(socket: WebSocket & { terminate?(): void }): void {
  // A polite close waits for the validator's answer, and would keep a Node process alive meanwhile.
  if (socket.terminate) socket.terminate();
  // A browser logs an error if a socket is closed before it has opened, as one to a frozen validator would be.
  else if (socket.readyState === socket.CONNECTING && "document" in globalThis) socket.onopen = () => socket.close();
  else socket.close();
}

export const openWebSocket: OpenSocket = async (url, signal) => {
  const Socket = await webSocketClass();
  signal.throwIfAborted();
  const socket = new Socket(url);
  socket.binaryType = "arraybuffer";

  const unread: Uint8Array[] = [];
  let unreadBytes = 0;
  let failure: unknown;
  let wake = () => {};
  const change = () => new Promise<void>((resolve) => (wake = resolve));
  const fail = (reason: unknown) => {
    if (failure !== undefined) return;
    failure = reason;
    signal.removeEventListener("abort", abort);
    close(socket);
    wake();
  };
  const abort = () => fail(signal.reason);
  signal.addEventListener("abort", abort);

  socket.onopen = () => wake();
  socket.onerror = () => fail(new Error("the session's connection failed"));
  socket.onclose = () => fail(new Error("the validator ended the session"));
  socket.onmessage = ({ data }) => {
    if (failure !== undefined) return;
    if (typeof data === "string") return fail(new Error("the validator sent text"));
    const message = new Uint8Array(data);
    unread.push(message);
    unreadBytes += costOf(message);
    if (unreadBytes > MAX_UNREAD_BYTES) fail(new Error("the validator sends faster than its proofs can be checked"));
    wake();
  };
  await change();
  if (failure !== undefined) throw failure;

  async function* updates(): AsyncGenerator<SessionUpdate> {
    for (;;) {
      signal.throwIfAborted();
      const message = unread.shift();
      if (message) {
        unreadBytes -= costOf(message);
        countElements(SessionUpdateSchema, message);
        yield fromBinary(SessionUpdateSchema, message);
      } else if (failure !== undefined) throw failure;
      else await change();
    }
  }
  return {
    send: (envelopes, options) =>
      socket.send(toBinary(SubmitRequestSchema, create(SubmitRequestSchema, { envelopes, ...options }))),
    updates: updates(),
  };
};
