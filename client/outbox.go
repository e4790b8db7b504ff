package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const (
	// MaxOutboxIDBytes limits an OutboxEntry's ID.
	MaxOutboxIDBytes = 256
	// outboxLockTimeout is how long OpenOutbox waits for another process to close the outbox.
	outboxLockTimeout = time.Second
)

// An outbox is one bbolt file. The bucket names carry the format version.
var (
	// versionBucket holds queueBucket. Version 1 has that at the top level, and its programs refuse a file without it there.
	// They would take the records of a port without a shard for damaged ones, and drop them.
	versionBucket = []byte("chainlog-outbox/3")
	// version2Bucket is the versionBucket of programs that ignore repeatBucket and formerSignatureBucket, and misread queueOrder.
	version2Bucket = []byte("chainlog-outbox/2")
	// queueBucket maps a big-endian counter to the ID of an entry that has no final result. See also requeuedPrefix.
	queueBucket = []byte("queue/1")
	// entriesBucket maps an ID to an encoded outboxRecord.
	entriesBucket = []byte("entries/1")
	// shardBucket maps the shard's name to the ID that it had at the first upload.
	shardBucket = []byte("shard/1")
)

// OutboxEntry is events to append atomically.
type OutboxEntry struct {
	// ID is the caller's name for the entry, which makes Enqueue idempotent. IDs that sort in the
	// order of their use are the cheapest to store.
	ID     []byte
	Events []entry.Event
	// IfLastPosition, if not nil, is the condition of Writer.AppendIf, which is evaluated at the upload.
	IfLastPosition *uint64
	// Fingerprint is the caller's. GetResult and VisitEntries return it until the entry is pruned.
	Fingerprint []byte
}

// OutboxResult is the state of an entry in an Outbox.
type OutboxResult struct {
	// OutboxEntry has no Events once the entry has been saved, even if the shard loses it later.
	OutboxEntry
	// Result has the outcome Unknown while the entry is queued, or its shard cannot prove its receipt.
	Result
}

// IsLost reports whether the entry was saved, and a restore has lost it.
func (r OutboxResult) IsLost() bool {
	return r.Outcome == Refused && entry.GetCode(r.Err) == entry.CodeChainMismatch
}

// Outbox is a durable queue of entries for one shard. A device enqueues entries without a network,
// and Upload appends each of them exactly once and in order, whenever the process crashes and even
// if the key's grant is replaced in between. It is safe for concurrent use by one process.
type Outbox struct {
	// ReceiptDirectory, if set before Upload, receives each receipt through SaveReceipt before the
	// outbox forgets the entry's events.
	ReceiptDirectory string
	// MayRefuse, if set before Upload, reports whether the entry with id, which no live grant allows, is
	// refused. Otherwise it and all later entries wait for a grant. By default an entry is refused only
	// by the first Upload after it has joined the queue, since the grant of an older one may have expired meanwhile.
	MayRefuse func(id []byte) bool
	// IsUnordered, if set before Upload, lets later entries pass those that wait for a grant, or whose condition the shard cannot check.
	IsUnordered bool
	// KeepsKeyOrder, if set before Enqueue, leaves a refused entry refused once a later entry with one of its keys is saved or queued.
	// That applies neither to one with a condition, nor to one that returns with another Fingerprint. If a restore can have brought
	// the entry back, it is queued until Upload has checked that.
	KeepsKeyOrder bool
	// DropsRefusedPayloads, if set before Upload, keeps only the types of a refused entry. Upload still reports its keys, and GetResult "?".
	// Prune and PruneUnused then also remove the payloads of entries that were refused without it.
	DropsRefusedPayloads bool
	// GetOrderGroup, if set before Upload, returns the group of the entry with id, or "" for none. While a group has entries that a
	// restore has lost, Upload stops at its queued ones with entry.CodeUnsafeChange. Enqueue those again, or call SkipLostEntries.
	GetOrderGroup func(id []byte) string
	// RoutesToCountry, if set before Upload, sends a port's entries to its country's shard until it has its own.
	RoutesToCountry bool

	shard       entry.ShardName
	database    outboxDatabase
	uploadMutex sync.Mutex
	// nextDeferredCheckTime and postponements, which is keyed by ID, are guarded by uploadMutex.
	nextDeferredCheckTime time.Time
	postponements         map[string]postponement
	// isDeferredCheckDue overrides nextDeferredCheckTime once.
	isDeferredCheckDue atomic.Bool
	// closeMutex is held for reading by read transactions, which may use the pages that zeroFreePages overwrites.
	// It is taken after uploadMutex, and never inside a transaction.
	closeMutex sync.RWMutex
	// overwriteDuration is that of the latest pass of overwriteFreePages.
	overwriteDuration    atomic.Int64
	isOverwriteScheduled atomic.Bool
	// runStartTime is the result of getFinishTime in OpenOutbox.
	runStartTime int64
	// lastEarlierTiedOrder is the result of getLastTiedOrder in OpenOutbox.
	lastEarlierTiedOrder uint64
	// shardMismatch is set while the latest Upload has met another shard of the same name.
	shardMismatch        atomic.Pointer[shardMismatch]
	areReceiptsConfirmed atomic.Bool
	// enqueueMutex is held until an Enqueue has committed, and guards enqueueCount.
	enqueueMutex sync.Mutex
	enqueueCount uint64
	// enqueuedIDs maps an ID, as a string, to the enqueueCount with which it joined the queue, until an Upload that began later has ended.
	enqueuedIDs sync.Map
	repeats     repeatRecords
}

