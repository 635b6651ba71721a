// Which network this page is on, and whose key it holds. Both are kept in localStorage.

import {
  type Address,
  Client,
  fetchGenesis,
  type Genesis,
  type HandoverStore,
  Key,
  parseAddress,
} from "@halyard-exchange/client";
import { createContext, use } from "react";
import type { BridgeSite } from "../bridge/contract";

/** Orders ask for a little less than the longest life, since the validator that takes one may trail by some blocks. */
const LIFETIME_SHARE = 0.99;
/** A clock that is out by less than this is left alone: the measurement is no better. */
const CLOCK_TOLERANCE_MS = 2000;
const CLOCK_CHECK_MS = 1000;
const FIRST_TERMS_MS = 2000;
const PIN = "halyard.genesis";

/** What the validator that served the page says of its network. */
export interface Site {
  /** As decrees have amended it. */
  genesis: Genesis;
  endpoints: string[];
  faucet: boolean;
  bridge?: BridgeSite;
  /** Milliseconds since the epoch. Orders are refused if it is seconds from the validators' clocks. */
  clock: () => number;
  /** The time of its newest block as the page loaded. In a halt, to prove a block takes seconds. */
  blockTimeAtLoad: number;
}

export async function loadSite(): Promise<Site> {
  const { validators = "", faucet, bridge } = document.querySelector<HTMLElement>("meta[name=site]")!.dataset;
  const endpoints = [...new Set([location.origin, ...validators.split(" ").filter(Boolean)])];
  const genesis = await fetchGenesis(location.origin);
  const [terms, times] = await Promise.all([firstTerms(genesis, endpoints), correctedClock(genesis)]);
  return { genesis: terms, endpoints, faucet: faucet === "true", bridge: readBridge(bridge), ...times };
}

/** If no validator proves the charters soon, the page starts with the founding markets and goes on asking. */
async function firstTerms(genesis: Genesis, endpoints: string[]): Promise<Genesis> {
  const client = new Client({ genesis, endpoints, handovers: savedHandovers(genesis) });
  return client
    .updateTerms({ signal: AbortSignal.timeout(FIRST_TERMS_MS) })
    .catch(() => genesis)
    .finally(() => client.close());
}

function readBridge(text = ""): BridgeSite | undefined {
  const [chainId, contract] = text.split(":");
  return contract ? { chainId: Number(chainId), contract: parseAddress(contract) } : undefined;
}

/** How far the serving validator's clock is ahead of the browser's, or 0 if that is little, and its newest block's time. */
async function readTimes(genesis: Genesis): Promise<{ skewMs: number; blockTime: number }> {
  const client = new Client({ genesis, endpoints: [location.origin] });
  const status = await client.query.getStatus({}).finally(() => client.close());
  const skew = Number(status.clock) / 1000 - Date.now();
  return { skewMs: Math.abs(skew) < CLOCK_TOLERANCE_MS ? 0 : skew, blockTime: Number(status.time) };
}

/** The browser's clock, corrected. The correction is measured again whenever that clock steps, as when it is put right. */
async function correctedClock(genesis: Genesis): Promise<Pick<Site, "clock" | "blockTimeAtLoad">> {
  const setting = () => Date.now() - performance.now(); // it changes only when the clock steps, or after a sleep
  let measuredAt = setting();
  const first = await readTimes(genesis);
  let skew = first.skewMs;
  setInterval(async () => {
    const now = setting();
    if (Math.abs(now - measuredAt) < CLOCK_TOLERANCE_MS) return;
    try {
      skew = (await readTimes(genesis)).skewMs;
      measuredAt = now;
    } catch {
      // The validator did not answer, and the next tick asks again.
    }
  }, CLOCK_CHECK_MS);
  return { clock: () => Date.now() + skew, blockTimeAtLoad: first.blockTime };
}

/** The hashes that the genesis must have: the first that this browser saw here, and any in the link. */
export function expectedGenesis(): string[] {
  const hashes = [new URLSearchParams(location.search).get("genesis")?.toLowerCase(), localStorage.getItem(PIN)];
  return hashes.filter((hash): hash is string => Boolean(hash));
}

export const pinGenesis = (genesis: Genesis) => localStorage.setItem(PIN, genesis.hash);

/** Once this browser has seen validators retire, their keys cannot fool it again. */
function savedHandovers(genesis: Genesis): HandoverStore {
  const name = `halyard.handovers.${genesis.hash}`;
  return { load: () => localStorage.getItem(name), save: (text) => localStorage.setItem(name, text) };
}

export interface Login {
  seed: string;
  /** If the key is a trading key: the account that granted it. */
  account?: Address;
  /** If the account is an Ethereum wallet's: that wallet's id among those in this browser. */
  wallet?: string;
}

const loginName = (genesis: Genesis) => `halyard.key.${genesis.hash}`;

export const savedLogin = (genesis: Genesis) =>
  (JSON.parse(localStorage.getItem(loginName(genesis)) ?? "null") as Login | null) ?? undefined;

export function saveLogin(genesis: Genesis, login: Login | undefined) {
  if (login) localStorage.setItem(loginName(genesis), JSON.stringify(login));
  else localStorage.removeItem(loginName(genesis));
}

/** Reloads when another tab changes the key, so that no tab holds one that is no longer saved. */
export function followOtherTabs(genesis: Genesis): () => void {
  const follow = (event: StorageEvent) => event.key === loginName(genesis) && location.reload();
  addEventListener("storage", follow);
  return () => removeEventListener("storage", follow);
}

/** How long an order rests unless it is cancelled. */
export const orderLifetimeMs = ({ rules }: Genesis) => (LIFETIME_SHARE * rules.maxLifetime * rules.blockInterval) / 1000;

export function connect({ genesis, endpoints, clock }: Site, login: Login | undefined): Client {
  const key = login && Key.fromSeed(login.seed);
  return new Client({
    genesis,
    endpoints,
    clock,
    key,
    account: login?.account,
    lifetimeMs: orderLifetimeMs(genesis),
    handovers: savedHandovers(genesis),
  });
}

export interface Session extends Site {
  client: Client;
  login?: Login;
  logIn: (login: Login | undefined) => void;
}

export const SessionContext = createContext<Session | undefined>(undefined);

export const useSession = () => use(SessionContext)!;
