- **Honest cuts were refused as not level, with no liar present.** A six-fault storm on 13 validators gave 32 empty blocks and
  9.8% stale fills. After a few empty blocks every book counts as current, so validators whose gossip lagged proposed and lent
  stale cuts; and f+1 refusals ended a round that the rest would have signed. Now a validator that the adverts show to be behind
  borrows, lends nothing and abstains. `TestAValidatorThatLacksGossipBorrowsThoughItsBookIsCurrent`,
  `TestLiarsAndOneMistakenWitnessCannotCutARoundShort`.
