import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";

/** The path of a file in the repository, from where the compiled tests run. */
export const inRepository = (path: string) => fileURLToPath(new URL(`../../../../${path}`, import.meta.url));

/** Reads test vectors that the Go tests check too. */
export const vectors = (name: string) => JSON.parse(readFileSync(inRepository(`docs/protocol-${name}.json`), "utf8"));

/** Runs work as a plain-http page would. */
export async function withoutWebCrypto<T>(work: () => Promise<T>): Promise<T> {
  Object.defineProperty(crypto, "subtle", { value: undefined, configurable: true });
  try {
    return await work();
  } finally {
    Reflect.deleteProperty(crypto, "subtle");
  }
}
