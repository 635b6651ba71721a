import { useState } from "react";
import { activity, type Entry } from "./data/activity";
import { link } from "./data/route";
import { useStore } from "./data/store";
import { fixed } from "./parts/format";

/** What this tab has sent. Where there is no room for the list, each change shows for a few seconds as a toast. */
export function Activity({ toasts = false }: { toasts?: boolean }) {
  const [opened] = useState(() => performance.now());
  const [hidden, setHidden] = useState<Entry[]>([]);
  const all = useStore(activity);
  // An entry that changes is another object, and so shows again.
  const entries = all.filter((entry) => !toasts || (entry.since > opened && !hidden.includes(entry)));
  return (
    <ol className={toasts ? "activity toasts" : "activity"} aria-label="Activity" aria-live="polite">
      {entries.map(({ key, what, stage, tone, detail, height }) => (
        // A new key starts the toast's animation again.
        <li key={toasts ? `${key} ${stage}` : key}>
          <span>{what}</span>
          <b className={`pulse ${tone}`}>{stage}</b>
          <small>
            {detail}{" "}
            {height && (
              <a href={link.block(height)} title="This browser verified the outcome against the block's commit">
                ✓ Block {fixed(height)}
              </a>
            )}
          </small>
          {toasts && (
            <button className="quiet" aria-label="Hide these notices" onClick={() => setHidden(all)}>
              ✕
            </button>
          )}
        </li>
      ))}
    </ol>
  );
}
