package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestLostNodeDoesNotReplaceTheRecoveredRegistry(t *testing.T) {
	t.Parallel()
	cluster, lost := restoreBeforeMove(t)
	endpoint := testutil.Must(cluster.Client.GetEndpoint(harness.NewContext(t), "nl", cluster.MustFindLeader("nl/_registry").Name))
	getRegistryHead := func() string {
		service := transport.NewReadClient(endpoint.HTTPClient, endpoint.URL)
		response := testutil.Must(transport.Call(harness.NewContext(t), service.GetHead, &api.GetHeadRequest{Shard: "nl/_registry"}))
		body, _, _ := strings.Cut(string(response.Head), "\n\n")
		return body
	}
	recovered := getRegistryHead()
	cluster.MustStart(lost)
	var err error
	harness.WaitUntil(t, "the lost node reports registry_fork", func() bool {
		if head := getRegistryHead(); head != recovered {
			err = fmt.Errorf("the leader has adopted the abandoned head %q", head)
		}
		return err != nil || strings.Contains(lost.ReadLogTail(), "registry_fork")
	})
	testutil.ExpectFailure(t, "has adopted the abandoned head", err)
}
