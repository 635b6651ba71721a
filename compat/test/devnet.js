// Importing this starts a devnet of bin/halyard, which `make build` makes: four validators, with empty books.
// With OBSERVERS=4 in the environment, the clients are told only of so many observers.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Client, parseGenesis } from "@halyard-exchange/client";
import { startDevnet } from "@halyard-exchange/client/devnet";
import { privateKeyToAccount } from "viem/accounts";

export const repository = fileURLToPath(new URL("../..", import.meta.url));

/** A key that anyone can derive from its name, and its viem account. */
export function wallet(name) {
  const privateKey = `0x${createHash("sha256").update(`halyard-compat/${name}`).digest("hex")}`;
  const account = privateKeyToAccount(privateKey);
  return { privateKey, account, address: account.address.toLowerCase() };
}

const funded = Array.from({ length: 48 }, (_, i) => wallet(i));
const unused = [...funded];

/** A wallet with $100,000 that no other suite has. */
export const trader = () => unused.shift() ?? assert.fail("fund more wallets");

const desks = [wallet("desk 0"), wallet("desk 1")];
const unusedDesks = [...desks];

/** The same with $1 million, which may have thousands of orders. */
export const desk = () => unusedDesks.shift() ?? assert.fail("fund more desks");

export const devnet = await start();

async function start() {
  const fund = (wallets, dollars) => wallets.flatMap(({ address }) => ["--fund", `${address}=${dollars}`]);
  const flags = [
    "--no-bots",
    "--funding-interval",
    "2s",
    "--decree-notice",
    "16",
    "--observers",
    process.env.OBSERVERS ?? "0",
    ...fund(funded, 100_000),
    ...fund(desks, 1_000_000),
  ];
  const { home, genesis, endpoints, pinIndex, decree, stop } = await startDevnet(join(repository, "bin/halyard"), flags);
  const native = new Client({ genesis: parseGenesis(genesis), endpoints });
  return { home, endpoints, native, pinIndex, decree, stop: () => (native.close(), stop()) };
}
