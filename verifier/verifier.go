// Package verifier decides whether each entry of a shard is valid. Replicas, relays, views and
// auditors all use it, and it performs no I/O.
//
// Verification has two stages. Prepare is stateless and parallel: it decodes, hashes and checks
// signatures. Verifier.Apply then judges the entries in order. A verdict depends only on the
// earlier entries and on fields that survive erasure.
package verifier

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
)

// Registry is a country's verified configuration: its nodes, shards and replica sets. It is
// immutable.
type Registry = registry.State

// Verifier is the state of a shard after some position. It is not safe for concurrent use.
type Verifier struct {
	shardID   entry.Hash
	name      entry.ShardName
	chain     Chain
	timestamp int64
	authority *authority.State

	checkpointCount        uint64
	lastCheckpointPosition uint64
	// pendingSince is the timestamp, at least 1, of the first entry with events or a tombstone
	// after the last checkpoint, or 0 if there is none.
	pendingSince int64
	// nextCheckpoint caches the checkpoint that would be valid at the next position.
	nextCheckpoint *checkpointContent
	// epochs is replaced, never changed.
	epochs []entry.Epoch

	// registry is nil unless the shard is a registry. registryRecords are the accepted genesis and
	// configure entries that produced it.
	registry        *Registry
	registryRecords []entry.Record

	legalHolds  LegalHolds
	splits      splitTable
	inheritance Inheritance
	// partialImport is nil unless the shard is a pending port whose import has started.
	partialImport *partialImport
}

// Verdict is the result of applying one entry.
type Verdict struct {
	Position  uint64
	ChainHash entry.Hash
	// Subject is that of the authorizing grant. It is empty for a derived or a rejected entry.
	Subject string
	// Issuers are the ancestors of the authorizing grant.
	Issuers []entry.Issuer
	// LacksHoldPermission reports that the entry has an event of type release or released, and that the hold rule is in force
	// and the grant lacks entry.PermissionHold. Such an event lifts no hold.
	LacksHoldPermission bool
	// Err is the reason for a rejection, or nil.
	Err *entry.Error
	// State is, for an accepted checkpoint, the encoded verifier state before it.
	State []byte
}

// judgment is what judging an entry found, for applying it.
type judgment struct {
	grant    *authority.Grant
	registry *Registry
	// applyInherit has the effects of an inherit entry.
	applyInherit func()
}

// New returns the verifier of a shard before its genesis.
func New(shardID entry.Hash) *Verifier {
	return &Verifier{shardID: shardID, chain: Chain{chainHash: shardID}, authority: authority.NewState()}
}

// Check returns the reason for which a replica must refuse a submitted entry at the next position,
// or nil. It changes nothing. It is stricter than Apply: it includes Prepared.CheckSubmission, so
// the result of BuildCheckpoint goes to Apply directly.
func (v *Verifier) Check(prepared *Prepared, timestamp int64) *entry.Error {
	if err := prepared.CheckSubmission(); err != nil {
		return err
	}
	_, err := v.judge(prepared, timestamp)
	if err == nil && prepared.Entry.Kind == entry.KindRotate {
		return v.authority.CheckKeyReuse(prepared.Entry.Rotate)
	}
	return err
}

// Apply gives the entry the next position and returns its verdict. A rejected entry advances only
// the chain and the timestamp. The verifier keeps no reference to prepared.Data.
func (v *Verifier) Apply(prepared *Prepared, timestamp int64) Verdict {
	judged, err := v.judge(prepared, timestamp)
	v.chain.extend(prepared, timestamp)
	v.timestamp = max(v.timestamp, timestamp)
	verdict := Verdict{Position: v.chain.GetPosition(), ChainHash: v.chain.chainHash, Err: err}
	if err == nil {
		v.applyEffects(prepared, judged, &verdict)
	}
	v.nextCheckpoint = nil
	return verdict
}

func (v *Verifier) judge(prepared *Prepared, timestamp int64) (judgment, *entry.Error) {
	e, position := &prepared.Entry, v.chain.GetPosition()+1
	switch {
	case prepared.Err != nil && prepared.Err.Code == entry.CodeEntryTooLarge:
		return judgment{}, &entry.Error{Code: entry.CodeMalformedEntry, Message: prepared.Err.Message}
	case prepared.Err != nil:
		return judgment{}, prepared.Err
	case timestamp < v.timestamp:
		return judgment{}, entry.Errorf(entry.CodeTimestampRegression, "timestamp %d is below the earlier %d", timestamp, v.timestamp)
	case e.Kind == entry.KindGenesis || position == entry.GenesisPosition:
		return v.judgeGenesis(prepared, position)
	case e.Kind == entry.KindEpoch:
		return judgment{}, v.checkEpoch(e.Epoch)
	case e.Kind == entry.KindCheckpoint:
		if *e.Checkpoint != v.getNextCheckpoint().checkpoint {
			return judgment{}, entry.Errorf(entry.CodeInvalidCheckpoint, "checkpoint at position %d does not match the verifier state", position)
		}
		return judgment{}, nil
	case e.Kind == entry.KindInherit:
		applyInherit, err := v.judgeInherit(e, prepared.Data, position)
		return judgment{applyInherit: applyInherit}, err
	case v.inheritance.IsPending:
		return judgment{}, v.newPendingError()
	case isKeyEntry(e.Kind):
		return judgment{}, v.checkKeyEntry(prepared, timestamp)
	}
	grant, err := v.authority.Authenticate(e, timestamp)
	if err == nil {
		err = grant.CheckSequence(e)
	}
	if err == nil {
		err = v.authority.CheckAction(grant, e, position, timestamp)
	}
	if err == nil {
		err = v.checkEventsAllowed(e)
	}
	if err == nil {
		err = v.legalHolds.checkEntry(e)
	}
	if err == nil && e.Kind == entry.KindReinstate {
		err = v.authority.CheckReinstatement(e.Reinstate)
	}
	if err == nil && e.Kind == entry.KindSplit {
		err = v.checkSplit(e.Split)
	}
	if err == nil && e.Kind == entry.KindConfigure {
		return v.judgeConfigure(grant, e.Configure.Changes, position)
	}
	return judgment{grant: grant}, err
}

