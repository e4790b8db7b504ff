package client_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
)

// erasureFixture has one shard at the latest feature level, in virtual time.
type erasureFixture struct {
	*fakecluster.Cluster
	t      *testing.T
	admin  *client.Client
	writer *logtest.Writer
}

func runFixture(t *testing.T, test func(f *erasureFixture)) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 3)
		test(&erasureFixture{cluster, t, cluster.NewClient(cluster.Country.AdminSigner), cluster.Log.AddWriter("carrier", entry.PermissionAppend)})
	})
}

// appendPacking packs "item" into "box" or unpacks it, and returns the position of the item's copy.
func (f *erasureFixture) appendPacking(action string) uint64 {
	const parent, child = "box", "item"
	payload := fmt.Sprintf(`{"type":"AggregationEvent","action":%q,"eventTime":"2001-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q],"driver":"MARKER"}`, action, parent, child)
	f.writer.AppendEvent("loading", parent, strings.Replace(payload, "MARKER", "other", 1))
	return f.writer.AppendEvent("loading", child, payload)
}

func newEventRequest(mode client.LinkMode, positions ...uint64) client.ErasureRequest {
	request := client.ErasureRequest{Shards: []entry.ShardName{shard}, Links: mode}
	for _, position := range positions {
		request.Events = append(request.Events, client.EventReference{Position: position})
	}
	return request
}

func newKeyRequest(mode client.LinkMode, keys ...string) client.ErasureRequest {
	return client.ErasureRequest{Shards: []entry.ShardName{shard}, Keys: keys, Links: mode}
}

func (f *erasureFixture) planErasure(request client.ErasureRequest) []client.ErasurePlan {
	f.t.Helper()
	plans, err := f.admin.PlanErasureRequest(f.t.Context(), request)
	testutil.RequireNoError(f.t, err)
	return plans
}

func (f *erasureFixture) appendPlans(c *client.Client, plans []client.ErasurePlan) {
	f.t.Helper()
	results, err := client.AppendErasures(f.t.Context(), c, plans)
	testutil.RequireNoError(f.t, err)
	for _, result := range results[0] {
		testutil.RequireNoError(f.t, result.Err)
	}
}

func (f *erasureFixture) runErasure(request client.ErasureRequest) {
	f.t.Helper()
	f.appendPlans(f.admin, f.planErasure(request))
}

func (f *erasureFixture) requireRefusal(request client.ErasureRequest, code entry.Code) {
	f.t.Helper()
	_, err := f.admin.PlanErasureRequest(f.t.Context(), request)
	testutil.RequireCode(f.t, err, code)
}

// requireCustody compares the holder, container and holds of key in a view that replays the log.
func (f *erasureFixture) requireCustody(key, expected string) {
	f.t.Helper()
	sources := map[entry.ShardName]viewsource.Source{shard: memorysource.NewShard(f.Log)}
	v := testutil.Must(view.OpenSources(custody.NewDefinition(), sources, view.Options{Logger: slog.New(slog.DiscardHandler)}))
	defer func() { _ = v.Close() }()
	shipment, _, err := custody.GetShipment(f.t.Context(), v, shard, key, f.Log.GetPosition())
	testutil.RequireNoError(f.t, err)
	actual := "absent"
	if shipment != nil {
		actual = fmt.Sprintf("%s in %s with %d holds", shipment.Holder, shipment.Container, len(shipment.Holds))
	}
	if actual != expected {
		f.t.Errorf("key %q is %q, expected %q", key, actual, expected)
	}
}

// requireCopyCount compacts the log, and counts the entries that contain text.
func (f *erasureFixture) requireCopyCount(text string, expected int) {
	f.t.Helper()
	f.Log.Compact()
	records := slices.DeleteFunc(f.Log.ListRecords(1, f.Log.GetPosition()), func(record entry.Record) bool { return !bytes.Contains(record.Data, []byte(text)) })
	if len(records) != expected {
		f.t.Errorf("%d entries contain %q, expected %d", len(records), text, expected)
	}
}

func TestErasedPackingKeepsEarlierAndLaterHolds(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		position := f.appendPacking("ADD")
		f.Log.Admin.AppendEvent("customs_hold.vet", "box", "")
		f.requireRefusal(newEventRequest(client.LinksDropped, position), entry.CodeUnsafeChange)
		f.runErasure(newEventRequest(client.LinksByTarget, position))
		f.Log.Admin.AppendEvent("customs_hold.tax", "box", "")
		f.requireCustody("item", " in box with 2 holds")
		f.requireCopyCount("MARKER", 0)
		f.requireCustody("item", " in box with 2 holds")
		// The link has the packing now.
		f.requireRefusal(newEventRequest(client.LinksDropped, position), entry.CodeUnsafeChange)
		f.requireRefusal(newKeyRequest(client.LinksByTarget, "item"), entry.CodeUnsafeChange)
	})
}

func TestLinkKeepsTheOrderOfItsEvent(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		position := f.appendPacking("ADD")
		f.appendPacking("DELETE")
		f.runErasure(newEventRequest(client.LinksByTarget, position))
		f.Log.Admin.AppendEvent("customs_hold.vet", "box", "")
		f.requireCustody("item", " in  with 0 holds")
	})
}

