package entry

import (
	"errors"
	"fmt"
	"time"
)

// Code is the stable, machine-readable cause of an error.
type Code string

// Verdict codes: the reasons for which the verifier rejects an entry.
const (
	CodeMalformedEntry       Code = "malformed_entry"       // the bytes do not decode, or exceed a limit
	CodeInvalidSignature     Code = "invalid_signature"     // a signature does not match the digest
	CodeTimestampRegression  Code = "timestamp_regression"  // the timestamp is below an earlier one
	CodeInvalidGenesis       Code = "invalid_genesis"       // position 1 is not this shard's genesis, or a genesis is elsewhere
	CodeInvalidCheckpoint    Code = "invalid_checkpoint"    // the checkpoint differs from the verifier state
	CodeUnknownGrant         Code = "unknown_grant"         // the grant never existed, or ended and was pruned
	CodeGrantRevoked         Code = "grant_revoked"         // the grant or an ancestor is revoked
	CodeGrantExpired         Code = "grant_expired"         // the grant expired at or before the entry's timestamp
	CodeWrongKey             Code = "wrong_key"             // a signer does not hold the grant
	CodeThresholdNotMet      Code = "threshold_not_met"     // too few root keys signed
	CodeSequenceUsed         Code = "sequence_used"         // the stream already has this sequence number
	CodeSequenceGap          Code = "sequence_gap"          // an earlier sequence number of the stream is missing
	CodeSessionMismatch      Code = "session_mismatch"      // another session wrote the stream's previous entry
	CodePermissionDenied     Code = "permission_denied"     // the grant or TLS key lacks the permission
	CodeTypeNotAllowed       Code = "type_not_allowed"      // the event type matches none of the grant's prefixes
	CodeGrantTooWide         Code = "grant_too_wide"        // the new grant does not narrow its parent
	CodeInvalidKey           Code = "invalid_key"           // a public key is non-canonical, not a point or of small order
	CodeKeyRevoked           Code = "key_revoked"           // the key that would receive a grant is revoked and not reinstated
	CodeLegalHold            Code = "legal_hold"            // a legal hold covers a target of the tombstone
	CodeInvalidTarget        Code = "invalid_target"        // the grant or checkpoint that the entry refers to is not usable
	CodeLimitExceeded        Code = "limit_exceeded"        // too many grants, rotations or other resources
	CodeInvalidInheritance   Code = "invalid_inheritance"   // the inherit entry does not continue a pending port's import
	CodeInvalidConfiguration Code = "invalid_configuration" // a registry change or a configuration file is not valid
)

// Request codes: the reasons for which a node, relay, view or client does not complete a call.
const (
	CodeEntryTooLarge      Code = "entry_too_large"      // the entry, or a field of it, exceeds a limit
	CodeNotSubmittable     Code = "not_submittable"      // the entry has a stub or is a checkpoint
	CodeSequenceConflict   Code = "sequence_conflict"    // another digest holds the sequence number
	CodeConditionFailed    Code = "condition_failed"     // the key's latest event is not at the expected position
	CodeNoncanonicalKey    Code = "noncanonical_key"     // an event's key is another spelling of an identifier
	CodeMoved              Code = "moved"                // the entry is for a port that has been split from this shard
	CodePortPending        Code = "port_pending"         // the port has not inherited its country's grants yet
	CodeInvalidArgument    Code = "invalid_argument"     // a parameter or an input line is not valid
	CodeMalformedFrame     Code = "malformed_frame"      // a frame does not decode or is too large
	CodeUnsupportedVersion Code = "unsupported_version"  // a file or message has an unknown format version
	CodeUnauthenticated    Code = "unauthenticated"      // the call needs a client certificate
	CodeNetworkNotAllowed  Code = "network_not_allowed"  // the client address is outside the allowlist
	CodeUnknownShard       Code = "unknown_shard"        // the registry or this node has no such shard
	CodeUnknownCountry     Code = "unknown_country"      // the configuration or trust file has no such country
	CodeWrongCountry       Code = "wrong_country"        // the shard or peer belongs to another country
	CodeNotFound           Code = "not_found"            // the requested object does not exist
	CodeAlreadyExists      Code = "already_exists"       // the object to create exists
	CodeUnsafeChange       Code = "unsafe_change"        // the change would break a majority or a placement rule
	CodeNotLeader          Code = "not_leader"           // this replica is not the leader
	CodeNoQuorum           Code = "no_quorum"            // the shard cannot reach a majority
	CodeNotReady           Code = "not_ready"            // the replica or view is still catching up
	CodeOverloaded         Code = "overloaded"           // a bounded queue or budget is full
	CodeUnavailable        Code = "unavailable"          // no source could be reached or holds the data
	CodeRangeUnavailable   Code = "range_unavailable"    // this source does not hold the positions; another may
	CodePositionNotReached Code = "position_not_reached" // the minimum position was not reached by the deadline
	CodeOutcomeUnknown     Code = "outcome_unknown"      // the entry may or may not be saved
	CodeTimeout            Code = "timeout"              // the deadline passed
	CodeCanceled           Code = "canceled"             // the caller canceled the call
	CodeClosed             Code = "closed"               // the object was closed
	CodeInternal           Code = "internal"             // any other failure
)

// Integrity codes: data from a source or a disk failed verification.
const (
	CodeInvalidHead         Code = "invalid_head"         // the head does not parse or lacks a majority
	CodeInvalidProof        Code = "invalid_proof"        // a Merkle proof or proof file does not verify
	CodeChainMismatch       Code = "chain_mismatch"       // records do not hash to the signed head
	CodeForkDetected        Code = "fork_detected"        // two signed heads conflict
	CodeTruncated           Code = "truncated"            // the log is shorter than a known head
	CodeInvalidStub         Code = "invalid_stub"         // no valid tombstone covers a stub
	CodeInvalidState        Code = "invalid_state"        // a verifier state does not decode or match its checkpoint
	CodeInvalidSnapshot     Code = "invalid_snapshot"     // a snapshot does not verify
	CodeMissingCosignatures Code = "missing_cosignatures" // too few witnesses cosigned the head
	CodeRejectedEntry       Code = "rejected_entry"       // a signed head covers an invalid entry
	CodeCorruptData         Code = "corrupt_data"         // stored data fails its checksum
)

// IsIntegrityFailure reports whether c is one of the integrity codes.
func (c Code) IsIntegrityFailure() bool {
	switch c {
	case CodeInvalidHead, CodeInvalidProof, CodeChainMismatch, CodeForkDetected, CodeTruncated,
		CodeInvalidStub, CodeInvalidState, CodeInvalidSnapshot, CodeMissingCosignatures,
		CodeRejectedEntry, CodeCorruptData:
		return true
	}
	return false
}

// Error is an error with a stable code. Every error that crosses an API is an *Error.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// RetryAfter is the time to wait before a retry. It accompanies CodeOverloaded.
	RetryAfter time.Duration `json:"-"`
	// LastPosition is that of the key's latest event, or 0. It accompanies CodeConditionFailed.
	LastPosition uint64 `json:"-"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error returns the code followed by the message.
func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// AsError returns the *Error in err's chain, or else err's text under CodeInternal. It returns nil
// for a nil err.
func AsError(err error) *Error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	return &Error{Code: CodeInternal, Message: err.Error()}
}

// GetCode returns the code of AsError(err), or "" if there is no error.
func GetCode(err error) Code {
	if coded := AsError(err); coded != nil {
		return coded.Code
	}
	return ""
}
