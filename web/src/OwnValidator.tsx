// A browser keeps a key for the address that served the page. So while that validator is down, a reload locks the user out.

import type { Client } from "@halyard-exchange/client";
import { useRef } from "react";
import { STEADY, usePoll } from "./data/poll";
import { useSession } from "./data/session";
import { openAccountDialog } from "./wallet/AccountButton";

const PATIENCE_MS = 5000;

const servesThePage = () =>
  fetch("/", { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MS) }).then(
    (response) => response.ok,
    () => false,
  );

export function OwnValidatorBanner() {
  const { login } = useSession();
  // The client leaves a validator for lesser faults too, so only then is it asked for the page.
  // In a halt the client tries each in turn, so its coming back does not show that this one is up.
  const wasDown = useRef(false);
  const check = async (client: Client) => {
    const isSuspect = wasDown.current || client.endpoint !== location.origin;
    return (wasDown.current = isSuspect && !(await servesThePage()));
  };
  const isDown = usePoll(STEADY, check, []).data;
  if (!isDown || !login) return null;
  return (
    <p className="banner mild" role="status">
      <b>Do not reload.</b> The validator that served this page does not answer, and your key is kept for its address alone. This
      tab goes on with the others. <button onClick={openAccountDialog}>Other addresses</button>
    </p>
  );
}
