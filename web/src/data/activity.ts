// What was sent from this tab, each from "sending" to its committed outcome.

import {
  type Action,
  type Client,
  type ID,
  type Market,
  type Options,
  Refusal,
  type Result,
  type Rules,
  type Ticket,
  WHOLE_POSITION,
} from "@halyard-exchange/client";
import { sizeOf, words } from "../parts/format";
import { INDEX_IS_OLD, isOldIndex } from "./age";
import { refresh } from "./poll";
import { explain, explainWithLimit, problemOf } from "./problem";
import { Store } from "./store";
import { firstOutcomes, savedOrders, saveUntilSettled } from "./unsettled";

const MAX_ENTRIES = 30;
/** The reasons for which an exit ends in the ordinary course of a trade. */
const NO_LONGER_NEEDED = ["position_closed", "sibling_filled", "entry_unfilled"];
/** The reasons for which an edit is dropped when its old order has ended by other means. */
const OLD_ORDER_IS_GONE = ["order_closed", "book_reset"];
const OLD_ORDER_IN_DOUBT = "The order that it was to replace may have been cancelled all the same, so check your open orders.";
const OLD_ORDER_UNCHANGED = "The order that it was to replace is unchanged.";
const FILLED_BEFORE_CANCEL = "Part of the order had filled.";

interface Progress {
  /** It is certain that the action has changed nothing, and never will. */
  didNothing?: boolean;
  /** Why a replacement was dropped with nothing filled, if its cancel may have run all the same. */
  droppedAfterCancel?: string;
  stage: string;
  tone: "waiting" | "good" | "bad" | "plain";
  detail?: string;
  /** Of the block whose verified commit says so. */
  height?: number;
}

export interface Entry extends Progress {
  key: number;
  what: string;
  /** Of the action, once it is signed. */
  id?: ID;
  /** When it reached this stage, by `performance.now`. */
  since: number;
}

/** An action, and what the list calls it. */
export interface Step {
  what: string;
  action: Action;
  /** They are signed just before the action, and have no entry of their own. */
  options?: Options;
  /** For a shrink: what the list calls its order afterwards. */
  renames?: string;
  /** If an index gave the action its price or size, when that index came. */
  indexCameAt?: number;
}

export const activity = new Store<Entry[]>([]);
let entries = 0;
/** The replacements that this tab has sent, by their old orders. */
const heirs = new Map<ID, Ticket>();

/** Sends actions under one signature, and resolves when blocks have settled each, or never can. It never rejects: the entries tell. */
export async function act(client: Client, ...steps: Step[]): Promise<Entry[]> {
  const names = steps.map((step) => step.what);
  const own = await follow(client, names, "Sending", async () => {
    const restsOnOldIndex = ({ indexCameAt }: Step) => indexCameAt !== undefined && isOldIndex(indexCameAt);
    if (steps.some(restsOnOldIndex)) throw new Error(INDEX_IS_OLD);
    const sent = await client.send(...steps.flatMap(({ options, action }) => (options ? [options, action] : [action])));
    const tickets = sent.filter(({ action }) => action.kind !== "options");
    for (const [i, ticket] of tickets.entries()) saveUntilSettled(client, names[i]!, ticket, client.provedHeight);
    return tickets;
  });
  for (const [i, { action, renames }] of steps.entries()) {
    if (action.kind !== "shrink" || !renames || own[i]!.tone !== "good") continue;
    activity.set(activity.get().map((entry) => (entry.id === action.order ? { ...entry, what: renames } : entry)));
  }
  return own;
}

/** Lists the orders that were on their way when this tab was reloaded, each as far as its first outcome. */
export function followEarlierOrders(client: Client) {
  const orders = savedOrders(client);
  if (orders.length === 0) return;
  const never = new Promise<never>(() => {});
  // Nothing will tell when such an order stops resting. So it is called placed, as an armed one is, which stays true.
  const asPlaced = (result: Result): Result => (result.status === "resting" ? { ...result, status: "armed" } : result);
  for (const [i, first] of firstOutcomes(client, orders).entries()) {
    const { what, id, order, isEdit, after } = orders[i]!;
    const ticket = { id, action: order, isEdit, receipt: never, first: first.then(asPlaced), final: never };
    saveUntilSettled(client, what, ticket, after);
    void follow(client, [what], "On its way", async () => [ticket]);
  }
}

