import { type Abortable, type Address, type api, type Client, type Market, Refusal, type Side } from "@halyard-exchange/client";
import { type Answer, FAST, STEADY, usePoll } from "../data/poll";

/** Gives null if there is no such account, or no address to ask about. */
export async function accountAt(client: Client, address: Address | undefined, options: Abortable) {
  try {
    return address ? await client.query.getAccount({ account: address }, options) : null;
  } catch (error) {
    if (error instanceof Refusal && error.code === "unknown_account") return null;
    throw error;
  }
}

export const useAccount = (address: Address | undefined): Answer<api.GetAccountResponse | null> =>
  usePoll(STEADY, (client, options) => accountAt(client, address, options), [address]);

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

/** All of this browser's account's open orders in a market. It asks for them only while they are wanted. */
export function useOrdersIn({ name }: Market, isWanted = true): Answer<api.OpenOrder[]> {
  return usePoll(
    FAST,
    async (client, options) => {
      const orders: api.OpenOrder[] = [];
      if (!isWanted) return orders;
      let afterId = 0n;
      do {
        const page = await client.query.getOpenOrders({ account: client.account, market: name, afterId }, options);
        orders.push(...page.orders);
        afterId = page.nextAfterId;
      } while (afterId);
      return orders;
    },
    [name, isWanted],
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
