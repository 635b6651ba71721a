// Getting a key into the browser, money into its account, and the key out again.

import { type Address, type Client, Key, parseAddress } from "@halyard-exchange/client";
import { type SubmitEvent, useState } from "react";
import { refresh } from "../data/poll";
import { problemOf } from "../data/problem";
import { savedLogin, useSession } from "../data/session";
import { usd } from "../parts/format";

const GRANT_USD = "10000";
const GRANT_POLL_MS = 100;

/** Resolves once the validator in use has the deposit: another may have told the faucet of it first. */
async function fund(client: Client, address: Address) {
  const response = await fetch("/faucet", { method: "POST", body: JSON.stringify({ address, usd: GRANT_USD }) });
  if (!response.ok) throw new Error((await response.text()) || "It is not running.");
  const { height } = (await response.json()) as { height: number };
  while ((await client.head()).height < height) await new Promise((resolve) => setTimeout(resolve, GRANT_POLL_MS));
  refresh();
}

export function Wallet() {
  const { client, faucet, logIn } = useSession();
  const [funding, setFunding] = useState<{ busy?: boolean; failure?: string }>({});
  const askFaucet = async () => {
    const key = client.account ? undefined : Key.generate();
    setFunding({ busy: true });
    try {
      await fund(client, client.account ?? key!.address);
      if (key) logIn({ seed: key.exportSeed() });
      setFunding({});
    } catch (error) {
      setFunding({ failure: `The faucet failed. ${problemOf(error).text}` });
    }
  };
  const offer = client.account ? `Add ${usd(GRANT_USD, 0)} of test money` : `Create a test account with ${usd(GRANT_USD, 0)}`;
  return (
    <div className="wallet">
      {faucet && (
        <button className={client.account ? undefined : "primary"} disabled={funding.busy} onClick={askFaucet}>
          {funding.busy ? "Depositing…" : offer}
        </button>
      )}
      {funding.failure && (
        <p className="warning" role="alert">
          {funding.failure}
        </p>
      )}
      {client.account ? <ShowKey /> : <EnterKey />}
      <p className="note caution">
        Never use a Hyperliquid key or API wallet with Halyard, here or in a bot. Their EIP-712 signatures do not name the venue:
        an order or withdrawal signed for one is good on both.
      </p>
    </div>
  );
}

function EnterKey() {
  const { faucet, logIn } = useSession();
  const [mistake, setMistake] = useState("");
  const enter = (event: SubmitEvent<HTMLFormElement>) => {
    event.preventDefault();
    const form = new FormData(event.currentTarget);
    const [seed, account] = [String(form.get("seed")).trim(), String(form.get("account")).trim()];
    try {
      logIn({ seed, account: account ? parseAddress(account) : undefined });
    } catch (error) {
      setMistake(problemOf(error).text);
    }
  };
  return (
    <details open={!faucet}>
      <summary>Use a Halyard key</summary>
      <form onSubmit={enter} autoComplete="off">
        <input
          name="seed"
          type="password"
          autoComplete="off"
          aria-label="Secret key"
          placeholder="ed25519 secret, 64 hex digits"
          required
        />
        <input name="account" aria-label="Account" placeholder="Account that granted it, if any" />
        <p className="note">It is stored unencrypted in this browser. Use a trading key, which cannot withdraw.</p>
        {mistake && <p className="warning">{mistake}</p>}
        <button>Use this key</button>
      </form>
    </details>
  );
}

function ShowKey() {
  const { genesis, logIn } = useSession();
  const [shown, setShown] = useState(false);
  const forget = () =>
    confirm("Without a copy of the key, its money is lost. Open orders stay open. Forget it?") && logIn(undefined);
  return (
    <details onToggle={() => setShown(false)}>
      <summary>Your key</summary>
      {shown && <code>{savedLogin(genesis)?.seed}</code>}
      <div className="row even">
        <button onClick={() => setShown(!shown)}>{shown ? "Hide" : "Show"} the secret</button>
        <button onClick={forget}>Forget it</button>
      </div>
    </details>
  );
}
