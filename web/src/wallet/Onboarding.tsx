// From a visitor to a trader: connect a wallet, deposit, and approve a trading key.

import { Key, parseAddress } from "@halyard-exchange/client";
import { type SubmitEvent, useEffect, useState } from "react";
import { problemOf } from "../data/problem";
import { useSession } from "../data/session";
import { closeDialog, Dialog, openDialog, SendForm } from "../parts/Dialog";
import { Warning } from "../parts/Field";
import { attempt } from "../parts/typed";
import { Deposit, TestAccount } from "./Deposit";
import { type Stage, useOwner, useStanding } from "./standing";
import { accountsOf, type Installed, useWallets } from "./wallets";

const STEPS: Partial<Record<Stage, string>> = { visitor: "Connect wallet", unfunded: "Deposit", unapproved: "Enable trading" };

export const openOnboarding = () => openDialog(<Onboarding />);

/** What stands in place of the order button until the account can trade. */
export function NextStep() {
  const { stage } = useStanding();
  if (!STEPS[stage]) return null;
  return (
    <>
      <button type="button" className="primary" onClick={openOnboarding}>
        {STEPS[stage]}
      </button>
      {stage === "visitor" && <TestAccount />}
    </>
  );
}

function Onboarding() {
  const { stage } = useStanding();
  useEffect(() => {
    if (stage === "ready") closeDialog();
  }, [stage]);
  return (
    <Dialog title="Start trading">
      <ol className="steps">
        {Object.entries(STEPS).map(([step, name]) => (
          <li key={step} aria-current={step === stage && "step"}>
            {name}
          </li>
        ))}
      </ol>
      {stage === "visitor" && <Connect />}
      {stage === "loading" && <p className="notice">Looking for your account…</p>}
      {stage === "unfunded" && <Deposit />}
      {stage === "unapproved" && <Approve />}
    </Dialog>
  );
}

function Connect() {
  const { genesis, logIn } = useSession();
  const wallets = useWallets();
  const [failure, setFailure] = useState<string>();
  const ownChain = `Halyard:${genesis.chainId}`;
  const connect = async ({ id, provider }: Installed) => {
    try {
      const [account] = await accountsOf(provider);
      if (!account) throw new Error("The wallet has no account.");
      // This key is never approved. It stands in until there is one that is.
      logIn({ seed: Key.generate().exportSeed(), account, wallet: id });
    } catch (error) {
      setFailure(problemOf(error).text);
    }
  };
  const takesWallets = genesis.walletChains.includes(ownChain);
  return (
    <div className="stack">
      {!takesWallets && <p>This network's genesis does not accept Ethereum wallets.</p>}
      {takesWallets && wallets.length === 0 && (
        <p>This browser has no Ethereum wallet. Install one, or on a phone open this page in your wallet's own browser.</p>
      )}
      {takesWallets &&
        wallets.map((wallet) => (
          <button key={wallet.id} className="primary" onClick={() => connect(wallet)}>
            {wallet.name}
          </button>
        ))}
      <Warning>{failure}</Warning>
      {genesis.walletChains.some((chain) => chain !== ownChain) && (
        <p className="note caution">
          Never use a Hyperliquid key or wallet on this network. It accepts Hyperliquid's signatures, so a transfer that you sign
          there could be repeated here.
        </p>
      )}
      <TestAccount />
      <EnterKey />
    </div>
  );
}

function EnterKey() {
  const { logIn } = useSession();
  const [mistake, setMistake] = useState<string>();
  const enter = (event: SubmitEvent<HTMLFormElement>) => {
    event.preventDefault();
    const form = new FormData(event.currentTarget);
    const [seed, account] = [String(form.get("seed")).trim(), String(form.get("account")).trim()];
    setMistake(attempt(() => logIn({ seed, account: account ? parseAddress(account) : undefined })).mistake);
  };
  return (
    <details>
      <summary>Use a key from the command line</summary>
      <form className="stack" onSubmit={enter} autoComplete="off">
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
        <Warning>{mistake}</Warning>
        <button>Use this key</button>
      </form>
    </details>
  );
}

function Approve() {
  const { genesis, login, logIn } = useSession();
  const { actAsOwner, busyLabel } = useOwner();
  // Each approval is of a new key, so one that was revoked because it leaked never comes back.
  const [key] = useState(Key.generate);
  // Approving a name again would replace its key, and end the orders and stops of another browser.
  const name = `Browser ${key.address.slice(2, 8)}`;
  if (!login?.wallet) return <p>This key may not trade for the account. Its owner must grant it with the halyard command.</p>;
  return (
    <SendForm
      label="Approve trading key"
      busyLabel={busyLabel}
      send={() => actAsOwner("Approve this browser's trading key", { kind: "approve_key", key: key.address, name })}
      onDone={() => logIn({ ...login, seed: key.exportSeed() })}
    >
      <p>Sign once, and this browser gets a key of its own, so that orders need no further prompts. It costs no gas.</p>
      <ul className="points">
        <li>The key can trade. It cannot withdraw or transfer.</li>
        <li>
          It is good only on <code>Halyard:{genesis.chainId}</code>. See that your wallet shows that name.
        </li>
        <li>You can revoke it on the Portfolio page.</li>
      </ul>
      <p className="note">Your wallet will call the message “HyperliquidSignTransaction”, since Halyard shares that format.</p>
    </SendForm>
  );
}
