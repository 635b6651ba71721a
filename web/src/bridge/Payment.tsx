// The steps of a withdrawal, from its receipt to the tokens.

import type { Abortable, Address, Client, ID, Withdrawal } from "@halyard-exchange/client";
import { ONCE, STEADY, usePoll } from "../data/poll";
import { Warning } from "../parts/Field";
import type { Contract } from "./contract";
import { isCredited } from "./credit";
import { messageOf, Steps, useContract, WAITING_FOR_FINALITY } from "./Steps";

const NAMES = ["Debited", "Signed", "Dispute period", "Paid"];
const UNKNOWN = "It is unknown here whether this is paid, on its way, or returned to the account.";

/** Whether a payment is that of a withdrawal, and does not only share its number. A destination that is no address pays zero. */
function pays({ account, to, amount }: { account: string; to: string; amount: bigint }, withdrawal: Withdrawal): boolean {
  const digits = /^(?:0x)?([0-9a-fA-F]{40})$/.exec(withdrawal.destination.trim())?.[1] ?? "0";
  return account === withdrawal.account && amount === withdrawal.amount && BigInt(to) === BigInt(`0x${digits}`);
}

async function describeReturn(contract: Contract, client: Client, withdrawal: Withdrawal, options: Abortable): Promise<string> {
  const number = await contract.returnOf(BigInt(withdrawal.number));
  if (!number) return "It could not be paid, so the bridge returned it. Look for it as a deposit among the account's transfers.";
  const isBack = await isCredited(contract, client, { ...withdrawal, number, above: withdrawal.height }, options);
  return `It could not be paid, so it ${isBack ? "has gone" : "is going"} back to your account as a deposit.`;
}

async function progress(
  contract: Contract,
  client: Client,
  withdrawal: Withdrawal,
  options: Abortable,
): Promise<{ at: number; text: string }> {
  const number = BigInt(withdrawal.number);
  const [{ locked }, final, latest] = await Promise.all([
    contract.status(),
    contract.payment(number, "finalized"),
    contract.payment(number),
  ]);
  const isClosed = final.state === "paid" || final.state === "returned";
  const payment = isClosed ? final : latest;
  const { state, due } = payment;
  if (state !== "none" && !pays(payment, withdrawal))
    return { at: 0, text: "The bridge has another payment under this number, and has not paid this one. Tell the custodians." };
  if (final.state === "paid") return { at: 3, text: "Paid. The tokens have arrived." };
  if (final.state === "returned") return { at: 0, text: await describeReturn(contract, client, withdrawal, options) };
  if (state === "paid" || state === "returned") return { at: 2, text: WAITING_FOR_FINALITY };
  const at = state === "queued" ? 2 : 1;
  if (locked) return { at, text: "A custodian has locked the bridge. The payment waits until it is unlocked." };
  if (state === "none") return { at, text: "The custodians are signing it." };
  return { at, text: `It can be paid from ${due.toLocaleTimeString()}. A custodian will send it, so you may close this.` };
}

function useProgress(contract: Contract | undefined, withdrawal: Withdrawal | undefined) {
  const look = async (client: Client, options: Abortable) =>
    contract &&
    withdrawal &&
    progress(contract, client, withdrawal, options).catch((error: unknown) => ({ failure: messageOf(error) }));
  return usePoll(STEADY, look, [contract, withdrawal]).data;
}

/** One sentence on what the bridge has done with a withdrawal, if this browser can tell. */
export function PaymentNews({ account, id }: { account: Address; id: ID }) {
  const contract = useContract()?.contract;
  const prove = async (client: Client, options: Abortable) => contract && client.withdrawalReceipt(account, id, options);
  const now = useProgress(contract, usePoll(ONCE, prove, [contract, account, id]).data?.withdrawal);
  return now && "text" in now && `${now.text} `;
}

export function Payment({ withdrawal }: { withdrawal: Withdrawal }) {
  const contract = useContract()?.contract;
  const now = useProgress(contract, withdrawal);
  if (!contract)
    return <p className="note">{UNKNOWN} Only the bridge's chain can say, and this browser has no wallet to ask it.</p>;
  if (!now) return null;
  if ("failure" in now) return <Warning>{`${UNKNOWN} ${now.failure}`}</Warning>;
  return (
    <Steps names={NAMES} at={now.at}>
      {now.text}
    </Steps>
  );
}
