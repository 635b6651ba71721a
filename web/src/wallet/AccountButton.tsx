import { useState } from "react";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { Copy } from "../parts/Copy";
import { closeDialog, Dialog, openDialog } from "../parts/Dialog";
import { shortHex } from "../parts/format";
import { openOnboarding } from "./Onboarding";

export function AccountButton() {
  const { account } = useSession().client;
  if (!account) {
    return (
      <button className="primary" onClick={openOnboarding}>
        Connect
      </button>
    );
  }
  return (
    <button title="Your account" onClick={openAccountDialog}>
      {shortHex(account)}
    </button>
  );
}

export const openAccountDialog = () => openDialog(<AccountDialog />);

function AccountDialog() {
  const { client, login, logIn, endpoints } = useSession();
  const others = endpoints.filter((url) => url !== location.origin);
  const [shown, setShown] = useState(false);
  const holdsTheMoney = !login?.account;
  const leave = () => {
    if (holdsTheMoney && !confirm("Without a copy of the key, its money is lost. Forget it?")) return;
    closeDialog();
    logIn(undefined);
  };
  return (
    <Dialog title="Your account">
      <div className="stack">
        <Copy text={client.account!} />
        <a href={link.portfolio} onClick={closeDialog}>
          Balances, transfers and trading keys
        </a>
        <p className="note">
          {holdsTheMoney
            ? "This browser holds the account's own key, unencrypted. Keep a copy of its secret."
            : "Disconnecting erases this browser's trading key. Its orders and stops stay open until you cancel them or revoke the key."}
        </p>
        {shown && <Copy text={login!.seed} />}
        <div className="row even">
          {holdsTheMoney && <button onClick={() => setShown(!shown)}>{shown ? "Hide" : "Show"} the secret</button>}
          <button onClick={leave}>{holdsTheMoney ? "Forget the key" : "Disconnect"}</button>
        </div>
        <p className="note">
          The key is kept for {location.host} alone. If that validator is down, open another that you trust, and{" "}
          {login?.wallet ? "connect your wallet there" : "give it the key's secret under Connect"}.
        </p>
        <ul className="addresses" aria-label="Other validators">
          {others.map((url) => (
            <li key={url}>
              <a href={url} target="_blank" rel="noreferrer">
                {url}
              </a>
            </li>
          ))}
        </ul>
      </div>
    </Dialog>
  );
}
