package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// runningRegistryTimeout bounds the read of one node's whole registry.
const runningRegistryTimeout = time.Minute

// listRunningReplicas returns the replicas of the named shard that answer with a valid head. state is the registry of the backup or the store.
func (r *Restorer) listRunningReplicas(ctx context.Context, name entry.ShardName, state *registry.State) []recovery.RunningReplica {
	// A node that cannot load its certificate reaches no peer, and CheckCertificate reports that.
	loaded, err := loadCredentials(r.config)
	if err != nil {
		return nil
	}
	// The shard may have moved since. The longer registry may be an abandoned one, so state counts too.
	running := fetchLongerRegistry(ctx, r.config, loaded, state)
	nodes := state.ListReplicaNodes(name)
	for _, node := range running.ListReplicaNodes(name) {
		if !slices.ContainsFunc(nodes, func(listed entry.Node) bool { return getTarget(listed) == getTarget(node) }) {
			nodes = append(slices.Clip(nodes), node)
		}
	}
	replicas := make([]recovery.RunningReplica, len(nodes))
	var requests sync.WaitGroup
	for i, node := range nodes {
		if node.PublicKey == r.self.PublicKey {
			continue
		}
		target := getTarget(node)
		service := transport.NewPeerClient(loaded.getHTTPClient(target, true), target.GetURL())
		requests.Go(func() {
			response, _ := transport.CallWithTimeout(ctx, registryCopyTimeout, service.FetchHead, &api.FetchHeadRequest{Shard: string(name)})
			if head, err := proof.ParseHead(response.GetHead()); err == nil && (state.VerifyHead(name, head) == nil || running.VerifyHead(name, head) == nil) {
				replicas[i] = recovery.RunningReplica{Records: history.RemotePeer{NodeName: node.Name, Shard: name, Service: service}, Head: head}
			}
		})
	}
	requests.Wait()
	return slices.DeleteFunc(replicas, func(found recovery.RunningReplica) bool { return found.Records == nil })
}

// fetchLongerRegistry returns the longest verified registry that a seed or a node of state serves, or state if none is longer.
func fetchLongerRegistry(ctx context.Context, config Config, loaded *credentials, state *registry.State) *registry.State {
	var targets []transport.Target
	for _, node := range state.ListNodes() {
		targets = append(targets, getTarget(node))
	}
	for _, address := range config.SeedAddresses {
		targets = append(targets, transport.Target{Address: address, Unauthenticated: true})
	}
	type source struct {
		service apiconnect.ReadServiceClient
		head    proof.Head
	}
	sources := make([]source, len(targets))
	var requests sync.WaitGroup
	for i, target := range targets {
		sources[i].service = transport.NewReadClient(loaded.getHTTPClient(target, false), target.GetURL())
		requests.Go(func() {
			response, _ := transport.CallWithTimeout(ctx, registryCopyTimeout, sources[i].service.GetHead, &api.GetHeadRequest{Shard: string(state.GetName())})
			if head, err := proof.ParseHead(response.GetHead()); err == nil {
				sources[i].head = head
			}
		})
	}
	requests.Wait()
	sources = slices.DeleteFunc(sources, func(found source) bool { return found.head.Size <= state.GetPosition() })
	slices.SortFunc(sources, func(a, b source) int { return cmp.Compare(b.head.Size, a.head.Size) })
	for _, found := range sources {
		ctx, cancel := context.WithTimeout(ctx, runningRegistryTimeout)
		replay := verifier.New(getRegistryID(state))
		reader := batch.Reader{ShardID: replay.GetShardID(), Source: transport.NewPageSource(found.service, state.GetName())}
		_, err := reader.ReadRegistry(ctx, replay, found.head, append(state.ListSetDigests(), config.TrustedReplicaSets...))
		if cancel(); err == nil {
			return replay.GetRegistry()
		}
	}
	return state
}
