package endtoend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// describeRelayProblems returns the messages about unreachable relays that caller gets.
func (c *cluster) describeRelayProblems(caller *client.Client) (messages string) {
	for _, problem := range testutil.Must(operator.GetShardStatus(c.t.Context(), caller, shard)).Problems {
		if problem.Code == transport.ProblemRelaysUnreachable {
			messages += problem.Message + "\n"
		}
	}
	return messages
}

func TestStatusNamesFirewalledRelaysToReadersUntilTheyAreReachable(t *testing.T) {
	testutil.SkipIfShort(t)
	runSimulation(t, 1, func(t *testing.T) {
		c := startCluster(t)
		var relays []*reader
		setFirewall := func(dropsDials bool) {
			for _, from := range c.processes {
				for _, to := range relays {
					from.SetDropsDials(to.Machine, dropsDials)
				}
			}
		}
		// A replica advises stripes from three subscribers on, which one of them then has.
		for index := range 2*nodeCount + 1 {
			relays = append(relays, c.startReader(fmt.Sprintf("relay-%d", index), c.grantNewKey(entry.PermissionRead), true, client.ConsumerOptions{}))
			setFirewall(true)
		}
		_, stranger := c.startClient("stranger", entry.GenerateSigner())
		time.Sleep(10 * time.Second)
		named, unnamed := c.describeRelayProblems(c.administrator), c.describeRelayProblems(stranger)
		namedCount := 0
		for _, current := range relays {
			address := current.GetListenAddress().String()
			if strings.Contains(named, address) {
				namedCount++
			}
			if unnamed == "" || strings.Contains(unnamed, address) {
				t.Errorf("a key without a grant gets %q, expected the problem without the address %s", unnamed, address)
			}
		}
		if namedCount < 3 {
			t.Errorf("a reader gets %q, expected the addresses of at least 3 relays", named)
		}
		last := testutil.Must(c.administrator.CreateCheckpoint(t.Context(), shard))
		for _, current := range relays {
			c.waitUntil(current.name+" is current", func() bool { return current.getPosition() >= last.Position })
		}
		setFirewall(false)
		time.Sleep(15 * time.Second)
		if messages := c.describeRelayProblems(c.administrator); messages != "" {
			t.Errorf("without the firewall, the status still has %q", messages)
		}
	})
}
