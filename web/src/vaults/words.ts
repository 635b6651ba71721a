import { type Address, type api, parseMicros } from "@halyard-exchange/client";
import { cents, fixed, usd } from "../parts/format";

const HOUR = 3_600_000_000;

/** A leader holds at least one part in so many. */
const LEADERS_PART = 20n;
/** A vault whose shares have fallen to this is ruined. */
const RUINED_PRICE = 0.001;

/** A name may be all spaces, or other characters that nobody sees. */
export const nameOf = ({ name }: api.Vault) =>
  /[\p{L}\p{N}\p{P}\p{S}]/u.test(name.replace(/\p{DI}|\u2800/gu, "")) ? name : "Unnamed vault";

export function whyNoDeposits(account: Address | undefined, vault: api.Vault): string | undefined {
  if (vault.closed) return "Its leader has closed it, and its holders are being paid.";
  if (Number(vault.sharePrice) < RUINED_PRICE) return "It is ruined, and takes no deposits.";
  return !vault.takesDeposits && vault.leader !== account ? "Its leader has stopped deposits." : undefined;
}

/** The most that an account can deposit before the leader's share is too small. The leader has no such limit. */
export function roomFor(account: Address | undefined, { leader, equity, leaderShare }: api.Vault): bigint | undefined {
  if (account === leader) return undefined;
  const room = (parseMicros(equity) * parseMicros(leaderShare) * LEADERS_PART) / 1_000_000n - parseMicros(equity);
  return room > 0n ? parseMicros(cents(room)) : 0n;
}

export function lockOf({ lock }: api.Vault): string {
  const hours = Number(lock) / HOUR;
  if (hours === 0) return "None";
  if (hours < 1) return `${Math.ceil(hours * 60)} min`;
  return hours < 48 ? `${fixed(hours, hours % 1 ? 1 : 0)} h` : `${fixed(hours / 24, hours % 24 ? 1 : 0)} days`;
}

/** The most of a holding that a leader could pass to a friend before its lock ends, by the cost limit. */
export const mostTakenInLock = ({ lock, costLimit }: api.Vault) =>
  Math.min(1, (1 + Number(lock) / HOUR / 24) * Number(costLimit));

/** The holding's request that has yet to get its price, if it has one. */
export function waitingOf({ depositing, withdrawing, value }: api.VaultHolding): string | undefined {
  if (depositing) return `A deposit of ${usd(depositing)}`;
  if (!withdrawing) return undefined;
  return `A withdrawal of ${Number(withdrawing) < Number(value) ? usd(withdrawing) : "everything"}`;
}
