// Shrinks, moves, self-trades and adopted stops, by docs/trading/orders.md and accounts.md.
import { IOC, OPTION, REASONS, micros } from "../wire.mjs";
import { lotValue } from "./arithmetic.mjs";

export const filledAt = (order, height) => order.fills.reduce((sum, f) => sum + (f.height <= height ? f.size : 0n), 0n);

// sizeAt is the most that an order may fill in all, once the block of that height has amended it.
export const sizeAt = (order, height) =>
  (order.cuts ?? []).reduce((size, cut) => (cut.height <= height && cut.size < size ? cut.size : size), BigInt(order.size));

// noteAmendments gives orders the sizes that a block's shrinks and moves leave them. Those come before its fills.
export function noteAmendments(j, height, outcomes) {
  const cut = (order, size) => size > filledAt(order, height) && (order.cuts ??= []).push({ height, size });
  const actionsOf = (list) => list.flatMap((o) => j.actions.get(`${o.account}:${o.id}`) ?? []);
  for (const a of actionsOf(outcomes.filter((o) => o.status === "done")))
    if (a.kind === "shrink") cut(j.actions.get(`${a.account}:${a.order}`), BigInt(a.size));
  const moves = actionsOf(outcomes.filter((o) => o.envelope)).filter((a) => a.options & OPTION.onlyWhatIsLeft);
  for (const move of moves.sort((a, b) => a.id - b.id)) {
    const old = j.actions.get(`${move.account}:${move.replaces}`);
    cut(move, sizeAt(old, height) - filledAt(old, height));
  }
}

export function amendments(j) {
  const actions = [...j.actions.values()];
  for (const step of [shrinks, moves, selfTrades, adoptions]) step(j, actions);
}

function shrinks(j, actions) {
  const { markets, rules } = j.record.genesis;
  for (const shrink of actions.filter((a) => a.kind === "shrink" && a.outcomes.length)) {
    const order = j.actions.get(`${shrink.account}:${shrink.order}`);
    const [{ height, status, reason }] = shrink.outcomes;
    const where = () => `order ${order.account}:${order.id}, shrunk to ${shrink.size} in block ${height} (${REASONS[reason]})`;
    if (status !== "done") {
      const isOpenLater = order.since && !(order.end?.height <= height) && !(order.gone <= height);
      j.check(190, !isOpenLater, "a shrink of a live order was refused", where);
      continue;
    }
    const filled = filledAt(order, height - 1);
    const left = BigInt(shrink.size) > filled ? BigInt(shrink.size) - filled : 0n;
    const filledSince = filledAt(order, Infinity) - filled;
    j.check(190, filledSince <= left, "an order filled beyond its shrink", where);
    if (filledSince && shrink.size < order.size) j.figure("orders that filled after a shrink");
    const leavesTooLittle = left * lotValue(markets[order.market], BigInt(order.price)) < micros(rules.min_order_value);
    if (leavesTooLittle && order.end?.height === height) order.mayEndBy.add("none");
  }
}

function moves(j, actions) {
  for (const move of actions.filter((a) => a.options & OPTION.onlyWhatIsLeft && a.fills.length)) {
    let first = move;
    let filled = filledAt(move, Infinity);
    while (first.replaces) {
      first = j.actions.get(`${first.account}:${first.replaces}`);
      filled += filledAt(first, Infinity);
    }
    const where = () => `${move.account}:${move.id} and its forerunners filled ${filled}`;
    j.check(191, filled <= sizeAt(first, Infinity), "an order and its moves filled beyond its size", where);
    if (filled > filledAt(move, Infinity)) j.figure("moves that filled after a forerunner had");
  }
}

function selfTrades(j, actions) {
  const orders = actions.filter((a) => a.kind === "place");
  const isByOwner = (order) => j.record.requests[order.request].signer === j.ownerOf(order.account);
  const mayRemove = (taker, maker) =>
    !(taker.options & OPTION.cancelTaker) &&
    (taker.account === maker.account || (taker.options & OPTION.acrossOwner && isByOwner(taker)));
  const meets = (taker, maker) =>
    taker.market === maker.market &&
    taker.side !== maker.side &&
    taker.outcomes[0]?.height <= maker.end.height &&
    (taker.trigger || taker.twap ? !(taker.end?.height < maker.end.height) : taker.outcomes[0].height === maker.end.height) &&
    (taker.side ? taker.price <= maker.price : taker.price >= maker.price) &&
    j.ownerOf(taker.account) === j.ownerOf(maker.account);

  for (const order of orders) {
    const where = () => `order ${order.account}:${order.id}, which ended in block ${order.end?.height}`;
    for (const { maker } of order.options & OPTION.acrossOwner ? order.fills : [])
      j.check(192, j.ownerOf(maker.account) !== j.ownerOf(order.account), "a trade within one owner's accounts", where);
    if (REASONS[order.end?.reason] !== "self_trade") continue;
    if (order.style < IOC) {
      const isAsked = orders.some((taker) => meets(taker, order) && mayRemove(taker, order));
      j.check(192, isAsked, "a resting order was dropped for a taker that may not remove it", where);
      continue;
    }
    const asksToStop = order.options & (OPTION.cancelTaker | OPTION.cancelBoth);
    const mustStop = order.options & OPTION.acrossOwner && !isByOwner(order);
    j.check(192, asksToStop || mustStop, "a taker was stopped unasked", where);
    j.figure(asksToStop ? "takers that stopped at their own orders" : "trading keys that stopped at their owner's orders");
  }
}

function adoptions(j, actions) {
  for (const copy of actions.filter((a) => a.adoptedFrom && a.armed)) {
    const revokedAt = actions.find((a) => a.kind === "revoke" && a.key === copy.adoptedFrom)?.done[0];
    // Its position only grows, and its trigger is never reached.
    const where = () => `order ${copy.id} is ${copy.end.status} (${REASONS[copy.end.reason]}) in block ${copy.end.height}`;
    if (revokedAt) j.check(252, !copy.end || copy.end.status === "expired", "an adopted stop ended early", where);
  }
}
