package network

import (
	"slices"
	"testing"
)

func TestEachNodeRunsOnCoresOfItsOwn(t *testing.T) {
	reserved, rest, err := dealCores([]uint64{0, 1, 4, 5, 6, 9, 10}, 2, 2)
	if err != nil || !slices.Equal(rest, []uint64{0, 1, 4}) {
		t.Fatalf("the clients got %v: %v", rest, err)
	}
	for node, want := range []string{"5,6", "9,10"} {
		cmd := reserved.Command(node, 2, []string{"halyard", "node"})
		if !slices.Equal(cmd.Args, []string{"taskset", "--cpu-list", want, "halyard", "node"}) || cmd.Env[0] != "GOMAXPROCS=2" {
			t.Errorf("node %d runs as %v, with %s", node, cmd.Args, cmd.Env[0])
		}
	}
}

func TestTheClientsMustBeLeftACore(t *testing.T) {
	if _, _, err := dealCores([]uint64{0, 1, 2, 3}, 2, 2); err == nil {
		t.Error("the nodes were given every core")
	}
}
