import { type Address, type api, parseMicros, timeOf } from "@halyard-exchange/client";
import { useState } from "react";
import { useOwnAccount } from "../data/live";
import { useSession } from "../data/session";
import { Dialog } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { available, dateTime, exactly, money, shortHex, usd } from "../parts/format";
import { attempt } from "../parts/typed";
import { PayForm } from "../payments/PayForm";
import { ALL_WITHDRAWABLE, Amount, readAmount, readOutgoing } from "../wallet/Money";
import { lockOf, waitingOf } from "./words";

const MIN_DEPOSIT = 5_000_000n;
const BUSY = "Your last request to this vault still waits for its price.";

export const useHolding = (vault: Address) => useOwnAccount().data?.vaultHoldings.find((holding) => holding.vault === vault);

export function VaultDepositDialog({ vault }: { vault: api.Vault }) {
  const { client, genesis } = useSession();
  const account = useOwnAccount().data;
  const holding = useHolding(vault.address);
  const [text, setText] = useState("");
  const most = parseMicros(account?.transferable ?? "0");
  const { value: amount, mistake } = attempt(() => {
    if (vault.closed || (!vault.takesDeposits && vault.leader !== client.account)) throw new Error("It takes no deposits.");
    if (holding && waitingOf(holding)) throw new Error(BUSY);
    const amount = readOutgoing(text, most, 0n, account, genesis.rules);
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
        <Amount most={most} value={text} onChange={setText} />
        <Facts>
          <Fact label="Available">{available(most)}</Fact>
          <Fact label="Lock on your whole holding">{lockOf(vault)}</Fact>
        </Facts>
        <p className="note">
          It cannot be taken back. If the vault has positions, your shares are priced 15 s from now or later.
        </p>
      </PayForm>
    </Dialog>
  );
}

export function VaultWithdrawDialog({ vault }: { vault: api.Vault }) {
  const { clock } = useSession();
  const holding = useHolding(vault.address);
  const [text, setText] = useState("");
  const most = parseMicros(holding?.redeemable ?? "0");
  const { value: amount, mistake } = attempt(() => {
    if (holding && waitingOf(holding)) throw new Error(BUSY);
    if (holding && !vault.closed && holding.lockedUntil > timeOf(clock()))
      throw new Error(`Your holding is locked until ${dateTime(holding.lockedUntil)}.`);
    return text === ALL ? ALL_WITHDRAWABLE : readAmount(text, most);
  });
  const what = amount && `Withdraw ${text === ALL ? "everything" : exactly(amount)} from the vault ${shortHex(vault.address)}`;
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
          <Fact label="Commission on all of it">{usd(holding?.commission ?? 0)}</Fact>
        </Facts>
        <p className="note">
          It cannot be taken back. If the vault has positions, your shares are priced 15 s from now or later. If some must be
          closed to pay you, you bear that cost, up to 3%, and keep the shares that cannot be paid for.
        </p>
      </PayForm>
    </Dialog>
  );
}

/** "Max" types this, since a holding's value moves with every block. */
const ALL = "all";
