package mesh

import (
	"bufio"
	"bytes"
	"testing"
)

// hungryReader records the largest buffer that it was asked to fill.
type hungryReader struct {
	bytes.Reader
	largest int
}

func (r *hungryReader) Read(p []byte) (int, error) {
	r.largest = max(r.largest, len(p))
	return r.Reader.Read(p)
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 7, 'h', 'i', 0xff, 0xff, 0xff, 0xff, 0})
	f.Add([]byte{2, 0, 0, 0, 7, 'x'}) // claims 32 MiB and sends one byte
	f.Add([]byte{0x7f, 0, 0, 0, 7})
	f.Fuzz(func(t *testing.T, data []byte) {
		source := &hungryReader{Reader: *bytes.NewReader(data)}
		frames := frameReader{r: source}
		for {
			start := len(data) - source.Len()
			got, err := frames.next()
			if source.largest > max(firstAllocation, growthFactor*len(data)) {
				t.Fatalf("%d bytes of input cost a buffer of %d", len(data), source.largest)
			}
			if err != nil {
				return
			}
			var again bytes.Buffer
			w := bufio.NewWriter(&again)
			got.writeTo(w)
			if _ = w.Flush(); !got.keepalive && !bytes.Equal(again.Bytes(), data[start:len(data)-source.Len()]) {
				t.Fatalf("the frame at %d encodes differently", start)
			}
		}
	})
}
