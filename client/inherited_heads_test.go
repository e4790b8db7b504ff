package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestConsumerAppliesAnImportOnlyUnderAHeadOfTheCountrysMajority(t *testing.T) {
	t.Parallel()
	for _, hasMajority := range []bool{true, false} {
		cluster := fakecluster.StartWithoutShards(t, 3)
		country := cluster.CreateShard("nl")
		port := cluster.ServeLog(country.CreatePendingPort("nl/rtm"))
		source := country.AppendSplit(port)
		if !hasMajority {
			source.Head.Signatures = source.Head.Signatures[:1]
		}
		port.AppendInherited(testutil.Must(verifier.BuildInheritance(source))...)
		ctx, cancel := context.WithCancelCause(withTimeout(t, time.Minute))
		options := client.ConsumerOptions{OnAlarm: func(alarm client.Alarm) { cancel(alarm.Err) }}
		consumer := testutil.Must(cluster.NewClient(cluster.Country.AdminSigner).NewConsumer(t.Context(), port.Name, options))
		t.Cleanup(consumer.Close)
		if hasMajority {
			requireRecords(t, consumer, port, entry.GenesisPosition)
			continue
		}
		for record, err := range consumer.ReadRecords(ctx) {
			if err == nil && record.Position != entry.GenesisPosition {
				t.Fatalf("the consumer returned position %d of the import", record.Position)
			}
		}
		testutil.RequireCode(t, context.Cause(ctx), entry.CodeInvalidHead)
	}
}