/** Is `act` for any way of sending. `send` gives a ticket for each name, and until it does they show as `stage`. */
export async function follow(client: Client, names: string[], stage: string, send: () => Promise<Ticket[]>): Promise<Entry[]> {
  const own = names.map((what): Entry => ({ key: entries++, what, stage, tone: "waiting", since: performance.now() }));
  activity.set([...own, ...activity.get()].slice(0, MAX_ENTRIES));

  const show = (i: number, progress: Progress, id?: ID) => {
    const { key, height } = own[i]!;
    const { what } = activity.get().find((entry) => entry.key === key) ?? own[i]!;
    // A receipt, which is one validator's word, never displaces an outcome.
    if (height && !progress.height) return;
    own[i] = { key, what, id, since: performance.now(), ...progress };
    activity.set(activity.get().map((entry) => (entry.key === key ? own[i]! : entry)));
  };
  try {
    const tickets = await send();
    const entry = tickets.find(({ action }) => action.kind === "place" && action.link === "entry");
    for (const ticket of tickets)
      if (ticket.action.kind === "place" && ticket.action.replaces) heirs.set(ticket.action.replaces, ticket);
    await Promise.all(tickets.map((ticket, i) => track(client, ticket, entry, (progress) => show(i, progress, ticket.id))));
  } catch (error) {
    for (const i of own.keys()) show(i, { stage: "Not sent", tone: "bad", didNothing: true, detail: problemOf(error).text });
  }
  return own;
}

/** Shows each stage of a ticket. `entry` is the order with exits that was signed with it, if there is one. */
function track(client: Client, ticket: Ticket, entry: Ticket | undefined, show: (progress: Progress) => void): Promise<void> {
  const { action } = ticket;
  const market = action.kind === "place" ? client.terms.markets[action.market] : undefined;
  let word: string | undefined; // of the validators that turned it away
  let wasPlaced = false;
  const unknown = (why: string, tone: Progress["tone"]) =>
    show({ stage: "Unknown", tone, detail: `${why} Action ${ticket.id} may have happened, or may yet, so do not repeat it.` });
  const settle = (result: Result) => {
    const progress = describe(result, client.terms.rules, market, wasShrunk(action, result));
    if (word && !wasPlaced && wasForestalled(result)) {
      show({ stage: "Refused", tone: "bad", didNothing: true, detail: `No block took it. ${word}`, height: result.height });
      return;
    }
    wasPlaced ||= result.status !== "dropped";
    const failed = result.status === "dropped" || result.status === "refused";
    progress.didNothing = failed && result.filled === 0n && !result.mayHaveFilledMore && !mayHaveCancelled(ticket, result);
    if (!wasPlaced && mayHaveCancelled(ticket, result)) progress.detail = `${progress.detail} ${OLD_ORDER_IN_DOUBT}`;
    const hasKeptOld = ticket.isEdit && !wasPlaced && progress.didNothing && !OLD_ORDER_IS_GONE.includes(result.reason);
    if (hasKeptOld) progress.detail = `${progress.detail} ${OLD_ORDER_UNCHANGED}`;
    if (!wasPlaced && result.filled === 0n && mayHaveCancelled(ticket, result)) progress.droppedAfterCancel = result.reason;
    const cancelledOrder = action.kind === "cancel" && result.status === "cancelled" ? action.order : undefined;
    if (cancelledOrder && result.filled > 0n) progress.detail = `${FILLED_BEFORE_CANCEL} ${progress.detail}`;
    // Once time has borne a refusal out, its reason says more than that no block took the action.
    const wasNeverTaken = result.inferred && !result.mayHaveFilledMore;
    show(word && wasNeverTaken ? { ...progress, stage: "Refused", tone: "bad", detail: `No block took it. ${word}` } : progress);
    // The entry of a cancel or a replacement says all that its order's would, unless that has a filled size to give.
    const superseded = result.reason === "replaced" && heirs.has(ticket.id) ? ticket.id : cancelledOrder;
    if (superseded && result.filled === 0n) activity.set(activity.get().filter((entry) => entry.id !== superseded));
    const warnOfUnguarded = (filled: bigint) => {
      if (!market || filled === 0n) return;
      const detail = `Its order ended after ${sizeOf(market, filled)} ${market.name} had filled. That is now without this exit.`;
      show({ ...progress, tone: "bad", detail });
    };
    if (result.reason === "entry_unfilled") filledWithHeirs(entry).then(warnOfUnguarded, () => {});
    refresh();
  };
  ticket.receipt.then(
    () => show({ stage: "Sent", tone: "waiting", detail: "Waiting for a block." }),
    (error) => {
      if (!(error instanceof Refusal)) return unknown(problemOf(error).text, "waiting");
      word = `A validator said: ${problemOf(error).text}`;
      // The validator's own words advise what to send instead, which is safe only once a block has borne them out.
      const doubt = () => unknown(`Validators turned it away. ${explain(error.code)}`, "waiting");
      if (!canBeForestalled(ticket)) return doubt();
      show({ stage: "Turned away", tone: "waiting", detail: "Making sure that no block can take it." });
      forestall(client, ticket, entry).catch(doubt);
    },
  );
  const first = ticket.first.then(settle, (error) => unknown(problemOf(error).text, "bad"));
  void first.then(() => ticket.final).then(settle, () => {});
  return first;
}

