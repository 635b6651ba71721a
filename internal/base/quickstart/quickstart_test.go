package quickstart

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func percent() int {
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

func TestTheCollectorResumesWithTheLastSetting(t *testing.T) {
	for began := time.Now(); percent() == collectorOff; time.Sleep(grace) {
		if time.Since(began) > time.Minute {
			t.Fatal("the collector is still off")
		}
	}
	resume := suspend()
	debug.SetGCPercent(37)
	resume()
	if percent() != 37 {
		t.Errorf("the program set GOGC to 37, and it is %d", percent())
	}
}
