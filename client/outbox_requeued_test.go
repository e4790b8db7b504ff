package client_test

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLostOutboxEntriesPrecedeSignedQueuedOnes(t *testing.T) {
	for _, startsSession := range []bool{false, true} {
		t.Run(fmt.Sprint(startsSession), func(t *testing.T) {
			f := newFixture(t, 3)
			outbox, backupPosition := openOutbox(t, t.TempDir()), f.Log.GetPosition()
			if enqueuePayloads(t, outbox, "lost 1", "lost 2"); startsSession {
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			}
			enqueuePayloads(t, outbox, "signed")
			f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
				if hasPayload(decoded, "signed") {
					return fakecluster.NewRefusal(entry.Errorf(entry.CodeLimitExceeded, "refused by the test"))
				}
				return handle(data)
			})
			testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeLimitExceeded)
			enqueuePayloads(t, outbox, "unsigned")

			f.Log = f.Log.Fork(backupPosition)
			f.SetBehavior(fakecluster.Behavior{Log: f.Log})
			testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.client))
			enqueuePayloads(t, outbox, "lost 1")
			enqueuePayloads(t, outbox, "lost 2", "signed", "unsigned", "new")
			requireQueuedCount(t, outbox, 5)
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			f.requireUploaded(outbox, "lost 1", "lost 2", "signed", "unsigned", "new")
		})
	}
}

func TestOutboxOfARecreatedPortChecksItsCountryReceipts(t *testing.T) {
	cluster := fakecluster.StartWithoutShards(t, 1)
	countryLog, logClient := cluster.CreateShard("nl"), cluster.NewClient(cluster.Country.AdminSigner)
	directory := t.TempDir()
	outbox := testutil.Must(client.OpenOutbox(directory, shard))
	outbox.RoutesToCountry = true
	enqueuePayloads(t, outbox, "kept", "lost")
	testutil.RequireNoError(t, errors.Join(outbox.Upload(t.Context(), logClient, nil), outbox.Close()))
	// The outbox gets the ID of a port that the restore has lost.
	database := testutil.Must(bbolt.Open(client.GetOutboxPath(directory, shard), 0o600, nil))
	testutil.RequireNoError(t, errors.Join(database.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket([]byte("shard/1")).Put([]byte(shard), make([]byte, len(entry.Hash{})))
	}), database.Close()))
	cluster.CreateShard(shard)
	cluster.SetBehavior(fakecluster.Behavior{Log: countryLog.Fork(countryLog.GetPosition() - 1)})

	outbox = openOutbox(t, directory)
	testutil.RequireCode(t, outbox.CheckReceipts(t.Context(), cluster.NewClient(cluster.Country.AdminSigner)), entry.CodeInvalidConfiguration)
	for id, expected := range map[string]client.Outcome{"kept": client.Saved, "lost": client.Refused} {
		requireEqual(t, "the outcome of "+id, testutil.Must(outbox.GetResult([]byte(id))).Outcome, expected)
	}
}
