// The Ethereum wallets in this browser. Each announces itself by EIP-6963. An older one only sets `window.ethereum`.

import { type Address, parseAddress, type Wallet } from "@halyard-exchange/client";
import { Store, useStore } from "../data/store";

export interface Installed {
  /** The same on every visit. */
  id: string;
  name: string;
  provider: Wallet;
}

type Announcement = CustomEvent<{ info: { rdns: string; name: string }; provider: Wallet }>;

const announced = new Store<Installed[]>([]);

addEventListener("eip6963:announceProvider", (event) => {
  const { info, provider } = (event as Announcement).detail;
  const others = announced.get().filter(({ id }) => id !== info.rdns);
  announced.set([...others, { id: info.rdns, name: info.name, provider }]);
});
dispatchEvent(new Event("eip6963:requestProvider"));

function injected(): Installed[] {
  const { ethereum } = window as { ethereum?: Wallet };
  return ethereum ? [{ id: "window.ethereum", name: "Browser wallet", provider: ethereum }] : [];
}

export function useWallets(): Installed[] {
  const wallets = useStore(announced);
  return wallets.length > 0 ? wallets : injected();
}

/** Asks a wallet for its accounts, which also has its owner unlock it. The one in use is first. */
export async function accountsOf(wallet: Wallet): Promise<Address[]> {
  const accounts = (await wallet.request({ method: "eth_requestAccounts" })) as string[];
  return accounts.map(parseAddress);
}

export function checkOffered(accounts: Address[], account: Address) {
  if (!accounts.includes(account)) throw new Error(`Switch your wallet to ${account}, and try again.`);
}

const unanswered = new Store(0);

/** Whether a wallet that `unlock` gave is being asked something now. Until then a payment waits for the network. */
export const useWalletIsAsked = () => useStore(unanswered) > 0;

const counted = (provider: Wallet): Wallet => ({
  async request(call) {
    unanswered.set(unanswered.get() + 1);
    try {
      return await provider.request(call);
    } finally {
      unanswered.set(unanswered.get() - 1);
    }
  },
});

/** The wallet with that id, ready to sign for an account. */
export async function unlock(id: string, account: Address): Promise<Wallet> {
  const wallet = [...announced.get(), ...injected()].find((wallet) => wallet.id === id);
  if (!wallet) throw new Error("The wallet that you connected is no longer in this browser.");
  const provider = counted(wallet.provider);
  checkOffered(await accountsOf(provider), account);
  return provider;
}
