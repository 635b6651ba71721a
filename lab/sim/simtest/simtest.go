// Package simtest runs a Go test of whole validators on the adversary's simulated clock and network.
//
// Work takes no time there, so a test of turns and deadlines gives the same result on a busy machine as on an idle one.
// It says nothing of what the work costs.
package simtest

// passed is the last line of a simulated test that ran to its end and did not fail.
const passed = "passed in the simulation\n"

// lab/pool sets these variables.
const (
	// BinaryVariable names the package's tests as lab/sim/builder has compiled them, so that Run need not do that.
	BinaryVariable = "HALYARD_SIMULATED_BINARY"
	// WholeTestVariable has such a binary simulate a test that does not call Run. Its subtests then run one by one.
	WholeTestVariable = "HALYARD_SIMULATE_WHOLE_TEST"
)
