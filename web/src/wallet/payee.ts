// Reading whom to pay. A payment cannot be taken back, so whatever is surely a slip is refused.

import {
  type Abortable,
  type Address,
  checkDestination,
  type Client,
  INSURANCE_ADDRESS,
  parsePayee,
  TREASURY_ADDRESS,
} from "@halyard-exchange/client";
import { accountAt } from "../account/account";
import { SLOW, usePoll } from "../data/poll";
import { problemOf } from "../data/problem";

/** The names of the exchange's own addresses. */
export const FUNDS: Record<Address, string> = { [TREASURY_ADDRESS]: "treasury", [INSURANCE_ADDRESS]: "insurance fund" };

/** The bridge's own contract and its token's, as far as they are known. */
type Contracts = (string | undefined)[];

/** Reads an address that is to be paid, on Halyard or on the bridge's chain. */
export function readPayee(text: string, contracts: Contracts): Address {
  const payee = parsePayee(text);
  if (contracts.includes(payee))
    throw new Error("That is the contract of the bridge or of its token. Give the address of a wallet.");
  return payee;
}

/** Reads the receiver of a transfer from an account with those trading keys. */
export function readReceiver(
  text: string,
  contracts: Contracts,
  account: Address | undefined,
  keys: readonly { address: Address }[],
): Address {
  const payee = readPayee(text, contracts);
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

interface Clearance {
  destination?: string;
  mistake?: string;
  /** The addresses that it names. */
  named?: Address[];
  /** One of them has an account on Halyard. */
  hasAccount?: boolean;
}

/** What is known against a withdrawal's destination. It is undefined until the validators have been asked. */
export function useClearance(destination: string | undefined, ownerIsWallet: boolean): Clearance | undefined {
  const check = async (client: Client, options: Abortable): Promise<Clearance> => {
    try {
      if (!destination) return {};
      await client.checkWithdrawal(destination, { ...options, ownerIsWallet });
      const named = checkDestination(destination);
      const accounts = await Promise.all(named.map((address) => accountAt(client, address, options)));
      if (accounts.some((account) => account?.isVault)) throw new Error("That is a vault. To leave one, use its own page.");
      if (accounts.some((account) => account && account.owner !== account.account))
        throw new Error("That is a subaccount, which only a transfer can reach.");
      return { destination, named, hasAccount: accounts.some((account) => account !== null) };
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
  const key = parsePayee(text);
  if (FUNDS[key]) throw new Error("Nobody has the key to that address.");
  if (key === account || key === owner) throw new Error("That is the account's own address. Give that of another key.");
  return key;
}
