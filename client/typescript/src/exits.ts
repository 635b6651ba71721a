// Stop-losses and take-profits that belong to an order or to a position. docs/trading/stops.md has their rules.

import { type Action, marketOrder, type Order } from "./action.js";
import { ladderAfter } from "./quotes.js";
import type { Lots, Side } from "./unit.js";

/** The size of an exit that closes the position, whatever that is when the exit fires. */
export const WHOLE_POSITION: Lots = 500_000_000_000n;

/** A stop-loss or a take-profit. Its market and side follow from what it is attached to. */
export type Exit = Pick<Order, "price" | "timeInForce" | "expiry" | "clientId"> & {
  trigger: NonNullable<Order["trigger"]>;
  /** By default the entry's size, or the whole position. */
  size?: Lots;
};

/**
 * An exit that trades at once when the index reaches the trigger's price, and no further from that price than slippage
 * (a share of it, in millionths). `side` is the one that closes the position: "sell" for a long.
 */
export function marketExit(side: Side, trigger: Exit["trigger"], slippage: bigint): Exit {
  const { price } = marketOrder({ market: 0, side, size: 1n, reference: trigger.price, slippage });
  return { trigger, price, timeInForce: "ioc" };
}

/**
 * An order with a stop-loss, a take-profit or one of each. They are armed when the order has filled, each ends the
 * other by filling, and both end with the position. Pass all the orders to one `send`.
 */
export function bracket(entry: Order, ...exits: [Exit] | [Exit, Exit]): Order[] {
  const side = entry.side === "buy" ? "sell" : "buy";
  return [{ ...entry, link: "entry" }, ...exits.map((exit) => attach(exit, "entry_exit", entry.market, side, entry.size))];
}

/**
 * A stop-loss, a take-profit or one of each for an open position. `side` is the one that closes it. Pass all the orders
 * to one `send`.
 */
export function positionExits(market: number, side: Side, ...exits: [Exit] | [Exit, Exit]): Order[] {
  return exits.map((exit) => attach(exit, "position_exit", market, side, WHOLE_POSITION));
}

function attach(exit: Exit, link: Order["link"], market: number, side: Side, size: Lots): Order {
  return { ...exit, kind: "place", link, market, side, size: exit.size ?? size, reduceOnly: true };
}

/** Cuts actions into runs of at most `most`, and never inside a group. */
export function splitIntoEnvelopes(actions: Action[], most: number): Action[][] {
  const runs: Action[][] = [];
  for (let next = 0; next < actions.length;) {
    const together = actions.slice(next, next + Math.min(groupLength(actions, next), most));
    const last = runs.at(-1);
    if (last && last.length + together.length <= most) last.push(...together);
    else runs.push(together);
    next += together.length;
  }
  return runs;
}

/** How many of the actions, from that one on, must be signed together. */
function groupLength(actions: Action[], first: number): number {
  if (actions[first]!.kind === "quote") return 1 + ladderAfter(actions, first).length;
  if (actions[first]!.kind === "options" && actions[first + 1]?.kind === "place") return 1 + groupLength(actions, first + 1);
  return bracketLength(actions.slice(first, first + 3));
}

/** How many of the actions, from the first, are one bracket. */
function bracketLength(actions: Action[]): number {
  const [first, second, third] = actions.map((action) => (action.kind === "place" ? action : undefined));
  if (first?.link === "entry" && second?.link === "entry_exit") return third?.link === "entry_exit" ? 3 : 2;
  if (first?.link !== "position_exit" || second?.link !== "position_exit") return 1;
  const samePosition = first.market === second.market && first.side === second.side;
  return samePosition && first.trigger?.kind !== second.trigger?.kind ? 2 : 1;
}
