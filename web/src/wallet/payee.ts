// Reading whom to pay. A payment cannot be taken back, so whatever is surely a slip is refused.

import { type Abortable, type Address, checkDestination, type Client, parsePayee } from "@halyard-exchange/client";
import { SLOW, usePoll } from "../data/poll";
import { problemOf } from "../data/problem";

/** Reads the receiver of a transfer from an account with those trading keys. */
export function readPayee(text: string, account: Address | undefined, keys: readonly { address: Address }[]): Address {
  const payee = parsePayee(text);
  if (payee === account) throw new Error("That is this account's own address.");
  if (keys.some(({ address }) => address === payee))
    throw new Error("That is one of this account's trading keys, and not an account.");
  return payee;
}

const MAX_DESTINATION_BYTES = 128;

/** A withdrawal may name any text that the custodians understand. What looks like an address must be one. */
export function readDestination(text: string): string {
  const bytes = new TextEncoder().encode(text).length;
  if (bytes > MAX_DESTINATION_BYTES)
    throw new Error(`Pay to: It may be ${MAX_DESTINATION_BYTES} bytes long, and is ${bytes}. A plain letter is one byte.`);
  checkDestination(text);
  return text;
}

/** A bridge pays only addresses on its chain. `contracts` are the bridge's own and its token's, as far as they are known. */
export function readBridgePayee(text: string, contracts: (string | undefined)[]): Address {
  const payee = parsePayee(text);
  if (contracts.includes(payee))
    throw new Error("That is the contract of the bridge or of its token. Give the address of a wallet.");
  return payee;
}

/** What the client will say of a withdrawal's destination. It is undefined until the validators have been asked. */
export function useClearance(destination: string | undefined, ownerIsWallet: boolean): { mistake?: string } | undefined {
  const check = async (client: Client, options: Abortable) => {
    try {
      if (destination) await client.checkWithdrawal(destination, { ...options, ownerIsWallet });
      return { destination };
    } catch (error) {
      return { destination, mistake: problemOf(error).text };
    }
  };
  const verdict = usePoll(SLOW, check, [destination, ownerIsWallet]).data;
  return destination && verdict?.destination === destination ? verdict : undefined;
}
