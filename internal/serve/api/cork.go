package api

import (
	"bufio"
	"net"
	"net/http"
	"sync"
	"time"
)

// corkBytes is the most that is gathered into one write.
const corkBytes = 32 << 10

var corkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkBytes) }}

// A Cork lies between the WebSocket library, which flushes every message, and the
// connection. It makes one system call of the messages that a block brings, and
// gives each write a deadline.
type Cork struct {
	http.ResponseWriter
	stall time.Duration
	conn  net.Conn

	mu     sync.Mutex    // the reader writes too, to answer a ping frame
	buffer *bufio.Writer // nil unless corked
}

// NewCork wraps the writer of a request that is about to be upgraded. A write fails if it takes longer than stall.
func NewCork(w http.ResponseWriter, stall time.Duration) *Cork {
	return &Cork{ResponseWriter: w, stall: stall}
}

// Hijack takes over the connection, and routes its writes through c.
func (c *Cork) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, stream, err := http.NewResponseController(c.ResponseWriter).Hijack()
	if err == nil {
		c.conn = conn
		stream.Writer.Reset(writerFunc(c.write))
	}
	return conn, stream, err
}

func (c *Cork) write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(p)
	}
	return c.send(p)
}

func (c *Cork) send(p []byte) (int, error) {
	_ = c.conn.SetWriteDeadline(time.Now().Add(c.stall)) // the write reports a dead connection
	return c.conn.Write(p)
}

// Gather holds back writes until Release.
func (c *Cork) Gather() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.buffer = corkBuffers.Get().(*bufio.Writer)
	c.buffer.Reset(writerFunc(c.send))
}

// Release writes what has been gathered.
func (c *Cork) Release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
