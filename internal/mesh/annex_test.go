package mesh_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
)

func TestAnAnnexDialsOnDemandAndHoldsUpNothing(t *testing.T) {
	network := meshtest.New(t, 2)
	ma, mb := network.Listen(0), network.Listen(1)
	arrived, release := make(chan int, 1), make(chan struct{})
	defer close(release)
	mb.Annex().Handle(testKind, func(from int, _ []byte) { arrived <- from; <-release })
	a, b := start(ma), start(mb)
	meshtest.Eventually(t, "both are connected", func() bool { return a.Connected(1) && b.Connected(0) })
	if !b.Annex().LastHeard(0).IsZero() {
		t.Fatal("an unused annex has dialled")
	}

	meshtest.Eventually(t, "the annex is up", func() bool { return a.Annex().Send(1, testKind, []byte("large")) })
	meshtest.Eventually(t, "its message arrives", func() bool { return len(arrived) > 0 })
	a.Send(1, testKind, []byte("urgent")) // while the annex's reader is stuck
	if got := b.receive(t); string(got.body) != "urgent" || <-arrived != 0 {
		t.Fatalf("the mesh got %q", got.body)
	}
}
