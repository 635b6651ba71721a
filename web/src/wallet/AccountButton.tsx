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
    <button title="Your account" onClick={() => openDialog(<AccountDialog />)}>
      {shortHex(account)}
    </button>
  );
}

function AccountDialog() {
  const { client, login, logIn } = useSession();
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
      </div>
    </Dialog>
  );
}
