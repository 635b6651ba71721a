import { activity } from "../data/activity";
import { link } from "../data/route";
import { useStore } from "../data/store";
import { fixed } from "../parts/format";

export function Activity() {
  const entries = useStore(activity);
  return (
    <ol className="activity" aria-label="Activity" aria-live="polite">
      {entries.map(({ key, what, stage, tone, detail, height }) => (
        <li key={key}>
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
        </li>
      ))}
    </ol>
  );
}
