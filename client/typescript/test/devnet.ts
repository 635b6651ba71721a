// A real network for the tests, and ways to put a bad validator in front of it.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import type { Interceptor, Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import * as devnet from "@halyard-exchange/client/devnet";
import { type Address, type api, type Genesis, type OpenSocket, openWebSocket, parseGenesis } from "../src/index.js";
import { inRepository } from "./support.js";

export interface Devnet {
  genesis: Genesis;
  endpoints: string[];
  pinIndex(market: string, price?: string): Promise<void>;
  stop(): Promise<void>;
}

/** Starts four validators of bin/halyard, which `make build` makes, with empty books and $100,000 for each account. */
export async function startDevnet(accounts: Address[]): Promise<Devnet> {
  const funds = accounts.flatMap((account) => ["--fund", `${account}=100000`]);
  const { genesis, endpoints, pinIndex, stop } = await devnet.startDevnet(inRepository("bin/halyard"), ["--no-bots", ...funds]);
  return { genesis: parseGenesis(genesis), endpoints, pinIndex, stop };
}

/** Relays to a validator until it is cut, which looks to a client as a crash does. */
export async function relay(endpoint: string): Promise<{ endpoint: string; cut(): void }> {
  const { hostname, port } = new URL(endpoint);
  const sockets: Socket[] = [];
  const server = createServer((near) => {
    const far = connect(Number(port), hostname);
    for (const socket of [near, far]) sockets.push(socket.on("error", () => {}));
    near.pipe(far).pipe(near);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    endpoint: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    cut() {
      server.close();
      for (const socket of sockets) socket.destroy();
    },
  };
}

/** Passes the calls to some endpoints through an interceptor. */
export const through =
  (interceptor: Interceptor, ...endpoints: string[]) =>
  (baseUrl: string): Transport =>
    createConnectTransport({ baseUrl, useBinaryFormat: true, interceptors: endpoints.includes(baseUrl) ? [interceptor] : [] });

/** Has each update of one endpoint's sessions changed in place. If `swallow` is set, the validator gets empty requests. */
export const tamperingSessions =
  (endpoint: string, tamper: (update: api.SessionUpdate) => unknown, swallow = false): OpenSocket =>
  async (url, signal) => {
    const socket = await openWebSocket(url, signal);
    if (new URL(url).host !== new URL(endpoint).host) return socket;
    async function* tampered() {
      for await (const update of socket.updates) {
        for (const response of update.receipts) response.slow = false; // a liar would not send its victim away
        tamper(update);
        yield update;
      }
    }
    return { send: (envelopes, options) => socket.send(swallow ? [] : envelopes, options), updates: tampered() };
  };

/** Has each answer or page of the named calls changed in place, or held up, on its way to the client. */
export const tampering =
  (calls: RegExp, tamper: (message: any, signal: AbortSignal) => unknown): Interceptor =>
  (next) =>
  async (request) => {
    const response = await next(request);
    if (!calls.test(request.method.name)) return response;
    if (!response.stream) return (await tamper(response.message, request.signal), response);
    async function* tampered<T>(pages: AsyncIterable<T>) {
      for await (const page of pages) yield (await tamper(page, request.signal), page);
    }
    return { ...response, message: tampered(response.message) };
  };
