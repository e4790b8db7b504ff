package recovery

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// countryModel is the clusters that have run one shard, of which only the store's owner uploads.
type countryModel struct {
	t      *testing.T
	random *rand.Rand
	bucket objectstore.Bucket
	// recordsEpochs is false at feature level 1.
	recordsEpochs bool
	clusters      []*logtest.Log
	owner         *logtest.Log
	// uploads has each history at the time of an upload, and backups at the time of any append.
	uploads, backups []*logtest.Log
}

func copyLog(log *logtest.Log) *logtest.Log { return log.Fork(log.GetPosition()) }

func getEpochNumber(log *logtest.Log) uint64 { return log.CopyVerifier().GetEpochNumber() }

func isPrefix(prefix, log *logtest.Log) bool {
	return prefix.GetPosition() <= log.GetPosition() && log.GetChainHash(prefix.GetPosition()) == prefix.GetChainHash(prefix.GetPosition())
}

func (m *countryModel) pickLog(logs []*logtest.Log) *logtest.Log {
	return logs[m.random.IntN(len(logs))]
}

func (m *countryModel) appendEvents(cluster *logtest.Log) {
	for range 1 + m.random.IntN(20) {
		cluster.Admin.AppendEvent("scan", "key", fmt.Sprint("payload-", len(m.backups)))
	}
	m.backups = append(m.backups, copyLog(cluster))
}

func (m *countryModel) upload() {
	archiveHistory(m.t, m.bucket, m.owner)
	m.uploads = append(m.uploads, copyLog(m.owner))
}

func (m *countryModel) takeStoreOver(cluster *logtest.Log) {
	claimant := storage.Claimant{Registry: cluster.Country.GetRegistry(), Shard: cluster.Name, ShardEpoch: getEpochNumber(cluster)}
	testutil.RequireNoError(m.t, claimant.TakeOwnership(m.t.Context(), m.bucket))
	m.owner = cluster
}

func (m *countryModel) runStep() {
	switch m.random.IntN(4) {
	case 0:
		m.appendEvents(m.pickLog(m.clusters))
	case 1:
		restored := copyLog(m.pickLog(m.backups))
		if m.recordsEpochs {
			restored.AppendData(restored.CopyVerifier().BuildEpoch(uint64(len(m.clusters)), nil).Data)
		}
		m.appendEvents(restored)
		m.clusters = append(m.clusters, restored)
		m.takeStoreOver(restored)
	case 2:
		m.takeStoreOver(m.pickLog(m.clusters))
	default:
		m.appendEvents(m.owner)
	}
	if m.random.IntN(5) > 0 {
		m.upload()
	}
}

// checkResult checks the history that a command has taken without an accepted loss, or its refusal. start is the node's history.
func (m *countryModel) checkResult(start *logtest.Log, position uint64, chainHash entry.Hash, refusal error) {
	m.t.Helper()
	ownerEpoch := getEpochNumber(m.owner)
	if refusal != nil {
		if !strings.Contains(refusal.Error(), "--accept-loss-after nl/rtm=") && entry.GetCode(refusal) != entry.CodeForkDetected {
			m.t.Errorf("the refusal names no choice: %v", refusal)
		}
		// A single segment has no object that an abandoned history could have left.
		isSmall := true
		for _, upload := range m.uploads {
			isSmall = isSmall && upload.GetPosition() < segmentLength
		}
		if m.recordsEpochs && isSmall && isPrefix(start, m.owner) && isPrefix(m.owner, m.uploads[len(m.uploads)-1]) {
			m.t.Errorf("the store has all of its owner's history, which continues position %d: %v", start.GetPosition(), refusal)
		}
		return
	}
	for _, history := range m.backups {
		if position > history.GetPosition() || history.GetChainHash(position) != chainHash {
			continue
		}
		taken := history.Fork(position)
		if epoch := getEpochNumber(taken); epoch < ownerEpoch || epoch > ownerEpoch && epoch != getEpochNumber(start) {
			m.t.Errorf("position %d of epoch %d was taken, but epoch %d owns the store", position, epoch, ownerEpoch)
		}
		for _, upload := range m.uploads {
			if epoch := getEpochNumber(upload); epoch == ownerEpoch && !isPrefix(upload, taken) {
				m.t.Errorf("the history that ends at position %d lacks the owner's stored receipt at position %d", position, upload.GetPosition())
			} else if epoch != ownerEpoch && epoch == getEpochNumber(taken) {
				m.t.Errorf("the handover to epoch %d was reversed, but its history was taken", epoch)
			}
		}
		return
	}
	m.t.Errorf("no cluster had the history that ends at position %d", position)
}

func TestRestoreAndRecoveryKeepTheOwnersReceiptsOrRefuse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first := logtest.NewLog(t)
			m := &countryModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), bucket: uploadHistories(t), recordsEpochs: seed%4 > 0, clusters: []*logtest.Log{first}}
			m.takeStoreOver(first)
			m.appendEvents(first)
			m.upload()
			for range 2 + seed%5 {
				m.runStep()
			}
			empty := startRestoredNode(t, first, 0, m.bucket)
			if stored, err := FindStoredHistory(t.Context(), first.Country.GetRegistry(), first.Name, empty.shard, nil); err != nil {
				m.checkResult(first.Fork(1), 0, entry.Hash{}, err)
			} else {
				m.checkResult(first.Fork(1), stored.Position, stored.ChainHash, nil)
			}
			for _, backup := range m.backups {
				n, request := startRestoredNode(t, backup, backup.GetPosition(), m.bucket), giveHead(backup, backup.GetPosition())
				plan, refusal := n.planRecovery(request)
				m.checkResult(backup, plan.Position, plan.ChainHash, refusal)
				request.AcceptLossAfter = &plan.Position
				if _, err := n.planRecovery(request); err != nil && !strings.Contains(err.Error(), "with the same epoch end at") {
					t.Errorf("the loss after position %d is accepted, but: %v", plan.Position, err)
				}
				n.stop()
			}
		})
	}
}
