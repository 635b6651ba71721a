import type { Address, api, Market } from "@halyard-exchange/client";
import { memo } from "react";
import { type Answer, narrow } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { openDialog } from "../parts/Dialog";
import { dateTime, priceOf, sizeOf, words } from "../parts/format";
import { Pending, Table } from "../parts/Table";
import type { OpenOrdersPage } from "./account";
import { EditOrderDialog, isEditable } from "./EditOrder";
import { Send } from "./Send";

export const ORDER_HEADINGS = ["<Market", "<Side", "Price", "Size", "Filled", "<Type", "<Signed"];

const TYPES: Record<string, string> = { limit: "Limit", post_only: "Post-only", ioc: "IOC", fok: "FOK" };

type Listed = api.OpenOrder | api.Order;

/** An exit of the whole position has no size until it fires. */
const sizeText = (market: Market, order: Listed) => (order.wholePosition ? "All" : sizeOf(market, order.size));

function linkText(order: Listed): string | undefined {
  if ("waiting" in order && order.waiting) return "once its entry fills";
  return { entry: "with exits", entry_exit: "exit of an order", position_exit: "exit of the position" }[order.link];
}

function typeText(market: Market, order: Listed): string {
  const { schedule } = order;
  const trigger = order.trigger && `${words(order.trigger)} at ${priceOf(market, order.triggerPrice)}`;
  if (schedule)
    return `TWAP, ${schedule.slices} slices ${schedule.intervalSeconds} s apart${order.reduceOnly ? ", reduce only" : ""}`;
  const timing = !firesAtMarket(order) && TYPES[order.timeInForce];
  const isExit = order.link.endsWith("_exit"); // every exit is reduce-only
  return [trigger, timing, order.reduceOnly && !isExit && "reduce only", linkText(order)].filter(Boolean).join(", ");
}

const firesAtMarket = (order: Listed) => order.trigger !== "" && order.timeInForce === "ioc";

/** A TWAP need not have a limit. */
const priceText = (market: Market, order: Listed) => (order.price ? priceOf(market, order.price) : "market");

function Price({ market, order }: { market: Market; order: Listed }) {
  if (!firesAtMarket(order)) return words(priceText(market, order));
  return (
    <>
      Market <small title="The worst price at which it may trade">to {priceText(market, order)}</small>
    </>
  );
}

/** The cells under ORDER_HEADINGS. */
export function OrderCells({ market, order }: { market: Market; order: Listed }) {
  return (
    <>
      <td className="left">
        <a href={link.trade(market.name)}>{market.name}</a>
      </td>
      <td className={order.side === "buy" ? "left buy" : "left sell"}>{words(order.side)}</td>
      <td>
        <Price market={market} order={order} />
      </td>
      <td>{sizeText(market, order)}</td>
      <td>{sizeOf(market, order.filled)}</td>
      <td className="left long">{typeText(market, order)}</td>
      <td className="left">{dateTime(order.id)}</td>
    </>
  );
}

/** Its hundred rows are drawn again only when the orders have been fetched again, and not for each new price. */
export const OpenOrders = memo(function OpenOrders({ address, page }: { address: Address; page: Answer<OpenOrdersPage> }) {
  const orders = narrow(page, ({ orders }) => orders);
  const { client } = useSession();
  const own = address === client.account;
  const cancelAll = own && (
    <Send what="Cancel all orders" action={() => ({ kind: "cancel_all" })}>
      Cancel all
    </Send>
  );
  // In a halt no node lists orders, but every node takes a cancel.
  if (orders.problem && !orders.data?.length)
    return (
      <>
        <Pending answer={orders} what="open orders" />
        {own && <p className="notice">{cancelAll}</p>}
      </>
    );
  return (
    <Table what="open orders" answer={orders} empty="No open orders." headings={[...ORDER_HEADINGS, cancelAll]}>
      {(order) => {
        const market = client.market(order.market);
        const name = `${order.side} ${sizeText(market, order)} ${market.name} at ${order.trigger ? priceOf(market, order.triggerPrice) : priceText(market, order)}`;
        return (
          <tr key={order.id}>
            <OrderCells market={market} order={order} />
            <td>
              {own && (
                <div className="row actions">
                  {isEditable(order) && (
                    <button
                      aria-label={`Edit ${name}`}
                      onClick={() => openDialog(<EditOrderDialog market={market} order={order} />)}
                    >
                      Edit
                    </button>
                  )}
                  <Send what={`Cancel ${name}`} action={() => ({ kind: "cancel", order: Number(order.id) })}>
                    Cancel
                  </Send>
                </div>
              )}
            </td>
          </tr>
        );
      }}
    </Table>
  );
});
