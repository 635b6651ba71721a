package main

import "testing"

// Bugs 219 and 231. No validator runs here: TestTheOperatingGuide shows that one starts on the archive.
func TestTheGuideRestoresAnArchiveWhateverTheDiskHas(t *testing.T) {
	const noService = "systemctl() { :; }\n"
	g := newGuide(t, 1)
	for name, disk := range map[string]string{"new": "", "no-archive": "data/engine", "old": "data/archive/old"} {
		m := g.machine(name)
		m.do(`mkdir -p data/archive/copied "$DIR/` + disk + `"; tar -cf "$COPY" data`)

		m.do(noService + "(COPY=missing.tar\n" + m.steps["restore an archive"] + ")")
		m.do(`test -d "$DIR/` + disk + `"`)
		// A validator takes an empty archive for one of the first format, and does not start.
		m.do(`test ! -e "$DIR/data/archive" || test -d "$DIR/data/archive/old"`)

		m.do(noService + m.steps["restore an archive"])
		m.do(`test "$(ls "$DIR/data/archive")" = copied`)
	}
}
