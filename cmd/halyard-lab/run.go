package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/lab/judge/report"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/run/play"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// headStart is the time between the end of the preload and time 0, in which the
// generator gets ahead of the schedule.
const headStart = 250 * time.Millisecond

// A run is one use of the run or join command.
type run struct {
	dir, node string
	patience  time.Duration
	keepHomes bool
	coresEach int
	restLiars bool
	capDisks  bool
	overrides workload.Overrides
	seed      int64
	settings  []string
	profileAt []time.Duration

	workload *workload.Workload
	console  *console
}

func runCommand() *cobra.Command {
	var r run
	cmd := &cobra.Command{
		Use:   "run FILE --out DIR",
		Short: "Start validators, play a workload file, and judge the record",
		Long: "Run starts the validators as processes on this machine, with the file's delays on every link,\n" +
			"plays the file, checks the recorded history and stops everything that it started. It exits 0\n" +
			"only if it finished and no promise broke. The file's format is in workloads/README.md.",
		Example: "  halyard-lab run workloads/price-jump.toml --out /tmp/jump --validators 7 --scale 0.02",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := r.load(cmd, args[0]); err != nil {
				return err
			}
			if err := r.record(cmd.Context()); err != nil {
				return err
			}
			if err := judgeRecord(cmd.Context(), r.dir, cmd.OutOrStdout()); err != nil || r.keepHomes {
				return err
			}
			return network.RemoveHomes(r.dir)
		},
	}
	r.addFlags(cmd)
	// This lets you look into the stores of a run that passed; there is no gain to measure. It is off because they
	// take gigabytes. Turn it on to study or restart them. No journal entry covers it.
	cmd.Flags().BoolVar(&r.keepHomes, "keep-homes", false, "keep the validators' home folders even if the run passes")
	// This makes one machine behave like several small hosts, which run out of processor time one by one. It is off
	// because it needs a core for each validator. Turn it on to study overload. See journal/decisions/ordering/collapse-under-faults.md.
	cmd.Flags().IntVar(&r.coresEach, "cores-each", 0,
		"confine each validator to so many cores of its own, and the clients to the rest; needs Linux and taskset (default: all share all)")
	// This shows a vote queueing behind bulk writes on one machine. It is off because the validators are then those that are
	// built into the lab, and not --halyard. Turn it on after a change to what is written. See journal/decisions/storage/write-less.md.
	cmd.Flags().BoolVar(&r.capDisks, "capped-disks", false,
		"give each validator the delays of a volume of 3,000 operations and 125 MiB a second; --halyard is then not run")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

// addFlags adds those that run and join share.
func (r *run) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&r.dir, "out", "", "folder for the record, the validators' logs and report.json; an earlier run there is replaced")
	flags.IntVar(&r.overrides.Validators, "validators", 0, "number of validators (default: the file's)")
	flags.IntVar(&r.overrides.Observers, "observers", 0, "number of observers, which alone serve the clients (default: the file's)")
	flags.Float64Var(&r.overrides.Scale, "scale", 0, "factor on the file's accounts, rates and resting orders (default: the file's)")
	flags.Int64Var(&r.seed, "seed", 0, "seed of every draw (default: the file's)")
	// Variety puts stops, exits, replacements and the other order types under the run's faults. The gain is coverage,
	// and has no figure. It is off unless the file asks, since the workload format has only plain orders. Turn it on
	// after a change to the trading rules. See journal/decisions/testing/lab-variety.md.
	flags.IntVar(&r.overrides.VarietyTeams, "variety", 0,
		"mix in so many teams of accounts that use every other order type (default: the file's)")
	flags.Float64Var(&r.overrides.Backstop, "backstop", 0, "name a backstop with this share of the open interest, in a file that has no decrees (default: none)")
	// This shows what lies cost a small network. It is off because a few liars could then tell only one lie each. Turn it
	// on to measure latency under lies. See journal/decisions/consensus/the-rota.md.
	flags.BoolVar(&r.restLiars, "rest-liars", false, "let liars lose their turns as in a real network, even if they are too few to tell all their lies then")
	flags.StringVar(&r.node, "halyard", "", "the validator's binary (default: halyard, beside this program)")
	flags.DurationVar(&r.patience, "patience", 3*time.Minute, "how long validators may take to start, and to catch up at the end")
	flags.StringArrayVar(&r.settings, "set", nil, "a line for every validator's config.toml, such as 'gossip.seal_interval=\"10ms\"'; may be repeated")
	flags.DurationSliceVar(&r.profileAt, "profile-at", nil, "save CPU and heap profiles of every validator beside its log, for 15 s from each of these times of the workload")
}

