// The limits of time in the list of promises.
export const LONGEST_WAIT_FOR_BLOCK_MS = 10_000; // P39
export const LONGEST_WAIT_FOR_FILL_MS = 15_000; // P40
export const LONGEST_RECOVERY_MS = 60_000; // P42
export const CANCEL_LEAD_MS = 1250; // P51
export const LONGEST_CANCEL_ONLY_US = 22e6; // P53
