// What was sent from this tab, each from "sending" to its committed outcome.

import { type Action, type Client, type Market, Refusal, type Result, type Ticket } from "@halyard-exchange/client";
import { sizeOf, words } from "../parts/format";
import { refresh } from "./poll";
import { explain, problemOf } from "./problem";
import { Store } from "./store";

const MAX_ENTRIES = 30;

interface Progress {
  stage: string;
  tone: "waiting" | "good" | "bad" | "plain";
  detail?: string;
  /** Of the block whose verified commit says so. */
  height?: number;
}

export interface Entry extends Progress {
  key: number;
  what: string;
}

export const activity = new Store<Entry[]>([]);
let entries = 0;

/** Sends an action, and resolves when it has an outcome or a refusal. It never rejects: the list tells. */
export async function act(client: Client, what: string, action: Action): Promise<void> {
  const key = entries++;
  activity.set([{ key, what, stage: "Sending", tone: "waiting" } as const, ...activity.get()].slice(0, MAX_ENTRIES));
  const show = (progress: Progress) => {
    // A receipt, which is one validator's word, never displaces an outcome.
    const replaces = (entry: Entry) => entry.key === key && (progress.height || !entry.height);
    activity.set(activity.get().map((entry) => (replaces(entry) ? { key, what, ...progress } : entry)));
  };
  try {
    const [ticket] = await client.send(action);
    await track(ticket, action.kind === "place" ? client.genesis.markets[action.market] : undefined, show);
  } catch (error) {
    show({ stage: "Not sent", tone: "bad", detail: problemOf(error).text });
  }
}

function track(ticket: Ticket, market: Market | undefined, show: (progress: Progress) => void): Promise<void> {
  let refused = false;
  const unknown = (error: unknown) =>
    show({ stage: "Unknown", tone: "bad", detail: `${problemOf(error).text} Check your open orders.` });
  const settle = (result: Result) => {
    if (refused && result.inferred) return; // time has only borne the refusal out
    show(describe(result, market));
    refresh();
  };
  const received = ticket.receipt.then(
    () => show({ stage: "Sent", tone: "waiting", detail: "Waiting for a block." }),
    (error) => {
      refused = error instanceof Refusal;
      if (refused) show({ stage: "Refused", tone: "bad", detail: problemOf(error).text });
      else unknown(error);
    },
  );
  const first = ticket.first.then(settle, (error) => void (refused || unknown(error)));
  void first.then(() => ticket.final).then(settle, () => {});
  return received.then(() => (refused ? undefined : first));
}

function describe({ status, reason, filled, height }: Result, market: Market | undefined): Progress {
  const failed = status === "dropped" || status === "refused";
  const partly = market && filled > 0n && status !== "filled";
  return {
    stage: failed && partly ? "Partly filled" : words(status),
    tone: failed ? "bad" : status === "filled" || status === "done" ? "good" : "plain",
    detail: [partly && `${sizeOf(market, filled)} filled.`, reason && explain(reason)].filter(Boolean).join(" "),
    height,
  };
}