// outboxRecord is the stored state of one entry.
type outboxRecord struct {
	// outcome is Unknown while the entry is queued.
	outcome Outcome
	// data is the encoded entry with its salts. Until Upload signs it, it has a zero signature. Once
	// the entry is saved, it is empty, or that of the result of stripSignedRecord if an attempt went unanswered.
	data []byte
	// finishTime is the time of the final result or of a later Enqueue, in Unix microseconds.
	finishTime int64
	position   uint64
	chainHash  entry.Hash
	refusal    entry.Error
	// condition is nil unless data has one. Its fallback is signed whenever data is.
	condition *signedCondition
	// isInCountry reports that the entry was last signed for the country's shard, in place of the outbox's port.
	isInCountry bool
	// queueOrder is the getQueueOrder with which the entry first joined the queue. It is 0 until it has left that, and in a record of version 1 or 2.
	queueOrder uint64
	// isSuperseded reports that KeepsKeyOrder keeps the entry from being appended. It is queued only to check whether a restore
	// has brought it back, and keeps this flag if so: a further restore can bring back the history that has only the later entry.
	isSuperseded bool
}

func (r *outboxRecord) encode() []byte {
	const maxOverheadBytes = 90
	buffer := make([]byte, 0, len(r.data)+len(r.refusal.Code)+len(r.refusal.Message)+maxOverheadBytes)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, r.outcome), r.data)
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(r.finishTime)), r.position)
	buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, r.chainHash[:]...), r.refusal.Code), r.refusal.Message)
	// The earlier version ends every record here, and refuses a longer one.
	if c := r.condition; c != nil {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, c.lastPosition), r.refusal.LastPosition)
		buffer = slices.Concat(buffer, c.fallbackSignature.PublicKey[:], c.fallbackSignature.Value[:], c.fallbackDigest[:])
	}
	trailer := r.queueOrder << 2
	if r.isSuperseded {
		trailer |= 2
	}
	if r.isInCountry {
		trailer |= 1
	}
	if trailer != 0 {
		buffer = binary.AppendUvarint(buffer, trailer)
	}
	return binary.BigEndian.AppendUint32(buffer, crc32.ChecksumIEEE(buffer))
}

func decodeOutboxRecord(id, encoded []byte) (outboxRecord, error) {
	reader := codec.NewReader(encoded)
	record := outboxRecord{
		outcome: Outcome(reader.ReadString()), data: bytes.Clone(reader.ReadBytes()), finishTime: reader.ReadInt64(), position: reader.ReadUvarint(),
	}
	reader.ReadInto(record.chainHash[:])
	record.refusal = entry.Error{Code: entry.Code(reader.ReadString()), Message: reader.ReadString()}
	if len(encoded)-reader.GetOffset() > crc32.Size+binary.MaxVarintLen64 {
		record.condition = &signedCondition{lastPosition: reader.ReadUvarint()}
		record.refusal.LastPosition = reader.ReadUvarint()
		reader.ReadInto(record.condition.fallbackSignature.PublicKey[:])
		reader.ReadInto(record.condition.fallbackSignature.Value[:])
		reader.ReadInto(record.condition.fallbackDigest[:])
	}
	if len(encoded)-reader.GetOffset() > crc32.Size {
		trailer := reader.ReadUvarint()
		record.queueOrder, record.isSuperseded, record.isInCountry = trailer>>2, trailer&2 != 0, trailer&1 != 0
	}
	if checksum := crc32.ChecksumIEEE(encoded[:reader.GetOffset()]); reader.ReadUint32() != checksum || reader.Finish() != nil {
		return outboxRecord{}, entry.Errorf(entry.CodeCorruptData, "the outbox record with ID %x fails its checksum", id)
	}
	return record, nil
}

