import type { Action } from "@halyard-exchange/client";
import { type MouseEvent, useState } from "react";
import { act } from "../data/activity";
import { useSession } from "../data/session";

interface Props {
  what: string;
  action?: () => Action;
  /** As in a Step. */
  indexCameAt?: number;
  children: string;
}

const DOUBLE_CLICK_MS = 700;
const DOUBLE_CLICK_PIXELS = 8;
let lastClick = { timeStamp: -Infinity, clientX: 0, clientY: 0 };

/**
 * Notes a click, and tells whether it is the second of a double click on any of these buttons. The first may have removed
 * its row by then, so that the second lands on the next row's.
 */
function isSecondClick({ timeStamp, clientX, clientY, detail }: MouseEvent): boolean {
  if (detail === 0) return false; // a key was pressed
  const moved = Math.hypot(clientX - lastClick.clientX, clientY - lastClick.clientY);
  if (timeStamp - lastClick.timeStamp < DOUBLE_CLICK_MS && moved < DOUBLE_CLICK_PIXELS) return true;
  lastClick = { timeStamp, clientX, clientY };
  return false;
}

/** A button that sends an action, and cannot again until that has an outcome. With no action it is disabled. */
export function Send({ what, action, indexCameAt, children }: Props) {
  const { client } = useSession();
  const [busy, setBusy] = useState(false);
  const send = async (click: MouseEvent) => {
    if (isSecondClick(click)) return;
    setBusy(true);
    await act(client, { what, action: action!(), indexCameAt });
    setBusy(false);
  };
  return (
    <button aria-label={what} title={what} disabled={busy || !action} onClick={send}>
      {children}
    </button>
  );
}
