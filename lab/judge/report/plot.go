package report

import (
	"fmt"
	"math"
	"strings"
)

// The area of a plot inside its axes, in the units of its SVG.
const (
	plotWidth  = 1000
	plotHeight = 130
)

// A plot is some curves over the run's time, on one scale that starts at 0.
type plot struct {
	Title, Unit string
	curves      []curve
}

// A curve has a value for each second: NaN if there is none, and +Inf for "never".
type curve struct {
	Name   string
	values []float64

	Path, Never string // SVG paths
}

// A tick is a label on an axis.
type tick struct {
	At    float64
	Label string
}

// ticks marks round numbers from 0 up to limit, on an axis of the given length.
func ticks(limit, step, length float64) (marks []tick) {
	for i := 0.0; i*step <= limit*1.001; i++ {
		label := fmt.Sprintf("%g", round(i*step, 3))
		if step >= 1000 && i > 0 {
			label = fmt.Sprintf("%gk", i*step/1000)
		}
		marks = append(marks, tick{round(i*step/limit*length, 1), label})
	}
	return marks
}

// roundStep is the least of 1, 2 and 5 times a power of ten that divides span into at most parts.
func roundStep(span, parts float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/parts)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*parts >= span {
			return factor * power
		}
	}
	return 10 * power
}

func (p plot) scale() (top, step float64) {
	top = 1
	for _, c := range p.curves {
		for _, v := range c.values {
			if v > top && !math.IsInf(v, 1) {
				top = v
			}
		}
	}
	step = roundStep(top, 4)
	return math.Ceil(top/step) * step, step
}

// Ticks are those of the vertical axis, measured from its top.
func (p plot) Ticks() []tick {
	top, step := p.scale()
	marks := ticks(top, step, plotHeight)
	for i := range marks {
		marks[i].At = round(plotHeight-marks[i].At, 1)
	}
	return marks
}

// Curves returns the curves with their paths drawn.
func (p plot) Curves() (drawn []curve) {
	top, _ := p.scale()
	for _, c := range p.curves {
		var line, never strings.Builder
		joined := false
		for i, v := range c.values {
			x, y := (float64(i)+0.5)*plotWidth/float64(len(c.values)), plotHeight*(1-v/top)
			switch {
			case math.IsNaN(v):
			case math.IsInf(v, 1):
				fmt.Fprintf(&never, "M%.1f 0h0", x)
			case joined:
				fmt.Fprintf(&line, "L%.1f %.1f", x, y)
			default:
				fmt.Fprintf(&line, "M%.1f %.1fh0", x, y)
			}
			joined = !math.IsNaN(v) && !math.IsInf(v, 1)
		}
		drawn = append(drawn, curve{Name: c.Name, Path: line.String(), Never: never.String()})
	}
	return drawn
}
