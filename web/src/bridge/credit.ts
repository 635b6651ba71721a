// What the ledger has made of the contract's deposits. It credits each number once, whichever contract gave it.

import { type Abortable, api, type Client, Key, parseMicros, Signer } from "@halyard-exchange/client";
import type { Site } from "../data/session";
import type { Contract, Deposit } from "./contract";

const VALIDATOR_PATIENCE_MS = 5000;

export interface NumberedDeposit extends Omit<Deposit, "sender"> {
  number: bigint;
  /** A height of the ledger from before the deposit was made. */
  above: number;
}

/** Whether the ledger has credited this very deposit, which is final. */
export async function isCredited(
  contract: Contract,
  client: Client,
  deposit: NumberedDeposit,
  options: Abortable,
): Promise<boolean> {
  const { account, number, amount, above } = deposit;
  const { transfers } = await client.query.listTransfers({ account, range: { limit: 1000 } }, options);
  const credit = transfers.find((transfer) => transfer.kind === "deposit" && transfer.number === number);
  if (credit && parseMicros(credit.amount) === amount && credit.height > above) return true;
  if (credit) throw new Error(`The exchange has credited another deposit as number ${number}. Tell the custodians.`);
  // The history may no longer reach the credit. A deposit that was settled with no refund has had one.
  const { lastSettled } = await contract.status("finalized");
  return number <= lastSettled && (await contract.payment(number, "finalized")).state === "none";
}

/** One validator's word. It needs no history: it offers a deposit that nobody has attested, and reads the refusal. */
async function isNumberUsed({ genesis, endpoints, clock }: Site, number: bigint): Promise<boolean> {
  const key = Key.generate();
  const offer = { kind: "deposit" as const, number: Number(number), to: key.address, amount: 1n, attestations: [] };
  const { bytes } = new Signer(genesis.chainId, key).sign([offer], Math.floor(clock()) * 1000);
  const body = JSON.stringify({ envelopes: [btoa(String.fromCharCode(...bytes))] });
  for (const endpoint of endpoints) {
    try {
      const response = await fetch(new URL(`/${api.Exchange.typeName}/Submit`, endpoint), {
        method: "POST",
        headers: { "Content-Type": "application/json" },
        body,
        signal: AbortSignal.timeout(VALIDATOR_PATIENCE_MS),
      });
      const { receipts } = (await response.json()) as { receipts: [{ refusal: { code: string } }] };
      const { code } = receipts[0].refusal;
      if (["replayed", "bad_amount", "bad_deposit"].includes(code)) return code === "replayed";
    } catch {
      // The next validator may answer.
    }
  }
  throw new Error("No validator says whether it could credit a deposit, so nothing was sent.");
}

/** Throws if the ledger has used the number of the contract's next deposit, which would then be lost. */
export async function checkNextDeposit(contract: Contract, site: Site) {
  let last = (await contract.status()).lastDeposit;
  while (await isNumberUsed(site, last + 1n)) {
    const { lastDeposit } = await contract.status();
    if (lastDeposit <= last)
      throw new Error(
        "The exchange has already used the number of this bridge's next deposit, so nothing was sent. Tell the custodians.",
      );
    last = lastDeposit;
  }
}
