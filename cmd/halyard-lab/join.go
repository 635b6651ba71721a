package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/lab/judge/report"
	"github.com/halyard-exchange/halyard/lab/run/hosts"
	"github.com/halyard-exchange/halyard/lab/workload"
)

func joinCommand() *cobra.Command {
	var (
		r       run
		spec    hosts.Spec
		cfg     hosts.Config
		outside []string
	)
	cmd := &cobra.Command{
		Use:   "join FILE --hosts LIST --clients LIST --as NAME --out DIR",
		Short: "Take this machine's part in a run over several",
		Long: "Give every machine the same command but for --as, in any order. Each runs the validators or plays the\n" +
			"accounts that fall to it, and the collector gathers the record and judges it. Without --as, it prints\n" +
			"what each machine would do. The delays are the real network's, not the file's.",
		Example: "  halyard-lab join workloads/peak.toml --validators 4 --hosts a,b,c,d --clients e --as $(hostname) --out /tmp/peak",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := r.load(cmd, args[0]); err != nil {
				return err
			}
			spec.Workload = r.workload
			for _, name := range outside {
				kind := workload.FaultKind(name)
				if kind != workload.Partition && kind != workload.PowerLoss {
					return errors.New("bad_flag: --outside takes partition and power_loss")
				}
				spec.Outside = append(spec.Outside, kind)
			}
			plan, err := hosts.NewPlan(cmd.Context(), spec)
			if err != nil {
				return err
			}
			if cfg.Name == "" {
				_, err := fmt.Fprint(cmd.OutOrStdout(), plan)
				return err
			}
			return r.join(cmd, plan, cfg)
		},
	}
	r.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&spec.Hosts, "hosts", nil, "machines for validators, each as NAME or REGION=NAME")
	flags.StringSliceVar(&spec.ObserverHosts, "observer-hosts", nil, "machines for observers, likewise (default: those for validators)")
	flags.StringSliceVar(&spec.Clients, "clients", nil, "machines for the load, each as NAME or REGION=NAME")
	flags.StringVar(&spec.Collector, "collector", "", "the machine that gathers and judges the record (default: the first client)")
	flags.IntVar(&spec.FirstPort, "first-port", 9000, "the first of the ports to use: one for each machine, and seven for each validator and observer")
	flags.StringSliceVar(&outside, "outside", nil, "kinds of fault that you will do to the machines yourself: partition, power_loss")
	flags.StringVar(&cfg.Name, "as", "", "this machine's name in the lists")
	flags.StringVar(&cfg.Disk, "disk", "", "folder for the validators' homes (default: in --out)")
	// This keeps a machine in a run across a loss of power; there is no gain to measure. It is off because a new run
	// needs new homes. Turn it on only when such a machine boots again. See journal/decisions/testing/lab-across-machines.md.
	flags.BoolVar(&cfg.Resume, "resume", false, "rejoin a run after a loss of power, from the homes that are there")
	flags.DurationVar(&cfg.ZeroAfter, "zero-after", 0, "put time 0 this long after the collector starts (default: as soon as the preload ends)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("hosts"), cmd.MarkFlagRequired("clients")))
	cmd.MarkFlagsRequiredTogether("as", "out")
	return cmd
}

func (r *run) join(cmd *cobra.Command, plan *hosts.Plan, cfg hosts.Config) (err error) {
	if cfg.Config, err = r.networkConfig(); err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	cfg.Timed = func(zero time.Time) { r.console.zero.Store(&zero) }
	cfg.Figures = func(figures *report.Report) { fmt.Fprintf(out, "\nnot yet checked:\n%s\n", figures.Figures()) }
	figures, err := plan.Join(cmd.Context(), cfg)
	if err != nil || figures == nil {
		return err
	}
	r.console.say("checking the record")
	return judge(cmd.Context(), r.dir, out, func() (*report.Report, error) { return figures, nil })
}