/** A replacement is not, since a cancel of it would end its old order too. An edit is. */
const canBeForestalled = ({ action, isEdit }: Ticket) =>
  action.kind === "place" && (!action.replaces || isEdit) && action.link !== "position_exit";

const wasForestalled = ({ status, reason, filled }: Result) => status === "cancelled" && reason === "" && filled === 0n;

/**
 * Makes a refusal definite. No number of refusals is, since one liar can pass the order on. But a cancel that comes before its
 * order ends it for good, and the next block proves that. An exit is cancelled only if its entry has come to nothing.
 */
async function forestall(client: Client, { id, action }: Ticket, entry: Ticket | undefined) {
  const isExit = action.kind === "place" && action.link === "entry_exit";
  if (isExit && (await entry!.final).filled > 0n) return;
  const [cancel] = await client.send({ kind: "cancel", order: id });
  await cancel.receipt;
}

/** How much an order has filled, with the replacements that this tab has sent for it. */
async function filledWithHeirs(order: Ticket | undefined): Promise<bigint> {
  if (!order) return 0n;
  const { filled, reason } = await order.final;
  return filled + (reason === "replaced" ? await filledWithHeirs(heirs.get(order.id)) : 0n);
}

/** A block runs a replacement's cancel first, and that stands even if the new order is then dropped. An edit has no such cancel. */
function mayHaveCancelled({ action, isEdit }: Ticket, result: Result): boolean {
  return (
    !isEdit &&
    action.kind === "place" &&
    Boolean(action.replaces) &&
    (result.reason !== "order_closed" || Boolean(result.mayHaveCancelled))
  );
}

/** Whether an order is filled at less than it was signed for. */
function wasShrunk(action: Action, { status, filled }: Result): boolean {
  return status === "filled" && action.kind === "place" && action.size !== WHOLE_POSITION && filled < action.size;
}

function describe(
  { status, reason, filled, height, mayHaveFilledMore }: Result,
  rules: Rules,
  market: Market | undefined,
  isShrunk: boolean,
): Progress {
  const partly = market && filled > 0n && (status !== "filled" || isShrunk);
  const caveat = mayHaveFilledMore && "No block gives its total, so check your fills before you place it again.";
  const detail = [partly && `${sizeOf(market, filled)} filled.`, reason && explainWithLimit(reason, rules, market), caveat]
    .filter(Boolean)
    .join(" ");
  // A ticket does not tell when an exit that waited for its entry is armed, so one word serves for both.
  if (status === "waiting" || status === "armed") return { stage: "Placed", tone: "plain", height };
  if (status === "cancelled" && reason === "replaced") return { stage: "Replaced", tone: "plain", detail, height };
  if (isShrunk) return { stage: "Shrunk, then filled", tone: "good", detail, height };
  if (NO_LONGER_NEEDED.includes(reason)) return { stage: "Ended", tone: "plain", detail, height };
  if (status === "dropped" || status === "refused")
    return { stage: partly ? "Partly filled" : words(status), tone: "bad", detail, height };
  return { stage: words(status), tone: status === "filled" || status === "done" ? "good" : "plain", detail, height };
}
