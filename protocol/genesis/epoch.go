package genesis

import "github.com/halyard-exchange/halyard/protocol/unit"

// EpochGap divides the ledger's life into epochs, from protocol 5. A block that comes over this long after the last one
// begins a new epoch, which is named by that block's time. No restart is quicker, so an epoch never spans a rollback, and
// what is signed for one cannot be replayed where its cause has been undone. The ledger cannot go by timelines, since
// only the engine's headers list those.
const EpochGap = 5 * unit.Second
