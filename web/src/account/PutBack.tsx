// The book or the index can move between the screen's check of an edit and its block. Before protocol 4 the old order is then
// gone, and this offers it again.

import { type api, bracket, type Exit, type Market, type Order, type Side, type TimeInForce } from "@halyard-exchange/client";
import { WHOLE_POSITION } from "@halyard-exchange/client";
import { act, type Step } from "../data/activity";
import { ONCE, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { SendForm } from "../parts/Dialog";
import { priceOf, sizeOf, words } from "../parts/format";
import { nameOfExit, type TriggerKind } from "../trade/exits";

export interface Lost {
  order: api.OpenOrder;
  /** Those that waited for it. */
  exits: api.OpenOrder[];
  /** Why its replacement was dropped. */
  why: string;
}

const exitOf = (market: Market, exit: api.OpenOrder): Exit => ({
  price: market.parsePrice(exit.price),
  timeInForce: exit.timeInForce as TimeInForce,
  trigger: { kind: exit.trigger as TriggerKind, price: market.parsePrice(exit.triggerPrice) },
});

function stepsOf(market: Market, order: api.OpenOrder, size: bigint, oldExits: api.OpenOrder[]): Step[] {
  const entry: Order = {
    kind: "place",
    market: market.index,
    side: order.side as Side,
    price: market.parsePrice(order.price),
    size,
    timeInForce: order.timeInForce as TimeInForce,
    reduceOnly: order.reduceOnly,
    expiry: Number(order.expiry),
    clientId: order.clientId || undefined,
  };
  const what = `${words(order.side)} ${sizeOf(market, size)} ${market.name} at ${priceOf(market, order.price)}`;
  if (oldExits.length === 0) return [{ what, action: entry }];
  const exits = oldExits.map((exit) => exitOf(market, exit));
  const [linked, ...actions] = bracket(entry, ...(exits as [Exit]));
  const sizeOfExit = ({ wholePosition, size }: api.OpenOrder) => (wholePosition ? WHOLE_POSITION : market.parseSize(size));
  return [
    { what, action: linked! },
    ...actions.map((action, i) => ({
      what: nameOfExit(market, exits[i]!),
      action: { ...action, size: sizeOfExit(oldExits[i]!) },
    })),
  ];
}

export function PutBack({ market, order, exits, why }: Lost & { market: Market }) {
  const { client } = useSession();
  // It may have filled more while the edit was on its way.
  const left = usePoll(
    ONCE,
    async (client, options) => {
      const ended = (await client.query.getOrder({ account: client.account, id: order.id }, options)).order;
      if (!ended) throw new Error("The validator does not know what the order had filled.");
      return market.parseSize(order.size) - market.parseSize(ended.filled);
    },
    [order],
  );
  const steps = left.data && left.data > 0n ? stepsOf(market, order, left.data, exits) : undefined;
  return (
    <SendForm label="Place it again" send={steps && (() => act(client, ...steps))} warning={left.problem?.text}>
      <p className="warning">
        The change was dropped. {why} The old order has ended{exits.length > 0 && ", with its exits"}.
      </p>
      <ul className="points">
        {steps?.map(({ what }) => (
          <li key={what}>{what}</li>
        ))}
      </ul>
    </SendForm>
  );
}
