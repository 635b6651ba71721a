// Pages are named after the "#", so a validator has only "/" to serve.

import { Store, useStore } from "./store";

const read = () => location.hash.split("/").slice(1);
const route = new Store(read());
addEventListener("hashchange", () => {
  if (read()[0] !== route.get()[0]) scrollTo(0, 0);
  route.set(read());
});

export const useRoute = () => useStore(route);

export const link = {
  trade: (market = "") => `#/trade/${market}`,
  /** A phone has the chart on a page of its own. A wider screen shows the trade page. */
  chart: (market = "") => `#/chart/${market}`,
  portfolio: "#/portfolio",
  vault: (address = "") => `#/vaults/${address}`,
  network: "#/network",
  block: (height: number | bigint | string) => `#/block/${height}`,
  fill: (height: number | bigint | string, sequence: number | string) => `#/fill/${height}/${sequence}`,
  receipt: (number: string) => `#/receipt/${number}`,
  account: (address: string) => `#/account/${address}`,
};

/** The page for a block's height, a fill's "height.sequence", "receipt" and its number, or an address. */
export function search(text: string): string | undefined {
  const [, address] = /^(?:0x)?([0-9a-f]{40})$/i.exec(text) ?? [];
  if (address) return link.account(`0x${address.toLowerCase()}`);
  // A comma marks thousands only before exactly three digits.
  const plain = text.replace(/(?<=\d),(?=\d{3}(?!\d))/g, "");
  const [, receipt] = /^receipt\D*([1-9]\d{0,14})$/i.exec(plain) ?? [];
  if (receipt) return link.receipt(receipt);
  const [, height, sequence] = /^(?:✓? *block|fill)?[ #]*0*([1-9]\d{0,14})(?:[.,/ ] *(\d{1,9}))?$/i.exec(plain) ?? [];
  return height && (sequence ? link.fill(height, sequence) : link.block(height));
}