// encodeUnsigned returns the stored form of content before it has a grant and a sequence number.
func encodeUnsigned(events []entry.Event) []byte {
	unsigned := entry.Entry{Kind: entry.KindEvents, Sequence: 1, Events: events, Signatures: make([]entry.Signature, 1)}
	return unsigned.Encode()
}

// decodeQueued decodes the data of a queued record. One that was stored with a header that takes it past
// entry.MaxEntryBytes cannot have been saved, and is returned as unsigned.
func decodeQueued(data []byte) (*entry.Entry, error) {
	if len(data) <= entry.MaxEntryBytes {
		return entry.Decode(data)
	}
	header, err := entry.DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	// An entry without events and signatures is its header and two counts.
	const countBytes = 2
	shortest := (&entry.Entry{Kind: entry.KindEvents, Sequence: 1}).Encode()
	content, err := entry.Decode(slices.Concat(shortest[:len(shortest)-countBytes], data[len(header.Encode())-countBytes:]))
	if err == nil {
		clear(content.Signatures)
	}
	return content, err
}

// GetOutboxPath returns the file in directory that holds the outbox of shard.
func GetOutboxPath(directory string, shard entry.ShardName) string {
	return filepath.Join(directory, strings.ReplaceAll(string(shard), "/", ".")+".outbox")
}

// OpenOutbox opens or creates the outbox of shard in directory, which can hold several shards'.
// It needs no network.
func OpenOutbox(directory string, shard entry.ShardName) (*Outbox, error) {
	if !shard.IsValid() {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "shard name %.80q is not canonical; convert it with entry.ParseShardName", shard)
	}
	path := GetOutboxPath(directory, shard)
	if err := fileutil.CreateDirectory(directory); err != nil {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "create the outbox directory: %v", err)
	}
	database, err := openOutboxDatabase(path)
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, entry.Errorf(entry.CodeAlreadyExists, "outbox %s is open in another process; wait for it or use another directory", path)
	}
	if err != nil {
		return nil, entry.AsError(fmt.Errorf("open outbox %s: %w", path, err))
	}
	outbox := &Outbox{shard: shard, database: database, postponements: map[string]postponement{}, repeats: repeatRecords{records: map[string][]byte{}}}
	err = database.Update(func(tx *bbolt.Tx) error {
		if err := createBuckets(tx); err != nil {
			return err
		}
		outbox.runStartTime, outbox.lastEarlierTiedOrder = getFinishTime(tx), getLastTiedOrder(tx)
		return nil
	})
	if err := cmp.Or(outbox.convertError(err), outbox.convertError(fileutil.SyncDirectory(directory))); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	outbox.scheduleOverwrite() // The previous process may have been killed.
	return outbox, nil
}

// createBuckets initializes an empty file, and migrates one of version 1 or 2.
func createBuckets(tx *bbolt.Tx) error {
	if tx.Bucket(versionBucket) != nil {
		return nil
	}
	isVersion1, version2Parent := tx.Bucket(queueBucket) != nil, tx.Bucket(version2Bucket)
	if name, _ := tx.Cursor().First(); name != nil && !isVersion1 && version2Parent == nil {
		return entry.Errorf(entry.CodeUnsupportedVersion, "the outbox has bucket %q, expected %q; open it with the program version that wrote it", name, versionBucket)
	}
	parent, err := tx.CreateBucket(versionBucket)
	if err != nil {
		return err
	}
	if isVersion1 {
		return tx.MoveBucket(queueBucket, nil, parent)
	} else if version2Parent != nil {
		return cmp.Or(tx.MoveBucket(queueBucket, version2Parent, parent), tx.DeleteBucket(version2Bucket))
	}
	_, queueErr := parent.CreateBucket(queueBucket)
	_, entriesErr := tx.CreateBucket(entriesBucket)
	_, shardErr := tx.CreateBucket(shardBucket)
	return cmp.Or(queueErr, entriesErr, shardErr)
}

func getQueue(tx *bbolt.Tx) *bbolt.Bucket { return tx.Bucket(versionBucket).Bucket(queueBucket) }

func (o *Outbox) convertError(err error) error {
	if err == nil {
		return nil
	}
	return entry.AsError(fmt.Errorf("outbox %s: %w", o.database.Path(), err))
}

