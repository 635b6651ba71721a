// Changes a resting order's price or size. docs/trading/orders.md has the rules.

import {
  type api,
  edit,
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
import { useHead } from "../data/live";
import { ONCE, usePoll } from "../data/poll";
import { explain } from "../data/problem";
import { useSession } from "../data/session";
import { Dialog, SendForm, sendingOf } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { Field } from "../parts/Field";
import { money, priceOf, sizeOf, words } from "../parts/format";
import { attempt, readPrice, sizeInCoins } from "../parts/typed";
import { useDepth } from "../trade/Book";
import { checkExit, indexAtEntry, opposite, type TriggerKind } from "../trade/exits";
import { useFarPriceCheck } from "../trade/FarPrice";
import { checkPlaceable } from "../trade/placeable";
import { checkSize } from "../trade/plan";
import { fitReducing } from "../trade/reducing";
import { useSetting } from "../trade/setting";
import { useOrdersIn } from "./account";
import { type Lost, PutBack } from "./PutBack";

/** Stops, exits and TWAPs have terms that a price and a size do not cover. */
export const isEditable = (order: api.OpenOrder) => !order.trigger && !order.schedule;

/** The first protocol that has shrinks and moves. */
const AMENDING_PROTOCOL = 2;
/** The first in which a replacement can keep its old order if it fails. */
const EDITING_PROTOCOL = 4;
/** How deep into the book a new price is followed. */
const LEVELS = 100;

const NOTES = {
  shrink: "The order keeps its place in the queue.",
  move: "A new order takes this one's place, at the back of the queue. It is no larger than what is left of this one by then.",
  replace: "A new order takes this one's place, at the back of the queue. What fills while it is on its way is not taken off.",
};
type Way = keyof typeof NOTES;

/** The safest way to give an order that price and that size in all. A reduce-only order can be neither shrunk nor moved. */
function wayOf(market: Market, order: api.OpenOrder, price: Ticks, size: Lots, canAmend: boolean): Way {
  if (!canAmend || order.reduceOnly || size > market.parseSize(order.size)) return "replace";
  return price === market.parsePrice(order.price) && order.link === "" ? "shrink" : "move";
}

function stepOf(market: Market, way: Way, replacement: Order, filled: Lots, canKeepOld: boolean): Step {
  const { side, size, price, replaces } = replacement;
  const terms = (size: Lots) => `${sizeOf(market, size)} ${market.name} at ${priceOf(market, price)}`;
  const what = `Change to ${side} ${way === "replace" ? "" : "up to "}${terms(size)}`;
  if (way === "shrink") {
    const action = { kind: "shrink", order: replaces!, size: size + filled } as const;
    return { what, action, renames: `${words(side)} ${terms(action.size)}` };
  }
  if (way === "replace" && !canKeepOld) return { what, action: replacement };
  const [options, action] = canKeepOld
    ? edit(replaces!, replacement, { onlyWhatIsLeft: way === "move" })
    : move(replaces!, replacement);
  return { what, options, action };
}

/** What becomes of an entry's exits, if it has any. */
function noteOnExits(market: Market, exits: api.OpenOrder[]): string {
  if (!exits[0]) return "";
  const size = exits[0].wholePosition ? "the whole position" : `up to ${sizeOf(market, exits[0].size)} ${market.name}`;
  return ` Its exits keep their prices, and close ${size}. Until the new order has filled in full, they guard nothing that has filled.`;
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
  const title = `Edit your ${order.side} of ${market.name}`;
  const setting = useSetting(market, useDepth(market, LEVELS).data);
  const index = setting?.index;
  const isCancelOnly = Boolean(useHead().data?.header?.cancelOnly);
  // It may fill or end while the dialog is open.
  const open = useOrdersIn(market);
  const protocol = usePoll(
    ONCE,
    async (client, options) => {
      const { all, asOf } = await client.charters(options);
      const begun = all.filter(({ height }) => height <= asOf.height + 1);
      return Math.max(1, ...begun.map(({ changes }) => changes.protocol ?? 1));
    },
    [],
  ).data;
  const canKeepOld = protocol !== undefined && protocol >= EDITING_PROTOCOL;
  const now = open.data?.find(({ id }) => id === order.id);
  const exits = open.data?.filter(({ waiting, bracket }) => waiting && bracket === order.bracket) ?? [];
  const filled = market.parseSize((now ?? order).filled);
  const [priceText, setPrice] = useState(order.price);
  const [sizeText, setSize] = useState(order.size);

  const { value: change, mistake } = attempt((): { replacement: Order; way: Way; caution?: string } | undefined => {
    if (open.data && !now) throw new Error(`The order has ended${order.link === "entry" ? ", and no exits wait for it" : ""}.`);
    const price = readPrice(market, "Price", priceText);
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
    if (!setting || !now || protocol === undefined) return undefined;
    if (price !== market.parsePrice(order.price)) checkExits(market, replacement, exits, setting.index);
    const way = wayOf(market, now, price, size, protocol >= AMENDING_PROTOCOL);
    if (way !== "shrink" && canKeepOld && isCancelOnly)
      throw new Error("Blocks are cancel-only, so the order can only be cancelled or made smaller.");
    if (way !== "shrink") checkPlaceable(setting, replacement, open.data!, isCancelOnly);
    const fit = order.reduceOnly ? fitReducing(setting, replacement, open.data!) : undefined;
    if (fit?.limit) throw new Error(`Size: ${fit.limit}`);
    return { replacement, way, caution: fit?.warning };
  });
  const { replacement, way } = change ?? {};
  const { isMeant, question } = useFarPriceCheck(replacement, index);
  const [lost, setLost] = useState<Lost>();
  const send = async () => {
    const entries = await act(client, stepOf(market, way!, replacement!, filled, canKeepOld));
    const { droppedAfterCancel: reason } = entries[0]!;
    setLost(reason ? { order: now!, exits, why: explain(reason) } : undefined);
    return entries;
  };
  if (lost && open.data && !now) {
    return (
      <Dialog title={title}>
        <PutBack market={market} {...lost} />
      </Dialog>
    );
  }
  return (
    <Dialog title={title}>
      <SendForm
        label="Change the order"
        sending={sendingOf(client, `edit ${order.id}`)}
        send={way && !open.problem && isMeant ? send : undefined}
        warning={open.problem?.text ?? mistake ?? change?.caution}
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
            {noteOnExits(market, exits)}
          </p>
        )}
      </SendForm>
    </Dialog>
  );
}
