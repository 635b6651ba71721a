// Withdrawals and transfers, which only the account's owner can sign.

import { type Address, type api, parseMicros, type Rules } from "@halyard-exchange/client";
import { useState } from "react";
import { openPositions, useAccount } from "../account/account";
import { useBridgeTerms } from "../bridge/terms";
import { useExchange, useOwnAccount } from "../data/live";
import { useSession } from "../data/session";
import { Dialog, openDialog } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { Check, Field, Shares } from "../parts/Field";
import { available, cents, exactly, money, shortHex } from "../parts/format";
import { attempt, dollars, isAll, writeDollars } from "../parts/typed";
import { PayForm } from "../payments/PayForm";
import { abs, MILLION } from "../trade/margin";
import { DepositDialog } from "./Deposit";
import { FUNDS, readDestination, readPayee, readReceiver, useClearance } from "./payee";
import { ReceiptDialog } from "./Receipt";
import { useStanding, whyMoneyWaits } from "./standing";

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

interface AmountProps {
  most: bigint;
  value: string;
  onChange: (value: string) => void;
  /** What "Max" types. */
  all?: string;
}

/** A field for an amount of at most `most` micros. */
export function Amount({ most, value, onChange, all = writeDollars(most) }: AmountProps) {
  // "Max" is exact, since an account may not be left with a few micros.
  const pick = (share: bigint) => onChange(share === 100n ? all : cents((most * share) / 100n));
  return (
    <>
      <Field label="Amount" unit="USD" value={value} onChange={onChange} />
      <Shares onPick={pick} />
    </>
  );
}

export function readAmount(text: string, most: bigint): bigint {
  const amount = dollars(text);
  if (amount > most) throw new Error(`At most ${available(most)} is available.`);
  return amount;
}

/** Reads an amount that is to leave the account, with a fee on top. */
function readOutgoing(text: string, most: bigint, fee: bigint, account: api.GetAccountResponse | null | undefined, rules: Rules) {
  const amount = readAmount(text, most);
  const left = parseMicros(account?.equity ?? "0") - amount - fee;
  const empties = left === 0n && openPositions(account ?? null).length === 0;
  if (amount && left < rules.minDeposit && !empties)
    throw new Error(`An account must keep ${money(rules.minDeposit)}, unless it has no positions and is emptied.`);
  return amount;
}

/** What "Max" types where the most moves with every block. */
export const ALL = "all";

/** An amount that is signed as a number leaves room for the index to move this far before its block, in millionths. */
const LEEWAY = 1000n;

/** What "all" stands for, if `most` is free and moves with those positions. It throws if that is nothing. */
export function allOf(most: bigint, positions: api.Position[]): bigint {
  const value = positions.reduce((sum, p) => sum + abs(parseMicros(p.cost) + parseMicros(p.unrealizedPnl)), 0n);
  const all = value === 0n ? most : parseMicros(cents(most - (value * LEEWAY) / MILLION));
  if (all <= 0n) throw new Error("Nothing is free to move.");
  return all;
}

export const crossPositions = (account: api.GetAccountResponse | null | undefined) =>
  openPositions(account ?? null).filter(({ isolated }) => !isolated);

/** What "Max" types in place of a number, for money that leaves the cross pool. */
export const maxOf = (account: api.GetAccountResponse | null | undefined) =>
  crossPositions(account).length > 0 ? ALL : undefined;

/** Reads an amount that goes to another account or to a vault. */
export function readTransferable(text: string, account: api.GetAccountResponse | null | undefined, rules: Rules): bigint {
  const most = parseMicros(account?.transferable ?? "0");
  return readOutgoing(isAll(text) ? writeDollars(allOf(most, crossPositions(account))) : text, most, 0n, account, rules);
}

/** A box to tick before paying an address that may lose the money. A tick counts only for the address that it was given for. */
function useConfirmation(address: Address | undefined, doubt: string | undefined) {
  const [confirmed, setConfirmed] = useState<Address>();
  const isTicked = confirmed === address;
  const question = address && doubt && (
    <>
      <p className="warning">{doubt}</p>
      <Check label="I have checked the address" checked={isTicked} onChange={(on) => setConfirmed(on ? address : undefined)} />
    </>
  );
  return { isMeant: !question || isTicked, question };
}

/** This amount takes all that may leave when its block comes, so a stranger's gift cannot spoil it. */
export const ALL_WITHDRAWABLE = 2n ** 63n - 1n;

