import type { Action } from "@halyard-exchange/client";
import { useState } from "react";
import { act } from "../data/activity";
import { useSession } from "../data/session";

/** A button that sends an action, and cannot again until that has an outcome. With no action it is disabled. */
export function Send({ what, action, children }: { what: string; action?: () => Action; children: string }) {
  const { client } = useSession();
  const [busy, setBusy] = useState(false);
  const send = async () => {
    setBusy(true);
    await act(client, { what, action: action!() });
    setBusy(false);
  };
  return (
    <button aria-label={what} title={what} disabled={busy || !action} onClick={send}>
      {children}
    </button>
  );
}
