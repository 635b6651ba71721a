import type { Action } from "@halyard-exchange/client";
import { useState } from "react";
import { act } from "../data/activity";
import { useSession } from "../data/session";

interface Props {
  what: string;
  action?: () => Action;
  /** As in a Step. */
  indexCameAt?: number;
  children: string;
}

/** A button that sends an action, and cannot again until that has an outcome. With no action it is disabled. */
export function Send({ what, action, indexCameAt, children }: Props) {
  const { client } = useSession();
  const [busy, setBusy] = useState(false);
  const send = async () => {
    setBusy(true);
    await act(client, { what, action: action!(), indexCameAt });
    setBusy(false);
  };
  return (
    <button aria-label={what} title={what} disabled={busy || !action} onClick={send}>
      {children}
    </button>
  );
}
