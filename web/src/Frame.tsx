// What is on every page: where to go, and whether what is shown is current.

import type { Block } from "@halyard-exchange/client";
import { type SubmitEvent, useRef } from "react";
import { type Answer, STEADY, usePoll } from "./data/poll";
import { link, search } from "./data/route";
import { useSession } from "./data/session";
import { fixed, shortHex } from "./parts/format";
import { useShortcut } from "./parts/shortcut";
import sail from "./sail.svg";

/** With no block for this long, the screen is not live. */
const STALE_SECONDS = 6;

export function Header({ page }: { page: string }) {
  const { client, clock } = useSession();
  const head = usePoll(STEADY, (client, options) => client.head(options), []);
  const trouble = troubleOf(head, clock());
  return (
    <>
      <header>
        <a className="brand" href={link.trade()} aria-label="Halyard">
          <img src={sail} alt="" width="18" height="18" />
          <span className="wide">Halyard</span>
        </a>
        <nav>
          <a href={link.trade()} aria-current={page === "trade" && "page"}>
            Trade
          </a>
          <a href={link.network} aria-current={page === "network" && "page"}>
            Network
          </a>
        </nav>
        <Search />
        <a
          className={`pulse ${trouble ? "bad" : head.data ? "good" : "waiting"}`}
          href={head.data && link.block(head.data.height)}
          title={`The newest block whose commit this browser has verified, from ${client.endpoint}`}
        >
          {head.data ? `Block ${fixed(head.data.height)}` : "Connecting"}
        </a>
        {client.account && (
          <a className="chip wide" href={link.account(client.account)}>
            {shortHex(client.account)}
          </a>
        )}
      </header>
      {trouble && (
        <p className="banner" role="alert">
          {trouble}
        </p>
      )}
    </>
  );
}

function troubleOf({ data, problem }: Answer<Block>, now: number): string | undefined {
  if (problem?.code === "fork") return `Stop trading: the validators have signed two different blocks. ${problem.text}`;
  if (problem) return `Disconnected. ${problem.text} What you see is out of date, and open orders can still fill. Reconnecting…`;
  const age = data ? (now - data.time / 1000) / 1000 : 0;
  if (age > STALE_SECONDS)
    return `No new block for ${fixed(age)} s. Nothing trades until over two thirds of the validators are voting.`;
  if (data?.header?.cancelOnly)
    return "Blocks are cancel-only for a moment, while makers' cancels catch up. You can cancel, but nothing trades and new orders are refused.";
  return undefined;
}

function Search() {
  const input = useRef<HTMLInputElement>(null);
  useShortcut("/", () => input.current?.focus());
  const go = (event: SubmitEvent<HTMLFormElement>) => {
    event.preventDefault();
    const field = input.current!;
    const page = search(field.value.trim());
    field.setCustomValidity(page ? "" : "Give a block (120), a fill (120.3) or an address (0x…).");
    if (!field.reportValidity()) return;
    location.hash = page!;
    field.value = "";
    field.blur();
  };
  return (
    <form role="search" onSubmit={go}>
      <input
        aria-label="Find a block, fill or account"
        placeholder="Block, fill or address"
        ref={input}
        onInput={(event) => event.currentTarget.setCustomValidity("")}
      />
    </form>
  );
}

export function Footer() {
  const { genesis } = useSession();
  return (
    <footer>
      <a href={link.network} title={genesis.hash}>
        {genesis.chainId} · genesis <code>{genesis.hash.slice(0, 16)}…</code>
      </a>
      <span className="wide">
        <kbd>B</kbd> buy <kbd>S</kbd> sell <kbd>M</kbd> market <kbd>/</kbd> find <kbd>Esc</kbd> leave a field
      </span>
      <a href="https://www.tradingview.com/" rel="noreferrer">
        TradingView Lightweight Charts™
      </a>
    </footer>
  );
}
