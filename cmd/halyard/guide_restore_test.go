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

// Bug 243. The newest blocks of a copy may be only in its engine's stores.
func TestTheGuideRestoresAllOfAValidatorsCopy(t *testing.T) {
	g := newGuide(t, 1)
	for name, disk := range map[string]string{
		"new":    `mkdir "$DIR"`,
		"old":    `mkdir -p "$DIR"/data/{engine,archive}/old`,
		"apart":  `mkdir -p "$DIR/data" disk/old; ln -s "$PWD/disk" "$DIR/data/archive"`,
		"linked": `mkdir -p "$DIR" elsewhere/{engine,archive}/old; ln -s "$PWD/elsewhere" "$DIR/data"`,
	} {
		m := g.machine(name)
		m.do(`mkdir -p data/{engine,archive,book}/copied; tar -cf "$COPY" data; tar -cf observer.tar data/archive; ` + disk)
		restore := "systemctl() { :; }\n" + m.steps["restore a whole copy"]
		const oldStores = `find -L "$DIR" -name old | wc -l`
		had := m.do(oldStores)

		for _, wrong := range []string{"missing.tar", "observer.tar"} {
			m.do("COPY=" + wrong + "\n" + restore)
			if inUse := m.do(`find -L "$DIR" -maxdepth 3 -name old | wc -l`); inUse != had {
				t.Errorf("%s replaced the stores of the %s disk", wrong, name)
			}
		}

		m.do(restore)
		m.do(`for store in engine archive book; do test "$(ls "$DIR/data/$store")" = copied; done`)
		m.do(`test ! -d disk || test -d disk/copied`) // A store that has a disk of its own stays there.
		if m.do(oldStores) != had {
			t.Errorf("what the %s disk had is lost", name)
		}
	}
}
