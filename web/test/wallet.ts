// An EIP-1193 wallet for a page under test. It signs with a library that shares no EIP-712 code with the screen.

import type { Page } from "@playwright/test";
import { type BaseWallet, type JsonRpcProvider, type TransactionRequest, type TypedDataField, Wallet } from "ethers";

const CHAIN_ID = 42161;

interface TypedData {
  types: Record<string, TypedDataField[]>;
  primaryType: string;
  domain: { chainId: number };
  message: Record<string, unknown>;
}

export class TestWallet {
  /** The account in use, which its owner may change. */
  key: BaseWallet;
  readonly address: string;
  #chainId = CHAIN_ID;
  /** What its owner has signed, oldest first. */
  readonly signed: TypedData[] = [];
  /** Whether its owner turns down what it is asked to sign. */
  declines = false;
  /** How long its owner takes over a signature. */
  think = async () => {};
  /** Sends a transaction that the page asks for, and gives the hash that the page is told. */
  send = async (request: TransactionRequest) => (await this.key.sendTransaction(request)).hash;
  /** Changes what its node answers to a call of a contract. */
  distort = (_calldata: string, answer: string) => answer;

  private constructor(key: BaseWallet) {
    this.key = key;
    this.address = key.address.toLowerCase();
  }

  /** Announces the wallet to each document that the page loads, as an extension does by EIP-6963. A key with a provider can use that chain. */
  static async install(page: Page, key: BaseWallet = Wallet.createRandom()): Promise<TestWallet> {
    const wallet = new TestWallet(key);
    await page.exposeFunction("askWallet", (method: string, params: string[]) => wallet.#answer(method, params));
    await page.addInitScript(() => {
      const { askWallet } = window as unknown as {
        askWallet(...call: unknown[]): Promise<{ result?: unknown; error?: unknown }>;
      };
      const request = async ({ method, params }: { method: string; params?: unknown[] }) => {
        const { result, error } = await askWallet(method, params ?? []);
        if (error) throw error;
        return result;
      };
      const detail = { info: { rdns: "test.wallet", name: "Test wallet" }, provider: { request } };
      addEventListener("eip6963:requestProvider", () => dispatchEvent(new CustomEvent("eip6963:announceProvider", { detail })));
    });
    return wallet;
  }

  async #useChain(node: JsonRpcProvider, method: string, params: unknown[]) {
    const request = params[0] as { chainId: string; data: string };
    if (method === "wallet_switchEthereumChain") {
      this.#chainId = Number(request.chainId);
      return { result: null };
    }
    if (this.#chainId !== Number((await node.getNetwork()).chainId))
      return { error: { code: 4901, message: "on another chain" } };
    if (method === "eth_call") return { result: this.distort(request.data, (await node.send(method, params)) as string) };
    if (method !== "eth_sendTransaction") return { result: (await node.send(method, params)) as unknown };
    if (this.declines) return { error: { code: 4001, message: "User rejected the request." } };
    return { result: await this.send(request) };
  }

  async #answer(method: string, params: string[]) {
    const [signer, json] = params;
    if (method === "eth_requestAccounts") return { result: [this.key.address] };
    if (method === "eth_chainId") return { result: `0x${this.#chainId.toString(16)}` };
    if (method !== "eth_signTypedData_v4" && this.key.provider)
      return this.#useChain(this.key.provider as JsonRpcProvider, method, params);
    if (method !== "eth_signTypedData_v4") return { error: { code: 4200, message: `${method} is not supported` } };

    const data = JSON.parse(json!) as TypedData;
    if (signer?.toLowerCase() !== this.address) return { error: { code: 4100, message: "not this wallet's account" } };
    if (data.domain.chainId !== this.#chainId) return { error: { code: -32602, message: "not the active chain" } };
    if (this.declines) return { error: { code: 4001, message: "User rejected the request." } };
    await this.think();
    this.signed.push(data);
    const { domain, types, primaryType, message } = data;
    return { result: await this.key.signTypedData(domain, { [primaryType]: types[primaryType]! }, message) };
  }
}
