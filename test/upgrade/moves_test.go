package upgrade

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestReleasedCountryWithOpenAndCancelledMovesResumes(t *testing.T) {
	r := extractArchive(t, "testdata/85b67b10b040-moves.zip")
	r.MustStart(r.Nodes...)
	r.MustRun("", "shard", "move", "nl/ams")
	r.migrate()
	r.MustRun("", "status", "--wait")
	r.MustRun("", "verify", r.getPath("receipts.jsonl"))

	r.GetNode("nl-4").Kill()
	r.MustRun("", "node", "drain", "nl", "nl-4")
	emptied := r.GetNode("nl-2")
	emptied.Kill()
	if err := emptied.Wipe(); err != nil {
		t.Fatal(err)
	}
	r.MustStart(emptied)
	r.MustRun("", "status", "--wait")
	r.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm")
}
