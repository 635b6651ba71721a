// A deposit that the wallet was asked for. It is saved before the wallet's prompt, which outlives the page, and can be found
// without its hash, which a reload loses and a wallet changes when it speeds a transaction up.

import type { Abortable, Address, Client } from "@halyard-exchange/client";
import { useEffect } from "react";
import { STEADY, usePoll } from "../data/poll";
import { money } from "../parts/format";
import { type Kept, type Progress, report, type Slot } from "../payments/kept";
import type { BlockTag, Contract, Deposit } from "./contract";
import { isCredited, type NumberedDeposit } from "./credit";
import { messageOf, useContract, WAITING_FOR_FINALITY } from "./Steps";

/** What tells a deposit from all others in the contract's list. Its big numbers are text, for JSON. */
interface Marks {
  contract: Address;
  sender: Address;
  amount: string;
  /** The last deposit that was final beforehand. */
  after: string;
  /** How many deposits just like this one came between that and it. */
  twins: number;
  /** The ledger's height beforehand, and its time. */
  height: number;
  time: number;
}

export interface Attempt {
  /** Earlier releases saved only a hash. */
  marks?: Marks;
  hash?: string;
  nonce?: number;
}

const UNFINAL = { at: 2, text: WAITING_FOR_FINALITY };
const NO_WALLET = { at: 1, text: "This browser has no wallet through which to follow it.", isInDoubt: true };

/** Reports the progress of a saved deposit until it ends. */
export function useDepositFollower(slot: Slot, deposit: Kept) {
  const contract = useContract()?.contract;
  const failed = (error: unknown): Progress => ({ at: 1, text: messageOf(error), isInDoubt: true });
  const look = async (client: Client, options: Abortable) =>
    contract ? progressOf(contract, client, deposit, options).catch(failed) : NO_WALLET;
  const found = usePoll(STEADY, look, [contract, deposit]).data;
  useEffect(() => found && report(slot, deposit, found), [found]);
}

/** Reads the marks of a deposit that is about to be sent to the contract at `address`. */
export async function marksOf(contract: Contract, address: Address, client: Client, deposit: Deposit): Promise<Marks> {
  const { sender, amount } = deposit;
  if ((await contract.sentBy(sender, "pending")) > (await contract.sentBy(sender, "latest")))
    throw new Error("Your wallet has a transaction on its way, which may be a deposit. Wait until that is mined.");
  const after = (await contract.status("finalized")).lastDeposit;
  const twins = (await contract.numbersOf(deposit, after, "latest")).length;
  const { height, time } = await client.head();
  return { contract: address, sender, amount: String(amount), after: String(after), twins, height, time };
}

async function progressOf(
  current: Contract,
  client: Client,
  { marks, hash, nonce }: Attempt,
  options: Abortable,
): Promise<Progress> {
  const contract = marks ? current.at(marks.contract) : current;
  const own = { account: client.account!, above: marks?.height ?? 0 };
  const unmined = { at: 1, text: "Waiting for the transaction to be mined.", isInDoubt: true };
  const mined = hash ? await contract.depositIn(hash) : undefined;
  if (mined?.hasFailed) return { at: 1, text: "The transaction failed, and took no tokens.", isOver: mined.isFinal };
  if (mined && !mined.isFinal) return UNFINAL;
  if (mined?.made) return progressOnceFinal(contract, client, { ...own, ...mined.made }, options);
  if (!marks) return mined ? { at: 1, text: `Transaction ${hash} made no deposit in this bridge.`, isOver: true } : unmined;

  const deposit = { ...own, sender: marks.sender, amount: BigInt(marks.amount) };
  const numberAt = async (at: BlockTag) =>
    (await contract.numbersOf(deposit, BigInt(marks.after), at, marks.twins + 1))[marks.twins];
  // This is read first, so that a deposit that becomes final meanwhile is not taken for a cancelled one.
  const isNonceUsed = nonce !== undefined && (await contract.sentBy(marks.sender, "finalized")) > nonce;
  const number = await numberAt("finalized");
  if (number) return progressOnceFinal(contract, client, { ...deposit, number }, options);
  if (await numberAt("latest")) return UNFINAL;
  if (isNonceUsed)
    return { at: 1, text: "Your wallet sent another transaction in its place, so this deposit was not made.", isOver: true };
  if (hash) return unmined;
  return {
    at: 1,
    text: `Your wallet was asked to deposit ${money(deposit.amount)}, and may have sent that or may yet. Look there before you make another.`,
    isInDoubt: true,
  };
}

async function progressOnceFinal(
  contract: Contract,
  client: Client,
  deposit: NumberedDeposit,
  options: Abortable,
): Promise<Progress> {
  const { number, amount } = deposit;
  if ((await contract.payment(number)).state !== "none") {
    const isBack = (await contract.payment(number, "finalized")).state === "paid";
    if (isBack) return { at: 0, text: "The ledger refused the deposit. The tokens are back in your wallet.", isOver: true };
    return { at: 3, text: "The ledger refused the deposit. It is being refunded to your wallet." };
  }
  if (await isCredited(contract, client, deposit, options))
    return { at: 3, text: `Credited ${money(amount)}.`, isOver: true, isPaid: true };
  return { at: 3, text: `The custodians are crediting deposit ${number}.` };
}
