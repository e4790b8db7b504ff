package keyhistory

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ProblemBackfillPending is the code with which a replica reports that its shard lacks backfill entries.
const ProblemBackfillPending = "backfill_pending"

// maxKeysPerEntry keeps a backfill entry at about half of entry.MaxEntryBytes.
const maxKeysPerEntry = 16384

// BuildFormerKeys returns the backfill entries for the untracked rotations of state, whose history is h.
func (h History) BuildFormerKeys(state *verifier.Verifier) ([][]byte, error) {
	var grants []entry.BackfilledGrant
	for _, grant := range state.ListGrants() {
		count, past := state.GetRevocations().CountUntrackedRotations(&grant), h[grant.Position]
		if count == 0 {
			continue
		} else if past == nil || len(past.Keys) != len(grant.Rotations)+1 {
			return nil, entry.Errorf(entry.CodeNotReady, "the history of shard %s lacks records of grant %d", state.GetShardName(), grant.Position)
		}
		grants = append(grants, entry.BackfilledGrant{Position: grant.Position, FormerKeys: past.Keys[:count], ReplacedCount: uint64(min(past.replacedCount, count))})
	}
	return encodeEntries(grants), nil
}

// BuildIssuerKeys returns the backfill entries for the copies of originals in state, whose history is h, and the final one.
func (h History) BuildIssuerKeys(state *verifier.Verifier, originals []Original) [][]byte {
	var grants []entry.BackfilledGrant
	for grant, matches := range h.MatchCopies(state, originals) {
		if !state.GetRevocations().AcceptsIssuerKeys(grant) {
			continue
		}
		var keys []entry.PublicKey
		for _, original := range slices.Backward(matches) {
			for _, key := range original.IssuerKeys {
				if len(keys) < entry.MaxIssuerKeys && !slices.Contains(keys, key) {
					keys = append(keys, key)
				}
			}
		}
		if len(keys) > 0 {
			grants = append(grants, entry.BackfilledGrant{Position: grant.Position, IssuerKeys: keys})
		}
	}
	return append(encodeEntries(grants), EncodeBackfill())
}

// EncodeBackfill returns the backfill entry with grants. Without any, that is the final one.
func EncodeBackfill(grants ...entry.BackfilledGrant) []byte {
	return (&entry.Entry{Kind: entry.KindBackfill, Backfill: &entry.Backfill{Grants: grants}}).Encode()
}

func encodeEntries(grants []entry.BackfilledGrant) (encodings [][]byte) {
	start, keyCount := 0, 0
	for index, grant := range grants {
		keyCount += len(grant.FormerKeys) + len(grant.IssuerKeys)
		if end := index + 1; end == len(grants) || end-start == entry.MaxBackfillGrants || keyCount >= maxKeysPerEntry {
			encodings, start, keyCount = append(encodings, EncodeBackfill(grants[start:end]...)), end, 0
		}
	}
	return encodings
}
