package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestKnownHeadsSkipAConsumersEvidence(t *testing.T) {
	directory, head := t.TempDir(), logtest.NewCountry(t, "nl").CreateShard("nl/rtm").GetHead()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "rtm.head"), head.Encode(), 0o600))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "chainlog-fork_detected-01-02.json"), []byte(`{"heads":[]}`), 0o600))
	if heads := testutil.Must(loadKnownHeads([]string{directory})); len(heads) != 1 || len(heads["nl/rtm"]) != 1 {
		t.Errorf("the heads are %v, expected one of nl/rtm", heads)
	}
}

func TestKnownHeadsIncludeAHeadThatIsNamedLikeEvidence(t *testing.T) {
	directory, head := t.TempDir(), logtest.NewCountry(t, "nl").CreateShard("nl/rtm").GetHead()
	for _, name := range []string{"rtm.head", "chainlog-rtm.head"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), head.Encode(), 0o600))
	}
	if heads := testutil.Must(loadKnownHeads([]string{directory})); len(heads["nl/rtm"]) != 2 {
		t.Errorf("%d heads of nl/rtm were loaded, expected 2", len(heads["nl/rtm"]))
	}
}

func TestHeadWithADamagedOriginIsInvalid(t *testing.T) {
	head, path := logtest.NewLog(t).SignHead(1), filepath.Join(t.TempDir(), "head")
	head.Origin = proof.FormatOrigin("nl/rtm", entry.Hash{1})
	testutil.RequireNoError(t, os.WriteFile(path, head.Encode(), 0o600))
	_, _, err := loadHead(path)
	testutil.RequireCode(t, err, entry.CodeInvalidHead)
}
