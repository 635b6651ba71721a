package link

import (
	"bytes"
	"encoding/gob"
	"io"
	"net"
	"time"
)

// serveWithGoroutines is the obvious relay, for comparison: a reader and a writer for
// each direction. It has no faults, jitter or loss. RELAY=goroutines selects it.
func serveWithGoroutines(in io.Reader, out io.Writer) {
	decoder, encoder := gob.NewDecoder(in), gob.NewEncoder(out)
	var s setup
	decoder.Decode(&s)
	for _, route := range s.Routes {
		listener := must(net.Listen("tcp", route.Listen.String()))
		go func() {
			for {
				a, b := must(listener.Accept()), must(net.Dial("tcp", route.Target.String()))
				go forward(a, b, route.Path.RTT/2)
				go forward(b, a, route.Path.RTT/2)
			}
		}()
	}
	for encoder.Encode(Stats{}) == nil && decoder.Decode(new(command)) == nil {
	}
}

func forward(from, to net.Conn, delay time.Duration) {
	type held struct {
		data []byte
		due  time.Time
	}
	queue := make(chan held, 64)
	defer close(queue)
	go func() {
		defer to.Close()
		for h := range queue {
			time.Sleep(time.Until(h.due))
			to.Write(h.data)
		}
	}()
	for buffer := make([]byte, 4096); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		queue <- held{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
	}
}
