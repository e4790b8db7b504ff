package node

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

func TestDamagedOrIncompleteSuccessorIsNoCopyOfTheHistory(t *testing.T) {
	for status, expected := range map[*api.ShardStatus]bool{
		{FirstPosition: 1}: true,
		{FirstPosition: 2}: false,
		{FirstPosition: 1, Problems: []*api.Problem{{Code: "corrupt_data"}}}: false,
	} {
		if hasIntactHistory(status) != expected {
			t.Errorf("hasIntactHistory(%v) is %t, expected %t", status, !expected, expected)
		}
	}
}
