package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connect(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return Wrap(near), Wrap(far)
}

func TestMoreThanASocketHoldsArrivesWhole(t *testing.T) {
	near, far := connect(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		defer near.Close()
		if n, err := near.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	}()
	if received, err := io.ReadAll(far); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("read %d bytes that are not those sent: %v", len(received), err)
	}
}

func TestADeadlineOrACloseEndsARead(t *testing.T) {
	near, far := connect(t)
	near.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	time.AfterFunc(10*time.Millisecond, func() { far.Close() })
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after a close: %v", err)
	}
}

func TestWritingToAPeerThatHasGoneFails(t *testing.T) {
	near, far := connect(t)
	far.Close()
	if n, err := near.Write(make([]byte, 64<<20)); err == nil {
		t.Fatalf("wrote %d bytes", n)
	}
}
