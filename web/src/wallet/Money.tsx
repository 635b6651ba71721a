// Withdrawals and transfers, which only the account's owner can sign.

import { type Address, formatMicros, parseMicros } from "@halyard-exchange/client";
import { useState } from "react";
import { useAccount } from "../account/account";
import { useBridgeTerms } from "../bridge/terms";
import { useExchange, useOwnAccount } from "../data/live";
import { useSession } from "../data/session";
import { Dialog, openDialog, SendForm, sendingOf } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { Check, Field, Shares } from "../parts/Field";
import { available, cents, money, shortHex } from "../parts/format";
import { attempt, figure } from "../parts/typed";
import { DepositDialog } from "./Deposit";
import { readBridgePayee, readDestination, readPayee, useClearance } from "./payee";
import { ReceiptDialog } from "./Receipt";
import { useOwner, useStanding, whyMoneyWaits } from "./standing";

export function MoneyButtons() {
  const { isOwner } = useStanding();
  const title = isOwner ? undefined : "Only the account's owner can move its money";
  return (
    <div className="row even money">
      <button onClick={() => openDialog(<DepositDialog />)}>Deposit</button>
      <button disabled={!isOwner} title={title} onClick={() => openDialog(<WithdrawDialog />)}>
        Withdraw
      </button>
      <button disabled={!isOwner} title={title} onClick={() => openDialog(<TransferDialog />)}>
        Transfer
      </button>
    </div>
  );
}

/** A field for an amount of at most `most` micros. */
export function Amount({ most, value, onChange }: { most: bigint; value: string; onChange: (value: string) => void }) {
  // "Max" is exact, since an account may not be left with a few micros.
  const pick = (share: bigint) => onChange(share === 100n ? formatMicros(most) : cents((most * share) / 100n));
  return (
    <>
      <Field label="Amount" unit="USD" value={value} onChange={onChange} />
      <Shares onPick={pick} />
    </>
  );
}

export function readAmount(text: string, most: bigint): bigint {
  const amount = figure("Amount", text, parseMicros);
  if (amount > most) throw new Error(`At most ${available(most)} is available.`);
  return amount;
}

/** This amount takes all that may leave when its block comes, so a stranger's gift cannot spoil it. */
const ALL_WITHDRAWABLE = 2n ** 63n - 1n;

function WithdrawDialog() {
  const { client, login, clock, bridge } = useSession();
  const { actAsOwner, busyLabel } = useOwner();
  const account = useOwnAccount().data;
  const exchange = useExchange().data;
  const [text, setText] = useState("");
  const [destination, setDestination] = useState(login?.wallet ? client.account! : "");

  const most = parseMicros(account?.withdrawable ?? "0");
  const fee = parseMicros(exchange?.withdrawalFee || "0");
  const { value: amount, mistake } = attempt(() => (text.trim() === "all" ? ALL_WITHDRAWABLE : readAmount(text, most)));
  const terms = useBridgeTerms();
  const { value: payee, mistake: badPayee } = attempt(() => {
    const typed = destination.trim();
    if (!bridge) return readDestination(typed);
    if (!typed || !terms) return undefined;
    if (terms.obstacle) throw new Error(terms.obstacle);
    const leaving = amount === ALL_WITHDRAWABLE ? most : amount;
    if (leaving && terms.cap && leaving > terms.cap) throw new Error(`The bridge pays at most ${money(terms.cap)} at a time.`);
    if (!account) return undefined; // Until it is read, "all" may be above the cap.
    return readBridgePayee(typed, [bridge.contract, terms.token]);
  });
  const clearance = useClearance(payee, Boolean(login?.wallet));
  const pause = exchange && whyMoneyWaits(exchange, clock());
  const stale = account?.withdrawalsSuspended ? "No withdrawal is paid while index prices are stale." : undefined;
  const withdraw = () =>
    actAsOwner(`Withdraw ${amount === ALL_WITHDRAWABLE ? "everything" : money(amount!)}`, {
      kind: "withdraw",
      amount: amount!,
      destination: payee!,
    });
  return (
    <Dialog title="Withdraw">
      <SendForm
        label="Withdraw"
        busyLabel={busyLabel}
        sending={sendingOf(client, "withdraw")}
        send={amount && clearance && !clearance.mistake ? withdraw : undefined}
        onDone={([entry]) => openDialog(<ReceiptDialog account={client.account!} id={entry!.id!} />)}
        warning={pause ? `${pause.title} ${pause.text}` : (stale ?? mistake ?? badPayee ?? clearance?.mistake)}
      >
        <Amount most={most} value={text} onChange={setText} />
        <Field
          label="Pay to"
          placeholder={bridge ? `Address on chain ${bridge.chainId}` : "Address or bank account"}
          value={destination}
          onChange={setDestination}
        />
        <Facts>
          <Fact label="Available to withdraw">{available(most)}</Fact>
          {fee > 0n && <Fact label="Fee, on top">{money(fee)}</Fact>}
          <Fact label="Paid to">
            <code>{destination.trim() || "–"}</code>
          </Fact>
        </Facts>
        <p className="note">The exchange debits your account and issues a receipt. The custodians pay whom the receipt names.</p>
        <p className="note">To take whatever is free when the block comes, type “all”. A wallet shows that as nine trillion.</p>
      </SendForm>
    </Dialog>
  );
}

function TransferDialog() {
  const { client } = useSession();
  const { actAsOwner, busyLabel } = useOwner();
  const account = useOwnAccount().data;
  const [text, setText] = useState("");
  const [payee, setPayee] = useState("");
  const most = parseMicros(account?.transferable ?? "0");
  const { value: amount, mistake: badAmount } = attempt(() => readAmount(text, most));
  const { value: to, mistake: badAddress } = attempt(() =>
    payee.trim() ? readPayee(payee.trim(), client.account, account?.keys ?? []) : undefined,
  );
  const receiver = useAccount(to);
  const [confirmed, setConfirmed] = useState<Address>();
  const isUnknown = receiver.data === null || Boolean(receiver.problem && !receiver.data);
  const isPayable = to && (receiver.data || confirmed === to);
  const transfer = () =>
    actAsOwner(`Transfer ${money(amount!)} to ${shortHex(to!)}`, { kind: "transfer", to: to!, amount: amount! });
  return (
    <Dialog title="Transfer">
      <SendForm
        label="Transfer"
        busyLabel={busyLabel}
        sending={sendingOf(client, "transfer")}
        send={amount && isPayable ? transfer : undefined}
        warning={badAmount ?? badAddress}
      >
        <Amount most={most} value={text} onChange={setText} />
        <Field label="To" placeholder="0x…" value={payee} onChange={setPayee} />
        <Facts>
          <Fact label="Available to transfer">{available(most)}</Fact>
          <Fact label="Paid to">
            <code>{to || "–"}</code>
          </Fact>
        </Facts>
        {to && isUnknown && (
          <>
            <p className="warning">
              {receiver.data === null
                ? "There is no account at this address yet."
                : "No validator can say whether this address has an account."}{" "}
              If it is mistyped, the money is lost.
            </p>
            <Check
              label="I have checked the address"
              checked={confirmed === to}
              onChange={(checked) => setConfirmed(checked ? to : undefined)}
            />
          </>
        )}
        <p className="note">It goes to another Halyard account in the next block, and cannot be taken back.</p>
      </SendForm>
    </Dialog>
  );
}
