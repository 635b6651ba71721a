# Bug 401: an upgraded signer said that its machine had restarted

**Status: fixed.**

The first release kept no marks in memory, so `halyard upgrade agree` makes one for a home's record of signatures. The guide never had it run in a remote signer's folder,
and a record with no mark was always blamed on a reboot.

The signer's folder now agrees as every other does. If it has not, the warning says so, and the record is doubted as before.
To trust every record of the first release would have ended the warning too, but a snapshot from before the upgrade has such a record.
