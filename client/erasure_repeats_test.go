package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const declarationMember = `,"errorDeclaration":{"declarationTime":"2003-01-01T00:00:00Z"}`

func formatReceiving(party, members string) string {
	return fmt.Sprintf(`{"type":"ObjectEvent","action":"OBSERVE","bizStep":"receiving","eventTime":"2002-01-01T00:00:00Z","epcList":["box"],"destinationList":[{"type":"possessing_party","destination":%q}]%s}`, party, members)
}

func TestErasureWithLinksCoversRepeatsAndDeclarations(t *testing.T) {
	const driver, eventID = `,"driver":"MARKER"`, `,"eventID":"urn:uuid:6ba7b810-9dad-41d1-80b4-00c04fd430c8"`
	const plain = `{"holder":"wrong","eventTime":"2002-01-01T00:00:00Z","driver":"MARKER"}`
	for expectedHolder, histories := range map[string][][]string{
		"right": {
			{formatReceiving("wrong", driver), formatReceiving("wrong", driver), formatReceiving("wrong", driver+declarationMember)},
			{formatReceiving("wrong", driver+eventID), formatReceiving("wrong", driver+eventID), formatReceiving("wrong", driver+eventID+declarationMember)},
		},
		"wrong": {{plain, plain}},
	} {
		for _, payloads := range histories {
			runFixture(t, func(f *erasureFixture) {
				f.writer.AppendEvent("receiving", "box", `{"holder":"right","eventTime":"2001-01-01T00:00:00Z","note":"unrelated"}`)
				var positions []uint64
				for _, payload := range payloads {
					positions = append(positions, f.writer.AppendEvent("receiving", "box", payload))
				}
				f.runErasure(newEventRequest(client.LinksByTarget, positions[0]))
				f.requireCopyCount("MARKER", 0)
				f.requireCopyCount("unrelated", 1)
				f.requireCustody("box", expectedHolder+" in  with 0 holds")
			})
		}
	}
}

func TestErasureWithLinksThatIsSavedInPartChangesNoHolder(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		f.writer.AppendEvent("receiving", "box", `{"holder":"right","eventTime":"2001-01-01T00:00:00Z"}`)
		request := newEventRequest(client.LinksByTarget, f.writer.AppendEvent("receiving", "box", formatReceiving("wrong", `,"driver":"MARKER"`)))
		f.writer.AppendEvent("receiving", "box", formatReceiving("wrong", `,"driver":"MARKER"`+declarationMember))
		for range 2 {
			var events []entry.Event
			for range entry.MaxTargets / 2 {
				events = append(events, f.writer.NewEvent("scanned", "other", "{}"))
			}
			position := f.writer.AppendEvents(events...)
			for index := range events {
				request.Events = append(request.Events, client.EventReference{Position: position, Index: &index})
			}
		}
		entries := f.planErasure(request)[0].ListEntries()
		firstTombstone := slices.IndexFunc(entries, func(content entry.Entry) bool { return content.Tombstone != nil })
		for _, result := range f.admin.AppendEntries(f.t.Context(), shard, entries[:firstTombstone+1]...) {
			testutil.RequireNoError(f.t, result.Err)
		}
		f.requireCustody("box", "right in  with 0 holds")
		f.runErasure(request)
		f.requireCopyCount("MARKER", 0)
		f.requireCustody("box", "right in  with 0 holds")
	})
}

func TestResultsHaveTheMatchesOfTheirTombstonesBesideRepeats(t *testing.T) {
	runFixture(t, func(f *erasureFixture) {
		request := newEventRequest(client.LinksByTarget, f.writer.AppendEvent("scanned", "other", "{}"), f.writer.AppendEvent("receiving", "box", formatReceiving("carrier", "")))
		for range 2 {
			f.writer.AppendEvents(slices.Repeat([]entry.Event{f.writer.NewEvent("receiving", "box", formatReceiving("carrier", ""))}, entry.MaxTargets/2)...)
		}
		var keys []string
		for _, result := range f.admin.AppendErasure(f.t.Context(), &f.planErasure(request)[0]) {
			testutil.RequireNoError(f.t, result.Err)
			keys = append(keys, "")
			for _, match := range result.Matches {
				keys[len(keys)-1] += match.Key
			}
		}
		if expected := []string{"other", "", "box"}; !slices.Equal(keys, expected) {
			f.t.Errorf("the tombstones have the matches %q, expected %q", keys, expected)
		}
		f.requireCopyCount("ObjectEvent", 0)
	})
}
