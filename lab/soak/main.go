// Command soak has the lab play a workload to validators that have a cold store, and watches the first of them. It fails
// unless that one's disk and memory are level, and it can still prove its first fill at the end. Run it with "make soak".
//
// The lab checks every outcome of the run at its end, so the validators must keep them all. The disk is measured without them.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	lab         = flag.String("lab", "bin/halyard-lab", "the lab's binary; arguments after -- are passed to it")
	outDir      = flag.String("out", "out/soak", "the folder for the run and the store, which is replaced")
	homeDir     = flag.String("home", "", "start nothing, and watch the validator with this home, which a lab on several machines is about to start")
	duration    = flag.Duration("for", time.Hour, "how long the peak's load lasts")
	localBlocks = flag.Int("local-blocks", 4096, "store.local_blocks")
	keep        = flag.Duration("keep", 5*time.Minute, "history.keep_unfilled; the disk is level only once that is full")
	growth      = flag.Float64("growth", 0.1, "by how much the last quarter's mean may pass the third's")
)

const samples = 40

// A sample is the first validator at one moment, in bytes.
type sample struct {
	at                    time.Duration
	disk, memory, written float64
	health.Storage
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	if *homeDir != "" {
		return watch(*homeDir)
	}
	store, err := filepath.Abs(filepath.Join(*outDir, "store"))
	workload := filepath.Join(*outDir, "workload.toml")
	err = errors.Join(err, os.RemoveAll(*outDir), os.MkdirAll(store, 0o700),
		os.WriteFile(workload, fmt.Appendf(nil, "seed = 6\n[network]\nvalidators = 4\n[[phase]]\nduration_s = %.0f\n", duration.Seconds()), 0o600))
	if err != nil {
		return err
	}
	play := exec.Command(*lab, append([]string{
		"run", workload, "--out", filepath.Join(*outDir, "run"),
		"--set", fmt.Sprintf("store.location=%q", store), "--set", fmt.Sprint("store.local_blocks=", *localBlocks),
		"--set", fmt.Sprintf("keep_outcomes=%q", 2**duration+time.Hour), "--set", fmt.Sprintf("history.keep_unfilled=%q", *keep),
	}, flag.Args()...)...)
	play.Stdout, play.Stderr = os.Stdout, os.Stderr
	if err := play.Start(); err != nil {
		return err
	}
	watchErr := watch(filepath.Join(*outDir, "run", "homes", "validator-000"))
	if err := play.Wait(); err != nil {
		return errors.Join(watchErr, fmt.Errorf("the lab: %w", err))
	}
	return watchErr
}

func watch(dir string) error {
	home, err := awaitStart(dir)
	if err != nil {
		return err
	}
	var all []sample
	for began := time.Now(); len(all) < samples; {
		time.Sleep(time.Until(began.Add(*duration * time.Duration(len(all)+1) / (samples + 1))))
		s, err := take(home)
		if err != nil {
			return err
		}
		s.at = time.Since(began)
		log.Printf("soak %6v: %.0f MB on disk, %.0f in the store, %.0f of memory; the archive has written %.0f, history %.0f and the process %.0f",
			s.at.Round(time.Second), s.disk/1e6, float64(s.StoredBytes)/1e6, s.memory/1e6, float64(s.ArchiveWritten)/1e6, float64(s.HistoryWritten)/1e6, s.written/1e6)
		all = append(all, s)
	}
	middle, last := all[samples/2], all[samples-1]
	log.Printf("soak: in the second half it wrote %.2f MB/s", (last.written-middle.written)/1e6/(last.at-middle.at).Seconds())
	return errors.Join(
		checkLevel("disk", all, func(s sample) float64 { return s.disk }),
		checkLevel("memory", all, func(s sample) float64 { return s.memory }),
		proveFirstFill(home, last),
	)
}

func awaitStart(dir string) (home *config.Home, err error) {
	for range 180 {
		time.Sleep(time.Second)
		if home, err = config.Load(dir); err != nil {
			continue
		}
		if _, err = take(home); err == nil {
			return home, nil
		}
	}
	return nil, fmt.Errorf("the first validator has not started: %w", err)
}

func get(home *config.Home, path string, read func(*http.Response) error) error {
	response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + home.Config.Listen.Admin + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(response)
}

func take(home *config.Home) (s sample, err error) {
	sizes := map[uint64]int64{} // by inode, since a file may have two names
	_ = filepath.WalkDir(home.DataDir(), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == "outcomes" {
			return fs.SkipDir
		}
		if err != nil || entry.IsDir() {
			return nil // Files come and go.
		}
		if info, err := entry.Info(); err == nil {
			sizes[info.Sys().(*syscall.Stat_t).Ino] = info.Size()
		}
		return nil
	})
	for _, size := range sizes {
		s.disk += float64(size)
	}
	var report health.Report
	err = errors.Join(
		get(home, "/status", func(r *http.Response) error { return json.NewDecoder(r.Body).Decode(&report) }),
		get(home, "/metrics", func(r *http.Response) error {
			parser := expfmt.NewTextParser(model.UTF8Validation)
			families, err := parser.TextToMetricFamilies(r.Body)
			for _, metric := range families["process_resident_memory_bytes"].GetMetric() {
				s.memory = metric.GetGauge().GetValue()
			}
			return err
		}),
	)
	s.Storage, s.written = report.Storage, float64(report.Storage.ProcessWritten)
	return s, err
}

func checkLevel(what string, all []sample, of func(sample) float64) error {
	var means []float64
	for quarter := range slices.Chunk(all, samples/4) {
		var sum float64
		for _, s := range quarter {
			sum += of(s)
		}
		means = append(means, sum/float64(len(quarter))/1e6)
	}
	log.Printf("soak: the %s in each quarter, in MB: %.0f", what, means)
	if means[3] > means[2]*(1+*growth) {
		return fmt.Errorf("the %s is not level", what)
	}
	return nil
}

// proveFirstFill has the Go client verify the first fill, and the signed orders behind it, against the genesis.
func proveFirstFill(home *config.Home, before sample) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.New(client.Config{Genesis: home.Genesis, Endpoints: []string{"http://" + home.Config.Listen.API}})
	if err != nil {
		return err
	}
	defer c.Close()
	for height := unit.Height(1); ; height++ {
		blocks, err := c.PastFills(ctx, height, height)
		if err != nil {
			return fmt.Errorf("the fills of block %d: %w", height, err)
		}
		if !slices.ContainsFunc(blocks, func(b *client.Fills) bool { return len(b.Fills) > 0 }) {
			continue
		}
		if _, err := c.SignedFill(ctx, client.Cursor{Height: height}); err != nil {
			return fmt.Errorf("the first fill: %w", err)
		}
		after, err := take(home)
		if err == nil && after.ReadBytes == before.ReadBytes {
			return errors.New("the first fill has not moved to the store")
		}
		log.Printf("soak: the first fill, in block %d, is proved from the store", height)
		return err
	}
}
