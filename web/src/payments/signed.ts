// Transfers, withdrawals and moves of margin. Each is signed once, and only what is saved is ever sent.

import { type api, Client, pages, parseMicros, Refusal, type Result, type SignedPayment } from "@halyard-exchange/client";
import { useEffect, useState } from "react";
import { refresh, SLOW, usePoll } from "../data/poll";
import { explain, explainWithLimit, problemOf } from "../data/problem";
import { type Site, useSession } from "../data/session";
import { type Kept, type Progress, report, type Slot } from "./kept";

/** A copy that an earlier page has sent is refused with these, whatever became of it. */
const SAID_OF_COPIES = ["replayed", "nonce_too_old"];

const notSent = (why: string): Progress => ({ text: `Not sent. ${why}`, isOver: true });

/** Has a new payment signed, and saves it in its slot. It throws only if it cannot have the slot. */
export async function pay(slot: Slot, what: string, sign: () => Promise<SignedPayment>, onBegun: (serial: number) => void) {
  const payment = slot.begin({ what });
  onBegun(payment.serial!);
  const abandon = () => report(slot, payment, notSent("The page was closed before it was signed."));
  addEventListener("pagehide", abandon);
  try {
    slot.amend(payment, { signed: await sign() });
  } catch (error) {
    report(slot, payment, notSent(problemOf(error).text));
  } finally {
    removeEventListener("pagehide", abandon);
  }
}

/** A withdrawal has only left the account by then, and a request to a vault may still wait for its price. */
function doneOf({ payment }: SignedPayment): string {
  if ("vault" in payment) return "The vault has the request";
  return payment.kind === "withdraw" ? "Debited for the custodians to pay" : "Done";
}

function endingOf({ terms }: Client, signed: SignedPayment, { status, reason, height }: Result): Progress {
  if (status === "done") return { text: `${doneOf(signed)}.`, isOver: true, isPaid: true, height };
  return { text: `Not paid. ${explainWithLimit(reason, terms.rules, undefined)}`, isOver: true, height };
}

function isRecordOf({ account, id, payment }: SignedPayment, transfer: api.Transfer): boolean {
  if (transfer.from !== account || transfer.id !== BigInt(id)) return false;
  if (payment.kind === "vault_deposit") return transfer.kind === "vault_deposit" && transfer.destination === payment.vault;
  if (payment.kind === "withdraw") return transfer.kind === "withdrawal" && transfer.destination === payment.destination;
  return payment.kind === "transfer" && transfer.to === payment.to && parseMicros(transfer.amount) === BigInt(payment.amount);
}

/** Whether one validator's history has the payment. It is undefined if that validator cannot tell. */
async function isInHistoryAt(endpoint: string, { genesis, clock }: Site, signed: SignedPayment): Promise<boolean | undefined> {
  const client = new Client({ genesis, clock, endpoints: [endpoint] });
  const range = { from: BigInt(signed.id - genesis.rules.nonceBehind), oldestFirst: true, limit: 1000 };
  let isWhole = true;
  try {
    for await (const { transfers, coverage } of pages(client.query.listTransfers, { account: signed.account, range })) {
      if (transfers.some((transfer) => isRecordOf(signed, transfer))) return true;
      isWhole &&= coverage?.gaps.length === 0;
    }
    return isWhole ? false : undefined;
  } catch {
    return undefined;
  } finally {
    client.close();
  }
}

/**
 * Validators keep outcomes for about an hour, and histories for weeks. A history proves nothing, so an answer counts only if
 * over a third of them give it. No history lists a move of margin, or a request to leave a vault.
 */
async function askHistories(site: Site, signed: SignedPayment): Promise<Progress> {
  const asked = ["move_margin", "vault_withdraw"].includes(signed.payment.kind) ? [] : site.endpoints;
  const answers = await Promise.all(asked.map((endpoint) => isInHistoryAt(endpoint, site, signed)));
  const isVouchedFor = (answer: boolean) => 3 * answers.filter((given) => given === answer).length > answers.length;
  if (isVouchedFor(true)) return { text: `${doneOf(signed)}, by the validators' histories.`, isOver: true, isPaid: true };
  if (isVouchedFor(false)) return { text: "Not paid, by the validators' histories, and it cannot be now.", isOver: true };
  return { text: "Unknown. It may have happened, so do not repeat it until you have checked the account.", isInDoubt: true };
}

/** Sends a saved payment, and reports its progress until it ends. */
export function useCarrier(slot: Slot, payment: Kept, signed: SignedPayment) {
  const session = useSession();
  const { client } = session;
  const [isOutcomeLost, setOutcomeLost] = useState(false);
  useEffect(() => {
    const ticket = client.carry(signed);
    ticket.receipt.catch((error: unknown) => {
      if (!(error instanceof Refusal) || SAID_OF_COPIES.includes(error.code)) return;
      report(slot, payment, { text: `Validators turned it away, but a block can still take it. ${explain(error.code)}` });
    });
    ticket.first.then(
      (result) => {
        report(slot, payment, endingOf(client, signed, result));
        refresh();
      },
      (error: unknown) => setOutcomeLost(problemOf(error).code === "no_outcome"), // Otherwise this client has ended.
    );
  }, [client, signed.id]);
  const recalled = usePoll(SLOW, async () => (isOutcomeLost ? askHistories(session, signed) : undefined), [isOutcomeLost]).data;
  useEffect(() => recalled && report(slot, payment, recalled), [recalled]);
}
