// One dialog at a time, in the browser's own <dialog>, which traps the focus and closes on Esc. A phone shows it as a sheet.

import type { Client } from "@halyard-exchange/client";
import { type ReactNode, type SubmitEvent, useEffect, useRef, useState } from "react";
import { activity, type Entry } from "../data/activity";
import { Store, useStore } from "../data/store";
import { Warning } from "./Field";

const shown = new Store<ReactNode>(undefined);

export const openDialog = (dialog: ReactNode) => shown.set(dialog);
export const closeDialog = () => shown.set(undefined);
export const OpenDialog = () => useStore(shown);

// Back leaves the page that the dialog was opened over.
addEventListener("hashchange", closeDialog);

export function Dialog({ title, children }: { title: string; children: ReactNode }) {
  const element = useRef<HTMLDialogElement>(null);
  useEffect(() => {
    element.current!.showModal();
    element.current!.querySelector<HTMLElement>(".field input")?.focus();
  }, []);
  return (
    <dialog ref={element} aria-label={title} onClose={closeDialog}>
      <h2>
        {title}
        <button className="quiet" aria-label="Dismiss" onClick={closeDialog}>
          ✕
        </button>
      </h2>
      {children}
    </dialog>
  );
}

interface Progress {
  busy?: boolean;
  failure?: string;
  endedInDoubt?: boolean;
  /** Of the form's entries in the list of activity. */
  keys?: number[];
}

/** What a form has sent. If it is kept outside the dialog, the form shows the same when it is opened again. */
class Sending extends Store<Progress> {
  /** Whether a form is showing it. */
  isShown = false;

  constructor() {
    super({});
  }
}

const sendings = new Map<string, Sending>();

/** An action outlives its dialog, so that opening that again does not invite a second one. */
export function sendingOf({ account }: Client, form: string): Sending {
  const key = `${account} ${form}`;
  if (!sendings.has(key)) sendings.set(key, new Sending());
  return sendings.get(key)!;
}

interface Props {
  /** On the button. */
  label: string;
  /** Left out while there is nothing to send. */
  send?: () => Promise<Entry[]>;
  /** What follows success. By default the dialog closes. */
  onDone?: (entries: Entry[]) => void;
  warning?: string;
  /** On the button while it waits. */
  busyLabel?: string;
  sending?: Sending;
  children?: ReactNode;
}

/**
 * A dialog's fields and its button. It stays open, and says why, if any of its actions fails. While an outcome is unknown
 * it says so, and cannot send again.
 */
export function SendForm({ label, send, onDone, warning, busyLabel = "Waiting for a block…", sending: kept, children }: Props) {
  const [sending] = useState(() => kept ?? new Sending());
  const state = useStore(sending);
  const [wasBusyAtOpening, setWasBusyAtOpening] = useState(state.busy);
  useEffect(() => {
    sending.isShown = true;
    return () => {
      sending.isShown = false;
      if (!sending.get().busy) sending.set({}); // how it ended has been seen
    };
  }, [sending]);
  const own = useStore(activity).filter(({ key }) => state.keys?.includes(key));
  const inDoubt = own.find((entry) => entry.stage === "Unknown");
  const canSend = send && !state.busy && !state.endedInDoubt;
  const submit = async (event: SubmitEvent) => {
    event.preventDefault();
    if (!canSend) return;
    setWasBusyAtOpening(false);
    const before = activity.get();
    const sent = send();
    sending.set({ busy: true, keys: activity.get().flatMap((entry) => (before.includes(entry) ? [] : entry.key)) });
    const entries = await sent;
    const unknown = entries.find((entry) => entry.stage === "Unknown");
    const failed = unknown ?? entries.find((entry) => entry.tone === "bad");
    sending.set({ failure: failed && `${failed.stage}. ${failed.detail}`, endedInDoubt: Boolean(unknown) });
    if (failed) return;
    if (onDone) onDone(entries);
    else if (sending.isShown) closeDialog(); // otherwise it was dismissed, and another may be open by now
  };
  return (
    <form className="stack" onSubmit={submit} autoComplete="off">
      {state.busy && wasBusyAtOpening ? <p className="notice">Still on its way: {own[0]?.what ?? "the last one"}.</p> : children}
      <Warning>{state.busy ? inDoubt && `${inDoubt.stage}. ${inDoubt.detail}` : state.failure}</Warning>
      <Warning>{!state.busy && !state.endedInDoubt && warning}</Warning>
      <button className="primary" disabled={!canSend}>
        {state.busy ? busyLabel : label}
      </button>
    </form>
  );
}
