import type { ID, Payment } from "@halyard-exchange/client";
import { type ReactNode, type SubmitEvent, useEffect, useState } from "react";
import { useHalt } from "../data/halt";
import { problemOf } from "../data/problem";
import { useSession } from "../data/session";
import { closeDialog } from "../parts/Dialog";
import { Warning } from "../parts/Field";
import { useOwner } from "../wallet/standing";
import { unlock } from "../wallet/wallets";
import { type Kept, Slot, usePayment } from "./kept";
import { pay } from "./signed";

interface Props {
  /** The name of its slot. */
  kind: string;
  /** On the button. */
  label: string;
  /** Left out while there is nothing to send. */
  draft?: { what: string; payment: Payment };
  /** What follows success. By default the dialog closes. */
  onDone?: (id: ID) => void;
  warning?: string;
  children: ReactNode;
}

/** A dialog's fields and its button, for a payment. While one of its kind is on its way, from any tab, it shows that instead. */
export function PayForm({ kind, label, draft, onDone = closeDialog, warning, children }: Props) {
  const { client, login } = useSession();
  const slot = new Slot(client, kind);
  const { payment, progress } = usePayment(slot);
  const halt = useHalt();
  const { busyLabel } = useOwner();
  const [failure, setFailure] = useState<string>();
  const isOnItsWay = payment && !payment.ending;
  // The dialog ends with a payment that it sent, found on its way when it opened, or has as its draft. Any other leaves the draft alone.
  const [watched, setWatched] = useState(isOnItsWay ? payment.serial : undefined);
  // The tab that made that other one may dismiss it, and this one must still tell of it.
  const [other, setOther] = useState<Kept>();
  const isNew = isOnItsWay && payment.serial !== watched && payment.serial !== other?.serial;
  if (isNew && payment.what === draft?.what) setWatched(payment.serial);
  else if (isNew) setOther(payment);
  const ending = payment?.serial === watched ? payment?.ending : undefined;
  // If another tab has dismissed the end, the fields of the payment that has been made must not come back ready to send.
  const isForgotten = watched !== undefined && !payment;
  useEffect(() => {
    if (ending?.isPaid) onDone(payment!.signed!.id);
    else if (isForgotten) closeDialog();
  }, [ending?.isPaid, isForgotten]);

  const wallet = draft?.payment.kind === "move_margin" ? undefined : login?.wallet;
  const canSend = draft && !isOnItsWay;
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    if (!canSend) return;
    const sign = async () =>
      client.signPayment(draft.payment, wallet === undefined ? undefined : await unlock(wallet, client.account!));
    setFailure(undefined);
    pay(slot, draft.what, sign, setWatched).catch((error: unknown) => setFailure(`Not sent. ${problemOf(error).text}`));
  };
  if (isOnItsWay) {
    return (
      <div className="stack">
        <p className="notice">Still on its way: {payment.what}.</p>
        <Warning>{progress?.text ?? halt}</Warning>
        <button className="primary" disabled>
          {(!payment.signed && busyLabel) || "Waiting for a block…"}
        </button>
      </div>
    );
  }
  return (
    <form className="stack" onSubmit={submit} autoComplete="off">
      {payment && !ending && <p className="note caution">{`Your last one: ${payment.what}. ${progress!.text}`}</p>}
      {!payment && other && <p className="note caution">{`Another tab has just sent one: ${other.what}.`}</p>}
      {children}
      <Warning>{failure ?? (ending?.isPaid ? undefined : ending?.text)}</Warning>
      <Warning>{halt ?? warning}</Warning>
      <button className="primary" disabled={!canSend}>
        {label}
      </button>
    </form>
  );
}
