// Every vault, a page at a time, and the visitor's own holdings.

import type { api } from "@halyard-exchange/client";
import { useState } from "react";
import { useOwnAccount } from "../data/live";
import { narrow, STEADY, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { fixed, percent, shortHex, signed, tone, usd } from "../parts/format";
import { Table } from "../parts/Table";
import { lockOf, nameOf, waitingOf } from "./words";

export function VaultsPage() {
  const hasAccount = useSession().client.account !== undefined;
  const [from, setFrom] = useState("");
  const page = usePoll(STEADY, (client, options) => client.query.listVaults({ from }, options), [from]);
  const vaults = narrow(page, ({ vaults }) => [...vaults].sort((a, b) => Number(b.equity) - Number(a.equity)));
  const next = page.data?.next;
  return (
    <main className="page">
      <h1>Vaults</h1>
      <p>A vault's leader trades it for all who have put money in. They share its profits and its losses.</p>
      {hasAccount && <OwnHoldings />}
      <section className="card cards">
        <h2>
          All vaults
          {from && <button onClick={() => setFrom("")}>First page</button>}
          {next && <button onClick={() => setFrom(next)}>Next page</button>}
        </h2>
        <Table
          what="vaults"
          answer={vaults}
          empty="Nobody has opened a vault yet."
          headings={["<Vault", "<Leader", "Equity", "Return", "Holders", "Lock", "Commission"]}
        >
          {(vault) => <VaultRow key={vault.address} vault={vault} />}
        </Table>
      </section>
      <p className="note">
        To lead a vault, use the command: <code>halyard vault open</code>.
      </p>
      <p className="note">These figures are one validator's word. A name is its leader's own, and anyone can copy it.</p>
    </main>
  );
}

function VaultRow({ vault }: { vault: api.Vault }) {
  const gain = Number(vault.sharePrice) - 1;
  return (
    <tr>
      <td className="left long">
        <a className="unbroken" href={link.vault(vault.address)}>
          {nameOf(vault)}
        </a>{" "}
        <small>{shortHex(vault.address)}</small>
      </td>
      <td className="left">
        <AccountLink address={vault.leader} />
      </td>
      <td>{usd(vault.equity)}</td>
      <td className={tone(gain)}>{signed(percent(gain))}</td>
      <td>{fixed(vault.holders)}</td>
      <td>{lockOf(vault)}</td>
      <td>{percent(vault.commission, 1)}</td>
    </tr>
  );
}

function OwnHoldings() {
  const holdings = narrow(useOwnAccount(), (account) => account?.vaultHoldings ?? []);
  return (
    <section className="card cards">
      <h2>Your holdings</h2>
      <Table what="holdings" answer={holdings} empty="You have no shares." headings={["<Vault", "Value", "Put in", "<Waiting"]}>
        {(holding) => (
          <tr key={holding.vault}>
            <td className="left">
              <a href={link.vault(holding.vault)}>{shortHex(holding.vault)}</a>
            </td>
            <td>{usd(holding.value)}</td>
            <td>{usd(holding.mark)}</td>
            <td className="left">{waitingOf(holding) ?? "–"}</td>
          </tr>
        )}
      </Table>
    </section>
  );
}
