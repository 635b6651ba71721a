package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/lab/judge/report"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
)

const machinesFile = "testdata/machines.toml"

// A fleet imitates four hosts and two clients, on loopback addresses of its own.
type fleet struct {
	file  string // the workload
	dir   string
	names []string
}

func newFleet(t *testing.T) fleet {
	f, network := fleet{file: machinesFile, dir: t.TempDir()}, fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	for i := range 6 {
		f.names = append(f.names, fmt.Sprint(network, i+1))
	}
	listener, err := net.Listen("tcp", f.names[0]+":0")
	if err != nil {
		t.Skipf("this system has only one loopback address: %v", err)
	}
	listener.Close()
	return f
}

func (f fleet) args(name string, more ...string) []string {
	return append([]string{
		"join", f.file, "--hosts", strings.Join(f.names[:4], ","), "--clients", strings.Join(f.names[4:], ","),
		"--outside", "power_loss", "--halyard", must(os.Executable()), "--as", name, "--out", filepath.Join(f.dir, name),
	}, more...)
}

// losePower runs a host until its power is due to fail, and then kills it with its validator.
func (f fleet) losePower(t *testing.T, name string, more ...string) {
	host := exec.CommandContext(t.Context(), must(os.Executable()), f.args(name, more...)...)
	progress := bufio.NewScanner(must(host.StderrPipe()))
	if err := host.Start(); err != nil {
		t.Error(err)
		return
	}
	for progress.Scan() && !strings.Contains(progress.Text(), "power_loss begins") {
		t.Log(progress.Text())
	}
	_ = host.Process.Kill()
	_ = host.Wait()
	// Its validator and relay die a moment later. A port that also answers at another
	// address belongs to some other program.
	for port := 9000; port < 9100; port++ {
		for listening(name, port) && !listening("127.0.0.1", port) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func listening(host string, port int) bool {
	conn, err := net.Dial("tcp", net.JoinHostPort(host, fmt.Sprint(port)))
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestMachinesMakeOneRecordThroughALossOfPower(t *testing.T) {
	f, w := newFleet(t), must(workload.Load(machinesFile, workload.Overrides{}))
	victim := f.names[w.FaultOrder(nil)[0]]
	var machines sync.WaitGroup
	join := func(name string, more ...string) {
		machines.Go(func() {
			if err := lab(t, f.args(name, more...)...); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	for _, name := range f.names {
		if name != victim {
			join(name)
		}
	}
	f.losePower(t, victim)
	join(victim, "--resume")
	if machines.Wait(); t.Failed() {
		return
	}

	var want, got []uint32 // the account of each request, by its number
	stream := w.Stream()
	for _, r := range slices.Concat(slices.Collect(stream.Preload()), slices.Collect(stream.Run())) {
		want, got = append(want, uint32(r.Account)), append(got, 0)
	}
	dir := filepath.Join(f.dir, f.names[4])
	for entry, err := range must(record.Open(dir)).Entries() {
		if sent, ok := must(entry, err).(*record.Sent); ok {
			got[sent.Request] += sent.Account
		}
	}
	if !slices.Equal(got, want) {
		t.Error("the two clients did not send each request of the workload once between them")
	}
	if network := must(record.ReadNetwork(dir)); network.Relays.Processes != 1 {
		t.Errorf("%d relays, want only that of the validator that lags", network.Relays.Processes)
	}
	page := string(must(os.ReadFile(filepath.Join(dir, report.PageFile))))
	if !strings.Contains(page, "power_loss × 1") || strings.Contains(page, "NaN") || strings.Contains(page, "ZgotmplZ") {
		t.Errorf("a bad page:\n%s", page)
	}
}

// onAnotherFileSystem makes a folder that shares no device with dir, which may itself be in memory.
func onAnotherFileSystem(t *testing.T, dir string) string {
	for _, parent := range []string{"/dev/shm", "/var/tmp"} {
		other, err := os.MkdirTemp(parent, "halyard-lab-")
		if err != nil {
			continue
		}
		t.Cleanup(func() { os.RemoveAll(other) })
		if signrecord.CheckSecondDevice(dir, other) == nil {
			return other
		}
	}
	t.Skip("this system has no second file system")
	return ""
}

func TestAllMachinesResumeByThemselvesAfterLosingPower(t *testing.T) {
	f := newFleet(t)
	f.file = "testdata/blackout.toml"
	disks := onAnotherFileSystem(t, f.dir)
	var machines sync.WaitGroup
	for i, name := range f.names {
		machines.Go(func() {
			var more []string
			if i < 4 {
				disk := filepath.Join(disks, name)
				f.losePower(t, name, "--disk", disk)
				ageMemoryMarks(t, disk)
				more = []string{"--disk", disk, "--resume"}
			}
			if err := lab(t, f.args(name, more...)...); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	machines.Wait()
}

// ageMemoryMarks has the marks on a disk name another version, as a loss of unsynced writes does.
func ageMemoryMarks(t *testing.T, disk string) {
	marks := must(filepath.Glob(filepath.Join(disk, "homes", "*", localmarks.Folder, "*")))
	if len(marks) == 0 {
		t.Errorf("%s has no marks", disk)
	}
	for _, mark := range marks {
		boot, _, _ := strings.Cut(string(must(os.ReadFile(mark))), " ")
		if err := os.WriteFile(mark, []byte(boot+" "+strings.Repeat("0", 64)), 0o600); err != nil {
			t.Error(err)
		}
	}
}

func TestOneMachinesFailureEndsTheRunOnAll(t *testing.T) {
	f := newFleet(t)
	broken := filepath.Join(f.dir, "halyard")
	if err := os.WriteFile(broken, []byte("#!/bin/sh\necho the disk is full\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	var machines sync.WaitGroup
	for i, name := range f.names {
		args := f.args(name)
		if i == 0 {
			args = f.args(name, "--halyard", broken)
		}
		machines.Go(func() {
			if err := lab(t, args...); err == nil || !strings.Contains(err.Error(), "the disk is full") {
				t.Errorf("%s: got %v, want the validator's last words", name, err)
			}
		})
	}
	machines.Wait()
}
