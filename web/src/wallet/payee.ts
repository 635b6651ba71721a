// Reading whom to pay. A payment cannot be taken back, so whatever is surely a slip is refused.

import {
  type Abortable,
  type Address,
  checkDestination,
  type Client,
  INSURANCE_ADDRESS,
  parsePayee,
} from "@halyard-exchange/client";
import { accountAt } from "../account/account";
import { SLOW, usePoll } from "../data/poll";
import { problemOf } from "../data/problem";

export const TREASURY: Address = "0x68616c796172642f747265617375727900000000";
/** The names of the exchange's own addresses. */
export const FUNDS: Record<Address, string> = { [TREASURY]: "treasury", [INSURANCE_ADDRESS]: "insurance fund" };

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

/** The address that a destination is, unless it is text for the custodians. */
export const addressIn = (destination: string): Address | undefined =>
  /^(0x)?[0-9a-f]{40}$/i.test(destination) ? `0x${destination.slice(-40).toLowerCase()}` : undefined;

interface Clearance {
  destination?: string;
  mistake?: string;
  /** The address has an account on Halyard. */
  hasAccount?: boolean;
}

/** What is known against a withdrawal's destination. It is undefined until the validators have been asked. */
export function useClearance(destination: string | undefined, ownerIsWallet: boolean): Clearance | undefined {
  const check = async (client: Client, options: Abortable): Promise<Clearance> => {
    try {
      if (!destination) return {};
      await client.checkWithdrawal(destination, { ...options, ownerIsWallet });
      const account = await accountAt(client, addressIn(destination), options);
      if (account && account.owner !== account.account) throw new Error("That is a subaccount, which only a transfer can reach.");
      return { destination, hasAccount: account !== null };
    } catch (error) {
      const { code, text } = problemOf(error);
      return {
        destination,
        mistake: ["", "malformed"].includes(code) ? text : `The address cannot be checked just now. ${text}`,
      };
    }
  };
  const verdict = usePoll(SLOW, check, [destination, ownerIsWallet]).data;
  return destination && verdict?.destination === destination ? verdict : undefined;
}

/** Reads the address of a trading key that an account is to grant. */
export function readKey(text: string, { account, owner }: { account: Address; owner: Address }): Address {
  if (/^(0x)?(dead)?0{28}/i.test(text) || FUNDS[text.toLowerCase()]) throw new Error("Nobody has the key to that address.");
  const key = parsePayee(text);
  if (key === account || key === owner) throw new Error("That is the account's own address. Give that of another key.");
  return key;
}
