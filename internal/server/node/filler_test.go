package node

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestNodeBelowItsReserveSavesOnlyFillersThatPrecedeARevocation(t *testing.T) {
	c := startCluster(t, 1, nil)
	node, admin := c.nodes[0], c.writers[testShard]
	first, second := admin.delegate(entry.PermissionAppend), admin.delegate(entry.PermissionAppend)
	c.stopNodes(node)
	node.config.ReserveBytes = math.MaxInt64
	c.startNodes(node)
	c.findLeader()
	signFiller := func() []byte { return admin.signEntry(entry.Entry{Kind: entry.KindEvents, Continues: true}) }
	signRevocation := func(grant uint64) []byte {
		return admin.signEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: grant}})
	}
	requireValue(admin.sendUntilSaved(signFiller(), signRevocation(first.grant)))(t)

	// After a refusal with overloaded, a Writer's window can hold a single entry.
	event := admin.signEntry(newEventEntry("key", ""))
	admin.sequence--
	filler, revocation := signFiller(), signRevocation(second.grant)
	requireRefusal(t, requireValue(sendEntries(node, testShard, revocation))(t)[0], entry.CodeSequenceGap)
	requireRefusal(t, requireValue(sendEntries(node, testShard, event))(t)[0], entry.CodeOverloaded)
	requireValue(admin.sendUntilSaved(filler))(t)
	requireValue(admin.sendUntilSaved(revocation))(t)
	requireRefusal(t, requireValue(sendEntries(node, testShard, signFiller()))(t)[0], entry.CodeOverloaded)
}

func TestGrantBelowTheReserveGetsABoundedNumberOfFillersWithoutTheContinuesFlag(t *testing.T) {
	const maxFillerCount, batchSize = 16384, 256
	c := startCluster(t, 1, nil)
	node, admin := c.nodes[0], c.writers[testShard]
	writer, revoked := admin.delegate(entry.PermissionAppend), admin.delegate(entry.PermissionAppend)
	c.stopNodes(node)
	node.config.ReserveBytes = math.MaxInt64
	c.startNodes(node)
	c.findLeader()
	var unsaved [][]byte
	for savedCount, isRefused := 0, false; !isRefused; {
		for len(unsaved) < batchSize {
			unsaved = append(unsaved, writer.signEntry(entry.Entry{Kind: entry.KindEvents}))
		}
		results := requireValue(sendEntries(node, testShard, unsaved...))(t)
		isRefused = slices.ContainsFunc(results, func(result *api.AppendResult) bool {
			return strings.Contains(result.Error.GetMessage(), "the disk is full")
		})
		for ; len(results) > 0 && results[0].Outcome == api.Outcome_OUTCOME_SAVED; savedCount++ {
			results, unsaved = results[1:], unsaved[1:]
		}
		if savedCount > maxFillerCount {
			t.Fatalf("the node has saved %d fillers that precede no revocation, expected at most %d", savedCount, maxFillerCount)
		}
	}
	// Another grant's filler and revocation still pass.
	requireValue(admin.sendUntilSaved(admin.signEntry(entry.Entry{Kind: entry.KindEvents})))(t)
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: revoked.grant}})
}

func TestRefusedRevocationAdmitsNoFurtherFillersBelowTheReserve(t *testing.T) {
	const maxFillerCount, batchSize = 16384, 256
	c := startCluster(t, 1, nil)
	node, admin := c.nodes[0], c.writers[testShard]
	revoked := admin.delegate(entry.PermissionAppend)
	c.stopNodes(node)
	node.config.ReserveBytes = math.MaxInt64
	c.startNodes(node)
	c.findLeader()
	var err error
	for savedCount := 0; err == nil; {
		// The revocation skips a sequence number, so it is never saved.
		admin.sequence++
		revocation := admin.signEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: revoked.grant}})
		admin.sequence -= 2
		waitUntil(t, "the revocation is refused for its sequence number", func() error {
			results, err := sendEntries(node, testShard, revocation)
			if err == nil && results[0].Error.GetCode() != string(entry.CodeSequenceGap) {
				err = fmt.Errorf("the result is %v", results[0])
			}
			return err
		})
		fillers := make([][]byte, batchSize)
		for i := range fillers {
			fillers[i] = admin.signEntry(entry.Entry{Kind: entry.KindEvents})
		}
		requireValue(admin.sendUntilSaved(fillers...))(t)
		if savedCount += batchSize; savedCount > maxFillerCount {
			err = fmt.Errorf("the node has saved %d fillers that precede no saved revocation", savedCount)
		}
	}
	testutil.ExpectFailure(t, "precede no saved revocation", err)
}
