package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// crashModel is what the log must hold after any failure.
type crashModel struct {
	records       [][]byte // by sequence number minus 1
	endsAppend    map[uint64]bool
	firstRequired uint64
	mutex         sync.Mutex
	lastRequired  uint64
}

func (m *crashModel) openAndVerify(t *testing.T, d *memoryDisk, options Options) (*Log, Report, error) {
	l, report, err := openLog(d, options, func(sequence uint64, record Record) error {
		if sequence > uint64(len(m.records)) || !bytes.Equal(record.Data, m.records[sequence-1]) {
			return fmt.Errorf("record %d was never appended", sequence)
		}
		return nil
	})
	if errors.Is(err, syscall.EIO) {
		return nil, report, err
	}
	testutil.RequireNoError(t, err)
	if report.LastSequence < m.lastRequired || report.FirstSequence > m.firstRequired || !m.endsAppend[report.LastSequence] {
		t.Fatalf("report = %+v, expected whole appends and at least records %d to %d", report, m.firstRequired, m.lastRequired)
	}
	m.records, m.lastRequired = m.records[:report.LastSequence], report.LastSequence
	m.firstRequired = min(m.firstRequired, report.LastSequence+1)
	for sequence := range m.endsAppend {
		m.endsAppend[sequence] = m.endsAppend[sequence] && sequence <= report.LastSequence
	}
	return l, report, nil
}

func (m *crashModel) makeRandomRequest(l *Log, random *rand.Rand) {
	switch random.IntN(12) {
	case 0:
		if random.IntN(4) == 0 {
			l.PrepareErase(nil)
		}
		l.Rotate()
	case 1, 2:
		m.firstRequired += random.Uint64N(uint64(len(m.records)) + 2 - m.firstRequired)
		[]func(uint64, func(error)){l.Drop, l.Drop, l.Erase}[random.IntN(3)](m.firstRequired, nil)
	case 3, 4, 5, 6:
		synctest.Wait()
	default:
		records := make([]Record, random.IntN(4))
		for i := range records {
			records[i].Data = bytes.Repeat(binary.LittleEndian.AppendUint64(nil, random.Uint64()), random.IntN(600))
			m.records = append(m.records, records[i].Data)
		}
		sequence, needsSync := uint64(len(m.records)), random.IntN(4) > 0
		m.endsAppend[sequence] = true
		l.Append(records, needsSync, func(err error) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if err == nil && needsSync {
				m.lastRequired = sequence
			}
		})
	}
}

// Each round fails the disk at a random operation, recovery's included, and then either cuts the
// power or restarts only the process, which leaves unsynced data readable in the cache.
func TestDurableRecordsSurviveIOErrorsAndPowerLoss(t *testing.T) {
	testutil.SkipIfShort(t)
	options := newTestOptions(t)
	for seed := range uint64(100) {
		testutil.RunBubble(t, func(t *testing.T) {
			t.Logf("seed %d", seed)
			random, d := rand.New(rand.NewPCG(seed, 0)), newMemoryDisk()
			model := &crashModel{endsAppend: map[uint64]bool{0: true}, firstRequired: 1}
			isMarkerEnabled := false
			for range 10 {
				var remaining atomic.Int32
				remaining.Store(random.Int32N(80))
				failure := []error{errPowerLoss, syscall.EIO}[random.IntN(2)]
				d.setHook(func(string) error {
					if remaining.Add(-1) >= 0 {
						return nil
					}
					return failure
				})
				if l, report, err := model.openAndVerify(t, d, options); err == nil {
					if isMarkerEnabled && report.Marker != MarkerCurrent {
						t.Fatalf("marker is %v after a crash that lost nothing durable", report.Marker)
					}
					isMarkerEnabled = isMarkerEnabled || l.EnableMarker() == nil
					for l.getError() == nil {
						model.makeRandomRequest(l, random)
					}
					_ = l.Close()
				}
				if errors.Is(failure, errPowerLoss) {
					d = d.copyAfterPowerLoss(random)
				}
			}
		})
	}
}

// buildImage returns a closed log of three files with three one-block batches each.
func buildImage(t testing.TB, options Options) (*memoryDisk, []string) {
	d := newMemoryDisk()
	l, _, _ := openTestLog(t, d, options)
	testutil.RequireNoError(t, l.EnableMarker())
	var values []string
	for i := range 8 {
		if i%3 == 2 {
			l.Rotate()
			testutil.RequireNoError(t, waitForDrop(l.Drop, 0))
			continue
		}
		values = append(values, fmt.Sprint("record ", i))
		appendEach(t, l, values[len(values)-1])
	}
	testutil.RequireNoError(t, l.Close())
	scan, err := scanLog(d, "", nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, removeUnusedSpace(d, scan))
	return d, values
}

