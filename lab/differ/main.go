// Command differ checks that this build makes the very blocks that a release does, under that release's newest protocol.
//
// The release draws random traffic with every kind of action onto a tape (testdata/tape_test.go). This same
// command, built inside the release, then plays the tape plainly and writes down a hash of all that each block shows.
// This build plays it as a validator might, with lost votes and restarts, and must give the same hashes.
// "make differ" builds both and runs them.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

var (
	release = flag.String("release", "", "the folder with the release's builds of this command and of the tape's writer")
	keep    = flag.String("keep", "", "a folder in which tapes and the release's hashes are kept for later runs")
	first   = flag.Uint64("first", 0, "the first seed")
	seeds   = flag.Uint64("seeds", 10, "how many seeds to play; any ten in a row have every scene, and every 32nd has 120,000 accounts")
	jobs    = flag.Int("jobs", 2, "how many seeds to play at once")
	plain   = flag.Bool("plain", false, "play with no lost votes and no restarts")
	answer  = flag.String("answer", "", "only print the hashes of this tape")
	show    = flag.Uint64("show", 0, "with -answer: print all that the block of this height shows")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	run := compareSeeds
	if *answer != "" {
		run = printAnswers
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func printAnswers() error {
	return play(*answer, nil, func(v *view) error {
		if *show == 0 {
			fmt.Println(v.line())
		} else if uint64(v.Header.Height) == *show {
			v.show(os.Stdout)
		}
		return nil
	})
}

// A tally counts what the blocks had in them, to show that the traffic reaches the rules.
type tally struct {
	sync.Mutex
	seen map[string]int
}

func (t *tally) add(v *view) {
	t.Lock()
	defer t.Unlock()
	t.seen["blocks"]++
	for _, f := range v.Fills {
		t.seen["fills of kind "+f.Kind.String()]++
	}
	if v.State.Funds().Settling {
		t.seen["blocks of a settlement"]++
	}
	if v.Header.CancelOnly {
		t.seen["cancel-only blocks"]++
	}
	t.seen["decrees"] += int(v.State.Charters().Last() - v.parent.Charters().Last())
	t.seen["outcomes"] += len(v.Terms)
}

func compareSeeds() error {
	if *release == "" {
		return errors.New(`-release is required: run "make differ"`)
	}
	all := &tally{seen: map[string]int{}}
	var group errgroup.Group
	group.SetLimit(*jobs)
	for seed := *first; seed < *first+*seeds; seed++ {
		group.Go(func() error {
			if err := compare(seed, all); err != nil {
				log.Printf("seed %d: %v", seed, err)
				return errors.New("the builds differ")
			}
			return nil
		})
	}
	err := group.Wait()
	for _, what := range slices.Sorted(maps.Keys(all.seen)) {
		fmt.Printf("%12d %s\n", all.seen[what], what)
	}
	return err
}

func compare(seed uint64, all *tally) error {
	folder := *keep
	if folder == "" {
		temporary, err := os.MkdirTemp("", "differ")
		if err != nil {
			return err
		}
		defer os.RemoveAll(temporary)
		folder = temporary
	}
	path := filepath.Join(folder, fmt.Sprint(seed, ".tape"))
	wanted, err := answersOfRelease(seed, path)
	if err != nil {
		return err
	}
	dice := rand.New(rand.NewPCG(seed, 1))
	if *plain {
		dice = nil
	}
	return play(path, dice, func(v *view) error {
		all.add(v)
		got, want := strings.Fields(v.line()), strings.Fields(wanted[0])
		wanted = wanted[1:]
		for i, part := range parts {
			if got[1+i] != want[1+i] {
				return fmt.Errorf("the %s differ. Run with -keep, and compare what each build prints for: -answer %s -show %d", part.name, path, v.Header.Height)
			}
		}
		return nil
	})
}

// answersOfRelease has the release write a seed's tape and its lines, unless those are kept.
func answersOfRelease(seed uint64, path string) ([]string, error) {
	answers, err := os.ReadFile(path + ".answers")
	if err != nil {
		writer := exec.Command(filepath.Join(*release, "tape"), "-test.run=^TestTape$", "-tape", path, "-seed", fmt.Sprint(seed))
		if output, err := writer.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("writing the tape: %w\n%s", err, output)
		}
		player := exec.Command(filepath.Join(*release, "differ"), "-answer", path)
		player.Stderr = os.Stderr
		if answers, err = player.Output(); err != nil {
			return nil, fmt.Errorf("the release playing the tape: %w", err)
		}
		err = os.WriteFile(path+".answers", answers, 0o644)
	}
	return strings.Split(string(answers), "\n"), err
}
