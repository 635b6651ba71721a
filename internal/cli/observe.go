package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

// placesInTree is how many may follow an observer that joins a tree. Each takes two places, so a tier is four times the last.
const placesInTree = 8

// observerFlags are those with which halyard node makes, or changes, the home folder of an observer.
type observerFlags struct {
	genesis            string
	upstreams, seeds   []string
	api, admin, follow string
}

func (f *observerFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.genesis, "genesis", "", "be an observer of the network with this genesis `FILE`")
	flags.StringSliceVar(&f.upstreams, "upstream", nil, "with --genesis, a follow port as `[KEY@]HOST:PORT`, where only a validator's needs no key; may be repeated")
	flags.StringSliceVar(&f.seeds, "seed", nil, "with --genesis, a follow port from which to look for upstreams, as `[KEY@]HOST:PORT`; may be repeated")
	flags.StringVar(&f.api, "api", "", "with --genesis, set listen.api (at first :8080)")
	flags.StringVar(&f.admin, "admin", "", "with --genesis, set listen.admin (at first 127.0.0.1:8081)")
	flags.StringVar(&f.follow, "follow", "", "with --genesis, set listen.follow, for observers of this observer")
}

// load reads the home folder dir, which it first makes if the flags describe an observer.
func (f *observerFlags) load(dir string) (*config.Home, error) {
	if f.genesis == "" && len(f.upstreams)+len(f.seeds) == 0 && f.api+f.admin+f.follow == "" {
		return config.Load(dir)
	}
	if f.genesis == "" || len(f.upstreams)+len(f.seeds) == 0 {
		return nil, fmt.Errorf("%w: an observer's flags need both --genesis and --upstream, or else --seed", usage.Err)
	}
	return config.EnsureObserver(dir, f.genesis, func(c *config.Config) {
		c.Follow.Upstreams, c.Follow.Seeds = append([]string{}, f.upstreams...), append([]string{}, f.seeds...)
		if len(f.seeds) > 0 && f.follow != "" && c.Listen.Follow == "" {
			c.Follow.Strangers = placesInTree
		}
		c.Listen.API = cmp.Or(f.api, c.Listen.API)
		c.Listen.Admin = cmp.Or(f.admin, c.Listen.Admin)
		c.Listen.Follow = cmp.Or(f.follow, c.Listen.Follow)
	})
}
