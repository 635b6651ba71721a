import { useMemo } from "react";
import { Store, useStore } from "./store";

/** Like `useState`, for a preference that outlasts a reload. */
export function useSaved<T>(name: string, initial: T): [T, (value: T) => void] {
  const key = `halyard.saved.${name}`;
  const store = useMemo(() => new Store<T>(JSON.parse(localStorage.getItem(key) ?? "null") ?? initial), [key]);
  const save = (value: T) => {
    localStorage.setItem(key, JSON.stringify(value));
    store.set(value);
  };
  return [useStore(store), save];
}
