package web

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"
)

const notBuilt = `This validator is running, but its binary was built without the trading screen.

Install Node.js 20.19 or later, and then:

    make devnet     to build it all and start a network, or
    make build      to build bin/halyard with the screen inside.

The API on this port works as it is: see docs/api.md.
`

// files are the built app, by the path of each one's URL.
type files map[string]*file

func loadFiles(app fs.FS) files {
	all := files{"/": newFile("index.txt", []byte(notBuilt))}
	if page, err := fs.ReadFile(app, "index.html"); err == nil {
		all["/"] = newFile("index.html", page)
	}
	assets, _ := fs.Glob(app, "assets/*") // the pattern is valid
	for _, name := range assets {
		if content, err := fs.ReadFile(app, name); err == nil {
			all["/"+name] = newFile(name, content)
		}
	}
	return all
}

func (all files) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if f, ok := all[r.URL.Path]; ok {
		f.ServeHTTP(w, r)
	} else {
		http.NotFound(w, r)
	}
}

// A file is compressed once, so that no caller can make a validator do it again.
type file struct {
	name    string
	content []byte
	gzipped func() []byte
}

func newFile(name string, content []byte) *file {
	return &file{name, content, sync.OnceValue(func() []byte {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		w.Write(content) // a buffer cannot fail
		w.Close()
		return packed.Bytes()
	})}
}

func (f *file) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header, content := w.Header(), f.content
	header.Set("Content-Type", cmp.Or(mime.TypeByExtension(path.Ext(f.name)), "text/plain"))
	header.Set("Vary", "Accept-Encoding")
	header.Set("Cache-Control", "no-cache")
	if path.Dir(f.name) == "assets" { // each is named for its content
		header.Set("Cache-Control", "max-age=31536000, immutable")
	}
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		content = f.gzipped()
	}
	w.Write(content)
}
