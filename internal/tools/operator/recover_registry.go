package operator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// seedRecoveryTimeout bounds one request of RecoverRegistryOnSeeds.
const seedRecoveryTimeout = time.Minute

// fetchSeedStatuses returns the status of each of addresses, or nil for one that does not answer.
func fetchSeedStatuses(ctx context.Context, addresses []string) []*api.GetStatusResponse {
	statuses := make([]*api.GetStatusResponse, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() { statuses[index], _ = fetchSeedStatus(ctx, address) })
	}
	group.Wait()
	return statuses
}

// SeedsLackRegistry reports whether one of addresses answers, and none that does has a signed head of the registry.
func SeedsLackRegistry(ctx context.Context, addresses []string) bool {
	statuses := slices.DeleteFunc(fetchSeedStatuses(ctx, addresses), func(status *api.GetStatusResponse) bool { return status == nil })
	return len(statuses) > 0 && !slices.ContainsFunc(statuses, func(status *api.GetStatusResponse) bool { return status.RegistryPosition > 0 })
}

// RecoverRegistryOnSeeds is RecoverShard for a registry that the Client cannot read. Without it the seeds
// cannot be authenticated, so only a signed head shows success. A seed then accepts only its own key.
func (o *Operator) RecoverRegistryOnSeeds(ctx context.Context, options RecoveryOptions) (nodeName string, err error) {
	name, statuses := entry.GetRegistryName(o.Country), fetchSeedStatuses(ctx, options.SeedAddresses)
	for index, address := range options.SeedAddresses {
		if (statuses[index] == nil || statuses[index].RegistryPosition > 0) && !slices.Contains(options.LostNodes, address) {
			return "", newUnsafeChangeError("seed %[1]s did not answer, and may hold a copy of %[2]s; start it and run recover again, or if its disk is lost add --lost-node %[1]s", address, name)
		}
	}
	err = entry.Errorf(entry.CodeNoQuorum, "no seed answers")
	for index, address := range options.SeedAddresses {
		if statuses[index] == nil {
			continue
		}
		if err = options.checkRelease(name, statuses[index].NodeName, statuses[index].MaxFeatureLevel); err != nil {
			return "", fmt.Errorf("recover %s: %w", name, err)
		}
		nodeName, err = statuses[index].NodeName, o.recoverOnSeed(ctx, address, options.buildRequest(name))
		// These codes come from a seed with another key than the Client's, or without a replica.
		if code := entry.GetCode(err); code != entry.CodePermissionDenied && code != entry.CodeUnavailable {
			break
		}
	}
	if err == nil {
		_, err = o.Client.GetCachedRegistry(ctx, o.Country)
	}
	if err != nil {
		return "", fmt.Errorf("recover %s: %w", name, err)
	}
	return nodeName, nil
}

func (o *Operator) recoverOnSeed(ctx context.Context, address string, request *api.RecoverRequest) error {
	ctx, cancel := context.WithTimeout(ctx, seedRecoveryTimeout)
	defer cancel()
	target := transport.Target{Address: address, Unauthenticated: true}
	httpClient := transport.NewHTTPClient(o.Client.GetCertificate(), target)
	defer httpClient.CloseIdleConnections()
	_, err := transport.Call(ctx, transport.NewAdminClient(httpClient, target.GetURL()).Recover, request)
	return err
}
