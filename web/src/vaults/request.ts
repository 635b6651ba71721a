// A block proves only that a vault has a request. How the request ended is a validator's word, from the account's history.

import { type Abortable, type api, type Client, pages, parseMicros, type SignedPayment } from "@halyard-exchange/client";
import { useMemo } from "react";
import { accountAt } from "../account/account";
import { deductionsOf, endsVaultDeposit, sumOf } from "../account/transfers";
import { STEADY, usePoll } from "../data/poll";
import { money, usd } from "../parts/format";
import { ALL_WITHDRAWABLE } from "../wallet/Money";

export interface RequestNews {
  text: string;
  state: "waiting" | "served" | "short";
}

const WAITING: RequestNews = { text: "It waits for its price.", state: "waiting" };
const UNKNOWN: RequestNews = {
  text: "This validator's history does not say how it ended, so check your holding.",
  state: "short",
};
/** Shares are rounded, so a request that is served in full may be a little short. */
const ROUNDING = 10_000n;

async function recordsOf(client: Client, { account, id }: SignedPayment, options: Abortable) {
  const range = { from: BigInt(id - client.genesis.rules.nonceBehind), oldestFirst: true, limit: 1000 };
  const records: api.Transfer[] = [];
  let isWhole = true;
  const list = (request: Parameters<Client["query"]["listTransfers"]>[0]) => client.query.listTransfers(request, options);
  for await (const { transfers, coverage } of pages(list, { account, range })) {
    records.push(...transfers.filter((transfer) => transfer.id === BigInt(id) && transfer.to === account));
    isWhole &&= coverage?.gaps.length === 0;
  }
  return { records, isWhole };
}

function newsOfWithdrawal(asked: bigint, payments: api.Transfer[], holding: api.VaultHolding | undefined): RequestNews {
  const paid = sumOf(payments, "amount");
  const redeemed = paid + sumOf(payments, "commission") + sumOf(payments, "closingCost");
  const text = `It paid ${[money(paid), deductionsOf(payments)].filter(Boolean).join(", ")}.`;
  const kept = parseMicros(holding?.value ?? "0");
  if (kept === 0n || redeemed + ROUNDING >= asked) return { text, state: "served" };
  const whole = asked === ALL_WITHDRAWABLE ? redeemed + kept : asked;
  const why =
    parseMicros(holding!.redeemable) < kept
      ? "A leader must keep its stake."
      : "The vault could not spare more, or close more of its positions within the bound on that cost. You can ask again.";
  return {
    text: `${text} That is not all of the ${money(whole)}, and you keep shares worth ${usd(holding!.value)}. ${why}`,
    state: "short",
  };
}

function wordsOfRefund(sent: bigint, returned: bigint): string {
  if (returned >= sent) return "It gave the money back, since it found no fair price in 15 minutes, or could no longer take it.";
  return `It has bought shares with ${money(sent - returned)}, and gave ${money(returned)} back, since the leader's stake allows no more.`;
}

async function newsOf(client: Client, signed: SignedPayment, options: Abortable): Promise<RequestNews | undefined> {
  const { payment } = signed;
  if (!("vault" in payment)) return undefined;
  // The holding is read first, so the history has whatever ended its wait.
  const holding = (await accountAt(client, signed.account, options))?.vaultHoldings.find(({ vault }) => vault === payment.vault);
  if (payment.kind === "vault_deposit" ? holding?.depositing : holding?.withdrawing) return WAITING;
  const { records, isWhole } = await recordsOf(client, signed, options);
  if (payment.kind === "vault_withdraw") {
    const payments = records.filter(({ kind }) => kind === "vault_withdrawal");
    return payments.length > 0 ? newsOfWithdrawal(BigInt(payment.amount), payments, holding) : UNKNOWN;
  }
  const returned = sumOf(records.filter(endsVaultDeposit), "amount");
  if (returned > 0n) return { text: wordsOfRefund(BigInt(payment.amount), returned), state: "short" };
  const hasBought = isWhole || records.some(({ kind }) => kind === "vault_shares_issued");
  return hasBought ? { text: "It has bought your shares.", state: "served" } : UNKNOWN;
}

/** Follows a payment that a block has taken, if it is a request to a vault. */
export function useRequestNews(taken: SignedPayment | undefined): RequestNews | undefined {
  const ending = useMemo<{ news?: RequestNews }>(() => ({}), [taken?.id]);
  const ask = async (client: Client, options: Abortable) => {
    const news = ending.news ?? (taken && (await newsOf(client, taken, options)));
    if (news !== WAITING && news !== UNKNOWN) ending.news = news;
    return news;
  };
  const news = usePoll(STEADY, ask, [taken?.id]).data;
  return taken && "vault" in taken.payment ? (news ?? { text: "", state: "waiting" }) : undefined;
}
