// A halt is told by the clock, and not by how the last call failed. So its banner stays while validators refuse in different ways.

import { useSyncExternalStore } from "react";
import { useHead } from "./live";
import { useSession } from "./session";

/** With no block for this long, the screen is not live. */
const HALT_SECONDS = 6;

/** The page cannot tell a halt from being cut off with validators that are cut off themselves. */
export const WHY_HALTED =
  "Either too few validators are voting, so that nothing trades and no money moves, or this page is cut off and orders can still fill.";

/** A hidden tab makes no calls, so its newest block is old for this long after it is shown again. */
const WAKING_MS = 3000;

let shownAt = -Infinity;
document.addEventListener("visibilitychange", () => (shownAt = performance.now()));

function eachSecond(listener: () => void) {
  const timer = setInterval(listener, 1000);
  return () => clearInterval(timer);
}

/** For how long there has been no block, if that is long enough to call a halt. */
export function useSecondsHalted(): number | undefined {
  const { clock, blockTimeAtLoad } = useSession();
  const time = useHead().data?.time ?? blockTimeAtLoad;
  return useSyncExternalStore(eachSecond, () => {
    if (document.hidden || performance.now() - shownAt < WAKING_MS) return undefined;
    const seconds = Math.floor(clock() / 1000 - time / 1e6);
    return time > 0 && seconds > HALT_SECONDS ? seconds : undefined;
  });
}

/** What a form says in a halt. */
export const useHalt = () => (useSecondsHalted() ? `No blocks are coming. ${WHY_HALTED}` : undefined);
