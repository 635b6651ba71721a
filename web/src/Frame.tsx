// What is on every page: where to go, and whether what is shown is current.

import type { Block } from "@halyard-exchange/client";
import { type SubmitEvent, useRef } from "react";
import { ForcedFills } from "./account/ForcedFills";
import { useSecondsHalted, WHY_HALTED } from "./data/halt";
import { useExchange, useHead } from "./data/live";
import { usePhone } from "./data/phone";
import type { Answer } from "./data/poll";
import { link, search } from "./data/route";
import { useSession } from "./data/session";
import { OwnValidatorBanner } from "./OwnValidator";
import { fixed } from "./parts/format";
import { useShortcut } from "./parts/shortcut";
import { Payments } from "./payments/Payments";
import sail from "./sail.svg";
import { AccountButton } from "./wallet/AccountButton";
import { whyMoneyWaits } from "./wallet/standing";

/** Each icon is a path in a square of 24. Only a phone shows them. */
const PAGES = [
  { page: "chart", name: "Chart", href: link.chart(), icon: "M7 3v4m0 9v5M4.5 7h5v9h-5zM17 3v7m0 7v4m-2.5-11h5v7h-5z" },
  { page: "trade", name: "Trade", href: link.trade(), icon: "M4 8h16l-4-4M20 16H4l4 4" },
  { page: "portfolio", name: "Portfolio", href: link.portfolio, icon: "M3 7h18v13H3zM8 7V4h8v3M3 13h18" },
  { page: "vaults", name: "Vaults", href: link.vault(), icon: "M4 4h16v15H4zM7 19v2m10-2v2M12 8.5a3 3 0 100 6 3 3 0 000-6" },
  { page: "network", name: "Network", href: link.network, icon: "M12 3l8 4.5v9L12 21l-8-4.5v-9zM4 7.5l8 4.5 8-4.5M12 12v9" },
];

export function Header({ page }: { page: string }) {
  const { client, clock } = useSession();
  const phone = usePhone();
  const head = useHead();
  const exchange = useExchange().data;
  const trouble = troubleOf(head, useSecondsHalted());
  const pause = exchange && whyMoneyWaits(exchange, clock());
  return (
    <>
      <header>
        <a className="brand" href={link.trade()} aria-label="Halyard">
          <img src={sail} alt="" width="18" height="18" />
          <span className="wide">Halyard</span>
        </a>
        <nav>
          {PAGES.slice(phone ? 0 : 1).map((tab) => (
            <a key={tab.page} href={tab.href} aria-current={tab.page === page && "page"}>
              <svg viewBox="0 0 24 24" aria-hidden>
                <path d={tab.icon} />
              </svg>
              {tab.name}
            </a>
          ))}
        </nav>
        <Search />
        <a
          className={`pulse ${trouble ? "bad" : head.data ? "good" : "waiting"}`}
          href={head.data && link.block(head.data.height)}
          title={`The newest block whose commit this browser has verified, from ${client.endpoint}`}
        >
          {head.data ? `Block ${fixed(head.data.height)}` : "Connecting"}
        </a>
        <AccountButton />
      </header>
      <div className="banners">
        {trouble && (
          <p className="banner" role="alert">
            <b>{trouble.title}</b> {trouble.text}
          </p>
        )}
        <OwnValidatorBanner />
        {pause && (
          <p className="banner mild" role="status">
            <b>{pause.title}</b> {pause.text}
          </p>
        )}
        <ForcedFills />
        <Payments />
      </div>
    </>
  );
}

/** Validators that say that they cannot confirm their newest block are within reach. */
const isDisconnected = ({ problem }: Answer<Block>) => problem !== undefined && problem.code !== "catching_up";

function troubleOf(head: Answer<Block>, secondsHalted: number | undefined): { title: string; text: string } | undefined {
  const { data, problem } = head;
  if (problem?.code === "fork")
    return { title: "Stop trading.", text: `The validators have signed two different blocks. ${problem.text}` };
  if (problem?.code === "rolled_back")
    return {
      title: "The exchange has been rolled back.",
      text: "Your latest fills may be undone, and cancelled orders may be back. Reload this page, and check your account.",
    };
  if (problem && isDisconnected(head))
    return {
      title: "Disconnected.",
      text: `${problem.text} What you see is out of date, and open orders can still fill. Reconnecting…`,
    };
  if (secondsHalted) return { title: `No new block for ${fixed(secondsHalted)} s.`, text: WHY_HALTED };
  if (data?.header?.cancelOnly)
    return {
      title: "Blocks are cancel-only",
      text: "for a moment, while makers' cancels catch up. You can cancel. New orders are refused, and stops and liquidations wait.",
    };
  return undefined;
}

function Search() {
  const phone = usePhone();
  const input = useRef<HTMLInputElement>(null);
  useShortcut("/", () => input.current?.focus());
  const go = (event: SubmitEvent<HTMLFormElement>) => {
    event.preventDefault();
    const field = input.current!;
    const page = search(field.value.trim());
    field.setCustomValidity(
      page ? "" : "Give a block from 1 up (120), a fill (120.3), a receipt (receipt 7) or an address (0x…).",
    );
    if (!field.reportValidity()) return;
    location.hash = page!;
    field.value = "";
    field.blur();
  };
  return (
    <form role="search" onSubmit={go}>
      <input
        aria-label="Find a block, fill or account"
        placeholder={phone ? "Search" : "Block, fill or address"}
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
