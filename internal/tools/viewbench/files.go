package main

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// These are the files of the benchmark's directory.
const (
	// preloadName has the pages with the grants and the first event of each key, and groupsName the measured pages.
	preloadName = "preload"
	groupsName  = "groups"
	// controlName has a pacing for each reader, and sourceName a sourceConfig.
	controlName = "control"
	sourceName  = "source.json"
)

type sourceConfig struct {
	Trust *client.Trust
	Seeds map[string][]string
}

type storedPage struct {
	firstPosition, lastPosition uint64
	head, records               []byte
}

func (p *storedPage) countRecords() int { return int(p.lastPosition - p.firstPosition + 1) }

func (p *storedPage) encodePage() []byte {
	header := binary.AppendUvarint(binary.AppendUvarint(nil, p.firstPosition), p.lastPosition)
	return codec.AppendBytes(codec.AppendBytes(header, p.head), p.records)
}

// mapFile returns a shared mapping, which lasts until the process ends.
func mapFile(path string, protection int) []byte {
	file := requireValue(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	return requireValue(unix.Mmap(int(file.Fd()), 0, int(requireValue(file.Stat()).Size()), protection, unix.MAP_SHARED))
}

func readPages(directory, name string) (pages []storedPage) {
	for reader := codec.NewReader(mapFile(filepath.Join(directory, name), unix.PROT_READ)); reader.HasMore(); {
		pages = append(pages, storedPage{firstPosition: reader.ReadUvarint(), lastPosition: reader.ReadUvarint(), head: reader.ReadBytes(), records: reader.ReadBytes()})
	}
	return pages
}

// pacing is one reader's part of the control file. The view writes it, and the source reads it.
type pacing struct {
	// The source sends the groups below endGroup. Group firstGroup is due at startNanoseconds.
	firstGroup, endGroup, startNanoseconds atomic.Int64
	// If intervalNanoseconds is 0, the source stays backlogCount events ahead of readablePosition.
	intervalNanoseconds, backlogCount, readablePosition atomic.Int64
	// runNumber and phaseIndex name the phase for which the view is ready.
	runNumber, phaseIndex atomic.Int64
}

type pacings [readerCount]pacing

func createControlFile(directory string) {
	requireNoError(os.WriteFile(filepath.Join(directory, controlName), make([]byte, unsafe.Sizeof(pacings{})), 0o600))
}

func mapPacings(directory string) *pacings {
	return (*pacings)(unsafe.Pointer(&mapFile(filepath.Join(directory, controlName), unix.PROT_READ|unix.PROT_WRITE)[0]))
}
