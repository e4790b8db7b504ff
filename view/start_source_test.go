package view

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// startCase is the situation of one start.
type startCase struct {
	// ownRows is "none", "shared" or "saved".
	ownRows string
	// snapshot is "none", "valid", "revoked" (one of its attesters) or "lost" (its chunks).
	snapshot string
	// isFarBehind puts more entries between the own rows and the snapshot than there are rows.
	isFarBehind bool
	// isLong makes the shard longer than MaxReplayLength.
	isLong bool
	// fault is "none", "no majority" (for grants) or "evicted" (the own rows' position).
	fault string
}

// getExpectedSource is the model. It returns 0 if the view must wait.
func (c startCase) getExpectedSource() startSource {
	hasRows := c.ownRows != "none" && c.fault != "evicted"
	switch {
	case c.snapshot == "valid" && (!hasRows || c.isFarBehind):
		return sourceSnapshot
	case hasRows:
		return sourceOwnRows
	case !c.isLong:
		return sourceGenesis
	}
	return 0
}

// startCaseSource has the faults of a startCase.
type startCaseSource struct {
	viewsource.Source
	startCase
}

func (s startCaseSource) ListOwnGrants(ctx context.Context) ([]entry.Grant, error) {
	if s.fault == "no majority" {
		return nil, entry.Errorf(entry.CodeNoQuorum, "no majority answers")
	}
	return s.Source.ListOwnGrants(ctx)
}

func (s startCaseSource) GetChainHash(ctx context.Context, position uint64) (entry.Hash, error) {
	if s.fault == "evicted" {
		return entry.Hash{}, errRecordEvicted
	}
	return s.Source.GetChainHash(ctx, position)
}

func (s startCaseSource) OpenDownload(hash entry.Hash) viewsource.Download {
	if s.snapshot == "lost" {
		return s
	}
	return s.Source.OpenDownload(hash)
}

func (startCaseSource) FetchChunk(context.Context, entry.Hash, func([]byte) error) ([]byte, error) {
	return nil, entry.Errorf(entry.CodeNotFound, "no replica has the chunk")
}

func (c startCase) runStart(t *testing.T) {
	const rowCount = 20
	f, options := newFixture(t), newSharedOptions(t)
	f.appendToKeys(0, rowCount, "plain", "a")
	ownPosition := f.admin.AppendEvent("plain", "erased", "marker")
	if c.ownRows != "none" {
		v := f.openView(f.Source, options)
		v.getAtHead("k")
		if time.Sleep(time.Second); c.ownRows == "shared" {
			v.killProcess(t)
			v.shards.Load().byName[testShard].deleteSavedState()
		} else {
			testutil.RequireNoError(t, v.Close())
		}
	}
	f.admin.EraseKey("erased")
	for index := 0; c.isFarBehind && index < 2*rowCount; index++ {
		f.admin.AppendEvent("plain", "k", "b")
	}
	var checkpoint uint64
	if c.snapshot != "none" {
		second := f.newAttesterSource("attester-2")
		checkpoint = f.appendSnapshot(f.openView(f.newAttesterSource("attester-1"), Options{Attest: true}), f.openView(second, Options{Attest: true}))
		if c.snapshot == "revoked" {
			f.admin.Revoke(second.Writer)
		}
	}
	f.Publish()
	if options.Attest = true; c.isLong {
		options.MaxReplayLength = 1
	}
	v, expected := f.openView(startCaseSource{f.Source, c}, options), c.getExpectedSource()
	_, err := v.Get(t.Context(), testShard, []byte("k"), f.Log.GetPosition())
	status, actual := v.getStatus(), sourceGenesis
	switch {
	case err != nil:
		actual = 0
	case status.ResumedFrom == ownPosition:
		actual = sourceOwnRows
	case checkpoint != 0 && status.RestoredFrom == checkpoint:
		actual = sourceSnapshot
	}
	if actual != expected {
		t.Fatalf("the view took source %d, expected %d; it has status %+v and error %v", actual, expected, status, err)
	}
	if expected != 0 {
		ownPosition = f.Log.GetPosition()
		if hasSharedMarker(options) || hasSavedText(t, options.CacheDirectory, "marker") || len(listSharedFiles(options, "blocks")) != 1 {
			t.Errorf("the serving view has erased content, or other files than its own: %v", listSharedFiles(options, "blocks"))
		}
	} else if c.ownRows == "none" {
		return
	}
	// Whatever the start chose, the next one has rows of its own.
	v.killProcess(t)
	f.requireStart(startCaseSource{f.Source, startCase{snapshot: "lost"}}, options, ownPosition)
}

func TestStartTakesTheSourceOfTheModelAndLosesNoRows(t *testing.T) {
	for _, ownRows := range []string{"none", "shared", "saved"} {
		for _, snapshot := range []string{"none", "valid", "revoked", "lost"} {
			for _, fault := range []string{"none", "no majority", "evicted"} {
				for flags := range 4 {
					c := startCase{ownRows, snapshot, flags&1 != 0, flags&2 != 0, fault}
					if ownRows != "none" || !c.isFarBehind && fault != "evicted" {
						t.Run(fmt.Sprint(c), func(t *testing.T) { testutil.RunBubble(t, c.runStart) })
					}
				}
			}
		}
	}
}

func TestAttesterResumesPastACheckpointThatItNeedNotAttest(t *testing.T) {
	for _, name := range []string{"attested alone", "superseded"} {
		t.Run(name, func(t *testing.T) {
			f, options := newFixture(t), Options{CacheDirectory: t.TempDir(), Attest: name == "attested alone"}
			source := f.newAttesterSource("attester")
			f.admin.AppendEvent("plain", "k", "a")
			v := f.openView(source, options)
			if options.Attest {
				f.appendSnapshot(v)
			} else {
				f.appendSnapshot()
			}
			position := v.getAtHead("k").Position
			testutil.RequireNoError(t, v.Close())
			if !options.Attest {
				f.appendSnapshot()
			}
			options.Attest = true
			if v = f.openView(source, options); v.getAtHead("k").Position < position || v.getStatus().ResumedFrom != position {
				t.Errorf("status = %+v, expected ResumedFrom %d", v.getStatus(), position)
			}
		})
	}
}
