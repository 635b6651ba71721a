import { type Abortable, type Address, type api, type Client, Refusal } from "@halyard-exchange/client";
import { useMemo } from "react";
import { useAccount, useOpenOrders } from "../account/account";
import { Holdings } from "../account/Holdings";
import { TimeChart } from "../chart/TimeChart";
import { SLOW, STEADY, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { openDialog } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { dateTime, fixed, percent, signed, tone, usd } from "../parts/format";
import { Pending } from "../parts/Table";
import { NextStep } from "../wallet/Onboarding";
import { useStanding } from "../wallet/standing";
import { useHolding, useWait, VaultDepositDialog, VaultWithdrawDialog } from "./VaultDialogs";
import { lockOf, mostTakenInLock, nameOf, waitingOf, whyNoDeposits } from "./words";

/** Gives null if there is no such vault. */
async function vaultAt(client: Client, vault: Address, withReturns: boolean, options: Abortable) {
  try {
    return await client.query.getVault({ vault, limit: 1, withReturns }, options);
  } catch (error) {
    if (error instanceof Refusal && error.code === "unknown_vault") return null;
    throw error;
  }
}

export function VaultPage({ address }: { address: Address }) {
  const answer = usePoll(STEADY, (client, options) => vaultAt(client, address, false, options), [address]);
  const account = useAccount(address);
  const orders = useOpenOrders(address);
  const vault = answer.data?.vault;
  return (
    <main className="page">
      <h1>
        <span className="unbroken">{vault ? nameOf(vault) : "Vault"}</span> <code>{address}</code>
      </h1>
      {answer.data === undefined && <Pending answer={answer} what="the vault" />}
      {answer.data === null && <Ended address={address} />}
      {vault && (
        <>
          <Summary vault={vault} />
          <OwnHolding vault={vault} />
          <Returns address={address} />
          <Holdings address={address} account={account} orders={orders} />
        </>
      )}
      <p className="note">A vault's figures are one validator's word. Its name and description are its leader's.</p>
    </main>
  );
}

function Ended({ address }: { address: Address }) {
  const lastPayment = usePoll(
    SLOW,
    async ({ account, query }, options) => {
      const page = account ? await query.listTransfers({ account, range: { limit: 1000 } }, options) : undefined;
      return page?.transfers.find(({ from, to }) => from === address && to === account);
    },
    [address],
  ).data;
  return (
    <p className="notice">
      There is no such vault now. One that its leader closes pays all its holders, and then ends.
      {lastPayment && ` This one paid you ${usd(lastPayment.amount)} on ${dateTime(lastPayment.time)}.`}
    </p>
  );
}

function Summary({ vault }: { vault: api.Vault }) {
  const gain = Number(vault.sharePrice) - 1;
  return (
    <section className="card" aria-label="The vault">
      {vault.description && <p className="unbroken">{vault.description}</p>}
      <Facts layout="strip">
        <Fact label="Leader">
          <AccountLink address={vault.leader} />
        </Fact>
        <Fact label="Vault's equity">{usd(vault.equity)}</Fact>
        <Fact label="Return" hint={`Since ${dateTime(vault.opened)}, before commission`} tone={tone(gain)}>
          {signed(percent(gain))}
        </Fact>
        <Fact label="Holders">{fixed(vault.holders)}</Fact>
        <Fact label="Leader's share">{percent(vault.leaderShare, 1)}</Fact>
        <Fact label="Lock" hint="After your last deposit">
          {lockOf(vault)}
        </Fact>
        <Fact label="Commission" hint="Of your profit, when you withdraw">
          {percent(vault.commission, 1)}
        </Fact>
        <Fact label="Cost limit" hint="What its fills may lose against the index, at once and again each day">
          {percent(vault.costLimit, 1)}
        </Fact>
        <Fact label="Loss limit" hint="After such a fall it can only reduce its positions. The floor sinks by as much each day">
          {percent(vault.lossLimit, 1)}
        </Fact>
      </Facts>
      <p className="note">
        The leader cannot withdraw your money. By trading at bad prices with a friend, it could take{" "}
        {percent(mostTakenInLock(vault), 1)} of it before your lock ends, and {percent(vault.costLimit, 1)} more each day, besides
        what its other fills gain. It can also lose all of it on a leveraged bet.
      </p>
    </section>
  );
}

function OwnHolding({ vault }: { vault: api.Vault }) {
  const { stage, isOwner } = useStanding();
  const obstacle = whyNoDeposits(useSession().client.account, vault);
  const wait = useWait();
  const holding = useHolding(vault.address);
  const waiting = holding && waitingOf(holding);
  return (
    <section className="card" aria-label="Your holding">
      <div className="row wraps">
        <Facts layout="strip">
          <Fact label="Your holding">{usd(holding?.value ?? 0)}</Fact>
          <Fact label="Put in" hint="And not had back. The leader earns only above this">
            {usd(holding?.mark ?? 0)}
          </Fact>
          <Fact label="Commission due">{usd(holding?.commission ?? 0)}</Fact>
        </Facts>
        <div className="row even money">
          <button disabled={!isOwner || Boolean(obstacle)} onClick={() => openDialog(<VaultDepositDialog vault={vault} />)}>
            Deposit
          </button>
          <button disabled={!isOwner || !holding} onClick={() => openDialog(<VaultWithdrawDialog vault={vault} />)}>
            Withdraw
          </button>
        </div>
      </div>
      {waiting && (
        <p role="status">
          {waiting} waits for its price: {wait}.
        </p>
      )}
      {obstacle && <p className="note caution">{obstacle}</p>}
      {vault.alwaysCloses && (
        <p className="note caution">Its leader has every withdrawal close its share of the positions, at the leaver's cost.</p>
      )}
      {stage === "ready" && !isOwner && (
        <p className="note">This browser has a trading key. Only the account's owner can deposit or withdraw.</p>
      )}
      <NextStep />
    </section>
  );
}

function Returns({ address }: { address: Address }) {
  const answer = usePoll(SLOW, (client, options) => vaultAt(client, address, true, options), [address]);
  const returns = answer.data?.returns;
  const points = useMemo(() => returns?.map(({ time, growth }) => ({ micros: time, value: Number(growth) - 1 })), [returns]);
  const worst = returns?.reduce((worst, { drawdown }) => Math.max(worst, Number(drawdown)), Number(answer.data?.worstDrawdown));
  // An earlier release gives no worstDrawdown, and does not say what it has missed.
  const isWhole = answer.data?.unseen === 0n && answer.data.worstDrawdown !== "";
  const lack = "This node has no prices for part of the vault's life, so the fall may have been deeper";
  return (
    <section className="card" aria-label="Return over time">
      <Facts layout="strip">
        <Fact label="Worst drawdown" hint={isWhole ? "The deepest fall from a high" : lack}>
          {returns?.length ? `${isWhole ? "" : "at least "}${percent(worst!)}` : "–"}
        </Fact>
      </Facts>
      <TimeChart points={points} format={percent} step={0.0001} />
    </section>
  );
}
