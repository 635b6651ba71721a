// What the ledger lists under one name, and a trader knows as two things: fees among transfers, and returns among deposits.

import { type Abortable, type api, type Client, parseMicros, TREASURY_ADDRESS } from "@halyard-exchange/client";
import { useContract } from "../bridge/Steps";
import { ONCE, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { money } from "../parts/format";

export const isWithdrawal = ({ kind }: api.Transfer) => kind === "withdrawal";

/** A fee is listed as a transfer to the treasury. Nobody signed it, so it has no ID. */
export const kindOf = ({ kind, to, id }: api.Transfer) =>
  kind === "transfer" && to === TREASURY_ADDRESS && id === 0n ? "withdrawal_fee" : kind;

/** The second half of a deposit in a vault, which brings the money or a part of it to the vault, or back to the depositor. */
export const endsVaultDeposit = ({ kind, from }: api.Transfer) => kind === "vault_deposit" && from === "";

export const sumOf = (transfers: api.Transfer[], part: "amount" | "commission" | "closingCost") =>
  transfers.reduce((sum, transfer) => sum + parseMicros(transfer[part] || "0"), 0n);

/** What was taken off payments for a vault's shares, in words. It is empty if nothing was. */
export function deductionsOf(payments: api.Transfer[]): string {
  const [commission, cost] = [sumOf(payments, "commission"), sumOf(payments, "closingCost")];
  const parts = [
    commission > 0n && `${money(commission)} of commission`,
    cost > 0n && `${money(cost)} for closing positions`,
  ].filter(Boolean);
  return parts.length > 0 ? `after ${parts.join(" and ")}` : "";
}

/**
 * What to call a deposit. A bridge gives back a withdrawal that it cannot pay as a deposit, and only its contract knows which
 * those are. Without a wallet to ask that, any deposit of the amount of an earlier withdrawal may be one.
 */
export function useNameOfDeposit({ to, number, amount, time }: api.Transfer): string {
  const { bridge } = useSession();
  const contract = useContract()?.contract;
  const name = async (client: Client, options: Abortable) => {
    if (!bridge) return "Deposit";
    const isReturn = await contract?.isReturn(number, to, parseMicros(amount)).catch(() => undefined);
    if (isReturn !== undefined) return isReturn ? "Returned withdrawal" : "Deposit";
    const { transfers } = await client.query.listTransfers({ account: to, range: { to: time, limit: 1000 } }, options);
    const twin = transfers.find((earlier) => isWithdrawal(earlier) && earlier.amount === amount);
    return twin ? `Deposit, or receipt ${twin.number} returned` : "Deposit";
  };
  return usePoll(ONCE, name, [contract, number]).data ?? "Deposit";
}
