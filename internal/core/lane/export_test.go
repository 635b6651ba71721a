package lane

// MessageOf is what the origin of b must sign.
func MessageOf(b *Batch, chainID string) []byte { return b.message(chainID) }

// MaxLooseWork is the most that one lane holds of cuts that could not be read, once their walks are closed.
func MaxLooseWork(validators int) Work {
	limits := limitsFor(validators)
	return 2*limits.held + limits.quota + 2*MaxBlockWork
}
