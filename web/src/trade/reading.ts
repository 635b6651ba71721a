// What the order form makes of a draft: the orders to send, what they are likely to do, and what to warn of.

import type { api } from "@halyard-exchange/client";
import type { Step } from "../data/activity";
import { priceOf } from "../parts/format";
import { attempt } from "../parts/typed";
import { wouldBeDropped } from "./depth";
import { type Draft, isShortOf, missingPrice, readSize, readTerms, stepsOf } from "./draft";
import { closable, type Estimate, estimate, type Intent, type Setting } from "./plan";
import { fitReducing } from "./reducing";

interface Reading {
  terms?: Omit<Intent, "size">;
  intent?: Intent;
  steps?: Step[];
  likely?: Estimate;
  mistake?: string;
  /** How a reduce-only order was fitted to the position. */
  remark?: string;
}

/** Reads as much of the form as has been typed. `open` has the account's orders in the market, if the draft is reduce-only. */
export function readDraft(setting: Setting | undefined, draft: Draft, open: api.OpenOrder[]): Reading {
  if (!setting) return {};
  const { value: terms, mistake: badPrice } = attempt(() => readTerms(setting, draft));
  const { value: size, mistake: badSize } = attempt(() => readSize(setting, draft, terms));
  if (!terms || !size) return { terms, mistake: badPrice ?? badSize ?? (size ? missingPrice(draft) : undefined) };
  const { value: fit, mistake: noRoom } = attempt(() => fitOf(setting, { ...terms, size }, open));
  if (noRoom) return { terms, mistake: noRoom };
  const intent = { ...terms, size: fit?.size ?? size };
  const { value: steps, mistake } = attempt(() => stepsOf(setting, draft, intent));
  const remark = [fit?.limit, fit?.warning].filter(Boolean).join(" ") || undefined;
  return { terms, intent, steps, mistake, remark, likely: estimate(setting, intent) };
}

/** A scale is fitted at its worst price, so that no block cuts any of its orders. */
function fitOf(setting: Setting, { side, size, limit, scale, reduceOnly }: Intent, open: api.OpenOrder[]) {
  const mayRest = limit?.timeInForce === "limit" || limit?.timeInForce === "post_only";
  if (!reduceOnly || !mayRest) return undefined;
  const worst = scale && (isShortOf(side, scale.first, scale.last) ? scale.first : scale.last);
  return fitReducing(setting, { side, size, price: worst ?? limit.price }, open);
}

/** Why the order is likely to fail. It can be sent all the same: a block decides, not this estimate. */
export function warningFor(
  { market, depth, stake }: Setting,
  intent: Intent,
  steps: Step[],
  likely: Estimate | undefined,
): string | undefined {
  const timeInForce = intent.limit?.timeInForce ?? "ioc";
  if (!likely) return "There is no position for this order to reduce.";
  if (likely.drainsStalePool) return "This would be refused while you hold a position whose index price is stale.";
  const orders = steps.flatMap(({ action }) => (action.kind === "place" ? [action] : []));
  if (!likely.allowed && intent.reduceOnly && orders[0]?.trigger) return "Liquidation would come before this trigger.";
  if (!likely.allowed) return "Not enough margin for this size.";
  const [first] = orders;
  if (first?.trigger && isShortOf(first.side, first.price, first.trigger.price))
    return `The limit is ${first.side === "buy" ? "below" : "above"} the trigger, so when the order fires it will rest, and trade only at ${priceOf(market, first.price)}.`;
  if (intent.later) return undefined;
  if (first?.link === "entry" && closable(stake, intent.side) >= intent.size)
    return `This order only reduces your position and opens no ${intent.side === "buy" ? "long" : "short"}, so its exits would be dropped.`;
  const dropped = orders.filter((order) => wouldBeDropped(depth, order)).length;
  if (dropped > 0 && orders[0]!.link === undefined && orders.length > 1)
    return `${dropped} of these ${orders.length} post-only orders would trade at once, and so be dropped.`;
  if (dropped > 0) return "This price would trade at once, so a post-only order will be dropped.";
  if ((timeInForce === "ioc" || timeInForce === "fok") && likely.taken < likely.lots)
    return "The book in view is too thin to fill it all.";
  return undefined;
}