function WithdrawDialog() {
  const { client, login, clock, bridge, genesis } = useSession();
  const account = useOwnAccount().data;
  const exchange = useExchange().data;
  const ownWallet = login?.wallet ? client.account : undefined;
  const [text, setText] = useState("");
  const [destination, setDestination] = useState(ownWallet ?? "");

  const most = parseMicros(account?.withdrawable ?? "0");
  const fee = parseMicros(exchange?.withdrawalFee || "0");
  const takesAll = isAll(text);
  const { value: amount, mistake } = attempt(() =>
    takesAll ? ALL_WITHDRAWABLE : readOutgoing(text, most, fee, account, genesis.rules),
  );
  const terms = useBridgeTerms();
  const { value: payee, mistake: badPayee } = attempt(() => {
    const typed = destination.trim();
    if (!bridge) return readDestination(typed);
    if (!typed || !terms) return undefined;
    if (terms.obstacle) throw new Error(terms.obstacle);
    const leaving = takesAll ? most : amount;
    if (leaving && terms.cap && leaving > terms.cap) throw new Error(`The bridge pays at most ${money(terms.cap)} at a time.`);
    if (!account) return undefined; // Until it is read, "all" may be above the cap.
    return readPayee(typed, [bridge.contract, terms.token]);
  });
  const clearance = useClearance(payee, Boolean(ownWallet));
  // An address does not show whether its key is a wallet's or was made for Halyard, so only the user can vouch for it.
  const address = clearance?.named?.join(" ") || undefined;
  const doubt = clearance?.hasAccount
    ? "This address is a Halyard account. Unless it is a wallet's too, the money is lost. To pay that account, use Transfer."
    : "Give only the address of a wallet. Money that is paid to a trading key, or to any key that was made for Halyard, is lost.";
  const { isMeant, question } = useConfirmation(address, address === ownWallet ? undefined : doubt);
  const pause = exchange && whyMoneyWaits(exchange, clock());
  const stale = account?.withdrawalsSuspended ? "No withdrawal is paid while index prices are stale." : undefined;
  const isReady = amount && clearance && !clearance.mistake && isMeant;
  const what = () =>
    `Withdraw ${takesAll ? "everything" : exactly(amount!)} to ${payee!.replace(/\b(0x)?[0-9a-f]{40}\b/gi, shortHex)}`;
  return (
    <Dialog title="Withdraw">
      <PayForm
        kind="withdraw"
        label="Withdraw"
        draft={isReady ? { what: what(), payment: { kind: "withdraw", amount, destination: payee! } } : undefined}
        onDone={(id) => openDialog(<ReceiptDialog account={client.account!} id={id} />)}
        warning={pause ? `${pause.title} ${pause.text}` : (stale ?? mistake ?? badPayee ?? clearance?.mistake)}
      >
        <Amount most={most} value={text} onChange={setText} all={maxOf(account)} />
        <Field
          label="Pay to"
          placeholder={bridge ? `Address on chain ${bridge.chainId}` : "Address or bank account"}
          value={destination}
          onChange={setDestination}
        />
        <Facts>
          <Fact label="Available to withdraw">{available(most)}</Fact>
          <Fact label="You send">{takesAll ? "All that is free" : amount ? exactly(amount) : "–"}</Fact>
          {fee > 0n && <Fact label="Fee, on top">{exactly(fee)}</Fact>}
          <Fact label="Paid to">
            <code>{destination.trim() || "–"}</code>
          </Fact>
        </Facts>
        {question}
        {payee && !clearance && <p className="note">Checking whom it pays…</p>}
        <p className="note">
          A withdrawal cannot be undone. The exchange debits your account and issues a receipt, and the custodians pay whom that
          names.
        </p>
        <p className="note">To take whatever is free when the block comes, type “all”. A wallet shows that as nine trillion.</p>
      </PayForm>
    </Dialog>
  );
}

function TransferDialog() {
  const { client, genesis, bridge } = useSession();
  const contracts = [bridge?.contract, useBridgeTerms()?.token];
  const account = useOwnAccount().data;
  const [text, setText] = useState("");
  const [payee, setPayee] = useState("");
  const most = parseMicros(account?.transferable ?? "0");
  const { value: to, mistake: badAddress } = attempt(() =>
    payee.trim() ? readReceiver(payee.trim(), contracts, client.account, account?.keys ?? []) : undefined,
  );
  const receiver = useAccount(to);
  const fund = to && FUNDS[to];
  const { value: amount, mistake: badAmount } = attempt(() => {
    const amount = readTransferable(text, account, genesis.rules);
    const opensAccount = to && !fund && (receiver.data === null || receiver.data?.equity === "0");
    if (amount && opensAccount && amount < genesis.rules.minDeposit)
      throw new Error(`A transfer that opens an account must be at least ${money(genesis.rules.minDeposit)}.`);
    return amount;
  });
  const { isMeant, question } = useConfirmation(to, fund ? `This is a gift to the ${fund}.` : doubtOf(receiver));
  const isVault = receiver.data?.isVault;
  const isReady = amount && to && !isVault && isMeant && (receiver.data !== undefined || receiver.problem);
  return (
    <Dialog title="Transfer">
      <PayForm
        kind="transfer"
        label="Transfer"
        draft={
          isReady
            ? { what: `Transfer ${exactly(amount)} to ${shortHex(to)}`, payment: { kind: "transfer", to, amount } }
            : undefined
        }
        warning={badAmount ?? badAddress ?? (isVault ? "That is a vault. To buy its shares, deposit on its page." : undefined)}
      >
        <Amount most={most} value={text} onChange={setText} all={maxOf(account)} />
        <Field label="To" placeholder="0x…" value={payee} onChange={setPayee} />
        <Facts>
          <Fact label="Available to transfer">{available(most)}</Fact>
          <Fact label="You send">{amount ? exactly(amount) : "–"}</Fact>
          <Fact label="Paid to">
            <code>{to || "–"}</code>
          </Fact>
        </Facts>
        {question}
        <p className="note">It goes to another Halyard account in the next block, and cannot be taken back.</p>
      </PayForm>
    </Dialog>
  );
}

/** Why a transfer to that receiver may be a slip. */
function doubtOf({ data, problem }: ReturnType<typeof useAccount>): string | undefined {
  const risk = "If it is mistyped, the money is lost.";
  if (data === null) return `There is no account at this address yet. ${risk}`;
  return problem && !data ? `No validator can say whether this address has an account. ${risk}` : undefined;
}
