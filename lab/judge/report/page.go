package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// PageFile is the name in a run's folder of the report as a web page, which needs no other file.
const PageFile = "report.html"

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("").Funcs(template.FuncMap{
	"percent": func(share float64) string { return fmt.Sprintf("%.3f%%", 100*share) },
	"counts":  counts,
	"plus":    func(a, b float64) float64 { return a + b },
}).Parse(pageSource))

// A page is what the template draws.
type page struct {
	*Report
	Plots  []plot
	Time   []tick
	Faults []band
	Edges  []float64 // between phases
	Stages []stageBars
}

// A band is a fault's stretch of the time axis.
type band struct {
	Label       string
	From, Width float64
}

// stageBars draws the Stages of one phase, with lengths in percent of the longest in the report.
type stageBars struct {
	*Phase
	Fill, Milestones []bar
}

type bar struct {
	Milestone
	Length float64
}

func (r *Report) writePage(dir string) error {
	w := r.workload
	seconds := math.Ceil(w.Duration().Seconds())
	x := func(t time.Duration) float64 { return round(min(t, w.Duration()).Seconds()/seconds*plotWidth, 1) }
	p := page{Report: r, Plots: r.timeline.plots(), Time: ticks(seconds, roundStep(seconds, 16), plotWidth), Stages: r.stageBars()}
	for _, phase := range w.Phases[1:] {
		p.Edges = append(p.Edges, x(phase.Start))
	}
	for _, f := range w.Faults {
		if f.From < f.To {
			p.Faults = append(p.Faults, band{faultLabel(f), x(f.At), x(f.End()) - x(f.At)})
		}
	}
	var text bytes.Buffer
	if err := pageTemplate.Execute(&text, p); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, PageFile), text.Bytes(), 0o644)
}

func faultLabel(f workload.Fault) string { return fmt.Sprintf("%s × %d", f.Kind, f.To-f.From) }

// EndsLate says that there is more room for a band's label before its end than after its start.
func (b band) EndsLate() bool { return b.From+b.Width > plotWidth-b.From }

func (r *Report) stageBars() (all []stageBars) {
	longest := 1.0
	for _, p := range r.Phases {
		longest = max(longest, p.Stages.ToCut, p.Stages.FromCut)
		for _, m := range p.Stages.Milestones {
			longest = max(longest, m.Mean)
		}
	}
	bars := func(milestones ...Milestone) (drawn []bar) {
		for _, m := range milestones {
			drawn = append(drawn, bar{m, round(100*max(0, m.Mean)/longest, 1)})
		}
		return drawn
	}
	for i := range r.Phases {
		s := r.Phases[i].Stages
		all = append(all, stageBars{&r.Phases[i], bars(Milestone{"send to cut", s.ToCut}, Milestone{"cut to client", s.FromCut}), bars(s.Milestones...)})
	}
	return all
}
