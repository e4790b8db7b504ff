package recovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"path"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The positions in the history of newErasedHistory. The write-ahead log holds those from firstLoggedPosition on.
const (
	firstLoggedPosition = 60
	erasedPosition      = 70
	tombstonePosition   = 80
	lastPosition        = 90
)

func newErasedHistory(t *testing.T) *logtest.Log {
	log := appendEventsThrough(logtest.NewLog(t), 10)
	scanner := log.AddWriter("scanner", entry.PermissionAppend)
	scanner.AppendEvent("scan", "key", "")
	appendEventsThrough(log, 50).AppendCheckpoint()
	appendEventsThrough(log, erasedPosition-1).Admin.AppendEvent("scan", "erased", erasedPayload)
	appendEventsThrough(log, tombstonePosition-1).Admin.EraseKey("erased")
	appendEventsThrough(log, 84)
	scanner.AppendEvent("scan", "key", "")
	return appendEventsThrough(log, lastPosition)
}

type fileDamage struct {
	name string
	// apply is nil for the loss of the write-ahead log.
	apply func(*testNode)
}

func listFileDamages() []fileDamage {
	flipBit := func(content []byte) []byte {
		content[len(content)*3/5] ^= 4
		return content
	}
	truncateFile := func(content []byte) []byte { return content[:len(content)/3] }
	newDamage := func(text, verb string, change func([]byte) []byte) fileDamage {
		return fileDamage{verb + " " + text, func(n *testNode) { n.changeFiles(text, change) }}
	}
	damages := []fileDamage{
		{"delete the write-ahead log", nil},
		{"delete the index", func(n *testNode) { testutil.RequireNoError(n.t, n.fileSystem.RemoveAll(storageDirectory+"/index")) }},
		newDamage("state.copy", "flip", flipBit), newDamage("state", "delete each", deleteFile), newDamage("checkpoints", "flip", flipBit),
	}
	for _, position := range []uint64{1, lastPosition} {
		for _, suffix := range []string{".records", ".table", ".signers"} {
			name := formatSegmentFile(position, suffix)
			damages = append(damages, newDamage(name, "flip", flipBit), newDamage(name, "truncate", truncateFile), newDamage(name, "delete", deleteFile))
		}
	}
	return damages
}

// diskModel knows from the formats in docs/reference/storage.md alone which bytes hold each record.
type diskModel struct{ intact, damaged map[string][]byte }

func indexByBaseName(files map[string][]byte) map[string][]byte {
	indexed := map[string][]byte{}
	for name, content := range files {
		indexed[path.Base(name)] = content
	}
	return indexed
}

func (m diskModel) areBytesIntact(position uint64, suffix string, start, end uint64) bool {
	name := formatSegmentFile(position, suffix)
	return uint64(len(m.damaged[name])) >= end && bytes.Equal(m.damaged[name][start:end], m.intact[name][start:end])
}

func getRowOffset(position uint64) uint64 { return headerBytes + (position-1)%segmentLength*rowBytes }

func (m diskModel) hasRow(position uint64) bool {
	return m.areBytesIntact(position, ".table", getRowOffset(position), getRowOffset(position)+rowBytes)
}

func (m diskModel) hasFrame(position uint64) bool {
	const checksumBytes, timestampBytes, keyBytes = 4, 8, 32
	start := uint64(headerBytes)
	if offset := getRowOffset(position); offset > headerBytes {
		start = binary.BigEndian.Uint64(m.intact[formatSegmentFile(position, ".table")][offset-8:]) >> 24
	}
	fields := m.intact[formatSegmentFile(position, ".records")][start+checksumBytes:]
	lengthAndFlag, lengthBytes := binary.Uvarint(fields)
	signerNumber, numberBytes := binary.Uvarint(fields[lengthBytes:])
	return m.areBytesIntact(position, ".records", start, start+checksumBytes+uint64(lengthBytes+numberBytes)+timestampBytes+lengthAndFlag/2) &&
		(signerNumber == 0 || m.areBytesIntact(position, ".signers", (signerNumber-1)*keyBytes, signerNumber*keyBytes))
}

// findMinPosition returns the position through which each record has its frame, or its row and a logged entry.
func (m diskModel) findMinPosition(hasWriteAheadLog bool) (position uint64) {
	for position < lastPosition && (m.hasFrame(position+1) || hasWriteAheadLog && position+1 >= firstLoggedPosition && m.hasRow(position+1)) {
		position++
	}
	if position >= erasedPosition && position < tombstonePosition {
		return erasedPosition - 1
	}
	return position
}

