package client

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Outcome says whether an entry is in the log.
type Outcome string

const (
	// Saved means that a majority of the replicas has synced the entry, and that the client has checked
	// it into a head that a majority signed. Its position is final.
	Saved Outcome = "saved"
	// Refused means that the entry is not in the log and never will be, unless the caller kept its
	// signed bytes and passes them to Client.Submit again.
	Refused Outcome = "refused"
	// Unknown means that an attempt may have gone unanswered, so the entry is in the log at most once.
	Unknown Outcome = "unknown"
)

// Receipt locates a saved entry.
type Receipt struct {
	Shard     entry.ShardName `json:"shard"`
	Position  uint64          `json:"position"`
	ChainHash entry.Hash      `json:"chain_hash"`
}

// Result is the final result of appending one entry.
type Result struct {
	Outcome Outcome
	// Receipt is set if Outcome is Saved.
	Receipt Receipt
	// Proof lets anyone check Receipt offline. It is set for a saved entry by an Outbox's Upload,
	// and by a Writer with KeepProofs. The caller must not modify it.
	Proof *verifier.ReceiptFile
	// Trace is set for a saved entry by a Writer with that option, unless the receipt did not come over its stream.
	Trace *Trace
	// Err is an *entry.Error unless Outcome is Saved. Its code is entry.CodeOutcomeUnknown exactly
	// if Outcome is Unknown.
	Err error
}

// GetOutcome returns the outcome of an append that returned err.
func GetOutcome(err error) Outcome {
	switch entry.GetCode(err) {
	case "":
		return Saved
	case entry.CodeOutcomeUnknown:
		return Unknown
	}
	return Refused
}

// newFailedResult returns the result of an entry that is no longer retried because of cause.
// isAmbiguous reports that a copy of the entry has been saved or may still be.
func newFailedResult(cause *entry.Error, isAmbiguous bool) Result {
	if isAmbiguous && cause.Code != entry.CodeOutcomeUnknown {
		cause = entry.Errorf(entry.CodeOutcomeUnknown, "the entry may be saved; read the log before appending it again (%v)", cause)
	} else if !isAmbiguous && cause.Code == entry.CodeOutcomeUnknown {
		cause = entry.Errorf(entry.CodeUnavailable, "the entry was not sent, because an earlier entry is unresolved: %s", cause.Message)
	}
	return Result{Outcome: GetOutcome(cause), Err: cause}
}

// refusalClass says what the refusal of one attempt implies for the entry.
type refusalClass int

const (
	// refusalTransient: a later attempt with the same bytes can succeed.
	refusalTransient refusalClass = iota
	// refusalSequenceTaken: another session owns the stream, so no copy can be saved. fenceMovedEntry ensures that for entry.CodeMoved.
	refusalSequenceTaken
	// refusalGrantEnded: the key no longer holds the grant, and the sequence number is unused.
	refusalGrantEnded
	// refusalInvalid: the entry is invalid in every state of the shard.
	refusalInvalid
	// refusalInvalidNow: the entry is invalid now, but a delayed copy could meet another state.
	refusalInvalidNow
)

func classifyRefusal(code entry.Code) refusalClass {
	switch code {
	case entry.CodeSequenceConflict, entry.CodeSessionMismatch, entry.CodeMoved:
		return refusalSequenceTaken
	case entry.CodeUnknownGrant, entry.CodeGrantRevoked, entry.CodeGrantExpired, entry.CodeWrongKey, entry.CodeThresholdNotMet:
		return refusalGrantEnded
	case entry.CodeMalformedEntry, entry.CodeInvalidSignature, entry.CodeInvalidGenesis, entry.CodePermissionDenied,
		entry.CodeTypeNotAllowed, entry.CodeGrantTooWide, entry.CodeInvalidKey, entry.CodeEntryTooLarge, entry.CodeNotSubmittable:
		return refusalInvalid
	case entry.CodeInvalidTarget, entry.CodeLegalHold, entry.CodeUnsafeChange, entry.CodeKeyRevoked, entry.CodeLimitExceeded, entry.CodeInvalidConfiguration, entry.CodeNetworkNotAllowed, entry.CodeNoncanonicalKey, entry.CodeUnsupportedVersion:
		return refusalInvalidNow
	}
	return refusalTransient
}

// isReversedByRotation reports whether a rotation back to the entry's key would validate a copy of an entry that was refused with code.
func isReversedByRotation(code entry.Code) bool {
	return code == entry.CodeWrongKey || code == entry.CodeThresholdNotMet
}

// getContextError returns the coded cause of ctx, which must be done.
func getContextError(ctx context.Context) *entry.Error { return retry.ConvertError(context.Cause(ctx)) }
