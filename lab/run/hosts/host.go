package hosts

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// sharedFolders are those of a host that others may read.
var sharedFolders = []string{record.ServedDir, record.LogsDir}

// host runs this machine's validators. One that exits by itself ends the run at once
// before time 0. Later it fails the run only at the end, so that the rest is not lost.
func (me *member) host(ctx context.Context) (err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var running atomic.Bool
	cfg := me.Config.Config
	cfg.Dir = filepath.Join(me.Dir, hostDir)
	cfg.Part = &network.Part{Layout: me.layout, Local: me.self.validators, Disk: cmp.Or(me.Disk, cfg.Dir), Resume: me.Resume}
	cfg.Fail = func(err error) {
		if me.complain(err); !running.Load() {
			abort(err)
		}
	}
	if cfg.Genesis, err = me.genesis(ctx); err != nil {
		return err
	}
	me.Say("starting validators %v", me.self.validators)
	net, err := network.Start(ctx, cfg)
	if err != nil {
		return err
	}
	me.net.Store(net)
	started.post(me.board, nothing{})

	t, err := me.timing(ctx)
	if running.Store(true); err == nil {
		err = net.Run(ctx, t.Zero, t.Height)
	}
	if err == nil {
		err = me.audit(ctx, net)
	}
	if err == nil {
		err = me.restart(ctx, net)
	}
	if err != nil {
		return errors.Join(err, net.Stop(err))
	}
	return me.stop(net)
}

func (me *member) complain(err error) {
	me.Say("%v", err)
	me.mu.Lock()
	defer me.mu.Unlock()
	me.trouble = append(me.trouble, err.Error())
}

// audit saves what the validators serve, and returns once all others have too.
func (me *member) audit(ctx context.Context, net *network.Network) error {
	if _, err := drained.await(ctx, me, me.collector); err != nil {
		return err
	}
	if err := net.CollectAt(ctx, func() (unit.Height, error) {
		caughtUp.post(me.board, nothing{})
		return aimed.await(ctx, me, me.collector)
	}); err != nil {
		me.complain(err)
	}
	files, err := listFiles(net.Dir, record.ServedDir)
	if err != nil {
		return err
	}
	served.post(me.board, files)
	_, err = audited.await(ctx, me, me.collector)
	return err
}

// restart times a restart of the validators here, and returns once all the other hosts have done so
// too. Until then their validators need these.
func (me *member) restart(ctx context.Context, net *network.Network) error {
	if err := net.Restart(ctx); err != nil {
		me.complain(err)
	}
	restarted.post(me.board, nothing{})
	_, err := released.await(ctx, me, me.collector)
	return err
}

func (me *member) stop(net *network.Network) error {
	stopErr := net.Stop(nil)
	applied, readErr := record.ReadNetwork(net.Dir)
	logs, listErr := listFiles(net.Dir, record.LogsDir)
	if err := errors.Join(stopErr, readErr, listErr); err != nil {
		return err
	}
	r := hostRecord{Network: applied, Logs: logs}
	if me.Resume {
		r.Resumed = unit.TimeOf(me.began)
	}
	stopped.post(me.board, r)
	return nil
}

// listFiles names all the files under a folder of dir, by their paths from dir.
func listFiles(dir, folder string) (files []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, path)
		}
		return err
	})
	return files, err
}
