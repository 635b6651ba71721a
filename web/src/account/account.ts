import { type Address, type api, type Market, Refusal, type Side } from "@halyard-exchange/client";
import { type Answer, STEADY, usePoll } from "../data/poll";

/** Its data is null if there is no such account, or no address to ask about. */
export function useAccount(address: Address | undefined): Answer<api.GetAccountResponse | null> {
  return usePoll(
    STEADY,
    async (client, options) => {
      try {
        return address ? await client.query.getAccount({ account: address }, options) : null;
      } catch (error) {
        if (error instanceof Refusal && error.code === "unknown_account") return null;
        throw error;
      }
    },
    [address],
  );
}

export const openPositions = (account: api.GetAccountResponse | null) => account?.positions.filter((p) => p.size !== "0") ?? [];

/** How many of an account's open orders are shown. They are its oldest. */
export const MAX_ORDERS = 100;

export type OpenOrdersPage = Pick<api.GetOpenOrdersResponse, "orders" | "nextAfterId">;

export function useOpenOrders(address: Address | undefined): Answer<OpenOrdersPage> {
  return usePoll(
    STEADY,
    async (client, options) =>
      address ? client.query.getOpenOrders({ account: address, limit: MAX_ORDERS }, options) : { orders: [], nextAfterId: 0n },
    [address],
  );
}

/** A list that has all of an account's open orders in a market, or undefined while no such list is to be had. */
export function useOrdersCovering(
  market: Market,
  address: Address | undefined,
  oldest?: OpenOrdersPage,
): api.OpenOrder[] | undefined {
  const hasMore = Boolean(oldest?.nextAfterId);
  const ofMarket = usePoll(
    STEADY,
    async (client, options) =>
      hasMore ? client.query.getOpenOrders({ account: address, market: market.name }, options) : undefined,
    [address, market, hasMore],
  );
  const page = hasMore ? ofMarket.data : oldest;
  return page?.nextAfterId ? undefined : page?.orders;
}

/** The exits that wait for an order to fill. */
export function useWaitingExits(entry: api.OpenOrder): Answer<api.OpenOrder[]> {
  return usePoll(
    STEADY,
    async (client, options) => {
      const exits: api.OpenOrder[] = [];
      if (entry.link !== "entry") return exits;
      let afterId = 0n;
      do {
        const page = await client.query.getOpenOrders({ account: client.account, market: entry.market, afterId }, options);
        exits.push(...page.orders.filter((order) => order.waiting && order.bracket === entry.bracket));
        afterId = page.nextAfterId;
      } while (afterId);
      return exits;
    },
    [entry],
  );
}

/** The side of an order that reduces a position. */
export const closingSide = (position: api.Position): Side => (position.size.startsWith("-") ? "buy" : "sell");

/** A position's stop-losses or take-profits, oldest first. Those that still wait for their entry do not guard it. */
export function exitsOf(position: api.Position, orders: api.OpenOrder[], kind: string): api.OpenOrder[] {
  const guards = (order: api.OpenOrder) => order.armed && order.reduceOnly && order.side === closingSide(position);
  return orders.filter((order) => order.market === position.market && order.trigger === kind && guards(order));
}

/** Whether exits of one kind would together close all of a position. An entry's exits have only that entry's size. */
export function closesAll(market: Market, position: api.Position, exits: api.OpenOrder[]): boolean {
  const lots = exits.reduce((sum, exit) => sum + market.parseSize(exit.size) - market.parseSize(exit.filled), 0n);
  return exits.some((exit) => exit.wholePosition) || lots >= market.parseSize(position.size.replace("-", ""));
}
