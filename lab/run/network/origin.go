package network

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"debug/buildinfo"
	"io"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
)

// runtimeVariables change how a validator runs, and reach it from the lab's environment.
var runtimeVariables = []string{"GOMAXPROCS", "GOGC", "GOMEMLIMIT", "GODEBUG"}

// Describe returns this machine's part of a run's origin, without the round trips. Call it
// before anything is started, since it times a piece of work.
func (c *Config) Describe(machine string) record.Origin {
	o := record.Origin{
		Commits:       []string{commitOf(c.Node)},
		Settings:      slices.Clone(c.Settings),
		LiarsPardoned: c.pardonsLiars(),
		Machines:      []record.Machine{{Name: machine, Cores: runtime.NumCPU(), WorkMS: milliseconds(timeFixedWork())}},
	}
	for _, name := range runtimeVariables {
		if value := os.Getenv(name); value != "" {
			o.Settings = append(o.Settings, name+"="+value)
		}
	}
	return o
}

// makeStamp finds the commit that `make build` puts among the linker's flags.
var makeStamp = regexp.MustCompile(`main\.commit=(\S+)`)

// commitOf is "unknown" for a script, and for a binary that was built outside a git repository.
func commitOf(binary string) string {
	info, err := buildinfo.ReadFile(binary)
	if err != nil {
		return "unknown"
	}
	commit, suffix := "unknown", ""
	for _, setting := range info.Settings {
		if stamp := makeStamp.FindStringSubmatch(setting.Value); stamp != nil {
			return stamp[1]
		}
		if setting.Key == "vcs.revision" {
			commit = setting.Value
		}
		if setting.Key == "vcs.modified" && setting.Value == "true" {
			suffix = "+modified"
		}
	}
	return commit + suffix
}

// timeFixedWork checks 1,000 signatures on one core, which is the kind of work that limits a
// validator. It uses the standard library, so that no change to Halyard moves the yardstick.
func timeFixedWork() time.Duration {
	const signatures = 1000
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := key.Public().(ed25519.PublicKey)
	message := make([]byte, 64)
	signature := ed25519.Sign(key, message)
	start := time.Now()
	for range signatures {
		ed25519.Verify(public, message, signature)
	}
	return time.Since(start)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()/100) / 10 }

// A Path names the two ends of a round trip.
type Path struct{ From, To string }

// pathsBetweenRegions gives the URL at which each region's clients reach one validator of each region.
func (n *Network) pathsBetweenRegions() map[Path]string {
	net := n.Workload.Network
	urls := map[Path]string{}
	for _, from := range net.RegionOf {
		for _, server := range net.Servers() {
			urls[Path{net.Regions[from], net.Regions[net.RegionOf[server]]}] = n.Endpoint(from, server)
		}
	}
	return urls
}

// TimeRoundTrips times a few requests to each URL. It leaves out those that never answered.
func TimeRoundTrips(ctx context.Context, urls map[Path]string) (trips []record.RoundTrip) {
	var mu sync.Mutex
	var timing sync.WaitGroup
	for path, url := range urls {
		timing.Go(func() {
			times := timeRequests(ctx, url)
			if len(times) == 0 {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			trips = append(trips, record.RoundTrip{From: path.From, To: path.To, MS: milliseconds(slices.Min(times))})
		})
	}
	timing.Wait()
	slices.SortFunc(trips, func(a, b record.RoundTrip) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return trips
}

// timeRequests asks several times over one connection, so that only the first pays for a handshake.
// It asks for a page that does not exist, which costs the server least.
func timeRequests(ctx context.Context, url string) (times []time.Duration) {
	const requests = 5
	client := &http.Client{Transport: new(http.Transport), Timeout: statusTimeout}
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/round-trip", nil)
	if err != nil {
		return nil
	}
	for range requests {
		start := time.Now()
		answer, err := client.Do(request)
		if err != nil {
			break
		}
		times = append(times, time.Since(start))
		_, _ = io.Copy(io.Discard, answer.Body) // so that the connection is used again
		answer.Body.Close()
	}
	return times
}