// Close releases the outbox. Queued and refused entries stay in it, and what is left of the
// events of saved entries is overwritten.
func (o *Outbox) Close() error {
	o.closeMutex.Lock()
	defer o.closeMutex.Unlock()
	err := o.database.Update(zeroFreePages)
	if errors.Is(err, bolterrors.ErrDatabaseNotOpen) {
		return nil
	}
	return errors.Join(o.convertError(err), o.convertError(o.database.Close()))
}

func (o *Outbox) runReadTransaction(read func(*bbolt.Tx) error) error {
	o.closeMutex.RLock()
	defer o.closeMutex.RUnlock()
	return o.database.View(read)
}

// Enqueue durably queues entries, all or none, with one sync. It skips an entry whose ID is queued
// or saved, whatever its events; an ID that was refused is queued again. One that a restore has lost
// precedes all queued entries that were not lost, and has its former order among the others.
func (o *Outbox) Enqueue(entries ...OutboxEntry) error {
	o.enqueueMutex.Lock()
	defer o.enqueueMutex.Unlock()
	o.enqueueCount++
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		getQueue(tx).FillPercent = 1 // Keys only ascend, so no page needs room for insertions.
		now, maxEntryBytes := getFinishTime(tx), 0
		keyOrder, marks := keyOrderChecker{tx: tx, lastEarlierTiedOrder: o.lastEarlierTiedOrder}, loadMarkSizes(tx)
		for i, queued := range entries {
			if len(queued.ID) == 0 || len(queued.ID) > MaxOutboxIDBytes {
				return entry.Errorf(entry.CodeInvalidArgument, "the ID of entry %d has %d bytes, expected 1 to %d", i, len(queued.ID), MaxOutboxIDBytes)
			}
			record, err := o.enqueueEntry(tx, queued, now, &keyOrder)
			if err != nil {
				return err
			} else if record != nil {
				o.enqueuedIDs.Store(string(queued.ID), o.enqueueCount)
				maxEntryBytes = max(maxEntryBytes, len(record.data))
				marks.addEntry(queued)
			}
		}
		if maxEntryBytes == 0 {
			return nil
		}
		return cmp.Or(growReserve(tx, maxEntryBytes), growRefusalReserve(tx, marks))
	}))
}

// enqueueEntry returns the record with which queued has joined the queue, or nil.
func (o *Outbox) enqueueEntry(tx *bbolt.Tx, queued OutboxEntry, now int64, keyOrder *keyOrderChecker) (_ *outboxRecord, err error) {
	queue, records := getQueue(tx), tx.Bucket(entriesBucket)
	var stored outboxRecord
	if encoded := records.Get(queued.ID); encoded != nil {
		stored, err = decodeOutboxRecord(queued.ID, encoded)
		if err := cmp.Or(err, deleteID(tx, replacedBucket, queued.ID)); err != nil {
			return nil, err
		}
	}
	if stored.outcome == Saved && now-stored.finishTime > finishTimePrecision.Microseconds() {
		stored.finishTime = now
		err = records.Put(queued.ID, stored.encode())
	}
	fingerprint := getFingerprint(tx, queued.ID)
	if stored.outcome == Saved || stored.outcome == Unknown {
		if err == nil && fingerprint == nil {
			err = putFingerprint(tx, queued)
		}
		return nil, err
	}
	keepsOrder := o.KeepsKeyOrder && stored.outcome == Refused && (fingerprint == nil || bytes.Equal(fingerprint, queued.Fingerprint))
	isFinal := true
	if stored.isSuperseded = stored.isSuperseded && keepsOrder; keepsOrder && !stored.isLost() && !stored.isSuperseded {
		stored.queueOrder, stored.isSuperseded, isFinal, err = keyOrder.checkRetry(queued, stored)
	}
	if err := cmp.Or(err, updateFormerReceipts(tx, queued, stored)); err != nil {
		return nil, err
	}
	isRequeued := getFormerReceipts(tx, queued.ID) != nil
	if stored.isSuperseded && !isRequeued && listFormerSignatures(tx, queued.ID) == nil {
		stored.finishTime, stored.refusal, stored.isSuperseded = now, stored.getSupersededRefusal(), isFinal
		return nil, records.Put(queued.ID, stored.encode())
	}
	record, err := newQueuedRecord(queued)
	if err != nil {
		return nil, err
	}
	if keepsOrder || isRequeued {
		record.inheritOrder(stored)
	}
	if isRequeued {
		err = stored.pushRequeuedID(queue, queued.ID)
	} else {
		err = pushQueuedID(queue, queued.ID)
	}
	if !record.isSuperseded {
		keyOrder.addQueued(queued.Events, cmp.Or(record.queueOrder, counterOrders+queue.Sequence()))
	}
	return &record, cmp.Or(err, records.Put(queued.ID, record.encode()), putFingerprint(tx, queued))
}

