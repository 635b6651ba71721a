// This file is copied beside tape_test.go if the release has protocol 4.

package match

func init() {
	for _, name := range []string{"vaults", "ruin"} {
		scenes = append(scenes, name)
		laterScenes[name] = func(tr *traffic) tapeScript { return newInvestors(tr, name).act }
	}
}
