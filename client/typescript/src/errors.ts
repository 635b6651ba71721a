/** The refusal codes of docs/api/refusals.md, by number. 0 is no reason. */
export const REASONS: readonly string[] = [
  "",
  "malformed",
  "too_large",
  "bad_signature",
  "replayed",
  "nonce_too_old",
  "nonce_too_new",
  "unknown_account",
  "key_not_allowed",
  "unknown_market",
  "off_tick",
  "bad_price",
  "bad_size",
  "below_minimum",
  "expired",
  "expiry_too_far",
  "insufficient_margin",
  "outside_band",
  "would_cross",
  "no_liquidity",
  "nothing_to_reduce",
  "self_trade",
  "too_many_orders",
  "rate_limited",
  "block_full",
  "order_closed",
  "replaced",
  "dead_man",
  "reserved",
  "stale_prices",
  "insufficient_funds",
  "bad_amount",
  "bad_leverage",
  "bad_deposit",
  "too_many_keys",
  "book_reset",
  "overloaded",
  "catching_up",
  "not_kept",
  "bad_request",
  "not_triggered",
  "match_limit",
  "position_closed",
  "sibling_filled",
  "entry_unfilled",
  "exit_refused",
  "open_interest_cap",
  "withdrawals_paused",
  "withdrawal_limit",
  "settling",
  "cancel_only",
  "placements_shed",
  "unknown_outcome",
  "protection",
  "order_unseen",
  "unknown_vault",
  "not_for_vault",
  "vault_locked",
  "vault_closed",
  "vault_busy",
  "vault_limit",
  "leader_stake",
  "too_many_vaults",
  "too_many_builders",
  "unknown_code",
  "code_taken",
  "already_set",
];

const RETRYABLE = ["overloaded", "placements_shed", "catching_up", "not_kept", "unknown_outcome"];

/**
 * A failure with a stable code for a bot, and a detail for a person. Beside the refusal codes, there are:
 *
 * - `bad_proof`: a validator served what the others did not sign. It is lying, broken, or of another network.
 * - `fork`: two blocks at one height each have a good commit, so a third or more have lied. Stop trading.
 * - `rolled_back`: operators have restarted the chain, and have given up a block that was proved. See `RolledBack`.
 * - `outlived`: retired keys could have signed a block, and no node has tied it to a later one. It may yet be true.
 * - `unreachable`: no validator gave a usable answer.
 * - `no_outcome`: a ticket's fate cannot be proved. The action may have taken effect.
 * - `unknown_outcome`: the wait for an action's outcome has ended. It may have taken effect, or may yet.
 * - `closed`, `timeout`, `bad_genesis` and `bad_key`.
 */
export class HalyardError extends Error {
  override name = "HalyardError";

  constructor(
    readonly code: string,
    readonly detail: string,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${detail}`, options);
  }
}

/** A validator's no. It is only that validator's word: a liar may refuse an order and gossip it all the same. */
export class Refusal extends HalyardError {
  override name = "Refusal";
  /** The fault is the validator's, so the very same request may succeed later or at another. */
  readonly retryable: boolean;
  /** With `not_kept`: the next height that the validator says it has, or 0. */
  readonly keptFrom: number;
  /** If it rests on the validator's ledger, as `unknown_account` does: that ledger's height. Otherwise 0. */
  readonly height: number;

  constructor({
    code = "",
    detail = "",
    keptFrom = 0n,
    height = 0n,
  }: { code?: string; detail?: string; keptFrom?: bigint; height?: bigint } = {}) {
    // The text is a stranger's, and may be bound for a terminal.
    super(/^[a-z_]{1,40}$/.test(code) ? code : "bad_request", detail.replace(/\p{C}/gu, " "));
    this.retryable = RETRYABLE.includes(code);
    this.keptFrom = Number(keptFrom);
    this.height = Number(height);
  }
}

/** An answer that stops short of a height that was asked for or proved. */
export class Behind extends Refusal {
  constructor(at: number, wanted: number) {
    super({ code: "catching_up", detail: `the validator answered as of block ${at}, and block ${wanted} is needed` });
  }
}

export const badProof = (detail: string) => new HalyardError("bad_proof", detail);
export const malformed = (detail: string) => new HalyardError("malformed", detail);
export const isFork = (error: unknown) =>
  error instanceof HalyardError && (error.code === "fork" || error.code === "rolled_back") && !(error instanceof Refusal);
export const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));

/** Whether error is a refusal that any validator should repeat. */
export const blamesRequest = (error: unknown): error is Refusal => error instanceof Refusal && !error.retryable;
