package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxOfferCount is the number of latest, sufficiently attested snapshots that one
	// start tries for each set of attesters. Replicas keep fewer per version, so older ones are gone.
	maxOfferCount = 6
	// firstSearchLength is the number of positions below the head that are searched
	// first for attestations. Each further range is searchGrowthFactor times as long.
	firstSearchLength  = 1024
	searchGrowthFactor = 8
)

// errSnapshotRefused ends a start that must be repeated without its snapshot.
var errSnapshotRefused = errors.New("snapshot refused")

// snapshotOffer is a claimed snapshot and the attest entries that make the claim.
type snapshotOffer struct {
	entry.Attest
	attestations []client.Record
}

// listDistinctGrants returns the grants of the attestations that count: those that checkGrant
// accepts, and that are independent of each other.
func (o *snapshotOffer) listDistinctGrants(holders snapshot.GrantHolders, checkGrant func(position uint64) error) (grants []uint64) {
	var counted []snapshot.Attester
	for _, record := range o.attestations {
		signer := snapshot.Attester{Grant: record.Entry.Grant, Key: record.Entry.Signatures[0].PublicKey}
		isRepeated := slices.ContainsFunc(counted, func(other snapshot.Attester) bool { return !holders.AreIndependent(signer, other) })
		if !isRepeated && checkGrant(signer.Grant) == nil {
			counted, grants = append(counted, signer), append(grants, signer.Grant)
		}
	}
	return grants
}

// formatGrants returns equal strings for offers that are attested under the same grants.
func (o *snapshotOffer) formatGrants() string {
	var grants []uint64
	for _, record := range o.attestations {
		grants = append(grants, record.Entry.Grant)
	}
	slices.Sort(grants)
	return fmt.Sprint(slices.Compact(grants))
}

func (o *snapshotOffer) getLastPosition() uint64 {
	return slices.MaxFunc(o.attestations, func(a, b client.Record) int { return cmp.Compare(a.Position, b.Position) }).Position
}

// offerList is ordered by view name, version and descending checkpoint.
type offerList []*snapshotOffer

// addAttestations adds the attest entries that filter selects, except repetitions, and reports whether there are any.
func (l *offerList) addAttestations(records []client.Record, filter SnapshotFilter) (hasAdded bool) {
	offers := make(map[entry.Attest]*snapshotOffer, len(*l))
	for _, offer := range *l {
		offers[offer.Attest] = offer
	}
	for _, record := range records {
		attest := record.Entry.Attest
		if !filter.isMatch(attest) {
			continue
		}
		offer := offers[*attest]
		if offer == nil {
			offer = &snapshotOffer{Attest: *attest}
			offers[*attest], *l = offer, append(*l, offer)
		}
		if !slices.ContainsFunc(offer.attestations, func(other client.Record) bool {
			return other.Entry.Grant == record.Entry.Grant && other.Entry.Signatures[0].PublicKey == record.Entry.Signatures[0].PublicKey
		}) {
			offer.attestations, hasAdded = append(offer.attestations, record), true
		}
	}
	slices.SortFunc(*l, func(a, b *snapshotOffer) int {
		return cmp.Or(cmp.Compare(a.ViewName, b.ViewName), cmp.Compare(a.ViewVersion, b.ViewVersion),
			cmp.Compare(b.Checkpoint, a.Checkpoint), slices.Compare(a.ManifestHash[:], b.ManifestHash[:]))
	})
	return hasAdded
}

// snapshotCatalog collects the attestations of one view version, from the head backward.
type snapshotCatalog struct {
	source viewsource.Source
	filter SnapshotFilter

	// The positions above searchedAfter, up to searchedTo, have been searched.
	searchedAfter, searchedTo uint64
	offers                    offerList
	// invalidGrants and invalidManifests hold what a start has refused for good, with the reasons.
	invalidGrants    map[uint64]error
	invalidManifests map[entry.Hash]error
	// holders covers the attesters that a start has traced.
	holders snapshot.GrantHolders
}

func newSnapshotCatalog(source viewsource.Source, definition *Definition) snapshotCatalog {
	return snapshotCatalog{
		source: source, filter: SnapshotFilter{ViewName: definition.Name, ViewVersion: definition.Version},
		invalidGrants: map[uint64]error{}, invalidManifests: map[entry.Hash]error{}, holders: snapshot.GrantHolders{},
	}
}

// searchUpTo adds the attestations between the last search and head.
func (c *snapshotCatalog) searchUpTo(ctx context.Context, head uint64) error {
	if c.searchedTo == 0 {
		c.searchedAfter, c.searchedTo = head, head
	}
	if head > c.searchedTo {
		if err := c.searchRange(ctx, c.searchedTo, head); err != nil {
			return err
		}
		c.searchedTo = head
	}
	return nil
}

// findOffer returns the latest offer that isCandidate accepts, or nil. It searches
// only as far back as it must, so the cost does not grow with the history.
func (c *snapshotCatalog) findOffer(ctx context.Context, isCandidate func(*snapshotOffer) bool) (*snapshotOffer, error) {
	for {
		if index := slices.IndexFunc(c.offers, isCandidate); index >= 0 {
			return c.offers[index], nil
		}
		if c.searchedAfter == 0 {
			return nil, nil
		}
		length := max(firstSearchLength, searchGrowthFactor*(c.searchedTo-c.searchedAfter))
		after := c.searchedAfter - min(length, c.searchedAfter)
		if err := c.searchRange(ctx, after, c.searchedAfter); err != nil {
			return nil, err
		}
		c.searchedAfter = after
	}
}