func TestErasureWithoutLinksAlsoErasesTheEarlierLinks(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		position := f.writer.AppendEvent("receiving", "box", `{"holder":"MARKER"}`)
		f.writer.AppendEvent("scanned", "box", "")
		f.runErasure(newEventRequest(client.LinksByTarget, position))
		// This replaces the link by one whose origin is the event.
		f.runErasure(newKeyRequest(client.LinksKept, "box"))
		f.writer.AppendEvent("scanned", "box", "")
		f.requireCopyCount("MARKER", 1)
		f.requireCustody("box", "MARKER in  with 0 holds")
		f.runErasure(newEventRequest(client.LinksDropped, position))
		f.requireCopyCount("MARKER", 0)
		f.requireCustody("box", " in  with 0 holds")
	})
}

func TestInterruptedErasureIsRepeated(t *testing.T) {
	for _, isByKey := range []bool{false, true} {
		runFixture(t, func(f *erasureFixture) {
			request := newEventRequest(client.LinksKept, f.writer.AppendEvent("receiving", "box", `{"holder":"carrier-1","driver":"MARKER"}`))
			if isByKey {
				request = newKeyRequest(client.LinksKept, "box")
			}
			testutil.RequireNoError(f.t, f.admin.AppendEntries(f.t.Context(), shard, f.planErasure(request)[0].ListLinkEntries()...)[0].Err)
			f.runErasure(request)
			f.requireCopyCount("MARKER", 0)
			f.runErasure(request)
			f.writer.AppendEvent("scanned", "box", "")
			f.requireCopyCount("carrier-1", 1)
			f.requireCustody("box", "carrier-1 in  with 0 holds")
		})
	}
}

func TestConcurrentErasuresLeaveNoLinkOfAnEventThatOneErasesWithoutLinks(t *testing.T) {
	for index := range 4 {
		runFixture(t, func(f *erasureFixture) {
			position := f.writer.AppendEvent("receiving", "box", `{"holder":"MARKER"}`)
			withoutLinks := []client.ErasureRequest{newKeyRequest(client.LinksDropped, "box"), newEventRequest(client.LinksDropped, position)}[index/2]
			plans := [][]client.ErasurePlan{f.planErasure(newEventRequest(client.LinksKept, position)), f.planErasure(withoutLinks)}
			f.appendPlans(f.admin, plans[index%2])
			f.appendPlans(f.admin, plans[1-index%2])
			f.requireCopyCount("MARKER", 0)
			f.writer.AppendEvent("scanned", "box", "")
			f.requireCustody("box", " in  with 0 holds")
		})
	}
}

func TestLinksNeedOneGrantWithAppendAndErase(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		eraser := f.Log.AddWriter("eraser", entry.PermissionErase|entry.PermissionRead)
		c, request := f.NewClient(eraser.Signers[0]), newEventRequest(client.LinksByTarget, f.appendPacking("ADD"))
		f.appendPlans(c, testutil.Must(c.PlanErasureRequest(f.t.Context(), newEventRequest(client.LinksByTarget, f.writer.AppendEvent("scanned", "item", "plain")))))
		if _, err := client.AppendErasures(f.t.Context(), c, testutil.Must(c.PlanErasureRequest(f.t.Context(), request))); entry.GetCode(err) != entry.CodePermissionDenied || !strings.Contains(err.Error(), "--types chainlog.link") {
			f.t.Fatalf("Append returned %v, expected permission_denied with the remedy", err)
		}
		f.requireCopyCount("MARKER", 1)
		// The key's older grant could sign the tombstone, but the links would then not count.
		grant := entry.Grant{PublicKey: c.GetSigner().GetPublicKey(), Subject: "eraser", Permissions: entry.PermissionErase | entry.PermissionAppend, TypePrefixes: []string{entry.LinkType}}
		testutil.RequireNoError(f.t, f.admin.Grant(f.t.Context(), shard, grant)[0].Err)
		f.appendPlans(c, testutil.Must(c.PlanErasureRequest(f.t.Context(), request)))
		f.Log.Admin.AppendEvent("customs_hold", "box", "")
		f.requireCustody("item", " in box with 1 holds")
	})
}

func TestHeldKeyIsErasedOnlyIfTheHoldIsNamedUnderThePermission(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		eraser := f.NewClient(f.Log.AddWriter("eraser", entry.PermissionErase|entry.PermissionRead).Signers[0])
		f.Log.StartHoldRule(f.Log.Admin)
		f.Log.Admin.AppendEvent("customs_hold", "box", "")
		f.writer.AppendEvent("released", "box", "") // It lacks the permission.
		request := newKeyRequest(client.LinksByTarget, "box")
		f.requireRefusal(request, entry.CodeUnsafeChange)
		request.RemovableHolds = client.RemovableHolds{"customs_hold.vet"}
		f.requireRefusal(request, entry.CodeUnsafeChange)
		request.RemovableHolds = client.RemovableHolds{"customs_hold"}
		_, err := client.AppendErasures(f.t.Context(), eraser, testutil.Must(eraser.PlanErasureRequest(f.t.Context(), request)))
		testutil.RequireCode(f.t, err, entry.CodePermissionDenied)
		f.requireCustody("box", " in  with 1 holds")
		f.runErasure(request)
		f.requireCustody("box", "absent")

		f.Log.Admin.AppendEvent("customs_hold", "box", "")
		f.Log.Admin.AppendEvent("released", "box", "")
		f.runErasure(newKeyRequest(client.LinksByTarget, "box"))
	})
}

