package milestone

import (
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Path is where the admin port serves the recent events.
const Path = "/debug/milestones"

// kept is the number of events that a process remembers. Among 60 validators at the peak they span about 20 s.
const kept = 1 << 15

// An Event is one passing of a milestone. The milestone's type says what Of and Key are.
type Event struct {
	Name string    `json:"name"`
	At   unit.Time `json:"at_us"`
	Of   uint64    `json:"of"`
	Key  int64     `json:"key"`
	// CPU is the processor time of the whole process so far. Only the events of blocks have it.
	CPU time.Duration `json:"cpu_ns,omitempty"`
}

// A Page is the events from some number on, oldest first. Events are numbered from 0 since the process started.
type Page struct {
	Events []Event `json:"events"`
	Next   uint64  `json:"next"`
}

type ring struct {
	mu     sync.Mutex
	events [kept]Event
	next   uint64
}

var recent ring

func (r *ring) add(e Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events[r.next%kept] = e
	r.next++
}

func (r *ring) from(first uint64) Page {
	r.mu.Lock()
	defer r.mu.Unlock()
	first = min(max(first, r.next-min(r.next, kept)), r.next)
	page := Page{Events: make([]Event, 0, r.next-first), Next: r.next}
	for i := first; i < r.next; i++ {
		page.Events = append(page.Events, r.events[i%kept])
	}
	return page
}

// ServeRecent answers with a Page in JSON: all the events that are kept, or those from the number in the parameter "from".
func ServeRecent(w http.ResponseWriter, r *http.Request) {
	var first uint64
	if text := r.FormValue("from"); text != "" {
		var err error
		if first, err = strconv.ParseUint(text, 10, 64); err != nil {
			http.Error(w, `"from" must be a whole number, such as the "next" of an earlier answer`, http.StatusBadRequest)
			return
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(recent.from(first)) // It fails only if the caller has gone.
}
