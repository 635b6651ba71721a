// One of an account's histories: a page of it at a time, between any dates, and all of it as a file.

import { type Abortable, type Address, type api, type Client, pages, timeOf } from "@halyard-exchange/client";
import { type ReactNode, useEffect, useRef, useState } from "react";
import { narrow, usePoll } from "../data/poll";
import { problemOf } from "../data/problem";
import { useSession } from "../data/session";
import { BYTE_ORDER_MARK, type Cell, csvLine, download } from "../parts/files";
import { fixed } from "../parts/format";
import { Table } from "../parts/Table";
import { gapsInWords } from "./coverage";

const PAGE_ROWS = 50;
/** The most that a validator gives at once. */
export const MAX_PAGE_ROWS = 5000;

type Span = { from?: bigint; to?: bigint };
type Request = { account: Address; range: Span & { limit?: number; after?: Uint8Array } };

export interface History<T> {
  /** As in a Table. */
  what: string;
  empty: string;
  headings: ReactNode[];
  periodMs: number;
  list: (client: Client, request: Request, options?: Abortable) => Promise<{ items: T[]; coverage?: api.Coverage }>;
  /** The exported file's columns. */
  columns: Record<string, (item: T, account: Address) => Cell>;
}

/** From the start of one day to the end of another, in the browser's zone. */
function spanOf(from: string, to: string, now: number): Span {
  const start = Date.parse(`${from}T00:00`);
  // Where clocks go back at midnight a day has its last hour twice, so its end is found from the next one's start.
  const noon = new Date(`${to}T12:00`);
  const end = new Date(noon.getFullYear(), noon.getMonth(), noon.getDate() + 1).getTime() - 1;
  return {
    from: from && start > 0 ? BigInt(timeOf(start)) : undefined,
    // A validator takes an end that is still to come for a gap, and an end of 0 for none.
    to: to && end < now ? BigInt(timeOf(Math.max(end, 0))) + 999n : undefined,
  };
}

interface Props<T> {
  history: History<T>;
  address: Address;
  /** More controls. */
  tools?: ReactNode;
  children: (item: T) => ReactNode;
}

export function Paged<T>({ history, address, tools, children }: Props<T>) {
  const { client, clock } = useSession();
  const [days, setDays] = useState({ from: "", to: "" });
  /** Where each page after the first begins, up to the one in view. */
  const [cursors, setCursors] = useState<Uint8Array[]>([]);
  const [chosenFor, setChosenFor] = useState({ history, address });
  if (chosenFor.history !== history || chosenFor.address !== address) {
    setChosenFor({ history, address });
    setCursors([]);
  }
  const span = () => spanOf(days.from, days.to, clock());
  const page = usePoll(
    history.periodMs,
    (client, options) =>
      history.list(client, { account: address, range: { ...span(), limit: PAGE_ROWS, after: cursors.at(-1) } }, options),
    [history, address, days, cursors],
  );
  const next = page.data?.coverage?.next;
  const file = useExport(history, address);
  const isBackwards = Boolean(days.from && days.to && days.from > days.to);
  const isPart = days.from || days.to || cursors.length > 0 || next?.length;
  const day = (end: keyof typeof days, label: string) => (
    <input
      type="date"
      aria-label={label}
      title={label}
      max="9999-12-31"
      value={days[end]}
      onChange={({ target }) => {
        setDays({ ...days, [end]: target.value });
        setCursors([]);
      }}
    />
  );
  const daysInName = () => {
    const today = new Date(clock()).toLocaleDateString("sv"); // Swedish dates are those of ISO 8601.
    return `${days.from && `${days.from}-`}to-${days.to && days.to < today ? days.to : today}`;
  };
  const note = [file.note, gapsInWords(page.data?.coverage?.gaps)].filter(Boolean).join(" ");
  return (
    <>
      <div className="row pager">
        <div className="row">
          {day("from", "First day")}–{day("to", "Last day")}
        </div>
        {tools}
        <small>As far back as this node keeps them</small>
        <div className="row">
          <button disabled={cursors.length === 0} onClick={() => setCursors(cursors.slice(0, -1))}>
            Newer
          </button>
          <span>Page {cursors.length + 1}</span>
          <button disabled={!next?.length} onClick={() => setCursors([...cursors, next!])}>
            Older
          </button>
          <button
            disabled={isBackwards && !file.busy}
            onClick={file.busy ? file.stop : () => file.start(client, span(), daysInName())}
          >
            {file.busy ? "Stop the export" : "Export CSV"}
          </button>
        </div>
      </div>
      {note && <p className="note gaps">{note}</p>}
      {isBackwards ? (
        <p className="notice">The first day is after the last.</p>
      ) : (
        <Table
          what={history.what}
          answer={narrow(page, ({ items }) => items)}
          empty={isPart ? `No ${history.what} here.` : history.empty}
          headings={history.headings}
        >
          {children}
        </Table>
      )}
    </>
  );
}

/** Saves every page as one file, newest first. If a page cannot be had it saves nothing, lest a part pass for the whole. */
function useExport<T>(history: History<T>, account: Address) {
  const [state, setState] = useState<{ busy?: boolean; note?: string }>({});
  const running = useRef<AbortController>(undefined);
  const stop = () => running.current?.abort();
  useEffect(() => stop, [history, account]);

  const start = async (client: Client, span: Span, days: string) => {
    const { signal } = (running.current = new AbortController());
    const columns = Object.values(history.columns);
    const parts = [BYTE_ORDER_MARK, csvLine(Object.keys(history.columns))];
    const gaps: api.Gap[] = [];
    let count = 0;
    setState({ busy: true, note: "Exporting…" });
    try {
      const list = (request: Request, options?: Abortable) => history.list(client, request, options);
      for await (const { items, coverage } of pages(list, { account, range: { ...span, limit: MAX_PAGE_ROWS } }, { signal })) {
        parts.push(items.map((item) => csvLine(columns.map((column) => column(item, account)))).join(""));
        gaps.push(...(coverage?.gaps ?? []));
        count += items.length;
        setState({ busy: true, note: `Exporting: ${fixed(count)} so far…` });
      }
      const name = `${history.what.replaceAll(" ", "-")}-${account}-${days}${gaps.length > 0 ? "-incomplete" : ""}.csv`;
      download(name, "text/csv", parts);
      setState({
        note: `Rows exported: ${fixed(count)}.${gaps.length > 0 ? ` The file is incomplete. ${gapsInWords(gaps)}` : ""}`,
      });
    } catch (error) {
      setState({ note: signal.aborted ? undefined : `Nothing was exported. ${problemOf(error).text}` });
    }
  };
  return { ...state, start, stop };
}
