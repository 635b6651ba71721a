package main

import "testing"

// noNode stands in for the commands of a step that need a running validator.
const noNode = "systemctl() { :; }; halyard() { :; }\n"

// Bug 244.
func TestTheGuideCopiesWhatLinksPointTo(t *testing.T) {
	g := newGuide(t, 1)
	for name, link := range map[string]string{
		"data":    `ln -s "$PWD/disk" "$DIR/data"`,
		"archive": `mkdir "$DIR/data"; ln -s "$PWD/disk/archive" "$DIR/data/archive"`,
	} {
		m := g.machine(name)
		m.do(`mkdir -p "$DIR" disk/archive; echo blocks >disk/archive/file; ` + link)
		m.do(`echo secret >disk/key; ln -s "$PWD/disk/key" "$DIR/validator.key"`)
		m.do(noNode + m.steps["copy the data"])
		m.do(noNode + m.steps["back up"])

		m.do(`rm -r disk`)
		_, _ = m.shell(noNode + m.steps["copy the data"]) // Neither may now replace the last good file.
		_, _ = m.shell(noNode + m.steps["back up"])
		m.do(`test "$(tar -xOf "$COPY" data/archive/file)" = blocks`)
		m.do(`test "$(tar -xzOf "$BACKUP" ./validator.key)" = secret`)
	}
}

// Bug 244. Only root can change an owner, so find stands in for chown -R: neither follows a link that it meets.
func TestTheGuideGivesTheValidatorWhatItRestoresBehindALink(t *testing.T) {
	const listOwned = `chown() { shift 2; find "$@" >owned; }` + "\n"
	m := newGuide(t, 1).machine("ana")
	m.do(`mkdir -p data/{engine,archive/copied} disk "$DIR"; tar -cf "$COPY" data; ln -s "$PWD/disk" "$DIR/data"`)
	for _, step := range []string{"restore a whole copy", "restore an archive"} {
		m.do(noNode + listOwned + m.steps[step])
		m.do(`grep -q /home/data/archive/copied owned`)
	}
}

// A store that is a link or a mount keeps what was set aside within itself, and damaged-* has a link to that.
func TestTheGuideCopiesAndRestoresAroundWhatAStoreHasSetAside(t *testing.T) {
	const noOwner = "chown() { :; }\n"
	m := newGuide(t, 1).machine("ana")
	m.do(`mkdir -p disk/aside-1 "$DIR/data/damaged-1"; echo new >disk/file; echo old >disk/aside-1/file`)
	m.do(`ln -s "$PWD/disk" "$DIR/data/archive"; ln -s "$DIR/data/archive/aside-1" "$DIR/data/damaged-1/archive"`)
	for _, restore := range []string{"restore an archive", "restore a whole copy"} {
		m.do(noNode + m.steps["copy the data"])
		m.do(`test "$(tar -tf "$COPY" | grep -c aside-1)" = 0; test "$(tar -xOf "$COPY" data/damaged-1/archive/file)" = old`)
		m.do(noNode + noOwner + m.steps[restore])
		m.do(`test "$(cat disk/file disk/aside-1/file | xargs)" = "new old"`)
	}
}