// deleteID deletes id from the bucket with name, which need not exist.
func deleteID(tx *bbolt.Tx, name, id []byte) error {
	if bucket := tx.Bucket(name); bucket != nil {
		return bucket.Delete(id)
	}
	return nil
}

// newQueuedRecord validates and salts the events of queued.
func newQueuedRecord(queued OutboxEntry) (outboxRecord, error) {
	var salted *pendingEntry
	var condition *signedCondition
	if queued.IfLastPosition == nil {
		salted = newPendingEntry(entry.Entry{Kind: entry.KindEvents, Events: queued.Events})
	} else {
		salted, condition = newConditionalEntry(*queued.IfLastPosition, queued.Events), &signedCondition{lastPosition: *queued.IfLastPosition}
	}
	if salted.hasResult() {
		return outboxRecord{}, salted.result.Err
	}
	return outboxRecord{outcome: Unknown, data: encodeUnsigned(salted.content.Events), condition: condition}, nil
}

func pushQueuedID(queue *bbolt.Bucket, id []byte) error {
	counter, err := queue.NextSequence()
	return cmp.Or(err, queue.Put(binary.BigEndian.AppendUint64(nil, counter), id))
}

// GetResult returns the state of the entry with id. If there is none, the error has
// entry.CodeNotFound.
func (o *Outbox) GetResult(id []byte) (result OutboxResult, _ error) {
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		encoded := tx.Bucket(entriesBucket).Get(id)
		if encoded == nil {
			return entry.Errorf(entry.CodeNotFound, "the outbox has no entry with ID %x", id)
		}
		record, err := decodeOutboxRecord(id, encoded)
		if err == nil {
			result, err = o.convertRecord(id, &record)
			result.Fingerprint = bytes.Clone(getFingerprint(tx, id))
		}
		if result.Outcome == Saved && isDeferred(tx, result.Receipt) {
			result.Result = Result{Outcome: Unknown, Err: entry.Errorf(entry.CodeOutcomeUnknown,
				"an earlier upload got position %d, which shard %s cannot prove now; a later upload checks it again", result.Receipt.Position, result.Receipt.Shard)}
		}
		return err
	})
	return result, o.convertError(err)
}

func (o *Outbox) convertRecord(id []byte, record *outboxRecord) (OutboxResult, error) {
	result := OutboxResult{OutboxEntry: OutboxEntry{ID: id}, Result: Result{Outcome: record.outcome}}
	switch record.outcome {
	case Saved:
		// selectWriteShard reaches the port only after the ID of the country's shard has matched.
		if mismatch := o.shardMismatch.Load(); mismatch != nil && (mismatch.shard != o.shard || !record.isInCountry) {
			result.Result = Result{Outcome: Refused, Err: mismatch.err}
		} else {
			result.Receipt = record.getReceipt(o.shard)
		}
		return result, nil
	case Refused:
		if result.Err = &record.refusal; len(record.data) == 0 {
			return result, nil
		}
	default:
		result.Err = entry.Errorf(entry.CodeOutcomeUnknown, "the entry is queued in outbox %s, and the next upload finishes it", o.database.Path())
	}
	decoded, err := decodeQueued(record.data)
	if err == nil {
		result.Events = decoded.Events
	}
	if record.condition != nil {
		result.IfLastPosition = &record.condition.lastPosition
	}
	return result, err
}

// CountQueued returns the number of entries that have no final result, including those of KeepRepeats.
func (o *Outbox) CountQueued() (count int, _ error) {
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		count = countQueued(tx) + len(listRepeatedIDs(tx))
		return nil
	})
	return count, o.convertError(err)
}

func countQueued(tx *bbolt.Tx) (count int) {
	queue := getQueue(tx)
	cursor := queue.Cursor()
	first, _ := cursor.First()
	for ; isRequeued(first); first, _ = cursor.Next() {
		count++
	}
	// Entries leave the queue in order, so its other keys are consecutive.
	if first != nil {
		count += int(queue.Sequence() - binary.BigEndian.Uint64(first) + 1)
	}
	return count
}