func (c *snapshotCatalog) searchRange(ctx context.Context, after, to uint64) error {
	records, err := c.source.FindRecords(ctx, entry.KindAttest, after+1, to)
	if err != nil {
		return fmt.Errorf("find attestations: %w", err)
	}
	c.offers.addAttestations(records, c.filter)
	return nil
}

// checkOffer fails unless the offer has enough independent attestations that no start has found invalid.
func (c *snapshotCatalog) checkOffer(offer *snapshotOffer, minAttestationCount int) error {
	if err := c.invalidManifests[offer.ManifestHash]; err != nil {
		return err
	}
	var reasons strings.Builder
	grants := offer.listDistinctGrants(c.holders, func(grant uint64) error {
		err := c.invalidGrants[grant]
		if err != nil {
			fmt.Fprintf(&reasons, "; one under grant %d does not count: %v", grant, err)
		}
		return err
	})
	if len(grants) < minAttestationCount {
		return entry.Errorf(entry.CodeInvalidSnapshot, "it has %d of %d attestations by distinct keys and subjects%s", len(grants), minAttestationCount, &reasons)
	}
	return nil
}

// traceAttestations adds the offer's attesters that do not count, at a current head, to invalidGrants.
//
// The stream's verifier state came with the snapshot, so it cannot vouch for the
// attesters: each is traced by signatures to the genesis. The attesters then vouch
// for that state, which in turn shows whether they have been revoked.
func (c *snapshotCatalog) traceAttestations(ctx context.Context, stream viewsource.Stream, offer *snapshotOffer) error {
	for _, record := range offer.attestations {
		if c.invalidGrants[record.Entry.Grant] != nil {
			continue
		}
		var positions []uint64
		var grant verifier.Grant
		var verdict error
		stream.InspectVerifier(func(state *verifier.Verifier) {
			verdict = checkAttesterGrant(state, record.Entry.Grant)
			grant, _ = state.GetGrant(record.Entry.Grant)
			positions = state.ListAuthorityPositions(record.Entry.Grant, record.Position)
		})
		if verdict == nil {
			getRecords := func(positions []uint64) ([]entry.Record, error) { return c.source.GetRecords(ctx, positions) }
			authorityRecords, err := getRecords(positions)
			if err == nil {
				grant.Subject, verdict = traceAttester(c.source.GetShardID(), authorityRecords, record.Record)
				err = c.holders.AddGrant(&grant.GrantState, getRecords)
			}
			if err != nil && !entry.GetCode(err).IsIntegrityFailure() {
				return err
			}
			verdict = cmp.Or(err, verdict)
		}
		if verdict != nil {
			c.invalidGrants[record.Entry.Grant] = verdict
		}
	}
	return nil
}

// checkAttestations is the last check of a restored snapshot.
func (s *shardView) checkAttestations(ctx context.Context, stream viewsource.Stream, offer *snapshotOffer) error {
	if err := s.catalog.traceAttestations(ctx, stream, offer); err != nil {
		return err
	}
	if err := s.catalog.checkOffer(offer, s.view.options.MinAttestationCount); err != nil {
		s.reportRefusal(offer, err)
		return errSnapshotRefused
	}
	return nil
}

// checkAttesterGrant fails unless the grant at position is live, may attest, and cannot issue further attesters.
func checkAttesterGrant(state *verifier.Verifier, position uint64) error {
	grant, exists := state.GetGrant(position)
	if !exists || !grant.IsLive(state.GetTimestamp()) {
		return fmt.Errorf("grant %d is revoked or expired", position)
	}
	return checkLeafAttester(&grant.GrantState)
}

func isLeafAttester(grant entry.Grant) bool {
	return grant.Permissions.Contains(entry.PermissionAttest) && !grant.CanDelegate()
}

func checkLeafAttester(grant *entry.GrantState) error {
	if !isLeafAttester(grant.Grant) {
		return fmt.Errorf("grant %d is not a leaf grant with the attest permission", grant.Position)
	}
	return nil
}

// traceAttester returns the subject that the issuer of the attestation's grant signed.
func traceAttester(shardID entry.Hash, authorityRecords []entry.Record, attestation entry.Record) (subject string, _ error) {
	grants, err := verifier.TraceAuthority(shardID, authorityRecords, attestation)
	if err != nil {
		return "", fmt.Errorf("its authority does not derive from the genesis: %w", err)
	}
	return grants[0].Subject, checkLeafAttester(&grants[0])
}

// refuseSnapshot records a defect of the snapshot itself, which no other source can cure.
func (s *shardView) refuseSnapshot(offer *snapshotOffer, reason error) error {
	s.catalog.invalidManifests[offer.ManifestHash] = reason
	s.reportRefusal(offer, reason)
	s.raiseAlarm(entry.Errorf(entry.CodeInvalidSnapshot, "the attested snapshot at position %d is invalid: %v", offer.Checkpoint, reason))
	return errSnapshotRefused
}
