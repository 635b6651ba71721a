- **Honest cuts were refused as not level, with no liar present.** A six-fault storm on 13 validators gave 32 empty blocks and
  9.8% stale fills. After a few empty blocks every book counts as current, so validators whose gossip lagged proposed and lent
  stale cuts; and f+1 refusals ended a round that the rest would have signed. Now a validator that the adverts show to be behind
  borrows, lends nothing and abstains. `TestAValidatorThatLacksGossipBorrowsThoughItsBookIsCurrent`,
  `TestLiarsAndOneMistakenWitnessCannotCutARoundShort`.
- **Books waited for ever for a committed block whose batches nobody held.** Simulator: 14 of the first 100 seeds. A validator
  counted as keeping a block if it had not pruned it, even though it was itself waiting for it. So wiped validators, or the
  survivors of a block's witnesses, kept each other from giving up, and neither a checkpoint nor a reset was ever sought. Now only
  books that have followed a block count, and a book gives up after 10 s in which a quorum is heard and fewer than f+1 hold it.
  `TestWhenABlockIsForgotten`.
- **A reset used the signature of a validator that had since found a book.** Simulator: 1 seed in 2,000. Only a block that is not
  empty voided such a signature, so f+1 living books were thrown away. An honest proposer now uses one for 2 s, and signers repeat
  theirs. A signer may still recover while the reset is voted on, and a lying proposer may keep signatures until the next block
  that is not empty. `TestAValidatorThatStopsSigningNoLongerCountsForAReset`.
