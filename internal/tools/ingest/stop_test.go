package ingest

import (
	"strings"
	"testing"
)

func TestAssumeNewContinuesOnlyTheInputThatStopped(t *testing.T) {
	t.Parallel()
	// With largePayloadBytes, the first batch ends before the inputs differ.
	prefix := strings.Repeat("scan_in ", maxOutboxBatchBytes/largePayloadBytes+1)
	for _, payloadBytes := range []int{0, largePayloadBytes} {
		for suffix, expected := range map[string]string{"scan2": "scan2", "": prefix, "scan3": prefix + "scan3"} {
			f := newFixture(t)
			f.payloadBytes = payloadBytes
			f.appendLines(f.reader, AssumeNothing, "scan2")
			f.requireAmbiguity(true, prefix+"scan2")
			if f.appendLines(f.writer, AssumeNew, prefix+suffix).hasFailure {
				f.requireLog("scan2 " + prefix)
				f.appendLines(f.writer, AssumeNew, prefix+suffix)
			}
			f.requireLog("scan2 " + prefix + expected)
		}
	}
}
