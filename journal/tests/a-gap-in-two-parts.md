# A gap in two parts

`TestTheGapInUnfilledOrdersOutlastsARestartAndARebuild` failed once in CI, and then in 4 of 384 runs on full cores. It required exactly one gap, and got two with a block or a few between them.

The index mends in steps, as the blocks are fetched. A step whose blocks have no outcomes lacks nothing, and is not called a gap. So the number of gaps depends on timing, and either answer is true: the test's check that every missing order lies in a gap passed each time.

The test now requires the very gaps from before the restart, at least one, and all with the cause `missed`. Before, it did not compare them. It then passed 768 runs of 768. No second reader has seen this change.
