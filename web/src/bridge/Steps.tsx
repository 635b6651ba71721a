import { useMemo } from "react";
import { useSession } from "../data/session";
import { useWallets } from "../wallet/wallets";
import { Contract } from "./contract";

export const WAITING_FOR_FINALITY = "Waiting for its block to be final. On Ethereum that takes 13 to 19 minutes.";

/** The contract through the wallet that is connected, or else any in this browser. */
export function useContract() {
  const { bridge, genesis, login } = useSession();
  const wallets = useWallets();
  const wallet = (wallets.find(({ id }) => id === login?.wallet) ?? wallets[0])?.provider;
  return useMemo(
    () => wallet && bridge && { wallet, contract: new Contract(wallet, bridge, genesis) },
    [wallet, bridge, genesis],
  );
}

/** A row of steps, and what is happening at the present one. */
export function Steps({ names, at, children }: { names: string[]; at: number; children: string }) {
  return (
    <div>
      <ol className="steps" aria-label="Progress">
        {names.map((name, i) => (
          <li key={name} aria-current={i === at && "step"}>
            {name}
          </li>
        ))}
      </ol>
      <p role="status">{children}</p>
    </div>
  );
}

/** A wallet's errors are plain objects. */
export const messageOf = (error: unknown) => String((error as { message?: unknown } | undefined)?.message ?? error);
