// A banner for each payment, on every page. It follows the payment, and stays until its owner has read the end.

import type { SignedPayment } from "@halyard-exchange/client";
import { useDepositFollower } from "../bridge/attempt";
import { PaymentNews } from "../bridge/Payment";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { openDialog } from "../parts/Dialog";
import { fixed } from "../parts/format";
import { useRequestNews } from "../vaults/request";
import { ReceiptDialog } from "../wallet/Receipt";
import { type Kept, type Progress, type Slot, usePayment, useSlots } from "./kept";
import { useCarrier } from "./signed";

const UNSIGNED: Progress = { text: "Not signed yet." };
const ON_ITS_WAY: Progress = { text: "On its way. This page will tell how it ends, even after a reload." };

export function Payments() {
  return useSlots(useSession().client).map((slot) => <Banner key={slot.key} slot={slot} />);
}

function Banner({ slot }: { slot: Slot }) {
  const { payment, progress } = usePayment(slot);
  const request = useRequestNews(payment?.ending?.isPaid ? payment.signed : undefined);
  if (!payment) return null;
  const { serial, signed, ending, what = "Deposit" } = payment;
  const isDeposit = Boolean(payment.marks ?? payment.hash);
  const isUnsigned = !signed && !isDeposit && !ending;
  const { text, height, isPaid, isInDoubt } = progress ?? (isUnsigned ? UNSIGNED : ON_ITS_WAY);
  const isWaiting = !ending || request?.state === "waiting";
  const tone = isWaiting ? "mild" : isPaid && request?.state !== "short" ? "paid" : "";
  const forget = () => slot.forget(payment);
  const giveUpSigning = () => !slot.read()?.signed && forget();
  return (
    <p className={`banner ${tone}`} role="status" aria-label="Payment">
      {!ending && signed && <Carrier key={serial} slot={slot} payment={payment} signed={signed} />}
      {!ending && isDeposit && <DepositFollower key={serial} slot={slot} payment={payment} />}
      <b>{what}:</b> {text} {height && <a href={link.block(height)}>✓ Block {fixed(height)}</a>} {request?.text}
      {isPaid && signed?.payment.kind === "withdraw" && (
        <>
          <PaymentNews account={signed.account} id={signed.id} />
          <button onClick={() => openDialog(<ReceiptDialog account={signed.account} id={signed.id} />)}>Receipt</button>
        </>
      )}{" "}
      {ending && <button onClick={forget}>OK</button>}
      {isInDoubt && <button onClick={forget}>I have checked</button>}
      {isUnsigned && <button onClick={giveUpSigning}>Do not send</button>}
    </p>
  );
}

function Carrier({ slot, payment, signed }: { slot: Slot; payment: Kept; signed: SignedPayment }) {
  useCarrier(slot, payment, signed);
  return null;
}

function DepositFollower({ slot, payment }: { slot: Slot; payment: Kept }) {
  useDepositFollower(slot, payment);
  return null;
}
