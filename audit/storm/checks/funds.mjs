// What may leave an account is what the documents say, and no withdrawal is held back without a cause.
import { REASONS, isQuorum, micros, reportsIn, seatsAt, trust } from "../wire.mjs";
import { largest, smallest } from "./arithmetic.mjs";

export function funds(j) {
  const answered = (method) => j.record.questions.filter((q) => q.method === method && q.answer);
  for (const q of answered("GetAccount")) transferable(j, q);

  // Only a bankruptcy pauses withdrawals, and the storm has none: P6 fails any fill that was not signed.
  for (const { node, sentAt, answer } of answered("GetMarkets"))
    j.check(35, !Number(answer.withdrawalsPausedUntil ?? 0), "a pause with no bankruptcy", () => j.about(node, sentAt));
  for (const a of j.actions.values()) {
    if (a.kind !== "withdrawal") continue;
    const isHeld = a.outcomes.some((o) => REASONS[o.reason] === "withdrawals_paused");
    j.check(35, !isHeld, "a withdrawal was refused for a pause, with no bankruptcy", () => `${a.account}:${a.id}`);
  }
}

// lacksReports is whether the blocks up to a height leave some market stale, by docs/trading/markets.md.
function lacksReports({ record, blocks }, height) {
  const { markets, rules } = record.genesis;
  const cuts = blocks.slice(0, height).filter((b) => b.header);
  const since = cuts.at(-1)?.header.time - rules.report_life_us;
  const reports = cuts
    .filter((b) => b.header.time >= since - rules.nonce_ahead_us && record.bodies.has(b.height))
    .flatMap((b) => reportsIn(record.bodies.get(b.height)));
  const alive = [...new Map(reports.map((r) => [r.validator, r])).values()].filter((r) => r.time >= since);
  const seats = seatsAt(trust(record), cuts.at(-1)?.height ?? 1);
  const pricing = (market) => alive.filter((r) => r.prices[market] > 0);
  return markets.some((_, market) => !isQuorum(seats, pricing(market)));
}

// The storm's accounts have only their cross pools. answers.mjs holds the balance and the equity against the replay.
function transferable(j, { node, sentAt, answer }) {
  const equity = micros(answer.equity);
  const unrealisedProfit = largest(
    0n,
    (answer.positions ?? []).reduce((sum, p) => sum + micros(p.unrealizedPnl), 0n),
  );
  let free = largest(0n, equity - micros(answer.initialMargin) - unrealisedProfit);
  // An account with a position cannot be emptied, so it must keep the least deposit.
  if (answer.positions?.some((p) => micros(p.size)))
    free = smallest(free, largest(0n, equity - micros(j.record.genesis.rules.min_deposit)));
  if (answer.withdrawalsSuspended) {
    const hasCause = lacksReports(j, Number(answer.height)) && j.excuse("stalePrices");
    const where = () => `${j.about(node, sentAt)}: ${JSON.stringify(answer)}`;
    j.check(12, hasCause, "withdrawals are suspended with no cause", where);
    j.check(12, answer.withdrawable === "0", "something is withdrawable while withdrawals are suspended", where);
    if (answer.transferable === "0") free = 0n; // A position in a stale market stops transfers too.
  }
  const isRight = micros(answer.transferable) === free && micros(answer.withdrawable) <= free;
  j.check(12, isRight, "what may leave an account", () => `${j.about(node, sentAt)}: not ${free} in ${JSON.stringify(answer)}`);
}
