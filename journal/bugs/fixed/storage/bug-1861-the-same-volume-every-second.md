# Bug 1861: a bucket that could not be read got the same volume every second

**Status: fixed.** Found by a trial as an operator.

**How it showed.** A key that may write and not read, as without `s3:GetObject` or `kms:Decrypt`, led to 30 uploads of one volume in 30 s. Under Object Lock each is a version that nobody can delete: about 7 TB a day at the peak, by arithmetic.

**Cause.** A file was uploaded whenever it could not be read back, and the work was repeated every second.

**The fix.** No volume is uploaded until the store has given [its ID](bug-1860-volumes-move-to-a-bare-mount-point.md), so such a bucket gets only a few bytes. A file that the store has taken and does not give back is uploaded once more at once,
and then after 10 s, 20 s and so on up to 6 hours. It is still read every second, so a store that was only slow to show it costs no wait.

To upload only after "no such file" would not do: a bucket answers "access denied" for a missing file if the key may not list.

**Test.** `TestAFileThatIsNotGivenBackIsSeldomUploadedAgain`.
