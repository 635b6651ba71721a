package main

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

var (
	relativeLink = regexp.MustCompile(`\]\([\w./-]+[#)]`)
	pathFromRoot = regexp.MustCompile(`\bjournal/[\w/-]+\.(md|patch|json|txt)\b`)
)

// mendedLinks returns the new text of each file that names an entry which has moved, or that has moved itself.
// An entry is found again by its file's name. Entries are history, so their links to what has left the repository stay.
func (t tree) mendedLinks() (map[string]string, error) {
	entries := map[string]string{}
	for name := range t {
		if isInJournal(name) && path.Base(name) != indexName {
			entries[path.Base(name)] = name
		}
	}
	edits := map[string]string{}
	var broken []error
	for name, text := range t {
		mended := text
		if path.Ext(name) == ".md" {
			mended = relativeLink.ReplaceAllStringFunc(text, func(link string) string {
				target, end := link[len("]("):len(link)-1], link[len(link)-1:]
				return "](" + t.mendLink(name, target, entries) + end
			})
		}
		mended = pathFromRoot.ReplaceAllStringFunc(mended, func(target string) string {
			if t.has(target) {
				return target
			}
			moved, found := entries[path.Base(target)]
			if found {
				return moved
			}
			if !isInJournal(name) {
				broken = append(broken, fmt.Errorf("%s names %s, which the journal lacks", name, target))
			}
			return target
		})
		if mended != text {
			edits[name] = mended
		}
	}
	return edits, errors.Join(broken...)
}

// mendLink returns the link by which the page reaches its target now.
func (t tree) mendLink(page, target string, entries map[string]string) string {
	folder := path.Dir(page)
	if t.has(path.Join(folder, target)) {
		return target
	}
	if !isInJournal(page) && !strings.Contains(target, "journal/") {
		return target
	}
	now := strings.TrimLeft(target, "./")
	if !t.has(now) {
		now = entries[path.Base(target)]
	}
	link, err := filepath.Rel(folder, now)
	if now == "" || err != nil {
		return target
	}
	return filepath.ToSlash(link)
}

func (t tree) has(name string) bool {
	_, found := t[name]
	return found
}
