package main

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
)

// The operator types the guide as root, and each user has marks of its own. This process has those of the service's user.
func TestTheGuideEnrolsWithARecordThatTheServiceTrusts(t *testing.T) {
	m := newGuide(t, 1).machine("ana", "PORT=8080", "PRICES="+steadyPrices(t), signrecord.RuntimeDirVariable+"="+localmarks.OtherUsersFolder)
	m.enrol()

	record, err := signrecord.Read(m.path("home/"+signrecord.FileName), "guide-1")
	must(t, err)
	if record.Loss != nil {
		t.Errorf("the service doubts a new record: %v", record.Loss)
	}
}
