package witness

// The messages that a test rig must be able to read and write.
type (
	Borrow  = borrow
	Loan    = loan
	Request = request
	Verdict = verdict
)
