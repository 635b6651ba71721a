# Turns that are wasted, and rounds that fail in a row

## The question for separate machines

With 19 of 60 down or stalling, a block waits for the slowest of 41 uneven hosts, and in a fall it is the slowest hosts whose turns fail. Twenty-one validators showed neither.
Where does the time go on those hosts, and do the rules below keep every gap between fills under 5 s? That takes 60 machines of 4 cores, and six for the load.
