import { HalyardError, type Market, type Rules } from "@halyard-exchange/client";
import { money, shareOf, usd, words } from "../parts/format";

/** A failure, in words for a trader. */
export interface Problem {
  code: string;
  text: string;
}

/** The reasons that a trader at this screen is likely to meet. docs/api/refusals.md has them all. */
const REASONS: Record<string, string> = {
  unreachable: "No validator is answering.",
  catching_up: "No validator can confirm that it is up to date.",
  insufficient_margin: "Not enough margin.",
  insufficient_funds: "That is more than the account has free.",
  rate_limited: "The account is sending too fast. Wait a few seconds.",
  too_many_keys: "An account has at most 16 trading keys. Revoke one on the Portfolio page.",
  key_not_allowed: "The key may not do that for this account. It may have been revoked.",
  stale_prices: "The index price is stale, so positions can only be reduced and no money leaves.",
  open_interest_cap: "This market's open interest is at its cap. Positions can still be reduced.",
  withdrawals_paused: "Withdrawals are paused for a few minutes, after a sharp move.",
  withdrawal_limit: "That is more than may leave the exchange just now. Withdraw less, or wait.",
  settling: "The exchange is closing bankrupt accounts. Try again in a moment.",
  cancel_only: "Its block was cancel-only, so that makers' cancels could catch up. Nothing traded. Send it again.",
  placements_shed: "The exchange is busy. It took the cancel, and had no room for the new order.",
  would_cross: "Post-only, and it would have traded at once.",
  no_liquidity: "Too little on the book within its price.",
  nothing_to_reduce: "Reduce-only, and no position is left to reduce beyond what your other reduce-only orders cover.",
  position_closed: "Reduce-only, and its position has ended.",
  sibling_filled: "The other exit filled.",
  entry_unfilled: "The order that it was attached to did not fill in full. This exit does not guard any part that did.",
  exit_refused: "One of its exits could not be placed.",
  outside_band: "Too far from the index price.",
  replaced: "A later one took its place.",
  self_trade: "A newer order of yours met it.",
  order_closed: "The order had already ended.",
  nonce_too_old: "No block took it in time, and none can now.",
  book_reset: "The network lost its book, and every open order with it.",
  bad_leverage: "The margin mode cannot change while a position is open.",
  unknown_vault: "There is no vault at that address. It may have been closed.",
  not_for_vault: "A vault takes money only for shares, and pays it only to its holders.",
  vault_locked: "Your holding is still locked after your last deposit.",
  vault_closed: "The vault takes no deposits: its leader has stopped them, or it is closed or ruined.",
  vault_busy: "Your last request to the vault, or its last distribution, is not done yet.",
  vault_limit: "The fill would pass the vault's cost limit or its loss limit.",
  leader_stake: "The vault's leader must keep 5% of it, and $100. This would leave it less.",
  too_many_vaults: "An account may hold shares in at most 100 vaults, and lead 10.",
};

/** The EIP-1193 code for a request that the wallet's owner turned down. */
const DECLINED = 4001;

export const wasDeclined = (error: unknown) => (Object(error) as { code?: unknown }).code === DECLINED;

export const explain = (code: string) => REASONS[code] ?? `${words(code)}.`;

/** Is `explain` with this network's limit, for the reasons that have one. A block's outcome has only the code. */
export function explainWithLimit(code: string, rules: Rules, market: Market | undefined): string {
  const least = money(rules.minDeposit);
  if (code === "too_many_orders")
    return `An account may have one open order for each ${money(rules.equityPerOrder)} of its equity. Cancel some, or deposit more.`;
  if (code === "below_minimum" && market)
    return `An order, or each slice of a TWAP, must be worth ${money(rules.minOrderValue)}.`;
  if (code === "below_minimum") return `An account must keep ${least}, unless it has no positions and is emptied.`;
  if (code === "bad_amount")
    return `A transfer must be to another account, and one that opens an account must be at least ${least}.`;
  if (code === "unknown_market" && market) return `${market.name} has been settled, and takes no orders.`;
  if (code === "outside_band" && market) return `${market.name} trades only within ${shareOf(market.band)} of its index.`;
  if (code === "open_interest_cap" && market)
    return `Open interest in ${market.name} is at its cap of ${money(market.openInterestCap)}. Positions can still be reduced.`;
  return explain(code);
}

export function problemOf(error: unknown): Problem {
  if (!(error instanceof HalyardError)) {
    // A wallet's errors are plain objects.
    const { message } = Object(error) as { message?: unknown };
    return { code: "", text: wasDeclined(error) ? "You declined it in your wallet." : String(message ?? error) };
  }
  if (error.code === "unreachable") {
    const { cause } = error;
    return cause instanceof HalyardError && ["bad_proof", "outlived"].includes(cause.code)
      ? problemOf(cause)
      : { code: error.code, text: explain(error.code) };
  }
  if (["placements_shed", "catching_up"].includes(error.code)) return { code: error.code, text: explain(error.code) };
  // Validators give margin and funds to the micro.
  const detail = error.code.startsWith("insufficient_")
    ? error.detail.replace(/\$(\d+(\.\d+)?)/g, (_, sum: string) => usd(sum))
    : error.detail;
  return { code: error.code, text: `${detail.charAt(0).toUpperCase()}${detail.slice(1)}.` };
}
