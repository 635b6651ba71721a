// A poll's data outlasts its failures, and a hidden tab makes no calls. So an index is of use for only so long after it came.

const INDEX_LIFE_MS = 10_000;

export const INDEX_IS_OLD = "No recent block proves an index price. Give a limit, or wait.";

/** Whether an index that came at that time, by `Date.now`, is now too old to price an order by. */
export const isOldIndex = (cameAt: number) => Math.abs(Date.now() - cameAt) > INDEX_LIFE_MS;
