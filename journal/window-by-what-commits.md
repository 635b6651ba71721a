# The window goes by what commits

## The question for separate machines

On a crash day, which limit sheds orders while cores are idle: the stated budget, the window or the size of a cut? And does a window that goes by what blocks really carry cure that, and at what cost to cancels?
One machine cannot say. Nine validators and the lab need all of its cores, and the answer depends on the slowest of many hosts and on real distances.
