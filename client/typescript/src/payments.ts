// A withdrawal to an address waits for queries, which a halt leaves unanswered. This keeps that from the rest of its call.

import type { Action } from "./action.js";
import { type OwnPayees, paysTradingKey } from "./ownpayee.js";
import { checkDestination } from "./payee.js";
import type { Sender } from "./sender.js";
import type { Ticket } from "./ticket.js";
import { Verdict } from "./wait.js";

const isPayment = ({ kind }: Action) => ["withdraw", "transfer", "open_subaccount", "open_vault", "vault_deposit"].includes(kind);
const movesMoney = (action: Action) =>
  isPayment(action) || ["deposit", "set_leverage", "move_margin", "vault_withdraw", "claim_rewards"].includes(action.kind);

/**
 * Sends a call's actions, some of them only once the payees of its withdrawals are checked. Actions that move money stay
 * together and in their order if there are no others. Otherwise only payments wait, since an order may count on a change
 * of its margin.
 */
export async function sendChecked(sender: Sender, ownPayees: OwnPayees, actions: Action[]): Promise<Ticket[]> {
  const payees = actions.flatMap((action) => (action.kind === "withdraw" ? checkDestination(action.destination) : []));
  if (payees.length === 0) return sender.send(actions);
  sender.checkForm(actions);
  // A query may not show a key that this very call grants or revokes.
  const keys = actions.flatMap((action) =>
    action.kind === "grant_key" || action.kind === "revoke_key" ? action.key.toLowerCase() : [],
  );
  if (payees.some((payee) => keys.includes(payee))) throw paysTradingKey();
  const waits = actions.every(movesMoney) ? movesMoney : isPayment;
  const payments = actions.filter(waits).map((payment) => ({ ...payment })); // The caller may change its own meanwhile.
  const others = actions.filter((action) => !waits(action));
  const sendPayments = async () => {
    await Promise.all(payees.map((payee) => ownPayees.check(payee)));
    return sender.send(payments);
  };
  if (others.length === 0) return sendPayments();
  const prompt = await sender.send(others);
  const checked = await sendPayments().catch((why) => payments.map((payment) => unsentTicket(payment, why)));
  return actions.map((action) => (waits(action) ? checked : prompt).shift()!);
}

/** The ticket of an action that was never signed. */
function unsentTicket(action: Action, why: unknown): Ticket {
  const failure = new Verdict<never>();
  failure.fail(why);
  return { id: 0, action, receipt: failure.promise, first: failure.promise, final: failure.promise };
}