func TestRecoveryKeepsEveryRecordThatAPairOfDamagedFilesLeaves(t *testing.T) {
	t.Parallel()
	intact, damages := newTestNode(t, newErasedHistory(t), lastPosition), listFileDamages()
	intactFiles := indexByBaseName(intact.readFiles(shardDirectory))
	for index, first := range damages {
		for _, second := range damages[index+1:] {
			t.Run(first.name+", "+second.name, func(t *testing.T) {
				t.Parallel()
				n, hasWriteAheadLog := intact.cloneDisk(t), first.apply != nil
				if second.apply(n); hasWriteAheadLog {
					first.apply(n)
				}
				model := diskModel{intactFiles, indexByBaseName(n.readFiles(shardDirectory))}
				if n.start(); hasWriteAheadLog {
					n.repairFromProposals(firstLoggedPosition)
					n.stop()
					n.start() // The write-ahead log is wiped by now.
				}
				plan, refusal := n.planRecovery(giveHead(n.history, 0))
				if expected := model.findMinPosition(hasWriteAheadLog); plan == nil || plan.Position < expected {
					t.Fatalf("the plan is %+v with refusal %v, expected at least position %d", plan, refusal, expected)
				}
				if (refusal == nil) != (plan.Position == lastPosition) {
					t.Fatalf("the plan ends at position %d of %d, and the refusal is %v", plan.Position, lastPosition, refusal)
				}
				n.requireRecovery(acceptLossAfter(plan.Position), n.history, plan.Position)
				n.requireRecords(plan.Position)
			})
		}
	}
}

func TestRecoveryTakesLostPublicKeysFromEarlierRecords(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), 10)
	granted, rotated := history.AddWriter("granted", entry.PermissionAppend), history.AddWriter("rotated", entry.PermissionAppend)
	history.Admin.Rotate(rotated, logtest.NewSigner("successor"))
	appendEventsThrough(history, 70)
	granted.AppendEvent("scan", "key", "")
	rotated.AppendEvent("scan", "key", "")
	intact := newTestNode(t, appendEventsThrough(history, lastPosition), lastPosition)
	for _, hasState := range []bool{true, false} {
		t.Run(fmt.Sprint("hasState=", hasState), func(t *testing.T) {
			t.Parallel()
			n := intact.cloneDisk(t)
			if n.changeFiles(".signers", deleteFile); !hasState {
				n.changeFiles("state", deleteFile)
			}
			n.start()
			n.requireRecovery(giveHead(history, 5), history, lastPosition)
			n.requireRecords(lastPosition)
		})
	}
}

// emptyPeer has no record, and counts the requests for one.
type emptyPeer struct {
	logtest.Copy
	requestCount atomic.Int64
}

func (p *emptyPeer) ReadPage(context.Context, uint64, uint64, uint64) ([]byte, []entry.Hash, error) {
	p.requestCount.Add(1)
	return nil, nil, storage.ErrNotStored
}

func TestRecoveryOfLostPublicKeysDoesNotAskAPeerForEachRecord(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, appendEventsThrough(logtest.NewLog(t), lastPosition), lastPosition)
	peer := &emptyPeer{Copy: logtest.Copy{Log: n.history}}
	n.peers = []batch.Copy{peer}
	n.changeFiles(".signers", deleteFile)
	n.changeFiles("state", deleteFile)
	n.start()
	n.requireRecovery(giveHead(n.history, 5), n.history, lastPosition)
	n.requireRecords(lastPosition)
	if count := peer.requestCount.Load(); count >= lastPosition {
		t.Errorf("the peer got %d requests, expected fewer than the %d records", count, lastPosition)
	}
}

func TestCopyOfAPeerRepairsEachDamagedFile(t *testing.T) {
	t.Parallel()
	intact := newTestNode(t, newErasedHistory(t), lastPosition)
	// The first peer is on another history, and the second has the erased body.
	intact.peers = []batch.Copy{logtest.Copy{Log: forkAfter(intact.history, 1, lastPosition)}, logtest.Copy{Log: intact.history}}
	for _, damage := range listFileDamages()[1:] {
		for _, hasState := range []bool{true, false} {
			t.Run(fmt.Sprint(damage.name, ", hasState=", hasState), func(t *testing.T) {
				t.Parallel()
				n := intact.cloneDisk(t)
				if damage.apply(n); !hasState {
					n.changeFiles("state", deleteFile)
				}
				n.start()
				n.requireRecovery(giveHead(n.history, 5), n.history, lastPosition)
				n.requireRecords(lastPosition)
			})
		}
	}
}

