// The limits of time in the list of promises.
export const LONGEST_WAIT_FOR_BLOCK_MS = 10_000; // P39
export const LONGEST_WAIT_FOR_FILL_MS = 15_000; // P40
export const LONGEST_RECOVERY_MS = 60_000; // P42
export const CANCEL_LEAD_MS = 1000; // P51
export const LONGEST_WAIT_FOR_RECEIPT_MS = 1250; // P51: then the node answers unknown_outcome
export const LONGEST_CANCEL_ONLY_US = 22e6; // P53

// A node has had this long to recover from a fault before it must call cancels received. It may then doubt one in so many.
export const RECOVERY_MS = 20_000;
export const CANCELS_FOR_ONE_DOUBT = 20;
