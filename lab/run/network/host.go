package network

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/halyard-exchange/halyard/lab/record"
)

// readHost reads the counters of this machine, and of the disk that has a folder. Only Linux has them.
func readHost(folder string) (h record.Host) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return h
	}
	ms := func(seconds float64) int64 { return int64(seconds * 1000) }
	if stat, err := proc.Stat(); err == nil {
		t := stat.CPUTotal
		h.User, h.Kernel, h.Stolen, h.Idle = ms(t.User+t.Nice), ms(t.System+t.IRQ+t.SoftIRQ), ms(t.Steal), ms(t.Idle+t.Iowait)
	}
	waitFor := func(resource string) int64 {
		pressure, err := proc.PSIStatsForResource(resource)
		if err != nil || pressure.Some == nil {
			return 0
		}
		return int64(pressure.Some.Total / 1000)
	}
	h.CoreWait, h.DiskWait = waitFor("cpu"), waitFor("io")

	const sectorBytes = 512
	disk := diskOf(folder)
	h.DiskBusy, h.DiskWrites, h.WrittenBytes = int64(disk.IOsTotalTicks), int64(disk.WriteIOs), int64(disk.WriteSectors*sectorBytes)
	return h
}

func diskOf(folder string) (none blockdevice.IOStats) {
	var file unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(folder, &file) != nil {
		return none
	}
	disks, _ := devices.ProcDiskstats() // There are none on an error.
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == uint64(file.Dev) {
			return disk.IOStats
		}
	}
	return none
}
