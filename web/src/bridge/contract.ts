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
  deposits: "0x008f8d8a",
  deposit: "0x29664ac6",
  approve: "0x095ea7b3",
  allowance: "0xdd62ed3e",
  balanceOf: "0x70a08231",
};
const DEPOSITED = "0x1cf75fbf194df3b1e795dee59211cfc2da3c783e50fd5187f8fd442e05bd6c62";
const RETURNED = "0xbd321e99b79d96f14b70a87df9036c63f0d79a146dc5352395fb133c97cc975e";
const STATES = ["none", "queued", "paid", "returned"] as const;
const WORD_DIGITS = 64;
const MINING_POLL_MS = 500;
const DEPOSITS_PER_CALL = 256n;

/** A reorganisation can undo the latest block, and not a finalized one. */
export type BlockTag = "latest" | "finalized";

export interface Deposit {
  sender: Address;
  account: Address;
  amount: bigint;
}

const calldata = (name: keyof typeof SELECTORS, ...words: (bigint | string)[]) =>
  SELECTORS[name] + words.map((word) => BigInt(word).toString(16).padStart(WORD_DIGITS, "0")).join("");
const addressOf = (word: bigint) => `0x${word.toString(16).padStart(40, "0")}`;

interface Receipt {
  status: string;
  blockNumber: string;
  logs: { address: string; topics: string[]; data: string }[];
}

export class Contract {
  constructor(
    private readonly wallet: Wallet,
    private readonly site: BridgeSite,
    private readonly genesis: Genesis,
  ) {}

  #ask = async <T>(method: string, ...params: unknown[]) => (await this.wallet.request({ method, params })) as T;

  #isOnChain = async () => Number(await this.#ask("eth_chainId")) === this.site.chainId;

