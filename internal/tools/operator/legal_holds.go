package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
)

// ProblemLegalHoldUnconfirmed is that of a shard whose legal holds are incomplete, or fewer than another shard's.
const ProblemLegalHoldUnconfirmed = "legal_hold_unconfirmed"

// HasLegalHolds reports whether a node that answers has a legal hold in a shard of country that the client's key may read.
func HasLegalHolds(ctx context.Context, logClient *client.Client, country string) (bool, error) {
	cluster, err := fetchCountryState(ctx, logClient, country)
	if err != nil {
		return false, err
	}
	for _, report := range cluster.reports {
		for _, shard := range report.GetShards() {
			if shard.GetLegalHolds().GetCount() > 0 {
				return true, nil
			}
		}
	}
	return false, nil
}

// addLegalHoldProblems compares statuses, which are of one country.
func addLegalHoldProblems(statuses []ShardStatus) {
	var maxCount uint32
	for _, status := range statuses {
		maxCount = max(maxCount, status.legalHolds.GetCount())
	}
	for index := range statuses {
		status, message := &statuses[index], ""
		switch counts := status.legalHolds; {
		case counts.GetIncompleteCount() > 0:
			message = fmt.Sprintf("%s erases nothing, since %d of its legal holds may lack keys after a recovery or its opening", status.Shard, counts.GetIncompleteCount())
		case counts.GetCount() < maxCount && status.Position > 0 && !status.Shard.IsRegistry():
			message = fmt.Sprintf("%s shows this key %d legal holds, and another shard %d", status.Shard, counts.GetCount(), maxCount)
		default:
			continue
		}
		remedy := fmt.Sprintf("compare `chainlog legal-hold list %s` with your records, place what is missing, and run `chainlog legal-hold confirm %[1]s`", status.Shard.GetCountry())
		status.Problems = append(slices.Clip(status.Problems), Problem{ProblemLegalHoldUnconfirmed, message, remedy})
	}
}
