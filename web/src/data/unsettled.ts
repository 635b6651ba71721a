// The orders of this tab that no block has settled yet. They are saved, so that after a reload the list still tells what became of
// them. Unlike a payment, an order is never sent again: its price is stale by then.

import { type Client, HalyardError, type ID, type Order, type Result, type Ticket } from "@halyard-exchange/client";

export interface Unsettled {
  what: string;
  id: ID;
  order: Order;
  isEdit?: boolean;
  /** A height that was committed before it was signed. */
  after: number;
}

const prefixOf = ({ genesis, account }: Client) => `halyard.unsettled.${genesis.hash}.${account}.`;

const withBigints = {
  write: (_: string, value: unknown) => (typeof value === "bigint" ? { bigint: String(value) } : value),
  read: (_: string, value: { bigint?: string } | null) => (value?.bigint ? BigInt(value.bigint) : value),
};

/** Saves an order until its ticket has a first outcome, or cannot have one. */
export function saveUntilSettled(client: Client, what: string, { id, action, isEdit, first }: Ticket, after: number) {
  if (action.kind !== "place") return;
  const key = prefixOf(client) + id;
  const forget = () => sessionStorage.removeItem(key);
  try {
    sessionStorage.setItem(
      key,
      JSON.stringify({ what, id, order: action, isEdit, after } satisfies Unsettled, withBigints.write),
    );
  } catch {
    return; // The order has left, so a full storage must not have it called unsent.
  }
  first.then(forget, (error: unknown) => isOutcomeLost(error) && forget());
}

const isOutcomeLost = (error: unknown) => error instanceof HalyardError && error.code === "no_outcome";

export function savedOrders(client: Client): Unsettled[] {
  const keys = Object.keys(sessionStorage).filter((key) => key.startsWith(prefixOf(client)));
  return keys.sort().map((key) => JSON.parse(sessionStorage.getItem(key)!, withBigints.read) as Unsettled);
}

/** Reads the blocks since those orders were signed, and gives each its last outcome in the first block that has any. */
export function firstOutcomes(client: Client, orders: Unsettled[]): Promise<Result>[] {
  const waiting = new Map<ID, { resolve: (result: Result) => void; reject: (error: unknown) => void }>();
  const results = orders.map(({ id }) => new Promise<Result>((resolve, reject) => waiting.set(id, { resolve, reject })));
  const account = client.account!;
  const read = async () => {
    const from = Math.min(...orders.map(({ after }) => after)) + 1;
    for await (const { height, header, outcomes, lost } of client.outcomes({ from, accounts: [account], complete: true })) {
      if (lost) return;
      for (const [id, { resolve }] of waiting) {
        const outcome = outcomes.findLast((outcome) => outcome.id === id);
        const isTooOld = header && header.time > id + client.genesis.rules.nonceBehind;
        if (!outcome && !isTooOld) continue;
        const untaken = { height, sequence: 0, account, id, filled: 0n, clientId: "", envelope: "" };
        resolve({ ...(outcome ?? { ...untaken, status: "dropped", reason: "nonce_too_old" }), inferred: !outcome });
        waiting.delete(id);
      }
      if (waiting.size === 0) return;
    }
  };
  const failAll = (error: unknown) => waiting.forEach(({ reject }) => reject(error));
  const lost = new HalyardError("no_outcome", "validators no longer keep its outcome, so see your orders and fills");
  read().then(
    () => failAll(lost),
    (error: unknown) => failAll(error instanceof HalyardError && error.code === "not_kept" ? lost : error),
  );
  return results;
}
