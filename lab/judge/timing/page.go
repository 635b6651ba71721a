package timing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A page is Markdown that is being written.
type page struct{ strings.Builder }

// line writes a paragraph.
func (p *page) line(format string, args ...any) { fmt.Fprintf(p, format+"\n\n", args...) }

// table writes rows under a head, whose cells are parted by bars. Durations are written in ms.
func (p *page) table(head string, rows [][]any) {
	fmt.Fprintf(p, "| %s |\n|%s\n", head, strings.Repeat("---|", strings.Count(head, "|")+1))
	for _, row := range rows {
		for _, cell := range row {
			if d, ok := cell.(time.Duration); ok {
				cell = ms(d)
			}
			fmt.Fprintf(p, "| %v ", cell)
		}
		p.WriteString("|\n")
	}
	p.WriteString("\n")
}

// never is the time of something that did not happen, or was not traced.
const never = time.Duration(math.MaxInt64)

func ms(d time.Duration) string {
	switch {
	case d == never:
		return ""
	case d.Abs() < 10*time.Millisecond:
		return fmt.Sprintf("%.1f", d.Seconds()*1000)
	}
	return fmt.Sprintf("%.0f", d.Seconds()*1000)
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

// rank is the value that a share of the values reach, by nearest rank. There must be some.
func rank[T cmp.Ordered](values []T, share float64) T {
	sorted := slices.Sorted(slices.Values(values))
	return sorted[max(0, int(math.Ceil(share*float64(len(sorted))))-1)]
}

// known leaves out what never happened, and sorts the rest.
func known(times []time.Duration) []time.Duration {
	sorted := slices.Sorted(slices.Values(times))
	end, _ := slices.BinarySearch(sorted, never)
	return sorted[:end]
}

// rankKnown is rank among the times that are known.
func rankKnown(times []time.Duration, share float64) time.Duration {
	if times = known(times); len(times) == 0 {
		return never
	}
	return rank(times, share)
}

// nth is the time by which so many had happened.
func nth(times []time.Duration, n int) time.Duration {
	if times = known(times); len(times) < n {
		return never
	}
	return times[n-1]
}

// after is t less start, unless t is never.
func after(t, start time.Duration) time.Duration {
	if t == never {
		return never
	}
	return t - start
}

// inOrder makes a list of times rise, keeping its first and its last. One that is missing
// becomes the one before it, and one that a later one has overtaken becomes that.
func inOrder(times []time.Duration) []time.Duration {
	for i := len(times) - 2; i > 0; i-- {
		if times[i] != never {
			times[i] = min(times[i], slices.Min(times[i+1:]))
		}
	}
	for i := 1; i < len(times); i++ {
		if times[i] == never || times[i] < times[i-1] {
			times[i] = times[i-1]
		}
	}
	return times
}

// gaps is the time from each of some rising times to the next.
func gaps(times []time.Duration) (between []time.Duration) {
	for i := 1; i < len(times); i++ {
		between = append(between, times[i]-times[i-1])
	}
	return between
}

// means is the mean of each column of some rows. There must be some.
func means(rows [][]time.Duration) []time.Duration {
	sums := make([]time.Duration, len(rows[0]))
	for _, row := range rows {
		for i, d := range row {
			sums[i] += d
		}
	}
	for i := range sums {
		sums[i] /= time.Duration(len(rows))
	}
	return sums
}

func sum(times []time.Duration) (total time.Duration) {
	for _, d := range times {
		total += d
	}
	return total
}

// commonest names the few keys that were counted most, each with its share of all.
func commonest[K cmp.Ordered](counts map[K]int, few int) string {
	var keys []K
	var total int
	for key, count := range counts {
		keys, total = append(keys, key), total+count
	}
	slices.SortFunc(keys, func(a, b K) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	var parts []string
	for _, key := range keys[:min(few, len(keys))] {
		parts = append(parts, fmt.Sprintf("%v (%s)", key, percent(float64(counts[key])/float64(total))))
	}
	return strings.Join(parts, ", ")
}
