package network

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func leashed(t *testing.T, script string) (*leash, *process, <-chan error) {
	t.Helper()
	l, err := newLeash()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.release)
	died := make(chan error, 1)
	p, err := l.start(exec.Command("/bin/sh", "-c", script), filepath.Join(t.TempDir(), "log"), func(err error) { died <- err })
	if err != nil {
		t.Fatal(err)
	}
	return l, p, died
}

func TestAnExitUnaskedIsReportedWithItsPanic(t *testing.T) {
	_, _, died := leashed(t, "seq 100; echo panic: books differ; seq 100; exit 2")
	if err := <-died; !strings.Contains(err.Error(), "exit status 2") || !strings.Contains(err.Error(), "panic: books differ") {
		t.Errorf("got %v", err)
	}
}

func TestAKillIsNotAFailure(t *testing.T) {
	_, p, died := leashed(t, "exec sleep 600")
	if p.kill(); len(died) > 0 {
		t.Error(<-died)
	}
}

func TestEvenAPausedProcessEndsWithTheLab(t *testing.T) {
	l, p, _ := leashed(t, "exec sleep 600")
	p.signal(syscall.SIGSTOP)
	l.pipe.Close() // as the kernel does when the lab is killed
	select {
	case <-p.exited:
	case <-time.After(time.Minute):
		t.Error("still running")
		p.kill()
	}
}