func TestFramesAfterADamagedOneSurviveWithoutStateAndRows(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, appendEventsThrough(logtest.NewLog(t), lastPosition), lastPosition)
	n.changeFiles("state", deleteFile)
	n.changeFiles(".table", deleteFile)
	n.damageFrame(70)
	n.damageFrame(71)
	n.peers = []batch.Copy{logtest.Copy{Log: forkAfter(n.history, 69, lastPosition)}}
	n.start()
	n.stop()
	n.start()
	n.requireRefusal(giveHead(n.history, 5), "holds records up to position 90, which verify up to 69;")
	if records := indexByBaseName(n.readFiles(shardDirectory))[formatSegmentFile(lastPosition, ".records")]; !bytes.Contains(records, []byte(formatPayload(lastPosition))) {
		t.Fatal("the last frame was deleted before its loss was accepted")
	}
	n.requireRecovery(acceptLossAfter(69), n.history, 69)
	n.requireRecords(69)
}

func TestRecordIsRepairedTogetherWithItsRow(t *testing.T) {
	t.Parallel()
	intact := newTestNode(t, appendEventsThrough(logtest.NewLog(t), lastPosition), lastPosition)
	for _, position := range []uint64{1, firstLoggedPosition, segmentLength, segmentLength + 1, lastPosition - 1, lastPosition} {
		for _, hasState := range []bool{true, false} {
			t.Run(fmt.Sprint(position, ", hasState=", hasState), func(t *testing.T) {
				t.Parallel()
				n := intact.cloneDisk(t)
				if n.damageFrame(position); position == 1 {
					n.changeFiles(".records", func(content []byte) []byte { return bytes.Replace(content, []byte("nl/rtm"), []byte("NL/RTM"), 1) })
				}
				// Without its row and the state, nothing would show that the last record existed.
				if hasState || position < lastPosition {
					n.damageRow(position)
				}
				if !hasState {
					n.changeFiles("state", deleteFile)
				}
				n.start()
				n.repairFromProposals(firstLoggedPosition)
				n.requireRecovery(giveHead(n.history, 5), n.history, lastPosition)
				n.requireRecords(lastPosition)
			})
		}
	}
}

func TestPrefixKeepsABodyWhoseTombstoneItGivesUp(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), 20)
	history.Admin.EraseEvent("key", 5, 0)
	n := newTestNode(t, history, 20)
	n.start()
	testutil.RequireNoError(t, n.shard.Append(history.GetBatch(21, 21)))
	testutil.RequireNoError(t, n.shard.Sync(21, history.CopyVerifier().EncodeState()))
	n.stop()
	n.damageRow(5)
	n.damageFrame(10)
	n.start()
	n.requireRefusal(replica.RecoveryRequest{}, "its record at position 10 is damaged")
	n.requireRecovery(acceptLossAfter(9), history, 9)
	n.requireRecords(9)
}

func TestWriteAheadLogRestoresNoBodyThatWasErasedInAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, newErasedHistory(t).Fork(erasedPosition), erasedPosition)
	n.start()
	testutil.RequireNoError(t, n.shard.EraseAbandoned(t.Context(), []entry.Target{{KeyHash: entry.HashKey(n.history.ID, []byte("erased"))}}))
	n.repairFromProposals(firstLoggedPosition)
	n.requireNoErasedPayload()
}

func TestDamageBetweenTwoFramesWithoutRowsCostsNoRecord(t *testing.T) {
	t.Parallel()
	const position = 20
	intact := newTestNode(t, appendEventsThrough(logtest.NewLog(t), lastPosition), lastPosition)
	table := indexByBaseName(intact.readFiles(shardDirectory))[formatSegmentFile(position, ".table")]
	slotEnd := binary.BigEndian.Uint64(table[getRowOffset(position+1)-8:]) >> 24
	for _, hasTable := range []bool{true, false} {
		n := intact.cloneDisk(t)
		n.changeFiles(formatSegmentFile(position, ".records"), func(content []byte) []byte {
			content[slotEnd-1] ^= 4 // one of the zeros that leave room for a stub
			return content
		})
		if n.damageRow(position); !hasTable {
			n.changeFiles(".table", deleteFile)
		}
		n.start()
		n.requireRecovery(giveHead(n.history, 5), n.history, lastPosition)
		n.requireRecords(lastPosition)
	}
}
