// A devnet with a real EVM chain, and the steps that its tests share.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { type Page, test as base } from "@playwright/test";
import { Contract, JsonRpcProvider, Wallet } from "ethers";
import { Devnet } from "./devnet";

export const USD = 1_000_000n;

export const test = base.extend<{ devnet: Devnet }>({
  devnet: async ({}, use) => {
    const devnet = await Devnet.start(["--no-bots", "--bridge", join(import.meta.dirname, "../../contracts")]);
    await use(devnet);
    await devnet.stop();
  },
});

export const button = (page: Page, name: string) => page.getByRole("dialog").getByRole("button", { name, exact: true });
export const field = (page: Page, name: string) => page.getByRole("dialog").getByRole("textbox", { name });
export const status = (page: Page) => page.getByRole("dialog").getByRole("status");

/** The devnet's chain, and its key that holds tokens. */
export async function chainOf(devnet: Devnet) {
  const { bridge } = JSON.parse(readFileSync(devnet.file("network.json"), "utf8")) as {
    bridge: { rpc: string; contract: string };
  };
  const node = new JsonRpcProvider(bridge.rpc, undefined, { cacheTimeout: -1 });
  const key = new Wallet(readFileSync(devnet.file("wallet.key"), "utf8").trim(), node);
  const token = (await new Contract(bridge.contract, ["function TOKEN() view returns (address)"], node).TOKEN!()) as string;
  const tokens = async () =>
    (await new Contract(token, ["function balanceOf(address) view returns (uint256)"], node).balanceOf!(key.address)) as bigint;
  return { bridge: bridge.contract, node, key, token, tokens };
}
