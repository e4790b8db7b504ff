// Package audit verifies whole shards, online or from an export, and builds proof files. It trusts
// only the trust file and the heads that the auditor kept.
package audit

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Page is a run of consecutive records as a source holds it. Only an export lists their ChainHashes.
type Page = batch.Page

// Source is the input of an audit: one shard, served by its replicas or by an export. Its methods
// are safe for concurrent use.
type Source interface {
	// GetHead returns the newest head, with its signatures verified.
	GetHead(ctx context.Context) (proof.Head, error)
	// VerifyHead checks the origin and the signatures of head against the registry.
	VerifyHead(ctx context.Context, head proof.Head) error
	// GetRegistry returns the verified registry of the shard's country.
	GetRegistry(ctx context.Context) (*verifier.Registry, error)
	// ReadPage calls accept with a page that should start at from and end at or before to. If
	// accept fails, the source may call it again with another copy.
	ReadPage(ctx context.Context, from, to uint64, accept func(Page) error) error
	// GetRecord returns the record at position in the history of head.
	GetRecord(ctx context.Context, position uint64, head proof.Head) (entry.Record, error)
	// ListCheckpoints returns ascending positions in [from, to] at which an audit can start.
	ListCheckpoints(ctx context.Context, from, to uint64) ([]uint64, error)
	// GetCheckpointState returns the encoded verifier state before the checkpoint at position.
	GetCheckpointState(ctx context.Context, position uint64) ([]byte, error)
	// ProveConsistency returns the consistency proof between two sizes.
	ProveConsistency(ctx context.Context, oldSize, newSize uint64) ([]entry.Hash, error)
}

// OnlineSource is a Source that can also prove records and write checkpoints.
type OnlineSource interface {
	Source
	// GetRegistryLog returns the registry of the shard's country, current as of the last head.
	GetRegistryLog(ctx context.Context) (verifier.RegistryLog, error)
	// ProveRecords returns the records at positions, each verified to be in head.
	ProveRecords(ctx context.Context, positions []uint64, head proof.Head) ([]verifier.ProvedRecord, error)
	// EnsureCheckpoint returns the position of the first checkpoint after position. If head
	// covers none, it has the leader write one.
	EnsureCheckpoint(ctx context.Context, position uint64, head proof.Head) (uint64, error)
}
