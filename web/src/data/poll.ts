// The screen asks for what it shows, again and again, and holds no stream of it. So its work does not grow with
// the network's traffic, and a failed call needs no recovery but the next. journal/decisions/screen/web-screen.md compares the two.

import type { Abortable, Client } from "@halyard-exchange/client";
import { type DependencyList, useEffect, useMemo } from "react";
import { type Problem, problemOf } from "./problem";
import { useSession } from "./session";
import { Store, useStore } from "./store";

/** How long to wait between calls. */
export const FAST = 400;
export const STEADY = 1000;
export const SLOW = 5000;
/** For what cannot change: ask until it is answered. */
export const ONCE = Infinity;

/** The latest data, which outlasts a failure, and the problem if the latest call failed. */
export interface Answer<T> {
  data?: T;
  problem?: Problem;
}

const wakers = new Set<() => void>();

/** Makes every poll ask again now. */
export function refresh() {
  for (const wake of [...wakers]) wake();
}

document.addEventListener("visibilitychange", refresh);

function pause(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      wakers.delete(wake);
      signal.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    wakers.add(wake);
    signal.addEventListener("abort", wake);
  });
}

async function poll<T>(ask: () => Promise<T>, periodMs: number, answer: Store<Answer<T>>, signal: AbortSignal) {
  while (!signal.aborted) {
    let wait = periodMs === ONCE ? SLOW : periodMs;
    try {
      if (!document.hidden) {
        answer.set({ data: await ask() });
        if (periodMs === ONCE) return;
      }
    } catch (error) {
      if (signal.aborted) return;
      answer.set({ data: answer.get().data, problem: problemOf(error) });
      wait = Math.max(wait, STEADY);
    }
    await pause(wait, signal);
  }
}

/** Keeps asking while the component is shown and the tab is in view. A change in `deps` starts afresh. */
export function usePoll<T>(
  periodMs: number,
  ask: (client: Client, options: Abortable) => Promise<T>,
  deps: DependencyList,
): Answer<T> {
  const { client } = useSession();
  const answer = useMemo(() => new Store<Answer<T>>({}), deps);
  useEffect(() => {
    const life = new AbortController();
    void poll(() => ask(client, { signal: life.signal }), periodMs, answer, life.signal);
    return () => life.abort();
  }, [client, answer]);
  return useStore(answer);
}

/** An answer about part of the data. */
export const narrow = <T, U>({ data, problem }: Answer<T>, part: (data: T) => U): Answer<U> => ({
  data: data === undefined ? undefined : part(data),
  problem,
});
