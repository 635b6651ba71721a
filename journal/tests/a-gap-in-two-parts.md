# A gap in two parts

`TestTheGapInUnfilledOrdersOutlastsARestartAndARebuild` failed once in CI, and then in 4 of 384 runs on full cores. It required exactly one gap, and got two.

**My first explanation was wrong:** that a step of mending had met only blocks with no outcomes. A second reader found the likely cause. If blocks arrive just before `splitHole`, the lower gap ends at one block's time, and the upper begins at the next block's. They then do not touch, and are not joined. Either answer is true, since no block lies between them.

The test now requires the very gaps from before the restart, all with the cause `missed`. That reader also asked that no two touch, or have a block between them, so that a broken join still fails. It passed 576 runs of 576, of which four had two gaps.
