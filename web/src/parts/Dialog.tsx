// One dialog at a time, in the browser's own <dialog>, which traps the focus and closes on Esc. A phone shows it as a sheet.

import { type ReactNode, type SubmitEvent, useEffect, useRef, useState } from "react";
import { activity, type Entry } from "../data/activity";
import { Store, useStore } from "../data/store";
import { Warning } from "./Field";

const shown = new Store<ReactNode>(undefined);

export const openDialog = (dialog: ReactNode) => shown.set(dialog);
export const closeDialog = () => shown.set(undefined);
export const OpenDialog = () => useStore(shown);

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
  children?: ReactNode;
}

/**
 * A dialog's fields and its button. It stays open, and says why, if any of its actions fails. While an outcome is unknown
 * it says so, and cannot send again.
 */
export function SendForm({ label, send, onDone, warning, busyLabel = "Waiting for a block…", children }: Props) {
  const [state, setState] = useState<{ busy?: boolean; failure?: string; endedInDoubt?: boolean; newestBefore?: number }>({});
  const isInDoubt = (entry: Entry) => entry.stage === "Unknown" && entry.key > state.newestBefore!;
  const inDoubt = useStore(activity).find(isInDoubt);
  const form = useRef<HTMLFormElement>(null);
  const canSend = send && !state.busy && !state.endedInDoubt;
  const submit = async (event: SubmitEvent) => {
    event.preventDefault();
    if (!canSend) return;
    setState({ busy: true, newestBefore: Math.max(-1, ...activity.get().map((entry) => entry.key)) });
    const entries = await send();
    const unknown = entries.find((entry) => entry.stage === "Unknown");
    const failed = unknown ?? entries.find((entry) => entry.tone === "bad");
    setState({ failure: failed && `${failed.stage}. ${failed.detail}`, endedInDoubt: Boolean(unknown) });
    if (failed) return;
    if (onDone) onDone(entries);
    else if (form.current) closeDialog(); // otherwise it was dismissed, and another may be open by now
  };
  const idleWarning = state.endedInDoubt ? state.failure : (warning ?? state.failure);
  return (
    <form className="stack" onSubmit={submit} autoComplete="off" ref={form}>
      {children}
      <Warning>{state.busy ? inDoubt && `${inDoubt.stage}. ${inDoubt.detail}` : idleWarning}</Warning>
      <button className="primary" disabled={!canSend}>
        {state.busy ? busyLabel : label}
      </button>
    </form>
  );
}
