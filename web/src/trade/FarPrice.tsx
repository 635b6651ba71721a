// A limit that is far on the wrong side of the market is likely a slip, and would trade at once. So the screen asks first.

import type { Market, Order, Ticks } from "@halyard-exchange/client";
import { useState } from "react";
import type { Step } from "../data/activity";
import { closeDialog, Dialog } from "../parts/Dialog";
import { Check } from "../parts/Field";
import { priceOf } from "../parts/format";

/** It is over the slippage that the screen itself gives any order. */
const FAR_PERCENT = 11n;

/** The price at which the order will meet the book. */
const referenceOf = (order: Order, index: Ticks) => order.trigger?.price ?? index;

/** How much worse than that its limit is. */
const excessOf = (order: Order, index: Ticks) => (order.price - referenceOf(order, index)) * (order.side === "buy" ? 1n : -1n);

function isFar(order: Order, index: Ticks): boolean {
  if (order.schedule || order.timeInForce === "post_only") return false;
  return excessOf(order, index) * 100n > referenceOf(order, index) * FAR_PERCENT;
}

/** Whether a price is so low that it, and not the size, is why an order is worth little. */
export const isFarBelow = (order: Order, index: Ticks) => isFar({ ...order, side: "sell", timeInForce: "limit" }, index);

/** The order that is the farthest, if any is far. */
export const findFarOrder = (steps: Step[], index: Ticks): Order | undefined =>
  steps
    .flatMap(({ action }) => (action.kind === "place" && isFar(action, index) ? [action] : []))
    .sort((a, b) => Number(excessOf(b, index) - excessOf(a, index)))[0];

/** For a form that is in a dialog already: the question is a box to tick, if there is one to ask. */
export function useFarPriceCheck(order: Order | undefined, index: Ticks | undefined) {
  const [meant, setMeant] = useState<Ticks>();
  if (!order || !index || !isFar(order, index)) return { isMeant: true };
  const isMeant = meant === order.price;
  const question = (
    <Check
      label="This price is far worse than the index, and I mean it"
      checked={isMeant}
      onChange={(checked) => setMeant(checked ? order.price : undefined)}
    />
  );
  return { isMeant, question };
}

interface Props {
  market: Market;
  order: Order;
  index: Ticks;
  onConfirm: () => void;
}

export function FarPriceDialog({ market, order, index, onConfirm }: Props) {
  const confirm = () => {
    closeDialog();
    onConfirm();
  };
  return (
    <Dialog title="Is this price right?">
      <div className="stack">
        <p>
          You would {order.side} {market.name} for as {order.side === "buy" ? "much" : "little"} as {priceOf(market, order.price)}
          , and the {order.trigger ? "trigger" : "index"} is {priceOf(market, referenceOf(order, index))}.
        </p>
        <div className="row even">
          <button onClick={closeDialog}>Change it</button>
          <button onClick={confirm}>Send it anyway</button>
        </div>
      </div>
    </Dialog>
  );
}
