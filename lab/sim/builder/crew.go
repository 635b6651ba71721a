package main

// crewEdits test that a block does not depend on the number of cores. The simulator has one thread,
// and its blocks are small, so every validator would match with one goroutine and in one order.
// With these edits each match draws its number of goroutines. Their tasks then start in a drawn
// order, and take turns with each other. Only the race detector's tests overlap tasks in real time.
var crewEdits = []edit{
	{"internal/core/match/match.go", crewFor, crewFor + "\tif true {\n\t\treturn shard.Drawn(maxCrew)\n\t}\n"},
	{"internal/core/shard/shard.go", "import (\n", "import (\n\t\"math/rand/v2\"\n\tscheduler \"runtime\"\n"},
	{"internal/core/shard/shard.go", crewEach, crewEach + "\tdo = c.shuffled(n, do)\n"},
	{"internal/core/shard/shard.go", "type Crew int\n", `type Crew int

func Drawn(most int) Crew { return Crew(1 + rand.IntN(most)) }

func (c Crew) shuffled(n int, do func(int)) func(int) {
	if c <= 1 {
		return do
	}
	order := rand.Perm(n)
	return func(task int) {
		scheduler.Yield()
		do(order[task])
	}
}
`},
}

const (
	crewFor  = "func crewFor(envelopes int) shard.Crew {\n"
	crewEach = "func (c Crew) Each(n int, do func(task int)) {\n"
)
