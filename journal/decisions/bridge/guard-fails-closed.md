# The guard fails closed

Status: current.

Three ordinary faults of an EVM endpoint let a forged batch be paid: bugs 816, 817 and 818. The guard needed finality, one connection, and its own memory of when it first saw a payment.

## When to lock without a proof

| Rule | Verdict |
|---|---|
| Half a dispute period after the program first sees it | The old rule. A late start, or any forgetting, moves it past the due time |
| At half of the payment's dispute period, by the contract's clock | A program that restarts nearly always finds an honest payment past that, and would lock before its first proof |
| That, with a fixed grace after a start | Any grace is too long for a program that starts later still |
| **After half of the time that is left** | Chosen. It is the old rule for a program that was running. It ends before the due time however often it starts again |

The time that is left comes from the contract's clock, and is waited out on the program's, so an endpoint that freezes does not stop it. Each new block can only shorten it.
If validators that keep up deny the withdrawal, waiting is in vain, and the second rule applies. A payment that is already due gets five minutes, in which the cap refills by 0.35%.

The price: a program that starts seconds before an honest payment falls due has only half of those seconds to prove it.

## Without finality

Deposits that are not final are read at each look. They are guarded and counted, but never attested. Otherwise a program whose node lacks finality would lock on an honest refund that the others had posted.

## The test of random faults

`TestBehindEndpointsThatFailAtRandomAllArrivesAndOnlyForgeriesAreLocked` runs the 10,000 payments, with their kills and reorganisations, while 9% of all requests are refused, reset, left unanswered
or answered from another block, and finality stalls. Then each program in turn must lock a forgery alone.

`TestInEachFaultOfTheStormAForgeryIsLocked` forges a withdrawal during each of those ten faults, behind the same endpoints, and undoes a block after the first lock.
lab/crossing/upgrade_test.go runs the program against the contract that release 0.2.0 compiled, and follows the guide from that contract to a new one with money on its way.