func (v *Verifier) judgeGenesis(prepared *Prepared, position uint64) (judgment, *entry.Error) {
	e := &prepared.Entry
	if e.Kind != entry.KindGenesis || position != entry.GenesisPosition || entry.ComputeShardID(prepared.Data) != v.shardID {
		return judgment{}, entry.Errorf(entry.CodeInvalidGenesis, "%s entry at position %d: the genesis of shard %s belongs at position 1 and nowhere else",
			e.Kind, position, v.shardID)
	}
	if err := authority.CheckGenesis(e); err != nil || !e.Genesis.Name.IsRegistry() {
		return judgment{}, err
	}
	state, err := registry.NewState(e.Genesis, prepared.Data)
	if err == nil {
		root := entry.NewRootState(e.Genesis.Roots)
		err = registry.CheckCreators(e.Genesis.Changes, &root.Roots, &root)
	}
	return judgment{registry: state}, err
}

func (v *Verifier) judgeConfigure(grant *authority.Grant, changes []entry.Change, position uint64) (judgment, *entry.Error) {
	if v.registry == nil {
		return judgment{}, entry.Errorf(entry.CodeInvalidConfiguration, "shard %s is not a registry: send configure entries to %s",
			v.name, entry.GetRegistryName(v.name.GetCountry()))
	}
	state, err := v.registry.ApplyChanges(position, changes)
	if err == nil {
		err = registry.CheckCreators(changes, &v.authority.GetGrant(entry.RootGrant).Roots, &grant.GrantState)
	}
	if err == nil {
		err = registry.CheckEndorsements(changes, v.chain.ComputeRoot(), &grant.GrantState)
	}
	return judgment{grant: grant, registry: state}, err
}

func (v *Verifier) applyEffects(prepared *Prepared, judged judgment, verdict *Verdict) {
	switch e := &prepared.Entry; e.Kind {
	case entry.KindGenesis:
		v.name, verdict.Subject = e.Genesis.Name, e.Genesis.Creator.Subject
		v.authority.ApplyGenesis(e.Genesis)
		v.inheritance = Inheritance{Predecessor: e.Genesis.Predecessor, IsPending: e.Genesis.Predecessor != entry.Hash{}}
	case entry.KindInherit:
		judged.applyInherit()
	case entry.KindRevokeKey:
		v.authority.ApplyRevocation(e, verdict.Position, v.timestamp)
	case entry.KindBackfill:
		v.authority.ApplyBackfill(e.Backfill, verdict.Position, v.timestamp)
	case entry.KindTrackKeys:
		v.authority.StartTrackingKeys()
	case entry.KindEpoch:
		v.applyEpoch(*e.Epoch)
	case entry.KindCheckpoint:
		verdict.State = v.nextCheckpoint.state
		v.checkpointCount++
		v.lastCheckpointPosition, v.pendingSince = verdict.Position, 0
		v.authority.PruneGrants(v.timestamp)
	default:
		verdict.Subject, verdict.Issuers = judged.grant.Subject, judged.grant.Issuers
		verdict.LacksHoldPermission = v.authority.LacksHoldPermission(judged.grant, e.Events)
		v.authority.Apply(judged.grant, e, verdict.Position)
		if v.pendingSince == 0 && (len(e.Events) > 0 || e.Kind == entry.KindTombstone) {
			v.pendingSince = max(v.timestamp, 1)
		}
		if e.Kind == entry.KindSplit {
			v.splits.addSplit(Split{Port: e.Split.Port, PortID: e.Split.PortID, Position: verdict.Position})
		}
	}
	v.legalHolds.applyEntry(&prepared.Entry)
	if judged.registry != nil {
		v.registry = judged.registry
		v.registryRecords = append(v.registryRecords, entry.Record{Position: verdict.Position, Data: bytes.Clone(prepared.Data)})
	}
}

// GetShardID returns the shard's ID.
func (v *Verifier) GetShardID() entry.Hash { return v.shardID }

// GetShardName returns the name in the genesis, or "" before it.
func (v *Verifier) GetShardName() entry.ShardName { return v.name }

// GetPosition returns the last applied position, or 0 before the genesis.
func (v *Verifier) GetPosition() uint64 { return v.chain.GetPosition() }

// GetChainHash returns the chain hash at the last position, or the shard ID before the genesis.
func (v *Verifier) GetChainHash() entry.Hash { return v.chain.chainHash }

// ComputeRoot returns the Merkle root at the last position.
func (v *Verifier) ComputeRoot() entry.Hash { return v.chain.ComputeRoot() }

// GetTimestamp returns the highest applied timestamp.
func (v *Verifier) GetTimestamp() int64 { return v.timestamp }

// GetChain returns a copy of the chain.
func (v *Verifier) GetChain() Chain { return v.chain }

// GetRegistry returns a registry shard's configuration, or nil for another shard. The result is
// immutable, and is a new pointer after each change.
func (v *Verifier) GetRegistry() *Registry { return v.registry }
