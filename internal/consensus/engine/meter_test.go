package engine

import "testing"

func TestBytesReceivedOutlastTheirConnections(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(w.all()...)
	w.reach(5, w.all()...)
	e := w.engines[0]
	before := e.BytesReceived()
	for _, engine := range w.engines {
		engine.Stop()
	}
	if after := e.BytesReceived(); before == 0 || after < before {
		t.Errorf("%d bytes with peers, and %d after them", before, after)
	}
}
