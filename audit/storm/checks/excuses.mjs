// Every cause for which the verdict passes what it would otherwise fail. A check names one with `j.excuse`, which counts it.
// Each rests on what the storm did or measured, or on committed blocks. None rests on the excused node's word alone.
export const EXCUSES = {
  doubt: "P39, P40: times in which a validator in doubt made over f faulty",
  operators: "P39, P40: waits that were too long only by the storm's own time over go-aheads",
  halt: "P53: cancel-only blocks that were late by a halt with no quorum",
  slowBlock: "P52: long gaps that were slow blocks",
  manyFaults: "P51: cancels that were late or lost with over f faulty, or behind a liar",
  retiring: "P51: cancels that a validator turned away once its retirement was decreed",
  stalledCancel: "P51: cancels that a healthy node doubted as the machine stalled",
  hungUp: "P51: cancels on which the storm itself hung up within 1.25 s",
  stalledReceipt: "P233: receipts that took over 2 s as the machine stalled",
  reset: "P194: quotes that rested in a pause after a reset",
  shedPlacement: "P58: replacements whose cancel went ahead",
  stalePrices: "P12: accounts that could pay nothing for want of reports",
  partialFunding: "P64: funding that was called partial",
  gap: "P87: snapshots that were refused after a fault that can leave a gap",
  faultySilence: "P45: questions that a faulty node left unanswered",
  badDisk: "P45: failures, exits and panics on a bad disk",
  pruned: "P38, P71, P96: things that a devnet may have pruned",
  noBody: "P21, P103: blocks whose body no node has",
};
