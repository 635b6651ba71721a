import type { api } from "@halyard-exchange/client";
import { fixed, usd } from "../parts/format";

const HOUR = 3_600_000_000;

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
