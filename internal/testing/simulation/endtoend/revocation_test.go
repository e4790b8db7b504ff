package endtoend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// The nodes of one shard miss a revocation, and hear of it only through links that are slower than their own.
func TestReturningNodesTakeNoEntryBeforeARevocationThatTheyMissed(t *testing.T) {
	const otherShard, outageDuration, roundTrip = "nl/ams", 5 * time.Second, 80 * time.Millisecond
	for _, fault := range []string{"restart", "partition", "partition with backoff"} {
		t.Run(fault, func(t *testing.T) {
			runSimulation(t, 0, func(t *testing.T) {
				c := startClusterWith(t, nodeCount+1, func(*node.Config) {})
				ctx, replicas := t.Context(), testutil.Must(c.administrator.GetRegistry(t.Context(), country)).ListReplicaNodes(shard)
				hosts := slices.DeleteFunc(slices.Clone(c.nodes), func(member *process) bool {
					return !slices.ContainsFunc(replicas, func(host entry.Node) bool { return host.Name == member.name })
				})
				other := c.nodes[slices.IndexFunc(c.nodes, func(member *process) bool { return !slices.Contains(hosts, member) })]
				countryOperator := operator.Operator{Client: c.administrator, Country: country}
				testutil.Must(countryOperator.CreateShard(ctx, operator.ShardOptions{Name: otherShard, NodeNames: []string{other.name}}))
				stolen, signer := c.grantNewKey(entry.PermissionAppend), c.administrator.GetSigner()
				writers := make([]*client.Writer, 8)
				for index := range writers {
					_, thief := c.startClient(fmt.Sprint("thief-", index), stolen)
					writers[index] = thief.NewWriter(shard, client.WriterOptions{})
					defer writers[index].Close()
					testutil.RequireNoError(t, appendRandomBytes(t, writers[index], 10))
				}
				revocation := entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &entry.RevokeKey{
					PublicKey: stolen.GetPublicKey(), Signer: signer.GetPublicKey(), Country: country, ScopeID: testutil.Must(c.administrator.GetShardID(ctx, entry.GetRegistryName(country))),
				}}
				revocation.Sign(entry.Hash{}, signer)

				for index, host := range hosts {
					if host.SetRoundTrip(other.Machine, roundTrip); fault == "restart" {
						host.stop()
					} else {
						host.Partition(hosts[(index+1)%len(hosts)].Machine, outageDuration)
						host.Partition(other.Machine, outageDuration+400*time.Millisecond)
					}
					if fault == "partition with backoff" {
						host.Partition(other.Machine, outageDuration+time.Second)
						host.DelayConnections(other.Machine, 2*outageDuration)
					}
				}
				time.Sleep(time.Second)
				testutil.RequireNoError(t, c.administrator.SubmitNew(ctx, otherShard, revocation.Encode())[0].Err)
				results := make(chan error)
				for index, writer := range writers {
					go func() {
						time.Sleep(time.Duration(index) * 60 * time.Millisecond)
						results <- appendRandomBytes(t, writer, 10)
					}()
				}
				for _, host := range hosts {
					if fault == "restart" {
						c.startNode(host)
					}
				}
				for range writers {
					if err := <-results; entry.GetCode(err) != entry.CodeGrantRevoked {
						t.Errorf("the append of the revoked key has the error %v, expected %s", err, entry.CodeGrantRevoked)
					}
				}
			})
		})
	}
}