  async #read(to: string, data: string, at: BlockTag = "latest"): Promise<bigint[]> {
    if (!(await this.#isOnChain())) throw new Error(`Switch your wallet to chain ${this.site.chainId}.`);
    const answer = await this.#ask<string>("eth_call", { to, data }, at);
    const words = answer.slice(2).match(new RegExp(`.{${WORD_DIGITS}}`, "g"));
    if (!words) throw new Error(`Your wallet's node knows no contract at ${to}.`);
    return words.map((word) => BigInt(`0x${word}`));
  }

  #send = (from: Address, to: string, data: string) =>
    this.#ask<string>("eth_sendTransaction", { from, to, data, chainId: `0x${this.site.chainId.toString(16)}` });

  #receipt = (hash: string) => this.#ask<Receipt | null>("eth_getTransactionReceipt", hash);

  /** The contract at another address, such as one that the network used before. */
  at = (contract: Address) => new Contract(this.wallet, { ...this.site, contract }, this.genesis);

  /** Asks the wallet's owner to change to the bridge's chain, if it is on another. */
  async switchChain() {
    if (await this.#isOnChain()) return;
    await this.#ask("wallet_switchEthereumChain", { chainId: `0x${this.site.chainId.toString(16)}` });
  }

  /** Fails if the contract is another network's. */
  async status(at: BlockTag = "latest") {
    const words = await this.#read(this.site.contract, calldata("status"), at);
    const [token, network, minDeposit, , cap, lastWithdrawal, , , locked, lastDeposit, lastSettled] = words;
    if (network !== BigInt(`0x${this.genesis.hash}`)) throw new Error("This page names the bridge of another network.");
    return {
      token: addressOf(token!),
      minDeposit: minDeposit!,
      cap: cap!,
      locked: locked === 1n,
      lastWithdrawal: lastWithdrawal!,
      lastDeposit: lastDeposit!,
      lastSettled: lastSettled!,
    };
  }

  balance = async (token: string, holder: Address) => (await this.#read(token, calldata("balanceOf", holder)))[0]!;

  /** How many transactions an address has sent. */
  sentBy = async (sender: Address, at: BlockTag | "pending") => Number(await this.#ask("eth_getTransactionCount", sender, at));

  /** A transaction's place among its sender's, if the node knows it. */
  async nonceOf(hash: string): Promise<number | undefined> {
    const transaction = await this.#ask<{ nonce: string } | null>("eth_getTransactionByHash", hash).catch(() => null);
    return transaction ? Number(transaction.nonce) : undefined;
  }

  #allowance = async (token: string, from: Address) =>
    (await this.#read(token, calldata("allowance", from, this.site.contract)))[0]!;

  /** Lets the contract take just that amount, and resolves once it may. */
  async approve(token: string, from: Address, amount: bigint) {
    const allowance = await this.#allowance(token, from);
    if (allowance >= amount) return;
    const call = { from, to: token, data: calldata("approve", this.site.contract, amount) };
    const wouldFail = () =>
      this.#ask("eth_call", call, "latest").then(
        () => false,
        () => true,
      );
    // USDT changes an allowance only from zero.
    if (allowance > 0n && (await wouldFail())) await this.#allow(token, from, 0n);
    await this.#allow(token, from, amount);
  }

  async #allow(token: string, from: Address, amount: bigint) {
    const next = await this.sentBy(from, "pending");
    const hash = await this.#send(from, token, calldata("approve", this.site.contract, amount));
    const nonce = (await this.nonceOf(hash)) ?? next;
    // A wallet that speeds a transaction up or cancels it changes its hash, so the nonce and the allowance are what count.
    for (;;) {
      const isNonceUsed = (await this.sentBy(from, "latest")) > nonce;
      const isMined = await this.#receipt(hash);
      const allowance = await this.#allowance(token, from);
      if (amount === 0n ? allowance === 0n : allowance >= amount) return;
      if (isMined) throw new Error("The token has not let the bridge take that much.");
      if (isNonceUsed) throw new Error("Your wallet sent another transaction in place of the approval. Nothing was deposited.");
      await new Promise((resolve) => setTimeout(resolve, MINING_POLL_MS));
    }
  }

  /** Gives the transaction's hash. */
  deposit = ({ sender, account, amount }: Deposit) =>
    this.#send(sender, this.site.contract, calldata("deposit", account, amount));

  /** What a transaction deposited, or undefined if it is not mined. Until it is final, that can change. */
  async depositIn(hash: string) {
    await this.status();
    const final = await this.#ask<{ number: string }>("eth_getBlockByNumber", "finalized", false);
    const receipt = await this.#receipt(hash);
    if (!receipt) return undefined;
    const event = receipt.logs.find(
      ({ address, topics }) => address.toLowerCase() === this.site.contract && topics[0] === DEPOSITED,
    );
    return {
      isFinal: BigInt(receipt.blockNumber) <= BigInt(final.number),
      hasFailed: Number(receipt.status) === 0,
      made: event && { number: BigInt(event.topics[1]!), amount: BigInt(event.data) },
    };
  }

  /** The numbers above `after` of the deposits that are just like this one. It may stop once it has `enough`. */
  async numbersOf({ sender, account, amount }: Deposit, after: bigint, at: BlockTag, enough = Infinity): Promise<bigint[]> {
    const { lastDeposit } = await this.status(at);
    const wanted = [BigInt(account), amount, BigInt(sender)];
    const numbers: bigint[] = [];
    for (let first = after + 1n; first <= lastDeposit && numbers.length < enough; first += DEPOSITS_PER_CALL) {
      const left = lastDeposit - first + 1n;
      const count = left < DEPOSITS_PER_CALL ? left : DEPOSITS_PER_CALL;
      const [, , ...words] = await this.#read(this.site.contract, calldata("deposits", first, count), at);
      for (let i = 0; i < count; i++)
        if (wanted.every((word, field) => words[i * wanted.length + field] === word)) numbers.push(first + BigInt(i));
    }
    return numbers;
  }

  /** Whether a deposit is a withdrawal that could not be paid. The contract gives those no sender. */
  async isReturn(number: bigint, account: Address, amount: bigint): Promise<boolean> {
    const [, , ...words] = await this.#read(this.site.contract, calldata("deposits", number, 1n));
    if (words[0] !== BigInt(account) || words[1] !== amount) throw new Error(`This bridge did not make deposit ${number}.`);
    return words[2] === 0n;
  }

  /** A withdrawal's payment, or a deposit's refund. */
  async payment(number: bigint, at: BlockTag = "latest") {
    const [listOffset, listLength] = [32n, 1n];
    const [, , to, amount, state, account, due] = await this.#read(
      this.site.contract,
      calldata("payments", listOffset, listLength, number),
      at,
    );
    return {
      to: addressOf(to!),
      amount: amount!,
      state: STATES[Number(state)]!,
      account: addressOf(account!),
      due: new Date(Number(due) * 1000),
    };
  }

  /** The number of the deposit that a returned payment became, or undefined if the node will not search so far back. */
  async returnOf(number: bigint): Promise<bigint | undefined> {
    const topics = [RETURNED, `0x${number.toString(16).padStart(WORD_DIGITS, "0")}`];
    const filter = { address: this.site.contract, topics, fromBlock: "earliest", toBlock: "finalized" };
    const [event] = await this.#ask<Receipt["logs"]>("eth_getLogs", filter).catch(() => []);
    return event && BigInt(event.topics[2]!);
  }
}
