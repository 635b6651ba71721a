# What no design can do

Each row is a wish that cannot be met, with the entry that proves it. Counts are for 60 validators, of which f = 19 may be faulty.
