// Changes a resting order's price or size. docs/trading/amendments.md has the rules.

import {
  type api,
  type Lots,
  type Market,
  move,
  type Order,
  type Side,
  type Ticks,
  type TimeInForce,
} from "@halyard-exchange/client";
import { useState } from "react";
import { act, type Step } from "../data/activity";
import { useProvedIndex } from "../data/live";
import { FAST, ONCE, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { Dialog, SendForm, sendingOf } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { Field } from "../parts/Field";
import { money, priceOf, sizeOf } from "../parts/format";
import { attempt, figure, sizeInCoins } from "../parts/typed";
import { useDepth } from "../trade/Book";
import { wouldBeDropped } from "../trade/depth";
import { checkExit, indexAtEntry, opposite, type TriggerKind } from "../trade/exits";
import { useFarPriceCheck } from "../trade/FarPrice";
import { checkSize } from "../trade/plan";
import { useWaitingExits } from "./account";

/** Stops, exits and TWAPs have terms that a price and a size do not cover. */
export const isEditable = (order: api.OpenOrder) => !order.trigger && !order.schedule;

/** The first protocol that has shrinks and moves. */
const AMENDING_PROTOCOL = 2;

const NOTES = {
  shrink: "The order keeps its place in the queue.",
  move: "A new order takes this one's place, at the back of the queue. It is no larger than what is left of this one by then.",
  replace: "A new order takes this one's place, at the back of the queue. What fills while it is on its way is not taken off.",
};
type Way = keyof typeof NOTES;

/** The safest way to give an order that price and that size in all. */
function wayOf(market: Market, order: api.OpenOrder, price: Ticks, size: Lots, canAmend: boolean): Way {
  if (!canAmend || size > market.parseSize(order.size)) return "replace";
  const isProtected = order.reduceOnly || order.link !== "";
  return price === market.parsePrice(order.price) && !isProtected ? "shrink" : "move";
}

function stepsOf(market: Market, way: Way, replacement: Order, filled: Lots): Step[] {
  const { side, size, price, replaces } = replacement;
  const what = `Change to ${side} ${way === "replace" ? "" : "up to "}${sizeOf(market, size)} ${market.name} at ${priceOf(market, price)}`;
  if (way === "shrink") return [{ what, action: { kind: "shrink", order: replaces!, size: size + filled } }];
  if (way === "replace") return [{ what, action: replacement }];
  const [options, action] = move(replaces!, replacement);
  return [
    { what: `Move only what is left of the ${side}`, action: options },
    { what, action },
  ];
}

/** Throws if an entry's new price is past one of its exits, which keep their own. */
function checkExits(market: Market, { side, price }: Order, exits: api.OpenOrder[], index: Ticks) {
  for (const exit of exits) {
    const trigger = { kind: exit.trigger as TriggerKind, price: market.parsePrice(exit.triggerPrice) };
    checkExit(market, opposite(side), trigger, indexAtEntry(side, price, index));
  }
}

export function EditOrderDialog({ market, order }: { market: Market; order: api.OpenOrder }) {
  const { client, genesis } = useSession();
  const index = useProvedIndex(market);
  const depth = useDepth(market, 1).data;
  // It may fill or end while the dialog is open.
  const latest = usePoll(
    FAST,
    (client, options) => client.query.getOpenOrders({ account: client.account, afterId: order.id - 1n, limit: 1 }, options),
    [order],
  );
  const canAmend = usePoll(
    ONCE,
    async (client, options) => {
      const { all, asOf } = await client.charters(options);
      return all.some(({ changes, height }) => (changes.protocol ?? 0) >= AMENDING_PROTOCOL && height <= asOf.height + 1);
    },
    [],
  ).data;
  const exits = useWaitingExits(order);
  const problem = latest.problem ?? exits.problem;
  const now = latest.data?.orders.find(({ id }) => id === order.id);
  const filled = market.parseSize((now ?? order).filled);
  const [priceText, setPrice] = useState(order.price);
  const [sizeText, setSize] = useState(order.size);

  const { value: replacement, mistake } = attempt((): Order | undefined => {
    if (latest.data && !now) throw new Error("The order has ended.");
    const price = figure("Price", priceText, (text) => market.parsePrice(text));
    const size = sizeInCoins(market, sizeText);
    if (!price || !size || (price === market.parsePrice(order.price) && size === market.parseSize(order.size))) return undefined;
    if (size <= filled) throw new Error(`Size must be more than the ${sizeOf(market, filled)} that has filled.`);
    const replacement: Order = {
      kind: "place",
      market: market.index,
      side: order.side as Side,
      price,
      size: size - filled,
      timeInForce: order.timeInForce as TimeInForce,
      reduceOnly: order.reduceOnly,
      expiry: Number(order.expiry),
      clientId: order.clientId || undefined,
      replaces: Number(order.id),
    };
    checkSize(genesis.rules, market, replacement, index);
    if (index && price !== market.parsePrice(order.price)) checkExits(market, replacement, exits.data ?? [], index);
    if (depth && wouldBeDropped(depth, replacement))
      throw new Error("The order is post-only, and this price would trade at once.");
    return replacement;
  });
  const { isMeant, question } = useFarPriceCheck(replacement, index);
  const way =
    replacement && canAmend !== undefined
      ? wayOf(market, now ?? order, replacement.price, replacement.size + filled, canAmend)
      : undefined;
  const send = () => act(client, ...stepsOf(market, way!, replacement!, filled));
  return (
    <Dialog title={`Edit your ${order.side} of ${market.name}`}>
      <SendForm
        label="Change the order"
        sending={sendingOf(client, `edit ${order.id}`)}
        send={way && now && exits.data && !problem && index && isMeant ? send : undefined}
        warning={problem?.text ?? mistake}
      >
        <Field label="Price" unit="USD" value={priceText} onChange={setPrice} />
        {question}
        <Field label="Size" unit={market.name} value={sizeText} onChange={setSize} />
        <Facts>
          <Fact label="Filled so far">{`${sizeOf(market, filled)} ${market.name}`}</Fact>
          <Fact label="Left to fill">
            {replacement
              ? `${sizeOf(market, replacement.size)} ${market.name} (${money(market.notional(replacement.price, replacement.size))})`
              : "–"}
          </Fact>
        </Facts>
        {way && (
          <p className="note">
            {NOTES[way]}
            {order.link === "entry" && " Its exits keep their prices and sizes, and guard only what the new order fills."}
          </p>
        )}
      </SendForm>
    </Dialog>
  );
}
