import { type Address, type api, parseMicros, timeOf } from "@halyard-exchange/client";
import { useState } from "react";
import { useExchange, useOwnAccount } from "../data/live";
import { useSession } from "../data/session";
import { Dialog } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { available, dateTime, exactly, money, shortHex } from "../parts/format";
import { attempt, isAll } from "../parts/typed";
import { PayForm } from "../payments/PayForm";
import { ALL, ALL_WITHDRAWABLE, Amount, maxOf, readAmount, readTransferable } from "../wallet/Money";
import { lockOf, roomFor, waitingOf, whyNoDeposits } from "./words";

const MIN_DEPOSIT = 5_000_000n;
const BUSY = "Your last request to this vault still waits for its price.";

export const useHolding = (vault: Address) => useOwnAccount().data?.vaultHoldings.find((holding) => holding.vault === vault);

/** How long a request to a vault that has positions waits. */
export function useWait(): string {
  const isPaused = Boolean(useExchange().data?.withdrawalsPausedUntil);
  return isPaused ? "until the pause of withdrawals has ended" : "15 s, or longer after a sharp move or while a price is stale";
}

export function VaultDepositDialog({ vault }: { vault: api.Vault }) {
  const { client, genesis } = useSession();
  const account = useOwnAccount().data;
  const holding = useHolding(vault.address);
  const [text, setText] = useState("");
  const free = parseMicros(account?.transferable ?? "0");
  const room = roomFor(client.account, vault);
  const isFull = room !== undefined && room < free;
  const most = isFull ? room : free;
  const wait = useWait();
  const { value: amount, mistake } = attempt(() => {
    const obstacle = whyNoDeposits(client.account, vault);
    if (obstacle) throw new Error(obstacle);
    if (holding && waitingOf(holding)) throw new Error(BUSY);
    const amount = isFull && isAll(text) ? room : readTransferable(text, account, genesis.rules);
    if (isFull && amount > room)
      throw new Error(`The vault can take ${available(room)} more, since its leader must hold 5% of it.`);
    if (amount && amount < MIN_DEPOSIT) throw new Error(`A deposit must be at least ${money(MIN_DEPOSIT)}.`);
    return amount;
  });
  const what = amount && `Deposit ${exactly(amount)} in the vault ${shortHex(vault.address)}`;
  return (
    <Dialog title="Deposit in the vault">
      <PayForm
        kind="vault_deposit"
        label="Deposit"
        draft={what ? { what, payment: { kind: "vault_deposit", vault: vault.address, amount } } : undefined}
        warning={mistake}
      >
        <Amount most={most} value={text} onChange={setText} all={isFull ? undefined : maxOf(account)} />
        <Facts>
          <Fact label="Available">{available(most)}</Fact>
          <Fact label="You send">{amount ? exactly(amount) : "–"}</Fact>
          <Fact label="Lock on your whole holding">{lockOf(vault)}</Fact>
        </Facts>
        <p className="note">It cannot be taken back. If the vault has positions, the request waits for its price: {wait}.</p>
      </PayForm>
    </Dialog>
  );
}

export function VaultWithdrawDialog({ vault }: { vault: api.Vault }) {
  const { clock, login } = useSession();
  const wait = useWait();
  const holding = useHolding(vault.address);
  const [text, setText] = useState("");
  const most = parseMicros(holding?.redeemable ?? "0");
  const value = parseMicros(holding?.value ?? "0");
  const { value: amount, mistake } = attempt(() => {
    if (holding && waitingOf(holding)) throw new Error(BUSY);
    if (holding && !vault.closed && holding.lockedUntil > timeOf(clock()))
      throw new Error(`Your holding is locked until ${dateTime(holding.lockedUntil)}.`);
    const amount = isAll(text) ? ALL_WITHDRAWABLE : readAmount(text, most);
    return amount && value - amount < MIN_DEPOSIT ? ALL_WITHDRAWABLE : amount;
  });
  const takesAll = amount === ALL_WITHDRAWABLE;
  const redeemed = takesAll ? most : (amount ?? 0n);
  const commission = redeemed && (parseMicros(holding!.commission) * redeemed) / value;
  const what = amount && `Withdraw ${takesAll ? "everything" : exactly(amount)} from the vault ${shortHex(vault.address)}`;
  return (
    <Dialog title="Withdraw from the vault">
      <PayForm
        kind="vault_withdraw"
        label="Withdraw"
        draft={what ? { what, payment: { kind: "vault_withdraw", vault: vault.address, amount } } : undefined}
        warning={mistake}
      >
        <Amount most={most} value={text} onChange={setText} all={ALL} />
        <Facts>
          <Fact label="Available">{available(most)}</Fact>
          <Fact label="Commission">{redeemed ? money(commission) : "–"}</Fact>
          <Fact label="You get about">{redeemed ? money(redeemed - commission) : "–"}</Fact>
        </Facts>
        {takesAll && !isAll(text) && (
          <p className="note caution">That would leave under {money(MIN_DEPOSIT)}, so it takes everything.</p>
        )}
        {takesAll && login?.wallet !== undefined && <p className="note">Your wallet shows “everything” as nine trillion.</p>}
        <p className="note">
          It cannot be taken back. If the vault has positions, the request waits for its price: {wait}. If some must be closed to
          pay you, you bear that cost, up to 3%, and keep the shares that cannot be paid for.
        </p>
      </PayForm>
    </Dialog>
  );
}
