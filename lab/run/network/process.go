package network

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

// A leash is a process group that is killed when the lab ends, however it ends.
// Its leader is a shell that waits on a pipe which only the lab holds open.
type leash struct {
	shell *exec.Cmd
	pipe  io.Closer
}

func newLeash() (*leash, error) {
	// The kernel sends SIGHUP to an orphaned group that has a paused member.
	shell := exec.Command("/bin/sh", "-c", `trap "" HUP; read -r _; kill -s KILL 0`)
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := shell.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &leash{shell, pipe}, shell.Start()
}

// release kills whatever is left in the group.
func (l *leash) release() {
	_ = l.pipe.Close()
	_ = l.shell.Wait() // it kills itself too
}

// A process is one life of a validator.
type process struct {
	cmd      *exec.Cmd
	expected atomic.Bool // the lab has asked it to end
	exited   chan struct{}
}

// start runs cmd in the leash's group, appending its output to the file at log.
// If it ends unasked, died is called with the reason.
func (l *leash) start(cmd *exec.Cmd, log string, died func(error)) (*process, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd.Stdout, cmd.Stderr = out, out
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: l.shell.Process.Pid}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{cmd: cmd, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		if _ = cmd.Wait(); !p.expected.Load() {
			died(fmt.Errorf("exited by itself (%v). From %s:\n%s", cmd.ProcessState, log, lastWords(log)))
		}
	}()
	return p, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) signal(s syscall.Signal) {
	_ = p.cmd.Process.Signal(s) // if it has ended, that is reported by start
}

// kill ends the process at once, and returns the CPU time that it used.
func (p *process) kill() time.Duration {
	p.expected.Store(true)
	p.signal(syscall.SIGKILL)
	<-p.exited
	return p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
}

// terminate asks the process to end as an operator would, and says if it did not do so cleanly.
func (p *process) terminate(grace time.Duration) error {
	p.expected.Store(true)
	p.signal(syscall.SIGTERM)
	select {
	case <-p.exited:
	case <-time.After(grace):
		p.signal(syscall.SIGQUIT) // leaves its stacks in the log
		select {
		case <-p.exited:
		case <-time.After(time.Second):
		}
		return fmt.Errorf("was still running %v after SIGTERM", grace)
	}
	if !p.cmd.ProcessState.Success() {
		return errors.New("did not stop cleanly: " + p.cmd.ProcessState.String())
	}
	return nil
}

// lastWords is the part of a log most likely to explain an exit: the start of a
// panic if there is one, or else the end.
func lastWords(log string) []byte {
	const lines = 12
	text, _ := os.ReadFile(log)
	all := bytes.SplitAfter(bytes.TrimSpace(text), []byte("\n"))
	first := max(0, len(all)-lines)
	for i, line := range all {
		if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
			first = i
			break
		}
	}
	return bytes.Join(all[first:min(first+lines, len(all))], nil)
}
