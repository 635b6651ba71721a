// What the bridge's contract says of a withdrawal before it is made.

import { type Abortable, type Client, Refusal } from "@halyard-exchange/client";
import { SLOW, usePoll } from "../data/poll";
import type { Contract } from "./contract";
import { useContract } from "./Steps";

const WALLET_PATIENCE_MS = 10_000;

interface Terms {
  token?: string;
  cap?: bigint;
  /** Why no withdrawal should be made now. */
  obstacle?: string;
}

async function readTerms(contract: Contract | undefined, client: Client, options: Abortable): Promise<Terms> {
  const silence = new Promise<undefined>((resolve) => setTimeout(resolve, WALLET_PATIENCE_MS));
  const status = await Promise.race([contract?.status().catch(() => undefined), silence]);
  if (!status) return {};
  const { token, cap, locked, lastWithdrawal } = status;
  if (locked) return { obstacle: "The bridge is locked, and pays nothing until it is unlocked." };
  try {
    if (lastWithdrawal > 0n) await client.query.getWithdrawal({ number: lastWithdrawal }, options);
  } catch (error) {
    const isUnreached = [error, (error as Error).cause].some((e) => e instanceof Refusal && e.code === "not_kept");
    if (isUnreached) return { obstacle: "The bridge has used numbers that the exchange has not reached, and might never pay." };
  }
  return { token, cap };
}

/** It is undefined until the wallet has been asked. A withdrawal needs no wallet on the bridge's chain, and without one it is empty. */
export function useBridgeTerms(): Terms | undefined {
  const contract = useContract()?.contract;
  return usePoll(SLOW, (client, options) => readTerms(contract, client, options), [contract]).data;
}
