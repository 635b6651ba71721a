import { REASONS, isCancel, micros } from "../wire.mjs";

// isOwnOutcome is whether an item's error is what the block at that height did with the order: it took it, and ended it
// unfilled for that reason. A repeat may be told that, as the first copy was, if the rest of its batch took effect.
function isOwnOutcome(j, order, code, height) {
  if (j.blocks[height - 1]?.dark) return !j.tookEffect(order);
  const { end, fills, outcomes } = order;
  if (!end || fills.length > 0 || outcomes[0].height !== height || end.height !== height) return false;
  return code === (end.status === "dropped" ? REASONS[end.reason] : "order_closed");
}

// replies judges one answer of Hyperliquid's /exchange.
export function replies(j, r, t, tell) {
  const { check } = j,
    { answer } = t,
    height = answer.height,
    said = () => `${tell()}; the reply was ${JSON.stringify(answer).slice(0, 400)}`;
  // A node that has missed an order's block answers from a later book.
  const missedABlock = j.faulty(t.node, t.sentAt - 30_000, t.doneAt ?? Infinity);
  const earlier = r.actions.some(
    (a) => j.tookEffect(a) && (a.done[0] ?? a.outcomes[0]?.height ?? a.fills[0].height) <= j.heightAt(t.sentAt),
  );
  if (earlier && !r.actions.some(isCancel)) {
    const items = answer.response?.data?.statuses ?? [],
      refusals = items.filter((s, i) => !isOwnOutcome(j, r.actions[i], s.code, height)),
      codes = answer.status === "ok" ? refusals.map((s) => s.code) : [answer.code],
      text = JSON.stringify(answer);
    check(
      85,
      codes.every((c) =>
        [undefined, "replayed", "unknown_outcome", "catching_up", "overloaded", "placements_shed"].includes(c),
      ) || /may have taken effect/.test(text),
      "a repeat is refused as if nothing had happened",
      said,
    );
  }
  if (answer.status !== "ok" || height > j.blocks.length) return;
  const statuses = answer.response.data?.statuses;
  if (!statuses)
    return void check(
      83,
      r.actions[0].kind === "place" ? j.tookEffect(r.actions[0]) : r.actions[0].done.includes(height),
      "ok, and not done",
      said,
    );
  statuses.forEach((s, i) => {
    const a = r.actions[i],
      sum = (fills) => fills.reduce((total, f) => total + f.size, 0n) * micros(j.record.genesis.markets[a.market].lot);
    if (["replayed", "unknown_outcome"].includes(s.code)) return;
    if (isCancel(a)) {
      const order = j.actions.get(`${a.account}:${a.target ?? a.of}`);
      if (s === "success")
        check(83, order.end?.status === "cancelled" || j.blocks[height - 1].dark, "success, and not cancelled", said);
      if (s === "success" || s.code === "order_closed")
        check(
          86,
          !order.fills.some((f) => f.height >= height) &&
            !(order.since && !order.gone && !(order.end?.height <= height) && !j.blocks[height - 1].dark),
          "the order lived on after its cancel was answered",
          said,
        );
    } else if (s.resting)
      check(
        83,
        s.resting.oid === a.id &&
          (a.since === height || (a.since < height && missedABlock) || j.blocks[height - 1].dark) &&
          !(a.end?.height <= height),
        "resting",
        said,
      );
    else if (s.filled)
      check(
        83,
        s.filled.oid === a.id &&
          micros(s.filled.totalSz) === sum(a.fills) &&
          (a.end?.height === height || j.blocks[height - 1].dark),
        "filled",
        said,
      );
    else if (r.attempts.length === 1 || height)
      check(83, a.fills.length === 0 && !(a.since && !(a.end?.height <= height)), "an error, and the order lived", said);
  });
}