// classifyDamage fails the test if a scan returns altered records, or loses any without saying so.
func classifyDamage(t *testing.T, d *memoryDisk, options Options, expected []string) string {
	t.Helper()
	var replayed []string
	scan, err := scanLog(d, options.MarkerPath, func(_ uint64, record Record) error {
		replayed = append(replayed, string(record.Data))
		return nil
	})
	if _, ok := errors.AsType[*CorruptionError](err); ok || err == nil && scan.report.Damage != nil {
		// A recovery uses the records of a damaged log, so they must be unaltered and in order.
		for _, value := range replayed {
			index := slices.Index(expected, value)
			if index < 0 {
				t.Fatalf("the damaged log replayed %q, which is altered or out of order", value)
			}
			expected = expected[index+1:]
		}
		return "corrupt"
	}
	testutil.RequireNoError(t, err)
	if scan.report.Marker == MarkerAhead {
		requireRecords(t, replayed, expected[:len(replayed)]...)
		return "short"
	}
	requireRecords(t, replayed, expected...)
	return "intact"
}

func TestEveryBitFlipIsCorruptionExceptInTheLastBatch(t *testing.T) {
	options := newTestOptions(t)
	d, values := buildImage(t, options)
	scan, err := scanLog(d, "", nil)
	testutil.RequireNoError(t, err)
	for _, file := range scan.files {
		content := d.files[file.name.String()].cached
		for offset := int64(0); offset < file.endOffset; offset += blockSize {
			header, _ := decodeBatchHeader(content, file.name, offset)
			expected := "corrupt"
			if header == scan.last {
				expected = "short"
			}
			for bit := range 8 * (batchHeaderSize + header.payloadSize) {
				content[offset+bit/8] ^= 1 << (bit % 8)
				if actual := classifyDamage(t, d, options, values); actual != expected {
					t.Fatalf("bit %d of batch %d: log is %s, expected %s", bit, header.batchNumber, actual, expected)
				}
				content[offset+bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestMissingAndTruncatedFilesAreDetected(t *testing.T) {
	options := newTestOptions(t)
	d, values := buildImage(t, options)
	names, _ := d.listFiles()
	for i, expected := range []string{"corrupt", "corrupt", "short"} {
		removed, truncated := d.copyImage(), d.copyImage()
		delete(removed.files, names[i])
		truncated.putFile(names[i], d.files[names[i]].cached[:blockSize+30])
		for _, image := range []*memoryDisk{removed, truncated} {
			if actual := classifyDamage(t, image, options, values); actual != expected {
				t.Errorf("file %d: log is %s, expected %s", i, actual, expected)
			}
		}
	}
	d.putFile(fileName{logID: 2, number: 1}.String(), nil)
	if actual := classifyDamage(t, d, options, values); actual != "corrupt" {
		t.Errorf("with a file of another log, the log is %s", actual)
	}
}

func TestUnknownVersionIsRefusedAndNotCorruption(t *testing.T) {
	d, name, block := newMemoryDisk(), fileName{1, 1}, make([]byte, blockSize)
	(&batchHeader{version: formatVersion + 1, fileNumber: 1, batchNumber: 1}).encode(block, 1)
	d.putFile(name.String(), block)
	_, _, err := openLog(d, newTestOptions(t), nil)
	if _, isCorrupt := errors.AsType[*CorruptionError](err); err == nil || isCorrupt || !strings.Contains(err.Error(), fmt.Sprintf("version %d,", formatVersion+1)) {
		t.Fatalf("Open = %v", err)
	}
}

// A program that reads only version 1 refuses any other, and must not replay records with conditions.
func TestNoBatchIsWrittenWithVersion1(t *testing.T) {
	d, _ := buildImage(t, newTestOptions(t))
	scan, err := scanLog(d, "", nil)
	if err != nil || scan.last.version <= 1 {
		t.Fatalf("scanLog = %+v, %v, expected a last batch with a version above 1", scan, err)
	}
}

func FuzzDamageIsNeverSilent(f *testing.F) {
	options := newTestOptions(f)
	original, values := buildImage(f, options)
	names, _ := original.listFiles()
	f.Add(uint8(0), uint16(70), []byte("overwritten"), uint16(65535), uint16(0))
	f.Add(uint8(1), uint16(0), []byte{}, uint16(65535), uint16(blockSize))
	f.Add(uint8(2), uint16(0), []byte{}, uint16(5000), uint16(0))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, damage []byte, size, misdirectedOffset uint16) {
		d, name := original.copyImage(), names[int(fileIndex)%len(names)]
		content := d.files[name].cached
		copy(content[int(offset)%len(content):], damage)
		copy(content[int(misdirectedOffset)%len(content):], content[:blockSize])
		d.putFile(name, content[:min(int(size), len(content))])
		classifyDamage(t, d, options, values)
	})
}