func TestErasureCoversKeysInBulkAndSingleEvents(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		var keys [][]byte
		for index := range 2*entry.MaxTargets + 1 {
			keys = append(keys, fmt.Append(nil, "key", index))
		}
		last := f.writer.AppendEvent("scan", string(keys[len(keys)-1]), "MARKER")
		pair := f.writer.AppendEvents(f.writer.NewEvent("scan", "pair", "kept"), f.writer.NewEvent("scan", "pair", "MARKER"))
		results := testutil.Must(f.admin.Erase(f.t.Context(), shard, keys...))
		if len(results) != 3 || slices.ContainsFunc(results, func(result client.Result) bool { return result.Outcome != client.Saved }) {
			f.t.Fatalf("Erase = %v, expected 3 saved tombstones", results)
		}
		request := newEventRequest(client.LinksByTarget, last)
		request.Events[0].Index = new(1)
		f.requireRefusal(request, entry.CodeNotFound)
		request.Events[0].Position = pair
		denied := testutil.Must(client.AppendErasures(f.t.Context(), f.NewClient(f.writer.Signers[0]), f.planErasure(request)))
		testutil.RequireCode(f.t, denied[0][0].Err, entry.CodePermissionDenied)
		f.runErasure(request)
		f.requireCopyCount("MARKER", 0)
		f.requireCopyCount("kept", 1)
	})
}

func TestUnconfirmedHeadDoesNotProveThatAnEventIsAbsent(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		request := newEventRequest(client.LinksByTarget, f.Log.GetPosition()+1)
		f.requireRefusal(request, entry.CodeNotFound)
		for _, node := range f.Nodes[1:] {
			node.SetBehavior(fakecluster.Behavior{IsDown: true})
		}
		ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
		defer cancel()
		_, err := f.admin.PlanErasureRequest(ctx, request)
		testutil.RequireCode(f.t, err, entry.CodeNoQuorum)
	})
}

func TestLinkOfAnEmptyingIsCheckedLikeItsEvent(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		f.appendPacking("ADD")
		position := f.writer.AppendEvent("unloading", "box", `{"type":"AggregationEvent","action":"DELETE","eventTime":"2002-01-01T00:00:00Z","parentID":"box"}`)
		f.Log.Admin.AppendEvent("customs_hold.vet", "box", "")
		f.requireRefusal(newEventRequest(client.LinksDropped, position), entry.CodeUnsafeChange)
		f.runErasure(newEventRequest(client.LinksKept, position))
		f.requireRefusal(newEventRequest(client.LinksDropped, position), entry.CodeUnsafeChange)
	})
}

// prepareErasure returns the proposal of request, with the signatures of the root keys.
func (f *erasureFixture) prepareErasure(request client.ErasureRequest) *client.Proposal {
	request.IsForRootKeys = true
	proposal := &client.Proposal{Entries: testutil.Must(f.admin.Prepare(f.t.Context(), shard, f.planErasure(request)[0].ListEntries()...))}
	for index := range proposal.Entries {
		for _, signer := range f.Country.RootSigners {
			proposal.Entries[index].Entry.Sign(proposal.Entries[index].ShardID, signer)
		}
	}
	return proposal
}

func TestProposalLeavesNoLinkOfAnEventThatIsErasedWithoutLinks(t *testing.T) {
	for index := range 8 {
		runFixture(t, func(f *erasureFixture) {
			ctx, position := f.t.Context(), f.writer.AppendEvent("receiving", "box", `{"holder":"MARKER"}`)
			withoutLinks := []client.ErasureRequest{newKeyRequest(client.LinksDropped, "box"), newEventRequest(client.LinksDropped, position)}[index/2%2]
			requests, isConcurrent := []client.ErasureRequest{newEventRequest(client.LinksKept, position), withoutLinks}, index >= 4
			proposed, other := requests[index%2], requests[1-index%2]
			proposal := f.prepareErasure(proposed)
			if !isConcurrent {
				f.runErasure(other)
			}
			results, err := f.admin.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result {
				f.runErasure(other)
				return f.admin.SubmitProposal(ctx, proposal)
			})
			if testutil.RequireCode(f.t, err, entry.CodeUnsafeChange); (results != nil) != isConcurrent {
				f.t.Errorf("results = %v with isConcurrent = %t", results, isConcurrent)
			}
			// This is the advice of both errors.
			proposal = f.prepareErasure(proposed)
			for range 2 {
				for _, result := range testutil.Must(f.admin.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result { return f.admin.SubmitProposal(ctx, proposal) })) {
					testutil.RequireNoError(f.t, result.Err)
				}
			}
			f.requireCopyCount("MARKER", 0)
		})
	}
}
