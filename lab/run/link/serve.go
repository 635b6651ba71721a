package link

import (
	"encoding/gob"
	"io"
)

// A Fleet sends each of its processes one setup and then any number of commands.
// The process answers each with its Stats.
type (
	setup struct {
		Routes []Route
		Seed   uint64
	}
	command struct {
		Faults []Fault // one for each route, or none to change nothing
	}
)

// Serve is the whole life of a relay process, whose standard input and output a
// Fleet holds. It returns when in ends, so it cannot outlive that Fleet.
func Serve(in io.Reader, out io.Writer) error {
	decoder, encoder := gob.NewDecoder(in), gob.NewEncoder(out)
	var s setup
	if err := decoder.Decode(&s); err != nil {
		return err
	}
	r, err := newRelay(s.Routes, s.Seed)
	if err != nil {
		return err
	}
	defer r.stop()

	commands := make(chan command, 1)
	commands <- command{} // its answer says that the ports are open
	go func() {
		defer close(commands)
		for c := (command{}); decoder.Decode(&c) == nil; c = (command{}) {
			commands <- c
		}
	}()
	for err == nil {
		select {
		case c, ok := <-commands:
			if !ok {
				return nil
			}
			r.setFaults(c.Faults)
			err = encoder.Encode(r.snapshot())
		default:
			err = r.step()
			pause(r.polled + tick - r.now())
		}
	}
	return err
}
