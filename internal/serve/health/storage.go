package health

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Storage is where a node's past is kept. Its counts are from when the node last started.
type Storage struct {
	// DaysLeft is when the disk will be full at the pace of the last hours. It is 0 if the disk is not known to be filling.
	DaysLeft float64 `json:"days_left,omitempty"`
	// Unchecked says that the cold store gave nothing when the node last looked for its files there.
	Unchecked bool `json:"unchecked,omitempty"`
	// Surveyed says that it has looked, and the store has answered.
	Surveyed bool `json:"surveyed,omitempty"`
	// These are the bytes of volumes on the node's own disk, and of those that have moved to a cold store.
	LocalBytes  uint64 `json:"local_bytes"`
	StoredBytes uint64 `json:"stored_bytes"`

	ArchiveWritten uint64 `json:"archive_written_bytes"`
	HistoryWritten uint64 `json:"history_written_bytes"`
	// ProcessWritten is all that the process has had written to any disk, as Linux counts it.
	ProcessWritten uint64 `json:"process_written_bytes"`

	HasStore   bool   `json:"has_store"`
	SavedBytes uint64 `json:"saved_bytes"`
	ReadBytes  uint64 `json:"read_bytes"`
	Failures   uint64 `json:"failures"`
	// LostFiles is how many the store was found not to give, in whole or in part, while it gave others.
	LostFiles int `json:"lost_files,omitempty"`
	// WrongStore says why the store is not known to be the one that the node has adopted. Nothing moves there meanwhile.
	WrongStore string `json:"wrong_store,omitempty"`
	// These are empty if the last such call to the store succeeded.
	SaveError string `json:"save_error,omitempty"`
	ReadError string `json:"read_error,omitempty"`
}

// LacksFiles reports whether the cold store is not known to give all that has moved there.
func (s Storage) LacksFiles() bool { return s.LostFiles > 0 || s.Unchecked || s.isCutOff() }

// isCutOff reports whether volumes have moved to a store that the config no longer names.
func (s Storage) isCutOff() bool { return !s.HasStore && s.StoredBytes > 0 }

func (r *Report) describeStorage() string {
	s := r.Storage
	room := fmt.Sprintf("%.1f GiB free", float64(r.Machine.DiskFreeBytes)/(1<<30))
	if s.DaysLeft > 0 {
		room += fmt.Sprintf(", which is %.1f days at the present pace", s.DaysLeft)
	}
	if !s.HasStore {
		return room + "; there is no cold store"
	}
	return fmt.Sprintf("%s; %.1f GiB are in the cold store", room, float64(s.StoredBytes)/(1<<30))
}

func (s Storage) warn(warn func(applies bool, format string, args ...any)) {
	warn(s.WrongStore != "", "old blocks stay on this disk, since the cold store is not recognised: %s. "+
		"Bring it back, or run `halyard adopt-store` to use what is at store.location now", s.WrongStore)
	warn(s.SaveError != "" && s.WrongStore == "", "old blocks stay on this disk, since the cold store fails to %s", s.SaveError)
	warn(s.ReadError != "", "questions about old blocks are refused, since the cold store failed to %s", s.ReadError)
	warn(s.LostFiles > 0, "files that the cold store has lost or damaged: %d", s.LostFiles)
	warn(s.isCutOff(), "old blocks have moved to a cold store, and store.location no longer names it")
}

func (e exporter) storage(s Storage) {
	const volumes, written = "Bytes of volumes, by where they are.", "Bytes written to the node's own disk, by the part that wrote them."
	const moved = "Bytes that were saved in the cold store and read back, or were read from it to answer."
	if s.DaysLeft > 0 {
		const day = 24 * time.Hour
		e.gauge("disk_left_seconds", "When the disk will be full at the pace of the last hours. Absent if it is not filling.", s.DaysLeft*day.Seconds())
	}
	e.gauge("volume_bytes", volumes, float64(s.LocalBytes), "where", "local")
	e.gauge("volume_bytes", volumes, float64(s.StoredBytes), "where", "store")
	e.send(prometheus.CounterValue, "disk_written_bytes_total", written, float64(s.ArchiveWritten), "part", "archive")
	e.send(prometheus.CounterValue, "disk_written_bytes_total", written, float64(s.HistoryWritten), "part", "history")
	e.send(prometheus.CounterValue, "process_written_bytes_total", "Bytes that the process has had written to any disk, a store's folder included.", float64(s.ProcessWritten))
	e.send(prometheus.CounterValue, "store_bytes_total", moved, float64(s.SavedBytes), "call", "save")
	e.send(prometheus.CounterValue, "store_bytes_total", moved, float64(s.ReadBytes), "call", "read")
	e.send(prometheus.CounterValue, "store_failures_total", "Calls to the cold store that failed, ran out of time or gave wrong bytes.", float64(s.Failures))
	e.gauge("store_failing", "1 if the last save in the cold store failed, or that is not recognised or no longer named.",
		oneIf(s.SaveError != "" || s.WrongStore != "" || s.isCutOff()))
}
