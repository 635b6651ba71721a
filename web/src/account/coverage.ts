// What a page of history is known to lack. docs/api/native.md has the causes.

import type { api } from "@halyard-exchange/client";

const GAPS: Record<string, string> = {
  missed: "This validator missed some blocks, so entries may be missing.",
  trailing: "This validator's history is behind, so the newest entries may be missing.",
  pruned: "This validator does not keep older entries.",
  unfilled_pruned: "This validator does not keep older orders that never filled.",
  book_reset: "The book was reset. Orders that were open then are not listed.",
};

/** Whether a page lacks blocks that the validator should have, so that its sums and its newest entries may be wrong. */
export const lacksBlocks = (coverage?: api.Coverage) =>
  coverage?.gaps.some(({ cause }) => cause === "missed" || cause === "trailing") ?? false;

export const gapsInWords = (gaps: api.Gap[] = []) =>
  [...new Set(gaps.map(({ cause }) => GAPS[cause] ?? "Entries may be missing."))].join(" ");
