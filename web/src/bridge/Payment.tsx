// The steps of a withdrawal, from its receipt to the tokens.

import { STEADY, usePoll } from "../data/poll";
import { Warning } from "../parts/Field";
import type { Contract } from "./contract";
import { messageOf, Steps, useContract } from "./Steps";

const NAMES = ["Debited", "Signed", "Dispute period", "Paid"];

async function progress(contract: Contract, number: bigint): Promise<{ at: number; text: string }> {
  const [{ locked }, { state, due }] = await Promise.all([contract.status(), contract.payment(number)]);
  if (state === "paid") return { at: 3, text: "Paid. The tokens have arrived." };
  if (state === "returned") return { at: 0, text: "It could not be paid, so it is going back to your account as a deposit." };
  const at = state === "queued" ? 2 : 1;
  if (locked) return { at, text: "A custodian has locked the bridge. The payment waits until it is unlocked." };
  if (state === "none") return { at, text: "The custodians are signing it." };
  return { at, text: `It can be paid from ${due.toLocaleTimeString()}. A custodian will send it, so you may close this.` };
}

export function Payment({ number }: { number: bigint }) {
  const contract = useContract()?.contract;
  const look = async () => contract && progress(contract, number).catch((error: unknown) => ({ failure: messageOf(error) }));
  const now = usePoll(STEADY, look, [contract, number]).data;
  if (!contract) return <p className="note">The bridge will pay it. With a wallet in this browser, this would show each step.</p>;
  if (!now) return null;
  if ("failure" in now) return <Warning>{`The bridge will pay it, but its steps cannot be shown. ${now.failure}`}</Warning>;
  return (
    <Steps names={NAMES} at={now.at}>
      {now.text}
    </Steps>
  );
}
