import { useAccount } from "../account/account";
import { Balances } from "../account/Balances";
import { Holdings } from "../account/Holdings";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { Pending } from "../parts/Table";

export function AccountPage({ address }: { address: string }) {
  const { client } = useSession();
  const account = useAccount(address);
  const { data } = account;
  return (
    <main className="page">
      <h1>
        {address === client.account ? "Your account" : "Account"} <code>{address}</code>
      </h1>
      <section className="card">
        {data === undefined && <Pending answer={account} what="the account" />}
        {data === null && <p className="notice">There is no such account now. A deposit opens one.</p>}
        {data && <Balances account={data} layout="strip" />}
        {data && data.owner !== address && (
          <p>
            A subaccount of <AccountLink address={data.owner} />
          </p>
        )}
        {data && <p className="note">Balances, positions and orders are one validator's word. Fills are verified.</p>}
      </section>
      {data !== undefined && <Holdings address={address} account={account} />}
    </main>
  );
}
