import type { Abortable, Client } from "@halyard-exchange/client";
import { type DependencyList, useEffect, useMemo } from "react";
import type { Answer } from "./poll";
import { problemOf } from "./problem";
import { useSession } from "./session";
import { Store, useStore } from "./store";

/** The latest value of a stream, which is held open while the component is shown. */
export function useStream<T>(open: (client: Client, options: Abortable) => AsyncIterable<T>, deps: DependencyList): Answer<T> {
  const { client } = useSession();
  const answer = useMemo(() => new Store<Answer<T>>({}), deps);
  useEffect(() => {
    const life = new AbortController();
    const follow = async () => {
      for await (const data of open(client, { signal: life.signal })) answer.set({ data });
    };
    follow().catch((error) => life.signal.aborted || answer.set({ data: answer.get().data, problem: problemOf(error) }));
    return () => life.abort();
  }, [client, answer]);
  return useStore(answer);
}
