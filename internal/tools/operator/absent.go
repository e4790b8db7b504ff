package operator

import (
	"context"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// CheckAbsentReplicas fails if a recovery could lose receipts that a node which does not answer still
// holds: the replicas with a log are too few to intersect every majority. lostNodes names the nodes
// whose disks are gone for good.
func (o *Operator) CheckAbsentReplicas(ctx context.Context, name entry.ShardName, lostNodes []string) error {
	status, err := GetShardStatus(ctx, o.Client, name)
	if err != nil || status.Leader != "" {
		return err
	}
	var absentNodes []string
	var answerCount, logCount int
	for _, replica := range status.Replicas {
		switch {
		case replica.report != nil:
			answerCount++
			if replica.State != "stale" {
				logCount++
			}
		case !slices.Contains(lostNodes, replica.Name):
			absentNodes = append(absentNodes, replica.Name)
		}
	}
	// Without a majority of answers, the replicas refuse the recovery themselves.
	majority := len(status.Replicas)/2 + 1
	if len(absentNodes) == 0 || answerCount < majority || len(status.Replicas)-logCount < majority {
		return nil
	}
	return entry.Errorf(entry.CodeUnsafeChange, "nodes %v do not answer, and may hold the only copy of entries of %s; start them, or if their disks are lost add --lost-node %s",
		absentNodes, name, strings.Join(absentNodes, ","))
}
