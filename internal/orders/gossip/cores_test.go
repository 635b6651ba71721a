package gossip

import (
	"runtime"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestCoresAreFullWhenNoneHasTimeToSpare(t *testing.T) {
	all := time.Duration(runtime.GOMAXPROCS(0)) * time.Second
	for name, c := range map[string]struct {
		used, spare time.Duration
		full        bool
	}{
		"it uses half, and the rest is idle":                {used: all / 2, spare: all / 2},
		"it uses a tenth, and as much again is idle":        {used: all / 10, spare: all / 10},
		"it uses half, and other programs take the rest":    {used: all / 2, spare: time.Millisecond, full: true},
		"it gets a tenth, and other programs take the rest": {used: all / 10, full: true},
		"it uses all that it may, and other cores are idle": {used: all, spare: all, full: true},
	} {
		var gauge coreGauge
		if gauge.note(cputime.Reading{Used: time.Hour, Spare: time.Hour}, unit.Second) {
			t.Fatal("one reading shows full cores")
		}
		if got := gauge.note(cputime.Reading{Used: time.Hour + c.used, Spare: time.Hour + c.spare}, 2*unit.Second); got != c.full {
			t.Errorf("if %s, that its cores are full is %v", name, got)
		}
	}
}

func TestOneLongMatchDoesNotFillTheCoresButASecondOfWorkDoes(t *testing.T) {
	all := time.Duration(runtime.GOMAXPROCS(0)) * coresInterval
	var gauge coreGauge
	var cpu cputime.Reading
	for i, percent := range []time.Duration{0, 50, 100, 100, 50, 100, 100, 100, 100} {
		cpu.Used += all * percent / 100
		if got, want := gauge.note(cpu, unit.Time(i+1)*span(coresInterval)), i == 8; got != want {
			t.Errorf("at reading %d, that the cores are full is %v", i, got)
		}
	}
}

func TestACheckpointThatTakesWhatIsIdleDoesNotFillTheCores(t *testing.T) {
	all := time.Duration(runtime.GOMAXPROCS(0)) * time.Second
	var gauge coreGauge
	gauge.note(withoutBackground(cputime.Reading{Spare: time.Hour}, 0), unit.Second)
	if gauge.note(withoutBackground(cputime.Reading{Used: all, Spare: time.Hour}, all/8), 2*unit.Second) {
		t.Error("the cores are full")
	}
}
