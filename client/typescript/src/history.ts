import { equalBytes } from "@noble/curves/utils.js";
import type { Abortable } from "./client.js";
import { badProof } from "./errors.js";
import type { Coverage } from "./gen/halyard/v1/exchange_pb.js";

/**
 * Yields every page of a history query, such as `client.query.listTrades`. History is one validator's word, and a
 * page is whole only if its coverage has no gaps. `Client.fill` proves any fill in it.
 */
export async function* pages<Request extends { range?: { after?: Uint8Array } }, Page extends { coverage?: Coverage }>(
  list: (request: Request, options?: Abortable) => Promise<Page>,
  request: NoInfer<Request>,
  options?: Abortable,
): AsyncGenerator<Page> {
  for (let after = request.range?.after; ;) {
    const page = await list({ ...request, range: { ...request.range, after } }, options);
    yield page;
    const next = page.coverage?.next;
    if (!next?.length) return;
    if (after && equalBytes(after, next)) throw badProof("the history does not move on");
    after = next;
  }
}
