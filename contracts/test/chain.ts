// A bridge on a real EVM node. The tests sign with viem, which shares no code with the contract or the Go program.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import * as viem from "viem";
import { generatePrivateKey, type PrivateKeyAccount, privateKeyToAccount } from "viem/accounts";
import { foundry } from "viem/chains";

export const USD = 1_000_000n;
export const BASE = 1_000_000_000_000n;
export const DISPUTE = 3600;
export const CAP = 1_000_000n * USD;
export const KEEP_ALL = 2n ** 64n - 1n;
export const [NONE, QUEUED, PAID, RETURNED] = [0, 1, 2, 3];

/** Ethereum's limit for a transaction. An estimate would fall short if the clock ticked before it was mined. */
const MOST_GAS = 2n ** 24n;

const ROOT = join(import.meta.dirname, "..");
const built = (name: string) => ({
  abi: JSON.parse(readFileSync(join(ROOT, `out/${name}.abi.json`), "utf8")) as viem.Abi,
  bytecode: `0x${readFileSync(join(ROOT, `out/${name}.bin`), "utf8")}` as const,
});
const [BRIDGE, TOKEN] = [built("Bridge"), built("TestToken")];

export const newKey = () => privateKeyToAccount(generatePrivateKey());
export const someone = () => newKey().address;

export interface Custodian {
  hot: PrivateKeyAccount;
  cold: PrivateKeyAccount;
  mayLock: boolean;
}
export const custodians = (count: number): Custodian[] =>
  Array.from({ length: count }, () => ({ hot: newKey(), cold: newKey(), mayLock: true }));
export const seats = (list: Custodian[]) =>
  list.map(({ hot, cold, mayLock }) => ({ hot: hot.address, cold: cold.address, mayLock }));

export interface Batch {
  withdrawals: { account: viem.Address; to: viem.Address; amount: bigint }[];
  refunds: boolean[];
}

/** Starts a node that mines each transaction at once. */
export async function startNode() {
  const binary = `node_modules/@foundry-rs/anvil-${process.platform}-${process.arch === "x64" ? "amd64" : process.arch}/bin/anvil`;
  const child = spawn(join(ROOT, binary), ["--port", "0", "--prune-history"], { stdio: ["ignore", "pipe", "inherit"] });
  process.once("exit", () => child.kill());
  const address = await new Promise<string>((resolve, reject) => {
    let output = "";
    child.once("error", reject).once("exit", () => reject(new Error(output)));
    child.stdout.on("data", (text) => {
      const found = /Listening on (\S+)\n/.exec((output = output.slice(-200) + text));
      if (found) resolve(found[1]!);
    });
  });
  const client = viem
    .createTestClient({
      mode: "anvil",
      chain: foundry,
      transport: viem.http(`http://${address}`, { timeout: 120_000 }),
      pollingInterval: 10,
      cacheTime: 0,
    })
    .extend(viem.publicActions)
    .extend(viem.walletActions);
  await client.request({ method: "anvil_autoImpersonateAccount", params: [true] } as never);
  return { client, user: (await client.getAddresses())[0]!, stop: () => child.kill() };
}
export type Node = Awaited<ReturnType<typeof startNode>>;

export class Bridge {
  private constructor(
    readonly node: Node,
    readonly address: viem.Address,
    readonly token: viem.Address,
    public signers: Custodian[],
    public threshold: number,
  ) {}

  /** The node's user has deposited $100,000, which a batch has yet to settle. */
  static async deploy(node: Node, signers = custodians(4), threshold = 3): Promise<Bridge> {
    const create = async (code: typeof BRIDGE, args: unknown[]) => {
      const hash = await node.client.deployContract({ ...code, args, account: node.user });
      return (await node.client.waitForTransactionReceipt({ hash })).contractAddress!;
    };
    const token = await create(TOKEN, []);
    const terms = {
      token,
      network: viem.zeroHash,
      minDeposit: 10n * USD,
      disputePeriod: DISPUTE,
      cap: CAP,
      lastWithdrawal: 0,
      depositBase: BASE,
    };
    const bridge = new Bridge(node, await create(BRIDGE, [terms, threshold, seats(signers)]), token, signers, threshold);
    await bridge.callToken("mint", [node.user, 10n * CAP]);
    await bridge.callToken("approve", [bridge.address, viem.maxUint256]);
    await bridge.call("deposit", [someone(), 100_000n * USD]);
    return bridge;
  }

