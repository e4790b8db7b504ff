package node

import (
	"fmt"
	"math"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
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

	admin.sequence--
	var err error
	if result := requireValue(sendEntries(node, testShard, admin.signEntry(entry.Entry{Kind: entry.KindEvents})))(t)[0]; result.Error.GetCode() != string(entry.CodeOverloaded) {
		err = fmt.Errorf("a filler without the continues flag, which precedes no revocation, has the outcome %s", result.Outcome)
	}
	testutil.ExpectFailure(t, "has the outcome OUTCOME_SAVED", err)
}
