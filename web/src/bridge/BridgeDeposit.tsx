// A deposit of tokens from a wallet, and its steps until the ledger has credited it.

import { type Address, type Wallet } from "@halyard-exchange/client";
import { type SubmitEvent, useState } from "react";
import { wasDeclined } from "../data/problem";
import { useSession } from "../data/session";
import { Store, useStore } from "../data/store";
import { Fact, Facts } from "../parts/Facts";
import { Field, Warning } from "../parts/Field";
import { dateTime, exactly, money } from "../parts/format";
import { attempt, dollars } from "../parts/typed";
import { type Progress, Slot, usePayment } from "../payments/kept";
import { accountsOf, checkOffered } from "../wallet/wallets";
import { marksOf } from "./attempt";
import { checkNextDeposit } from "./credit";
import { messageOf, Steps, useContract } from "./Steps";

const NAMES = ["Approve", "Send", "Final", "Credited"];

/** The wallet's part outlives the dialog, so that opening that again does not invite a second deposit. */
const asking = new Store<{ progress?: Progress; failure?: string }>({});

/** The wallet's account that is to pay. If that must be a certain one, it throws unless the wallet still offers it. */
async function payerIn(wallet: Wallet, wanted: Address | undefined): Promise<Address> {
  const accounts = await accountsOf(wallet);
  if (wanted) checkOffered(accounts, wanted);
  if (!accounts[0]) throw new Error("The wallet has no account.");
  return wanted ?? accounts[0];
}

export function BridgeDeposit() {
  const session = useSession();
  const { client, bridge, login } = session;
  const { wallet, contract } = useContract() ?? {};
  const slot = new Slot(client, "deposit");
  const { payment: latest, progress: sent } = usePayment(slot);
  const [text, setText] = useState("");
  const asked = useStore(asking);
  // A deposit that had ended before this dialog saw it on its way is past, and gives way to the form.
  const [wasWatched, setWasWatched] = useState(false);
  if (!wasWatched && (asked.progress || sent) && !latest?.ending) setWasWatched(true);
  const isPast = sent?.isOver && !wasWatched;
  const ownWallet = login?.wallet ? client.account : undefined;
  const { value: amount, mistake } = attempt(() => dollars(text));
  if (!wallet || !contract) return <p>To deposit tokens, open this page in a browser that has an Ethereum wallet.</p>;

  const submit = async (event: SubmitEvent) => {
    event.preventDefault();
    if (!amount) return;
    try {
      asking.set({ progress: { at: 0, text: "Let the bridge take that amount, in your wallet." } });
      const sender = await payerIn(wallet, ownWallet);
      await contract.switchChain();
      const { token, minDeposit, cap, locked } = await contract.status();
      if (locked) throw new Error("The bridge is locked, and takes no deposits.");
      if (amount < minDeposit || amount > cap) throw new Error(`A deposit is from ${money(minDeposit)} to ${money(cap)}.`);
      const balance = await contract.balance(token, sender);
      if (amount > balance) throw new Error(`Your wallet holds ${money(balance)} of the token ${token}.`);
      await checkNextDeposit(contract, session);
      await contract.approve(token, sender, amount);
      const deposit = { sender, account: client.account!, amount };
      const marks = await marksOf(contract, bridge!.contract, client, deposit);
      await payerIn(wallet, sender); // it may have changed account while the approval was mined
      asking.set({ progress: { at: 1, text: "Confirm the deposit in your wallet." } });
      const kept = slot.begin({ what: `Deposit ${exactly(amount)}`, marks });
      const hash = await contract.deposit(deposit).catch((error: unknown) => {
        if (wasDeclined(error)) slot.forget(kept); // after any other failure, it may have been sent
        throw error;
      });
      slot.amend(kept, { hash });
      slot.amend(kept, { nonce: await contract.nonceOf(hash) });
      setText("");
      asking.set({});
    } catch (error) {
      asking.set({ failure: messageOf(error) });
    }
  };
  const startAfresh = () => {
    // One that is not yet mined could be taken for the next, so only one that is goes on being followed.
    const isMined = latest && !latest.ending && !sent?.isInDoubt && (sent?.at ?? 0) > 1;
    if (isMined) new Slot(client, `deposit ${latest.serial}`).begin(latest);
    if (latest) slot.forget(latest);
    asking.set({});
  };
  const type = (text: string) => {
    setText(text);
    asking.set({});
  };
  const shown = asked.progress ?? (latest && !isPast ? (sent ?? { at: 1, text: "Looking for your deposit…" }) : undefined);
  if (shown) {
    return (
      <div className="stack">
        <Steps names={NAMES} at={shown.at ?? 1}>
          {shown.text}
        </Steps>
        <Warning>{!latest?.hash && shown.at === 1 && asked.failure}</Warning>
        {!asked.progress && !shown.isOver && <p className="note">It goes on if you close this page.</p>}
        {!asked.progress && sent && (
          <button onClick={startAfresh}>{sent.isInDoubt ? "Stop following it, and make another" : "Make another deposit"}</button>
        )}
      </div>
    );
  }
  return (
    <form className="stack" onSubmit={(event) => void submit(event)} autoComplete="off">
      <Field label="Tokens" unit="USD" value={text} onChange={type} />
      <Facts>
        <Fact label="You send">{amount ? exactly(amount) : "–"}</Fact>
        <Fact label="Paid by">{ownWallet ? <code>{ownWallet}</code> : "The account in use in your wallet"}</Fact>
        <Fact label="Credited to">
          <code>{client.account}</code>
        </Fact>
        <Fact label="Chain">{bridge!.chainId}</Fact>
        <Fact label="Bridge">
          <code>{bridge!.contract}</code>
        </Fact>
      </Facts>
      <Warning>{asked.failure ?? mistake}</Warning>
      <button className="primary" disabled={!amount}>
        Deposit from wallet
      </button>
      <p className="note caution">Do not send tokens straight to the bridge. They would not be credited.</p>
      {isPast && (
        <p className="note">
          An earlier deposit{latest?.marks && `, of ${dateTime(latest.marks.time)}`}: <span role="status">{sent.text}</span>
        </p>
      )}
    </form>
  );
}
