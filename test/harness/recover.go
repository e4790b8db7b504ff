package harness

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

var lossAcceptancePattern = regexp.MustCompile(`--accept-loss-after (\S+=\d+)`)

// RecoverWithLoss runs `recover` on pattern, and once more with each --accept-loss-after that it names.
func (c *Cluster) RecoverWithLoss(pattern string) Result {
	arguments := []string{"recover", pattern}
	result := c.Run("", arguments...)
	matches := lossAcceptancePattern.FindAllStringSubmatch(result.Stderr, -1)
	if len(matches) == 0 {
		return result
	}
	for _, match := range matches {
		arguments = append(arguments, "--accept-loss-after", match[1])
	}
	return c.Run("", arguments...)
}

// RecoverRegistry waits until nl/_registry has a leader, and accepts the loss that `recover` names for it.
func (c *Cluster) RecoverRegistry() {
	c.t.Helper()
	WaitUntil(c.t, "the registry resumes", func() bool { return c.RecoverWithLoss("nl/_registry").ExitCode == 0 })
}

// ResumeWithoutRegistry resumes shard on process with the head at headPath, as the command of an earlier release does
// while the registry has no leader.
func (c *Cluster) ResumeWithoutRegistry(process *devcluster.Process, shard entry.ShardName, headPath string) {
	c.t.Helper()
	WaitUntil(c.t, "the shard resumes on "+process.Name, func() bool {
		err := c.recoverOnNode(process, shard, headPath)
		return err == nil || entry.GetCode(err) == entry.CodeAlreadyExists
	})
}

// WaitForNodeRefusal waits until process itself refuses the request of ResumeWithoutRegistry with each of texts.
// It fails the test if the shard resumes.
func (c *Cluster) WaitForNodeRefusal(process *devcluster.Process, shard entry.ShardName, headPath string, texts ...string) {
	c.t.Helper()
	WaitUntil(c.t, fmt.Sprintf("node %s refuses with %q", process.Name, texts), func() bool {
		err := c.recoverOnNode(process, shard, headPath)
		if err == nil || entry.GetCode(err) == entry.CodeAlreadyExists {
			c.t.Fatalf("shard %s has resumed on node %s, expected a refusal with %q", shard, process.Name, texts)
		}
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(err.Error(), text) })
	})
}

func (c *Cluster) recoverOnNode(process *devcluster.Process, shard entry.ShardName, headPath string) error {
	request := &api.RecoverRequest{Shard: string(shard), Heads: [][]byte{testutil.Must(os.ReadFile(headPath))}}
	// The Client's registry may have removed that node.
	target := transport.Target{Address: process.Address, Unauthenticated: true}
	httpClient := transport.NewHTTPClient(c.Client.GetCertificate(), target)
	defer httpClient.CloseIdleConnections()
	_, err := transport.Call(NewContext(c.t), transport.NewAdminClient(httpClient, target.GetURL()).Recover, request)
	return err
}
