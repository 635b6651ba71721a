// What may leave an account is what the documents say, and no withdrawal is held back without a cause.
import { REASONS, micros } from "../wire.mjs";
import { largest, smallest } from "./arithmetic.mjs";

export function funds(j) {
  const answered = (method) => j.record.questions.filter((q) => q.method === method && q.answer);
  for (const q of answered("GetAccount")) transferable(j, q);

  // The storm's prices are calm and nobody is liquidated, so a pause is not expected. If nodes report one, it is believed.
  const wasPaused = answered("GetMarkets").some((q) => Number(q.answer.withdrawalsPausedUntil));
  for (const a of j.actions.values()) {
    if (a.kind !== "withdrawal" || wasPaused) continue;
    const isHeld = a.outcomes.some((o) => REASONS[o.reason] === "withdrawals_paused");
    j.check(35, !isHeld, "a withdrawal was refused for a pause that nobody reported", () => `${a.account}:${a.id}`);
  }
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
  // Stale prices, as after a long halt, stop transfers too. A pause stops only withdrawals, and the answer does not say which it is.
  if (answer.withdrawalsSuspended && answer.transferable === "0") free = 0n;
  const isRight = micros(answer.transferable) === free && micros(answer.withdrawable) <= free;
  j.check(12, isRight, "what may leave an account", () => `${j.about(node, sentAt)}: not ${free} in ${JSON.stringify(answer)}`);
}
