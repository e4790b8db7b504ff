package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCheckpointsOfAReaderOnAnActiveShardStayWithinTheBudget(t *testing.T) {
	testutil.SkipIfShort(t)
	const burstBytes, bytesPerSecond = 4 << 20, 16 << 10
	c := startCluster(t, 1, nil)
	node, admin := c.nodes[0], c.writers[testShard]
	reader := admin.delegate(entry.PermissionRead)
	grant := entry.Grant{PublicKey: entry.GenerateSigner().GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend}
	for index := range entry.MaxTypePrefixes {
		grant.TypePrefixes = append(grant.TypePrefixes, fmt.Sprintf("t%0*d", entry.MaxTypeBytes-1, index))
	}
	for range (1 << 20) / (entry.MaxTypePrefixes * entry.MaxTypeBytes) {
		admin.appendEntry(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant})
	}
	store := node.running.shards.Load().byName[testShard].GetStore()
	requireValue(createCheckpoint(node, admin.signer))(t)
	startedAt, storedBytes := time.Now(), 0
	for range 6 {
		testutil.RequireNoError(t, admin.appendEvents(1))
		if created, err := createCheckpoint(node, reader.signer); err == nil {
			storedBytes += len(requireValue(store.GetCheckpoint(created.Position))(t))
		} else {
			testutil.RequireCode(t, err, entry.CodeOverloaded)
		}
	}
	if maxBytes := burstBytes + int((time.Since(startedAt).Seconds()+1)*bytesPerSecond); storedBytes == 0 || storedBytes > maxBytes {
		t.Errorf("the reader's checkpoints have %d bytes of state, expected 1 to %d", storedBytes, maxBytes)
	}
	requireValue(createCheckpoint(node, admin.signer))(t)
}
