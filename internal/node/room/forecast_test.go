package room

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDaysLeftFollowTheTrendThroughCompactions(t *testing.T) {
	const gigabyte = 1e9
	usage := vfs.DiskUsage{TotalBytes: 2000 * gigabyte}
	disks := Disks{Folders: []string{t.TempDir()}, Gauge: func(string) (vfs.DiskUsage, error) { return usage, nil }}
	var f Forecast
	now := time.Now()
	run := func(hours int, free func(days float64) float64) {
		for minute := range 60 * hours {
			usage.AvailBytes = uint64(free(float64(minute)/(24*60)) - float64(minute%7)*gigabyte/4)
			now = now.Add(time.Minute)
			f.Note(disks, now)
		}
	}
	run(24, func(days float64) float64 { return 1100*gigabyte - 100*gigabyte*days })
	if days, isFilling := f.DaysLeft(); !isFilling || math.Abs(days-10) > 0.2 {
		t.Errorf("with 1,000 GB left and 100 a day, it says %.1f days", days)
	}
	run(7, func(days float64) float64 { return 1000*gigabyte + 5*gigabyte*days })
	if days, isFilling := f.DaysLeft(); isFilling {
		t.Errorf("a disk that is emptying has %.1f days", days)
	}
}
