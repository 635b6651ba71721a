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

// observerFlags are those with which halyard join or halyard node makes, or changes, the home folder of an observer.
type observerFlags struct {
	upstreams, seeds   []string
	api, admin, follow string
}

func (f *observerFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.upstreams, "upstream", nil, "for an observer, a follow port as `[KEY@]HOST:PORT`, where only a validator's needs no key; may be repeated")
	flags.StringSliceVar(&f.seeds, "seed", nil, "for an observer, a follow port from which to look for upstreams, as `[KEY@]HOST:PORT`; may be repeated")
	flags.StringVar(&f.api, "api", "", "for an observer, set listen.api (at first :8080)")
	flags.StringVar(&f.admin, "admin", "", "for an observer, set listen.admin (at first 127.0.0.1:8081)")
	flags.StringVar(&f.follow, "follow", "", "for an observer, set listen.follow, for observers of this observer")
}

func (f *observerFlags) isAsked() bool {
	return len(f.upstreams)+len(f.seeds) > 0 || f.api+f.admin+f.follow != ""
}

// load reads the home folder dir, which it first makes if the flags describe an observer.
func (f *observerFlags) load(dir, genesisFile string) (*config.Home, error) {
	if genesisFile == "" && !f.isAsked() {
		return config.Load(dir)
	}
	if genesisFile == "" || len(f.upstreams)+len(f.seeds) == 0 {
		return nil, fmt.Errorf("%w: an observer's flags need both --genesis and --upstream, or else --seed", usage.Err)
	}
	return config.EnsureObserver(dir, genesisFile, f.edit)
}

// join makes an observer's home from a published folder, whose genesis must have that hash.
func (f *observerFlags) join(dir, network, hash string) (*config.Home, error) {
	if len(f.upstreams)+len(f.seeds) == 0 {
		return nil, fmt.Errorf("%w: an observer needs --upstream or --seed", usage.Err)
	}
	return config.JoinAsObserver(dir, network, hash, f.edit)
}

func (f *observerFlags) edit(c *config.Config) {
	c.Follow.Upstreams, c.Follow.Seeds = append([]string{}, f.upstreams...), append([]string{}, f.seeds...)
	if len(f.seeds) > 0 && f.follow != "" && c.Listen.Follow == "" {
		c.Follow.Strangers = placesInTree
	}
	c.Listen.API = cmp.Or(f.api, c.Listen.API)
	c.Listen.Admin = cmp.Or(f.admin, c.Listen.Admin)
	c.Listen.Follow = cmp.Or(f.follow, c.Listen.Follow)
}
