package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// TakeOverStore makes the running history of shard the owner of its objects, and that of the registry the
// owner of the object store. It returns the shard's epoch.
func (o *Operator) TakeOverStore(ctx context.Context, shard entry.ShardName) (epochNumber uint64, _ error) {
	state, err := o.Client.GetConfirmedRegistry(ctx, o.Country)
	if err != nil {
		return 0, err
	}
	request := &api.TakeOverStoreRequest{Shard: string(shard), RegistryEpoch: state.GetEpochNumber()}
	response, err := client.CallReplicas(ctx, o.Client, shard, func(ctx context.Context, endpoint client.Endpoint) (*api.TakeOverStoreResponse, error) {
		return transport.Call(ctx, transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).TakeOverStore, request)
	})
	return response.GetEpoch(), err
}

// StoreRegistry returns once each object store that the cluster owns holds the registry intact, without which it restores
// nothing. It does nothing for a key that may only erase, since the registry has no erasable content.
func (o *Operator) StoreRegistry(ctx context.Context) error {
	return o.WaitUntil(ctx, func() (string, error) {
		state, err := getRegistry(ctx, o.Client, o.Country)
		if err != nil {
			return "", err
		}
		switch err = o.Client.StoreRecords(ctx, state.GetName(), state.GetPosition()); {
		case entry.GetCode(err) == entry.CodePermissionDenied || errors.Is(err, client.ErrStoreNotOwned):
			return "", nil
		case entry.GetCode(err) == entry.CodeUnavailable:
			return fmt.Sprintf("the registry's upload to the object store (%v)", err), nil
		}
		return "", err
	})
}

// storeSettings are the URLs of a node's object stores.
type storeSettings struct{ first, second string }

func (s storeSettings) configureNode(config *node.Config) {
	config.ObjectStore, config.SecondObjectStore = s.first, s.second
}

// fetchStoreSettings returns the settings that a majority of the registry's replicas reports, or zero. A node sends
// records to those URLs, so one answer does not suffice.
func (o *Operator) fetchStoreSettings(ctx context.Context, state *registry.State) storeSettings {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	replicas := state.ListReplicaNodes(state.GetName())
	answers := make(chan storeSettings, len(replicas))
	for _, replica := range replicas {
		go func() {
			var response *api.GetStoreSettingsResponse
			if service, err := getAdminService(ctx, o.Client, o.Country, replica.Name); err == nil {
				response, _ = transport.Call(ctx, service.GetStoreSettings, &api.GetStoreSettingsRequest{}) // A failure counts as no store.
			}
			answers <- storeSettings{response.GetObjectStore(), response.GetSecondObjectStore()}
		}()
	}
	answerCounts := map[storeSettings]int{}
	for range replicas {
		settings := <-answers
		if answerCounts[settings]++; answerCounts[settings] > len(replicas)/2 {
			return settings
		}
	}
	return storeSettings{}
}

// countObjectStores returns the number of stores that a node may have and, less only for an earlier release, that it is known to have.
func countObjectStores(report *api.GetStatusResponse) (maxCount, minCount int) {
	switch {
	case report.LacksObjectStore:
		return 0, 0
	case report.HasSecondObjectStore == nil:
		return 2, 0
	case *report.HasSecondObjectStore:
		return 2, 2
	}
	return 1, 1
}

// findOmittedSetting returns the setting of a store that most of the answering replicas of shard have and report lacks, or "".
func (s *clusterState) findOmittedSetting(shard registry.ShardDefinition, report *api.GetStatusResponse) string {
	ownCount, _ := countObjectStores(report)
	answerCount, holderCount := 0, 0
	for _, node := range s.registry.ListReplicaNodes(shard.Name) {
		if replica := findShardReport(s.reports[node.Number], shard.Name); replica.GetPosition() > 0 {
			_, count := countObjectStores(s.reports[node.Number])
			if answerCount++; count > ownCount || ownCount == 0 && (replica.HasObjects || replica.EvictedPosition > 0) {
				holderCount++
			}
		}
	}
	if holderCount <= answerCount/2 {
		return ""
	}
	return objectstore.SettingNames[ownCount]
}

// listOmittedStoreProblems names each replica of shard whose node has fewer object stores than another node of the country.
func (s *clusterState) listOmittedStoreProblems(shard registry.ShardDefinition) (problems []Problem) {
	countryCount := 0
	for _, report := range s.reports {
		if report != nil {
			_, count := countObjectStores(report)
			countryCount = max(countryCount, count)
		}
	}
	for _, node := range s.registry.ListReplicaNodes(shard.Name) {
		if report := s.reports[node.Number]; report != nil {
			if count, _ := countObjectStores(report); count < countryCount {
				problems = append(problems, Problem{
					"store_omitted", fmt.Sprintf("%s has no %s, unlike another node", node.Name, objectstore.SettingNames[count]), "give every node the same stores, and restart it",
				})
			}
		}
	}
	return problems
}
