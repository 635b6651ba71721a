import type { Address, api } from "@halyard-exchange/client";
import { useAccount, useOpenOrders } from "../account/account";
import { Balances } from "../account/Balances";
import { Holdings } from "../account/Holdings";
import { Portfolio } from "../account/Portfolio";
import { useOwnAccount } from "../data/live";
import type { Answer } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { usd } from "../parts/format";
import { Pending } from "../parts/Table";
import { Rewards } from "../vaults/Rewards";
import { Keys } from "../wallet/Keys";
import { MoneyButtons } from "../wallet/Money";
import { NextStep } from "../wallet/Onboarding";
import { FUNDS } from "../wallet/payee";

export function AccountPage({ address }: { address: string }) {
  return <Account address={address} account={useAccount(address)} />;
}

/** The page of this browser's own account. */
export function PortfolioPage() {
  const address = useSession().client.account;
  const account = useOwnAccount();
  if (address) return <Account address={address} account={account} />;
  return (
    <main className="page narrow">
      <h1>Portfolio</h1>
      <p>Your balances, profit, transfers and trading keys will show here.</p>
      <NextStep />
    </main>
  );
}

const inVaults = ({ vaultHoldings }: api.GetAccountResponse) =>
  vaultHoldings.reduce((sum, { value, depositing }) => sum + Number(value) + Number(depositing), 0);

function whyNoAccount(address: Address, isOwn: boolean): string {
  if (FUNDS[address]) return `This is the exchange's ${FUNDS[address]}, which is no account. What is sent here is a gift to it.`;
  return `There is no such account now.${isOwn ? " A deposit opens one." : ""}`;
}

function Account({ address, account }: { address: Address; account: Answer<api.GetAccountResponse | null> }) {
  const own = address === useSession().client.account;
  const orders = useOpenOrders(address);
  const { data } = account;
  return (
    <main className="page">
      <h1>
        {own ? "Portfolio" : "Account"} <code>{address}</code>
      </h1>
      <section className="card">
        {data === undefined && <Pending answer={account} what="the account" />}
        {data === null && <p className="notice">{whyNoAccount(address, own)}</p>}
        {data && (
          <div className="row wraps">
            <Balances account={data} layout="strip" />
            {own && <MoneyButtons />}
          </div>
        )}
        {own && <NextStep />}
        {data && data.vaultHoldings.length > 0 && (
          <p>
            It has {usd(inVaults(data))} more in <a href={link.vault(own ? "" : data.vaultHoldings[0]!.vault)}>vaults</a>.
          </p>
        )}
        {data && data.owner !== address && (
          <p>
            {data.isVault ? <a href={link.vault(address)}>A vault</a> : "A subaccount"} of <AccountLink address={data.owner} />
          </p>
        )}
      </section>
      {data !== undefined && <Portfolio address={address} />}
      {data !== undefined && <Holdings address={address} account={account} orders={orders} />}
      {data && own && <Keys />}
      {data && own && <Rewards />}
      <p className="note">
        Balances, positions, orders and profit are one validator's word. Fills and withdrawal receipts are verified.
      </p>
    </main>
  );
}
