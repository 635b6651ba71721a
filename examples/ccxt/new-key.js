// Prints a fresh key for a shell to read:  eval "$(node new-key.js)"

import { randomBytes } from "node:crypto";
import ccxt from "ccxt";

const key = `0x${randomBytes(32).toString("hex")}`;
console.log(`export PRIVATE_KEY=${key} ADDRESS=${new ccxt.hyperliquid().ethGetAddressFromPrivateKey(key)}`);
