// A browser keeps a key for the address that served the page. So while that validator is down, a reload locks the user out.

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
  const isDown = usePoll(STEADY, async (client) => client.endpoint !== location.origin && !(await servesThePage()), []).data;
  if (!isDown || !login) return null;
  return (
    <p className="banner mild" role="status">
      <b>Do not reload.</b> The validator that served this page is down, and your key is kept for its address alone. This tab
      trades through the others. <button onClick={openAccountDialog}>Other addresses</button>
    </p>
  );
}
