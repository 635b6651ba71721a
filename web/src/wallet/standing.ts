// What this browser may do for its account. A trading key trades, and only the account's owner moves money or changes keys.

import { type Action, type Address, type api, Key, type WalletAction } from "@halyard-exchange/client";
import { useMemo } from "react";
import { act, type Entry, follow } from "../data/activity";
import { useOwnAccount } from "../data/live";
import { useSession } from "../data/session";
import { countdown } from "../parts/format";
import { unlock, useWalletIsAsked } from "./wallets";

/** How far the trader has come on the way to a first order. */
export type Stage = "visitor" | "loading" | "unfunded" | "unapproved" | "ready";

export interface Standing {
  stage: Stage;
  /** The address of the key that this browser holds. */
  key?: Address;
  /** Whether the owner can sign here, with a wallet or because the browser's key is the owner's. */
  isOwner: boolean;
}

export function useStanding(): Standing {
  const { login, clock } = useSession();
  const account = useOwnAccount().data;
  const key = useMemo(() => login && Key.fromSeed(login.seed).address, [login]);
  if (!login) return { stage: "visitor", isOwner: false };
  if (!account) return { stage: account === null ? "unfunded" : "loading", key, isOwner: false };
  const granted = account.keys.some(({ address, until }) => address === key && Number(until) > clock() * 1000);
  const ownKey = account.owner === key;
  return { stage: ownKey || granted ? "ready" : "unapproved", key, isOwner: ownKey || login.wallet !== undefined };
}

/** An action that only the owner may sign. A wallet removes a key by its name, and a native key by its address. */
export type OwnerAction = WalletAction & { key?: Address };

function nativeOf(action: OwnerAction): Action {
  if (action.kind === "approve_key")
    return { kind: "grant_key", key: action.key, until: action.until ?? Number.MAX_SAFE_INTEGER };
  if (action.kind === "remove_key") return { kind: "revoke_key", key: action.key! };
  return action;
}

/** Gives `act` for the owner's actions, and what a button should say while one is on its way. */
export function useOwner(): { actAsOwner: (what: string, action: OwnerAction) => Promise<Entry[]>; busyLabel?: string } {
  const { client, login, genesis } = useSession();
  const isAsked = useWalletIsAsked();
  const id = login?.wallet;
  if (id === undefined) return { actAsOwner: (what, action) => act(client, { what, action: nativeOf(action) }) };
  return {
    actAsOwner: (what, action) =>
      follow(client, [what], "In your wallet", async () => [
        await client.sendWithWallet(await unlock(id, client.account!), action),
      ]),
    busyLabel: isAsked ? `Sign in your wallet within ${genesis.rules.nonceBehind / 1e6} s…` : undefined,
  };
}

/** Why nobody can withdraw just now, if that is so. */
export function whyMoneyWaits(exchange: api.GetMarketsResponse, nowMs: number): { title: string; text: string } | undefined {
  if (exchange.settling)
    return {
      title: "The exchange is settling.",
      text: "Nothing trades and no money moves until the bankrupt accounts are closed.",
    };
  if (exchange.withdrawalsPausedUntil === 0n) return undefined;
  const seconds = Number(exchange.withdrawalsPausedUntil) / 1e6 - nowMs / 1000;
  return {
    title: `Withdrawals are paused for ${countdown(seconds)},`,
    text: "after a leap of an index or a large bankruptcy. Trading, deposits and transfers go on. Requests to a vault that has positions wait.",
  };
}
