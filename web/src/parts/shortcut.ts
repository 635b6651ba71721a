import { useEffect, useEffectEvent } from "react";

addEventListener("keydown", (event) => {
  if (event.key === "Escape") (event.target as HTMLElement).blur();
});

/** Acts on a plain key, unless it is typed into a field. No shortcut sends anything. */
export function useShortcut(key: string, action: () => void) {
  const onKey = useEffectEvent((event: KeyboardEvent) => {
    const typing = (event.target as HTMLElement).matches("select, input:not([type=radio], [type=checkbox])");
    const inDialog = document.querySelector("dialog[open]") !== null;
    if (typing || inDialog || event.ctrlKey || event.metaKey || event.altKey || event.key.toLowerCase() !== key) return;
    event.preventDefault();
    action();
  });
  useEffect(() => {
    const listener = (event: KeyboardEvent) => onKey(event);
    addEventListener("keydown", listener);
    return () => removeEventListener("keydown", listener);
  }, []);
}
