# Tests that changed when a pause stopped refusing orders

Nobody but their author has reviewed these yet. [The decision](../decisions/ordering/riding-out-a-pause.md) says why.

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestNoOrderIsTakenWhileCancelsMayBeStuckAtSilentValidators` | Now `TestNoTakerIsCarriedWhileCancelsMayBeStuckAtSilentValidators`. An order must be held, where it had to be refused | What protects makers is that no taker enters the lane, and that is required at the same moments. It also has a taker beside a cancel. `TestOrdersThatWereHeldForSilentValidatorsDoNotOutlastAHalt` requires the refusal once the silence is a halt |
| `TestAValidatorThatWasFrozenTakesNoOrderFromItsSockets` | Now `TestAValidatorThatWasFrozenCarriesNoOrderAheadOfTheCancelsInItsSockets`. After 3 s the order is held, and after 7 s refused | **It is looser, on purpose:** an order from a freeze of under 6.5 s is carried in the end, behind the cancels |
| `TestAnOrdersSignerIsForgottenWithIt`, `TestOrdersThatEndBehindOneThatStaysAreForgotten` | They read the summary's new fields | The same must be empty or bounded |
| `TestTheCapacityIsStatedOrGoesByTheCores` | The most that blocks carry is twice as much | A cut may now fill the whole block |
