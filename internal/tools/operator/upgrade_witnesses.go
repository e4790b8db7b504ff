package operator

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/witness"
)

// fetchWitnessVersions asks those of witnesses that are other countries' nodes. They read the registry
// without a grant, so no node lists them as clients. Any other witness reads no entry.
func fetchWitnessVersions(ctx context.Context, witnesses []entry.Witness) []NodeVersion {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	versions := make([]NodeVersion, 0, len(witnesses))
	var group sync.WaitGroup
	for _, listed := range witnesses {
		address, isNode := witness.FindNodeAddress(listed)
		if !isNode {
			continue
		}
		versions = append(versions, NodeVersion{Name: listed.Name})
		version := &versions[len(versions)-1] // The capacity suffices, so no append moves it.
		group.Go(func() {
			target := transport.Target{Address: address, PublicKey: listed.PublicKey}
			httpClient := transport.NewHTTPClient(nil, target)
			defer httpClient.CloseIdleConnections()
			if report, err := transport.Call(ctx, transport.NewAdminClient(httpClient, target.GetURL()).GetStatus, &api.GetStatusRequest{}); err == nil {
				version.IsReachable, version.Version, version.MaxFeatureLevel = true, report.GetVersion(), getMaxFeatureLevel(report)
			}
		})
	}
	group.Wait()
	return versions
}

// checkWitnessSupport fails if a witness has reported support only below level. One that does not answer blocks nothing.
func (s UpgradeStatus) checkWitnessSupport(level entry.FeatureLevel) error {
	for _, listed := range s.Witnesses {
		if listed.IsReachable && listed.MaxFeatureLevel < level {
			return newUnsafeChangeError("witness %s supports feature level %d, expected %d, so it would stop cosigning; have its country upgrade that node, or remove it with 'chainlog witness remove'",
				listed.Name, listed.MaxFeatureLevel, level)
		}
	}
	return nil
}