// load reads the workload file, as the flags override it.
func (r *run) load(cmd *cobra.Command, file string) (err error) {
	given := cmd.Flags().Changed
	if given("scale") && r.overrides.Scale <= 0 || given("validators") && r.overrides.Validators <= 0 || r.patience <= 0 {
		return errors.New("bad_flag: --validators, --scale and --patience must be above 0")
	}
	if r.coresEach < 0 {
		return errors.New("bad_flag: --cores-each must not be negative")
	}
	if err := network.CheckSettings(r.settings); err != nil {
		return fmt.Errorf("bad_flag: --set: %w", err)
	}
	if given("seed") {
		r.overrides.Seed = &r.seed
	}
	r.console = &console{out: cmd.ErrOrStderr()}
	r.workload, err = workload.Load(file, r.overrides)
	return err
}

// record plays the workload and leaves its record in r.dir. If it returns no error the
// record can be judged, though it may say that the run failed after the load.
func (r *run) record(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	cfg, err := r.prepare(fail)
	if err != nil {
		return err
	}
	w := r.workload
	clients, err := record.Create(r.dir, w, cfg.Genesis)
	if err != nil {
		return err
	}
	r.console.say("starting %d validators: scale %v, seed %d, %v of load", w.Network.Validators, w.Scale, w.Seed, w.Duration())
	net, err := network.Start(ctx, cfg)
	if err != nil {
		return errors.Join(err, clients.Close())
	}
	stopFollowing := r.console.follow(net)
	defer stopFollowing()

	if err := errors.Join(r.play(ctx, net, clients), clients.Close()); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		return errors.Join(err, net.Stop(err))
	}
	r.console.say("waiting for every validator to catch up, then saving what each one serves")
	err = net.Collect(ctx)
	stopFollowing()
	if err == nil {
		err = net.Restart(ctx)
	}
	return net.Stop(cmp.Or(context.Cause(ctx), err))
}

// prepare finds all that would stop the run before it starts anything.
func (r *run) prepare(fail func(error)) (cfg network.Config, err error) {
	w := r.workload
	if err := errors.Join(network.Check(w), network.CheckRoom(w, r.dir)); err != nil {
		return cfg, err
	}
	if cfg, err = r.networkConfig(); err != nil {
		return cfg, err
	}
	cfg.Fail = fail
	if r.coresEach > 0 {
		if cfg.Cores, err = network.ReserveCores(w.Network.Nodes(), r.coresEach); err != nil {
			return cfg, fmt.Errorf("bad_flag: --cores-each: %w", err)
		}
	}
	if cfg.Genesis, err = network.Genesis(w, time.Now()); err != nil {
		return cfg, err
	}
	return cfg, report.Remove(r.dir)
}

// networkConfig says how to run validators, and gives the workload's warnings.
func (r *run) networkConfig() (cfg network.Config, err error) {
	w := r.workload
	for _, warning := range append(w.Warnings(), play.Warnings(w)...) {
		r.console.say("warning: %s", warning)
	}
	self, err := os.Executable()
	if err != nil {
		return cfg, err
	}
	cfg = network.Config{
		Workload: w, Dir: r.dir, Relay: []string{self, relayName}, Liar: []string{self, liarName},
		Patience: r.patience, Say: r.console.say, ProfileAt: r.profileAt, RestLiars: r.restLiars,
		Settings: append(network.SettingsForClients(w), r.settings...),
	}
	if r.capDisks {
		cfg.Capped = []string{self, cappedName}
	}
	cfg.Node, err = validatorBinary(r.node)
	return cfg, err
}

// validatorBinary finds the program that --halyard gives, or else halyard beside this one.
func validatorBinary(given string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path, err := exec.LookPath(cmp.Or(given, filepath.Join(filepath.Dir(self), "halyard")))
	if err != nil {
		return "", fmt.Errorf("%w: `make build` puts halyard beside halyard-lab, or give --halyard", err)
	}
	return path, nil
}

func (r *run) play(ctx context.Context, net *network.Network, clients *record.Writer) error {
	defer play.CollectSeldom()()
	player := play.New(play.Config{Workload: r.workload, Genesis: net.Genesis, Endpoint: net.Endpoint, Record: clients})
	defer player.Close()
	r.console.player.Store(player)
	defer r.console.player.Store(nil)

	r.console.say("preloading %d orders", r.workload.Book.RestingOrders)
	if err := player.Preload(ctx); err != nil {
		return err
	}
	zero := time.Now().Add(headStart)
	r.console.zero.Store(&zero)
	r.console.say("the load begins")
	height := net.Progress().Height
	order := network.FaultOrder(r.workload, net.Genesis, height)
	player.ExpectLiars(zero, order)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return net.Run(ctx, zero, height) })
	group.Go(func() error { return player.Run(ctx, zero) })
	return group.Wait()
}
