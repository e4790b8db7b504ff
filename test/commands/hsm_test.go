package commands

import (
	"regexp"
	"testing"
)

// The name is short because the directory's path is part of that of the agent's socket.
func TestHSMGuide(t *testing.T) {
	t.Parallel()
	requireTools(t, "jq", "ssh-agent", "ssh-add", "ssh-keygen")
	shell := startDocumentShell(t, t.TempDir())
	shell.runExamples(readGuide(t, "create-a-country"))
	if output := shell.runExamples(readGuide(t, "hsm-keys")); !regexp.MustCompile(`line 1: saved in nl/rtm`).MatchString(output) {
		t.Errorf("the guide printed:\n%s", output)
	}
	output := shell.runExamples("```sh\n" + `chainlog audit nl/rtm --key-file operator.pub
ssh-add -q -D
cp rotation.json before.json
chainlog sign rotation.json --key-file official.pub 2>&1 || echo "sign failed"
cmp rotation.json before.json
chainlog read nl/rtm --key-file operator.pub 2>&1 || echo "read failed"
` + "```")
	if !regexp.MustCompile(`(?s) 0 tampered.*did not sign with SHA256:.*sign failed.*did not sign with SHA256:.*read failed`).MatchString(output) {
		t.Errorf("the commands printed:\n%s\nexpected an audit, and then two errors that name the key which the agent lacks", output)
	}
}
