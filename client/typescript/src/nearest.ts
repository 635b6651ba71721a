// Distance to a client's validator is paid twice in every fill.

import { createClient, type Transport } from "@connectrpc/connect";
import { fetchTransport } from "./conn.js";
import { Exchange } from "./gen/halyard/v1/exchange_pb.js";

const PATIENCE_MS = 2000;

/**
 * Gives endpoints in the order of their round trips from here, for a client's `endpoints`.
 * It takes at most 2 s. Those that have not answered by then come last, in the order given.
 */
export async function nearestFirst(
  endpoints: string[],
  transport: (endpoint: string) => Transport = fetchTransport,
): Promise<string[]> {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const timed = await Promise.all(
    endpoints.map(async (endpoint) => {
      let tripMs = Number.MAX_VALUE;
      try {
        const api = createClient(Exchange, transport(endpoint));
        // The first call also makes the connection.
        for (let call = 0; call < 2; call++) {
          const began = performance.now();
          await api.getStatus({}, { signal });
          tripMs = Math.min(tripMs, performance.now() - began);
        }
      } catch {
        // It keeps the place that it has earned so far.
      }
      return { endpoint, tripMs };
    }),
  );
  return timed.sort((a, b) => a.tripMs - b.tripMs).map(({ endpoint }) => endpoint);
}
