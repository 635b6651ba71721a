package devnet

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const (
	// stopPatience is how long a validator gets to stop before it is killed.
	stopPatience = 10 * time.Second
	// tailLines of a validator's log are shown when it fails.
	tailLines = 8
)

// A process is one running validator or observer.
//
// It runs until its standard input closes, which the kernel sees to however
// this process dies. It has a process group of its own, so that Ctrl-C reaches
// only the devnet, which can then tell an orderly stop from a crash.
type process struct {
	name     string // such as "validator 2"
	home     string
	cmd      *exec.Cmd
	lifeline io.Closer
	done     chan struct{}
}

// startProcess sends the process to exited when it ends.
func startProcess(binary, home, name string, nodes int, exited chan<- *process) (*process, error) {
	p := &process{name: name, home: home, done: make(chan struct{})}
	log, err := os.OpenFile(p.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p.cmd = exec.Command(binary, "node", "--home", home, "--until-stdin-closes")
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// The environment comes last, so the user's own GOMAXPROCS wins.
	p.cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", max(2, 2*runtime.GOMAXPROCS(0)/max(2, nodes)))}, os.Environ()...)
	if p.lifeline, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = p.cmd.Wait() // ProcessState has the outcome
		close(p.done)
		exited <- p
	}()
	return p, nil
}

func (p *process) logPath() string { return filepath.Join(p.home, logFile) }

// obituary says how an ended process ended, with the last lines of its log.
func (p *process) obituary() string {
	text, _ := os.ReadFile(p.logPath()) // with no log, the exit status must do
	lines := bytes.Split(bytes.TrimSpace(text), []byte("\n"))
	tail := bytes.Join(lines[max(0, len(lines)-tailLines):], []byte("\n  "))
	return fmt.Sprintf("%s stopped (%v). The end of %s:\n  %s", p.name, p.cmd.ProcessState, p.logPath(), tail)
}

// stopAll returns when all the processes have ended.
func stopAll(processes []*process) {
	for _, p := range processes {
		p.lifeline.Close()
	}
	kill := time.AfterFunc(stopPatience, func() {
		for _, p := range processes {
			_ = p.cmd.Process.Kill() // fails only for those that have ended
		}
	})
	defer kill.Stop()
	for _, p := range processes {
		<-p.done
	}
}
