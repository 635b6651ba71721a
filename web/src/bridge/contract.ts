// The bridge's contract, reached through the trader's own wallet. The page may connect only to validators, and the
// wallet's node is one that the trader has chosen. contracts/src/Bridge.sol defines these calls.

import type { Address, Genesis, Wallet } from "@halyard-exchange/client";

/** Where the contract is. */
export interface BridgeSite {
  chainId: number;
  contract: Address;
}

const SELECTORS = {
  status: "0x200d2ed2",
  payments: "0xeee2755c",
  deposit: "0x29664ac6",
  approve: "0x095ea7b3",
  allowance: "0xdd62ed3e",
  balanceOf: "0x70a08231",
};
const DEPOSITED = "0x1cf75fbf194df3b1e795dee59211cfc2da3c783e50fd5187f8fd442e05bd6c62";
const STATES = ["none", "queued", "paid", "returned"] as const;
const WORD_DIGITS = 64;
const MINING_POLL_MS = 500;

const calldata = (name: keyof typeof SELECTORS, ...words: (bigint | string)[]) =>
  SELECTORS[name] + words.map((word) => BigInt(word).toString(16).padStart(WORD_DIGITS, "0")).join("");
const addressOf = (word: bigint) => `0x${word.toString(16).padStart(40, "0")}`;

interface Receipt {
  status: string;
  blockNumber: string;
  logs: { address: string; topics: string[] }[];
}

export class Contract {
  constructor(
    private readonly wallet: Wallet,
    private readonly site: BridgeSite,
    private readonly genesis: Genesis,
  ) {}

  #ask = async <T>(method: string, ...params: unknown[]) => (await this.wallet.request({ method, params })) as T;

  #isOnChain = async () => Number(await this.#ask("eth_chainId")) === this.site.chainId;

  async #read(to: string, data: string): Promise<bigint[]> {
    if (!(await this.#isOnChain())) throw new Error(`Switch your wallet to chain ${this.site.chainId}.`);
    const answer = await this.#ask<string>("eth_call", { to, data }, "latest");
    const words = answer.slice(2).match(new RegExp(`.{${WORD_DIGITS}}`, "g"));
    if (!words) throw new Error(`Your wallet's node knows no contract at ${to}.`);
    return words.map((word) => BigInt(`0x${word}`));
  }

  #send = (from: Address, to: string, data: string) =>
    this.#ask<string>("eth_sendTransaction", { from, to, data, chainId: `0x${this.site.chainId.toString(16)}` });

  #receipt = (hash: string) => this.#ask<Receipt | null>("eth_getTransactionReceipt", hash);

  /** Asks the wallet's owner to change to the bridge's chain, if it is on another. */
  async switchChain() {
    if (await this.#isOnChain()) return;
    await this.#ask("wallet_switchEthereumChain", { chainId: `0x${this.site.chainId.toString(16)}` });
  }

  /** Fails if the contract is another network's. */
  async status() {
    const [token, network, minDeposit, , cap, , , , locked] = await this.#read(this.site.contract, calldata("status"));
    if (network !== BigInt(`0x${this.genesis.hash}`)) throw new Error("This page names the bridge of another network.");
    return { token: addressOf(token!), minDeposit: minDeposit!, cap: cap!, locked: locked === 1n };
  }

  balance = async (token: string, holder: Address) => (await this.#read(token, calldata("balanceOf", holder)))[0]!;

  /** Lets the contract take just that amount, and resolves once it may. */
  async approve(token: string, from: Address, amount: bigint) {
    const allowed = async () => (await this.#read(token, calldata("allowance", from, this.site.contract)))[0]! >= amount;
    if (await allowed()) return;
    const hash = await this.#send(from, token, calldata("approve", this.site.contract, amount));
    // A wallet that speeds a transaction up changes its hash, so the allowance is what counts.
    for (;;) {
      const isMined = await this.#receipt(hash);
      if (await allowed()) return;
      if (isMined) throw new Error("The token has not let the bridge take that much.");
      await new Promise((resolve) => setTimeout(resolve, MINING_POLL_MS));
    }
  }

  /** Gives the transaction's hash. */
  deposit = (from: Address, account: Address, amount: bigint) =>
    this.#send(from, this.site.contract, calldata("deposit", account, amount));

  /** A deposit has its number only once it is final. */
  async depositIn(hash: string): Promise<"unmined" | "failed" | "unfinal" | bigint> {
    await this.status();
    const final = await this.#ask<{ number: string }>("eth_getBlockByNumber", "finalized", false);
    const receipt = await this.#receipt(hash);
    if (!receipt) return "unmined";
    const event = receipt.logs.find(
      ({ address, topics }) => address.toLowerCase() === this.site.contract && topics[0] === DEPOSITED,
    );
    if (!event) return "failed";
    return BigInt(receipt.blockNumber) > BigInt(final.number) ? "unfinal" : BigInt(event.topics[1]!);
  }

  /** A withdrawal's payment, or a deposit's refund. */
  async payment(number: bigint) {
    const [listOffset, listLength] = [32n, 1n];
    const [, , , , state, , due] = await this.#read(this.site.contract, calldata("payments", listOffset, listLength, number));
    return { state: STATES[Number(state)]!, due: new Date(Number(due) * 1000) };
  }
}
