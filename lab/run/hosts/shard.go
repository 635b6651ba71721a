package hosts

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/run/play"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// shard plays this machine's accounts.
func (me *member) shard(ctx context.Context) error {
	g, err := me.genesis(ctx)
	if err != nil {
		return err
	}
	log, err := record.Create(filepath.Join(me.Dir, shardDir), me.workload, g)
	if err != nil {
		return err
	}
	cpu, err := me.play(ctx, g, log)
	if err := errors.Join(err, log.Close()); err != nil {
		return err
	}
	close(me.logged)
	played.post(me.board, cpu)
	return nil
}

// play returns the CPU time that this process took after the preload.
func (me *member) play(ctx context.Context, g *genesis.Genesis, log *record.Writer) (time.Duration, error) {
	if _, err := open.await(ctx, me, me.collector); err != nil {
		return 0, err
	}
	defer play.CollectSeldom()()
	player := play.New(play.Config{
		Workload: me.workload, Genesis: g, Record: log, Say: me.Say,
		Endpoint: func(_, validator int) string { return me.layout.Endpoint(validator) },
		Plays:    func(a *workload.Account) bool { return me.shardOf[a.Number-1] == me.self },
	})
	defer player.Close()
	me.player.Store(player)
	if err := player.Preload(ctx); err != nil {
		return 0, err
	}
	preloaded.post(me.board, nothing{})
	t, err := me.timing(ctx)
	if err != nil {
		return 0, err
	}
	before := cputime.Used()
	player.ExpectLiars(t.Zero, network.FaultOrder(me.workload, player.Genesis, t.Height))
	err = player.Run(ctx, t.Zero)
	return cputime.Used() - before, err
}

// serveLog sends the clients' log as it grows, and ends cleanly only when it is whole.
// Sent after the run instead, its gigabytes would keep the report waiting.
func (me *member) serveLog(w http.ResponseWriter, r *http.Request) {
	file, err := os.Open(record.LogPath(filepath.Join(me.Dir, shardDir)))
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	defer file.Close()
	for whole := false; !whole; {
		select {
		case <-me.logged:
			whole = true
		case <-time.After(retryInterval):
		case <-r.Context().Done():
			panic(http.ErrAbortHandler)
		}
		if _, err := io.Copy(w, file); err != nil {
			panic(http.ErrAbortHandler) // how net/http is told not to end a response as if it were whole
		}
	}
}
