//go:build unix && !linux

package offheap

func adviseHugePages([]byte) {}

func populate([]byte) {}
