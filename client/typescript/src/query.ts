// The API's calls that have one answer. Each is one validator's word, but is held against what the client has proved.

import type { Client as ConnectClient } from "@connectrpc/connect";
import type { Abortable } from "./client.js";
import type { Conn } from "./conn.js";
import { Behind, Refusal } from "./errors.js";
import { type Coverage, Exchange } from "./gen/halyard/v1/exchange_pb.js";
import type { Pool } from "./pool.js";

/** How many validators may be asked for a page of history that another might have whole. */
const HISTORY_OPINIONS = 3;
/** These are about the validator that answers, however far behind it is. */
const ABOUT_THE_VALIDATOR = ["getStatus", "getNetwork"];

type Api = ConnectClient<typeof Exchange>;

/**
 * Every call of the API that has one answer, with failover. The answer is one validator's word. One about the present is
 * not older than a block that the client had proved before it asked.
 */
export type Queries = {
  [Name in keyof Api as Name extends `get${string}` | `list${string}` ? Name : never]: Api[Name] extends (
    request: infer Request,
  ) => infer Answer
    ? (request: Request, options?: Abortable) => Answer
    : never;
};

/** The fields by which an answer says how far it reaches. */
interface Answer {
  height?: bigint;
  coverage?: Coverage;
  more?: boolean;
  next?: { height: bigint };
}

type Call = (conn: Conn, signal: AbortSignal) => Promise<Answer>;

export function queriesOf(pool: Pool): Queries {
  const methods = Exchange.methods.filter(({ localName }) => /^(get|list)/.test(localName));
  const queries = methods.map(({ localName, output }) => {
    const query = (request: { range?: { to?: bigint } }, { signal }: Abortable = {}) => {
      const call: Call = (conn, signal) =>
        (conn.api[localName as keyof Queries] as (request: unknown, options: Abortable) => Promise<Answer>)(request, { signal });
      if (ABOUT_THE_VALIDATOR.includes(localName)) return pool.ask(call, signal);
      return "coverage" in output.field ? askHistory(pool, call, !request.range?.to, signal) : askPresent(pool, call, signal);
    };
    return [localName, query];
  });
  return Object.fromEntries(queries) as Queries;
}

/** The height that an answer gives as the present, if it gives any. A list that has no more ends there. */
function presentOf({ height, more, next }: Answer): number | undefined {
  if (more === false) return Number(next?.height ?? 0) - 1;
  return height === undefined ? undefined : Number(height);
}

function askPresent(pool: Pool, call: Call, signal?: AbortSignal): Promise<Answer> {
  return pool.askAboutNow(async (conn, signal, proved) => {
    const answer = await call(conn, signal);
    const height = presentOf(answer);
    if (height !== undefined && height < proved) throw new Behind(height, proved);
    return answer;
  }, signal);
}

/** Counts the gaps that are one validator's own. */
const localGaps = ({ coverage }: Answer) =>
  coverage?.gaps.filter(({ cause }) => cause === "missed" || cause === "trailing").length ?? 0;

/**
 * If a page has a gap that another validator may not have, it asks others too, and gives the page with the fewest. If the
 * range runs up to now, a page that ends before a proved block must say so by a gap.
 */
async function askHistory(pool: Pool, call: Call, upToNow: boolean, signal?: AbortSignal): Promise<Answer> {
  let best: Answer | undefined;
  let opinions = 0;
  try {
    await pool.askAboutNow(async (conn, signal, proved) => {
      const page = await call(conn, signal);
      const height = Number(page.coverage?.height ?? 0);
      const gaps = localGaps(page);
      if (upToNow && height < proved && gaps === 0) throw new Behind(height, proved);
      if (!best || gaps < localGaps(best)) best = page;
      opinions++;
      if (gaps > 0 && opinions < HISTORY_OPINIONS)
        throw new Refusal({ code: "not_kept", detail: "the validator's history has gaps" });
    }, signal);
  } catch (error) {
    if (!best || pool.ended || signal?.aborted) throw error;
  }
  return best!;
}
