package room

import (
	"sync"
	"time"
)

const (
	// A Forecast samples each disk every sampleEvery, and looks back so many samples: six hours.
	sampleEvery = time.Minute
	keptSamples = 360
)

// A Forecast says when a disk will be full, if it goes on filling as it lately has. It is safe for concurrent use.
type Forecast struct {
	mu      sync.Mutex
	samples map[string][]sample // by a Disk's folder, oldest first
}

type sample struct {
	at         time.Time
	free, size uint64
}

// Note may be called as often as one likes.
func (f *Forecast) Note(disks Disks, now time.Time) {
	measured := disks.measure()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.samples == nil {
		f.samples = map[string][]sample{}
	}
	for _, d := range measured {
		past := f.samples[d.Folder]
		if n := len(past); n > 0 && past[n-1].size != d.Size {
			past = nil // The disk has been enlarged.
		} else if n > 0 && now.Sub(past[n-1].at) < sampleEvery {
			continue
		}
		f.samples[d.Folder] = append(past[max(len(past)-keptSamples+1, 0):], sample{now, d.Free, d.Size})
	}
}

// DaysLeft is for the disk that will be full first. It reports false if none is filling, or it is too early to tell.
func (f *Forecast) DaysLeft() (days float64, isFilling bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, past := range f.samples {
		if perDay := filledPerDay(past); perDay > 0 {
			left := float64(past[len(past)-1].free) / perDay
			if !isFilling || left < days {
				days, isFilling = left, true
			}
		}
	}
	return days, isFilling
}

// filledPerDay is the slope of the line of least squares, since compactions and checkpoints make any two samples a poor guide.
func filledPerDay(past []sample) float64 {
	var n, sumX, sumY, sumXX, sumXY float64
	for _, s := range past {
		x, y := s.at.Sub(past[0].at).Hours()/24, float64(past[0].free)-float64(s.free)
		n, sumX, sumY, sumXX, sumXY = n+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
	}
	if n < 2 {
		return 0
	}
	return (n*sumXY - sumX*sumY) / (n*sumXX - sumX*sumX)
}
