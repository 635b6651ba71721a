package follow

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// plainCommits takes the words "block N" for the commit of that block.
type plainCommits struct{}

func (plainCommits) Verify(commit []byte) (d engine.Decided, txsRoot []byte, err error) {
	_, err = fmt.Sscanf(string(commit), "block %d", &d.Height)
	return d, nil, err
}

// A fixedIndex is an upstream that always names one block, after a delay, and shows a commit if it is asked to.
type fixedIndex struct {
	delay  time.Duration
	index  unit.Height
	commit string
}

func (s fixedIndex) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := watch.Sleep(r.Context(), s.delay); err != nil {
		return nil, err
	}
	answer := wire.AppendUint(nil, s.index)
	if r.URL.Path != "/index" {
		answer = append(answer, s.commit...)
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(answer)), Body: io.NopCloser(bytes.NewReader(answer))}, nil
}

// askerAtTen runs an IndexAsker whose ledger is at block 10. The first upstream is its source, and each
// source sends the blocks up to the one that it names.
func askerAtTen(t *testing.T, upstreams ...fixedIndex) *IndexAsker {
	addresses := make([]Address, len(upstreams))
	for i := range addresses {
		addresses[i].HostPort = fmt.Sprint("upstream:", i+1)
	}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for i, upstream := range upstreams {
		ups.all[i].client = &http.Client{Transport: upstream}
		ups.all[i].setTrouble(nil)
	}
	head := watch.New(voter.Head{Height: 10})
	go func() {
		for watch.Sleep(t.Context(), 20*time.Millisecond) == nil {
			head.Store(voter.Head{Height: max(head.Load().Height, upstreams[ups.source.Load().index].index)})
		}
	}()
	asker := NewIndexAsker(ups, head, plainCommits{})
	go asker.Run(t.Context())
	return asker
}

// Block 11 was committed before the question. The liars call block 10 the newest, and hold the next back.
func TestOneHonestUpstreamKeepsAnObserversAnswersRecent(t *testing.T) {
	liar := fixedIndex{index: 10}
	honest := fixedIndex{delay: othersWait - time.Millisecond, index: 11, commit: "block 11"}
	for name, c := range map[string]struct {
		upstreams []fixedIndex
		isBaited  bool
	}{
		"the source lies":                         {upstreams: []fixedIndex{liar, honest}},
		"so does the next":                        {upstreams: []fixedIndex{liar, liar, honest}},
		"a friend has had the honest one shunned": {upstreams: []fixedIndex{liar, honest}, isBaited: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				asker := askerAtTen(t, c.upstreams...)
				if c.isBaited {
					asker.ups.all[1].shunForLosses()
				}
				answered := 0
				for range 3 {
					index, err := asker.Confirm(t.Context())
					if err != nil {
						continue
					}
					answered++
					if index < 11 || asker.head.Load().Height < 11 {
						t.Fatalf("a question was answered as of block %d, though block 11 was committed before it", index)
					}
				}
				if answered == 0 && !c.isBaited { // Only the Follower goes back to an upstream that is shunned.
					t.Error("no question was answered")
				}
			})
		})
	}
}

func TestAnUpstreamThatIsNotTheSourceCannotStopAnObserversAnswers(t *testing.T) {
	const statusPatience = 750 * time.Millisecond
	for name, liar := range map[string]fixedIndex{
		"it is silent":                    {delay: time.Hour},
		"it names a block without proof":  {index: 99},
		"it shows another block's commit": {index: 99, commit: "block 10"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				asker := askerAtTen(t, fixedIndex{index: 10}, liar)
				for range 20 {
					ctx, cancel := context.WithTimeout(t.Context(), statusPatience)
					index, err := asker.Confirm(ctx)
					cancel()
					if index != 10 || err != nil {
						t.Fatalf("the index is %d, with the error %v", index, err)
					}
				}
				if source := asker.ups.source.Load(); source.index != 0 {
					t.Error("the honest source was left")
				}
			})
		})
	}
}

// A confirmingChain is a Source that only gives read indexes.
type confirmingChain struct {
	Source
	chain *solo.Chain
}

func (c confirmingChain) Confirm(ctx context.Context) (unit.Height, error) {
	return c.chain.Confirm(ctx)
}

func TestAnUpstreamProvesItsIndexWithARealCommit(t *testing.T) {
	g := testkit.Genesis(1, 1)
	chain := solo.New(t, g)
	chain.Commit()
	newest := chain.Commit().Header.Height
	logger := slog.New(slog.DiscardHandler)
	server := NewServer(ServerConfig{
		Genesis: g, Key: testkit.ValidatorKey(0), Admission: func() Admission { return Admission{Strangers: 1} },
		Source: confirmingChain{chain: chain}, Archive: chain.Archive, Logger: logger,
	})
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), port) })

	ups, err := NewUpstreams(g, testkit.Key("observer"), []Address{{HostPort: port.Addr().String()}}, logger)
	if err != nil {
		t.Fatal(err)
	}
	key := g.Validators[0].Key
	commits := engine.NewCommits(g.ChainID, []engine.Validator{{PubKey: key[:], Power: 1, NodeKey: key[:]}})
	asker := NewIndexAsker(ups, watch.New(voter.Head{Height: newest - 1}), commits)
	for deadline := time.Now().Add(time.Minute); asker.knownHeight() != newest; time.Sleep(10 * time.Millisecond) {
		asker.askOther(t.Context(), ups.all[0]) // On a busy machine one call may take too long.
		if ups.all[0].hasLied() || time.Now().After(deadline) {
			t.Fatalf("block %d was not proved", newest)
		}
	}
}
