// Money comes in through the network's custodians, or their bridge. On a devnet the faucet is the one custodian.

import { type Address, type Client, formatMicros, Key } from "@halyard-exchange/client";
import { type SubmitEvent, useState } from "react";
import { BridgeDeposit } from "../bridge/BridgeDeposit";
import { refresh } from "../data/poll";
import { problemOf } from "../data/problem";
import { useSession } from "../data/session";
import { Copy } from "../parts/Copy";
import { closeDialog, Dialog } from "../parts/Dialog";
import { Field, Warning } from "../parts/Field";
import { money, usd } from "../parts/format";
import { attempt, dollars } from "../parts/typed";

const GRANT_USD = "10000";
const GRANT_POLL_MS = 100;

/** The faucet turned the request down. After any other failure, the money may still come. */
class FaucetRefusal extends Error {}

/** Resolves once the validator in use has the deposit: another may have told the faucet of it first. */
async function fund(client: Client, address: Address, amount: string) {
  const response = await fetch("/faucet", { method: "POST", body: JSON.stringify({ address, usd: amount }) });
  if (response.status >= 400 && response.status < 500) throw new FaucetRefusal(await response.text());
  if (!response.ok) throw new Error((await response.text()) || "The faucet did not answer.");
  const { height } = (await response.json()) as { height: number };
  while ((await client.head()).height < height) await new Promise((resolve) => setTimeout(resolve, GRANT_POLL_MS));
  refresh();
}

function useFaucet() {
  const { client } = useSession();
  const [state, setState] = useState<{ busy?: boolean; failure?: string }>({});
  const ask = async (address: Address, amount: string, onDone?: () => void) => {
    setState({ busy: true });
    try {
      await fund(client, address, amount);
      setState({});
      onDone?.();
    } catch (error) {
      const verdict = error instanceof FaucetRefusal ? "The faucet failed." : "The deposit is not confirmed, and may yet arrive.";
      setState({ failure: `${verdict} ${problemOf(error).text}` });
    }
  };
  return { ...state, ask };
}

/** Makes a key in the browser that owns a new account, for a visitor to a devnet who has no wallet. */
export function TestAccount() {
  const { faucet, logIn } = useSession();
  const { busy, failure, ask } = useFaucet();
  const create = () => {
    const key = Key.generate();
    void ask(key.address, GRANT_USD, () => logIn({ seed: key.exportSeed() }));
  };
  if (!faucet) return null;
  return (
    <>
      <button type="button" disabled={busy} onClick={create}>
        {busy ? "Depositing…" : `Create a test account with ${usd(GRANT_USD, 0)}`}
      </button>
      <Warning>{failure}</Warning>
    </>
  );
}

export function Deposit({ onDone }: { onDone?: () => void }) {
  const { client, genesis, faucet, bridge } = useSession();
  const [text, setText] = useState(GRANT_USD);
  const { value: amount, mistake } = attempt(() => dollars(text));
  const { busy, failure, ask } = useFaucet();
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    if (amount) void ask(client.account!, formatMicros(amount), onDone);
  };
  if (bridge) return <BridgeDeposit />;
  if (faucet) {
    return (
      <form className="stack" onSubmit={submit} autoComplete="off">
        <p>This is a devnet, so its faucet deposits as much test money as you ask for.</p>
        <Field label="Amount" unit="USD" value={text} onChange={setText} />
        <Warning>{mistake ?? failure}</Warning>
        <button className="primary" disabled={busy || !amount}>
          {busy ? "Depositing…" : "Get test money"}
        </button>
      </form>
    );
  }
  return (
    <div className="stack">
      <p>Pay one of this network's custodians in the way that they publish, and give them your Halyard address:</p>
      <Copy text={client.account!} />
      <p>
        The money shows here as soon as enough custodians have attested to it. A first deposit must be at least{" "}
        {money(genesis.rules.minDeposit)}. Another Halyard account can also transfer to you.
      </p>
      <p className="note caution">Do not send tokens to this address on another chain. They would not reach Halyard.</p>
    </div>
  );
}

export function DepositDialog() {
  return (
    <Dialog title="Deposit">
      <Deposit onDone={closeDialog} />
    </Dialog>
  );
}
