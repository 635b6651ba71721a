package web

import (
	"bytes"
	"compress/gzip"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"
)

// assets are the app's script, style and images, by the path of each one's URL.
type assets map[string]asset

// An asset is compressed once, so that no caller can make a validator do it again.
type asset struct {
	content []byte
	gzipped func() []byte
}

func loadAssets(app fs.FS) assets {
	all := assets{}
	names, _ := fs.Glob(app, "assets/*") // the pattern is valid
	for _, name := range names {
		if content, err := fs.ReadFile(app, name); err == nil {
			all["/"+name] = asset{content, sync.OnceValue(func() []byte { return compress(content) })}
		}
	}
	return all
}

func compress(content []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write(content) // a buffer cannot fail
	w.Close()
	return packed.Bytes()
}

func (all assets) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a, ok := all[r.URL.Path]
	if !ok {
		http.NotFound(w, r)
		return
	}
	header, content := w.Header(), a.content
	header.Set("Content-Type", mime.TypeByExtension(path.Ext(r.URL.Path)))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "max-age=31536000, immutable") // each is named for its content
	header.Set("Vary", "Accept-Encoding")
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		content = a.gzipped()
	}
	w.Write(content)
}
