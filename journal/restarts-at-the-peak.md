# Restarts at the peak

**The question for separate machines.** How long does a validator of 4 cores take to come back under the peak, alone, with f others, and with all, and do the healthy shed anything meanwhile?
One machine cannot give 13 validators 4 cores each. Thirteen is the fewest for which each healthy one has about as many to help as with 60: 4 among 9, against 19 among 41.
