package devcluster

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSignalToAnExitedProcessNamesItsExitStatus(t *testing.T) {
	process := &Process{Name: "nl-1", Command: []string{"sh", "-c", "echo ready; exec sleep 600"}, LogFile: filepath.Join(t.TempDir(), "log")}
	if err := process.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	process.Kill()
	if err := process.Resume(); !errors.Is(err, os.ErrProcessDone) || !strings.Contains(err.Error(), "signal: killed") {
		t.Errorf("Resume returned %v, expected os.ErrProcessDone with the signal that ended the process", err)
	}
}