  async #send(
    address: viem.Address,
    abi: viem.Abi,
    functionName: string,
    args: unknown[],
    account: viem.Address,
    gas = MOST_GAS,
  ) {
    const { client } = this.node;
    await client.setBalance({ address: account, value: 10n ** 24n });
    const request = { address, abi, functionName, args, account, gas };
    await client.simulateContract(request);
    const receipt = await client.waitForTransactionReceipt({ hash: await client.writeContract(request) });
    assert.equal(receipt.status, "success");
    return receipt.gasUsed;
  }

  /** Gives the gas used. */
  call = (name: string, args: unknown[], from = this.node.user, gas?: bigint) =>
    this.#send(this.address, BRIDGE.abi, name, args, from, gas);
  callToken = (name: string, args: unknown[]) => this.#send(this.token, TOKEN.abi, name, args, this.node.user);
  read = <T>(functionName: string, args: unknown[] = []) =>
    this.node.client.readContract({ address: this.address, abi: BRIDGE.abi, functionName, args }) as Promise<T>;
  balance = (holder: viem.Address) =>
    this.node.client.readContract({ address: this.token, abi: viem.erc20Abi, functionName: "balanceOf", args: [holder] });
  states = async (...numbers: bigint[]) =>
    (await this.read<{ state: number }[]>("payments", [numbers])).map(({ state }) => state);
  claim = (...numbers: bigint[]) => this.call("claim", [numbers]);

  async wait(seconds: number) {
    await this.node.client.increaseTime({ seconds });
    await this.node.client.mine({ blocks: 1 });
  }

  async #sign(
    keys: PrivateKeyAccount[],
    name: string,
    primaryType: string,
    numbers: string[],
    value: unknown,
    domain: viem.TypedDataDomain,
  ) {
    const parameter = (viem.getAbiItem({ abi: BRIDGE.abi, name }) as viem.AbiFunction).inputs[0]!;
    const message: Record<string, unknown> = { contents: viem.keccak256(viem.encodeAbiParameters([parameter], [value])) };
    for (const number of numbers) message[number] = await this.read(number);
    const typed = {
      domain: { name: "HalyardBridge", version: "1", chainId: foundry.id, verifyingContract: this.address, ...domain },
      types: { [primaryType]: [...numbers.map((name) => ({ name, type: "uint64" })), { name: "contents", type: "bytes32" }] },
      primaryType,
      message,
    };
    return Promise.all(
      keys.map(async (key, seat) => {
        const { r, s, v } = viem.parseSignature(await key.signTypedData(typed));
        return { seat, v: Number(v), r, s };
      }),
    );
  }

  /** The keys of the first seats, just enough of them. */
  keys = (role: "hot" | "cold") => this.signers.slice(0, this.threshold).map((signer) => signer[role]);

  signBatch = (batch: Batch, keys = this.keys("hot"), domain = {}) =>
    this.#sign(keys, "post", "Batch", ["era", "lastWithdrawal", "lastSettled"], batch, domain);
  signOrder = (order: unknown, keys = this.keys("cold"), domain = {}) =>
    this.#sign(keys, "govern", "Order", ["era"], order, domain);
  post = async (batch: Batch) => this.call("post", [batch, await this.signBatch(batch)]);

  /** An order that unlocks, and otherwise changes only what it is given. */
  order = (changes = {}) => ({
    ...{ keepWithdrawals: KEEP_ALL, keepSettled: KEEP_ALL, cap: CAP, locked: false, deadline: KEEP_ALL },
    ...{ threshold: this.threshold, signers: seats(this.signers), ...changes },
  });
  govern = async (changes = {}) => this.call("govern", [this.order(changes), await this.signOrder(this.order(changes))]);
}

/** A batch that pays each address that many dollars. */
export const paying = (...payments: [viem.Address, bigint][]): Batch => ({
  withdrawals: payments.map(([to, dollars]) => ({ account: someone(), to, amount: dollars * USD })),
  refunds: [],
});
