// A deposit of tokens from a wallet, and its steps until the ledger has credited it.

import { type Abortable, type Client, parseMicros } from "@halyard-exchange/client";
import { type SubmitEvent, useState } from "react";
import { STEADY, usePoll } from "../data/poll";
import { useSaved } from "../data/saved";
import { useSession } from "../data/session";
import { Store, useStore } from "../data/store";
import { Fact, Facts } from "../parts/Facts";
import { Field, Warning } from "../parts/Field";
import { money } from "../parts/format";
import { attempt, figure } from "../parts/typed";
import { accountsOf } from "../wallet/wallets";
import type { Contract } from "./contract";
import { messageOf, Steps, useContract } from "./Steps";

const NAMES = ["Approve", "Send", "Final", "Credited"];

interface Progress {
  at: number;
  text: string;
  isOver?: boolean;
}

/** The wallet's part outlives the dialog, so that opening that again does not invite a second deposit. */
const asking = new Store<{ progress?: Progress; failure?: string; sent?: number }>({});

async function progress(contract: Contract, client: Client, hash: string, options: Abortable): Promise<Progress> {
  const number = await contract.depositIn(hash);
  if (number === "unmined") return { at: 1, text: "Waiting for the transaction to be mined." };
  if (number === "failed") return { at: 1, text: "The transaction failed, and took no tokens.", isOver: true };
  if (number === "unfinal") return { at: 2, text: "Waiting for its block to be final. On Ethereum that takes 13 to 19 minutes." };
  const { state } = await contract.payment(number);
  if (state === "paid")
    return { at: 0, text: "The ledger refused the deposit. The tokens are back in your wallet.", isOver: true };
  if (state === "queued") return { at: 3, text: "The ledger refused the deposit. It is being refunded to your wallet." };
  const { transfers } = await client.query.listTransfers({ account: client.account!, range: { limit: 1000 } }, options);
  const credit = transfers.find((transfer) => transfer.kind === "deposit" && transfer.number === number);
  if (credit) return { at: 3, text: `Credited ${money(parseMicros(credit.amount))}.`, isOver: true };
  return { at: 3, text: `The custodians are crediting deposit ${number}.` };
}

export function BridgeDeposit() {
  const { sent } = useStore(asking);
  return <LatestDeposit key={sent} />; // a new one is read from where it was saved
}

function LatestDeposit() {
  const { client, genesis, bridge } = useSession();
  const { wallet, contract } = useContract() ?? {};
  const [hash, setHash] = useSaved<string | null>(`deposit.${genesis.hash}.${client.account}`, null);
  const [text, setText] = useState("");
  const asked = useStore(asking);
  const look = async (client: Client, options: Abortable) =>
    contract && hash
      ? progress(contract, client, hash, options).catch((error: unknown): Progress => ({ at: 1, text: messageOf(error) }))
      : undefined;
  const sent = usePoll(STEADY, look, [contract, hash]).data;
  const { value: amount, mistake } = attempt(() => figure("Amount", text, parseMicros));
  if (!wallet || !contract) return <p>To deposit tokens, open this page in a browser that has an Ethereum wallet.</p>;

  const submit = async (event: SubmitEvent) => {
    event.preventDefault();
    if (!amount) return;
    try {
      asking.set({ progress: { at: 0, text: "Let the bridge take that amount, in your wallet." } });
      const [from] = await accountsOf(wallet);
      await contract.switchChain();
      const { token, minDeposit, cap, locked } = await contract.status();
      if (locked) throw new Error("The bridge is locked, and takes no deposits.");
      if (amount < minDeposit || amount > cap) throw new Error(`A deposit is from ${money(minDeposit)} to ${money(cap)}.`);
      const balance = await contract.balance(token, from!);
      if (amount > balance) throw new Error(`Your wallet holds ${money(balance)} of the token ${token}.`);
      await contract.approve(token, from!, amount);
      asking.set({ progress: { at: 1, text: "Confirm the deposit in your wallet." } });
      setHash(await contract.deposit(from!, client.account!, amount));
      asking.set({ sent: Date.now() });
    } catch (error) {
      asking.set({ failure: messageOf(error) });
    }
  };
  const shown = asked.progress ?? (hash ? (sent ?? { at: 1, text: "Looking for your deposit…" }) : undefined);
  if (shown) {
    return (
      <div className="stack">
        <Steps names={NAMES} at={shown.at}>
          {shown.text}
        </Steps>
        {!asked.progress && !shown.isOver && <p className="note">It goes on if you close this page.</p>}
        {!asked.progress && <button onClick={() => setHash(null)}>Make another deposit</button>}
      </div>
    );
  }
  return (
    <form className="stack" onSubmit={(event) => void submit(event)} autoComplete="off">
      <Field label="Tokens" unit="USD" value={text} onChange={setText} />
      <Facts>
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
    </form>
  );
}
