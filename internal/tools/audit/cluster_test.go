package audit_test

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// startCluster serves a log whose event at position 3 has the payload "original".
func startCluster(t *testing.T, timeout time.Duration) (*fakecluster.Cluster, *audit.ClusterSource, *bytes.Buffer) {
	cluster := fakecluster.Start(t, 3)
	for _, payload := range []string{"first", "original", "last"} {
		cluster.Log.Admin.AppendEvent("scan", "key", payload)
	}
	options := cluster.GetClientOptions(cluster.Country.AdminSigner)
	options.Timeout = timeout
	logClient, err := client.New(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(logClient.Close)
	warnings := new(bytes.Buffer)
	return cluster, &audit.ClusterSource{
		Client: logClient, Shard: fakecluster.Shard, Trust: audittest.NewTrust(cluster.Log), Logger: slog.New(slog.NewTextHandler(warnings, nil)),
	}, warnings
}

// alterPages makes the cluster alter the event in the first alteredCount pages that it sends.
func alterPages(cluster *fakecluster.Cluster, alteredCount int32) {
	var count atomic.Int32
	cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
		response, _ := message.(*api.ReadResponse)
		if page := response.GetPage(); bytes.Contains(page.GetRecords(), []byte("original")) && count.Add(1) <= alteredCount {
			page.Records = bytes.Replace(page.GetRecords(), []byte("original"), []byte("tampered"), 1)
		}
	}})
}

func TestAuditReportsAFaultyReplicaAndUsesAnother(t *testing.T) {
	cluster, source, warnings := startCluster(t, time.Minute)
	alterPages(cluster, 1)
	if report := runAudit(t, source, audit.Options{}); report.GetError() != nil || report.VerifiedCount != 4 || !strings.Contains(warnings.String(), "position 3") {
		t.Fatalf("report is %+v, with the warnings %q", report, warnings)
	}
}

func TestAuditFailsIfEveryReplicaLies(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	alterPages(cluster, 100)
	requireFailureAt(t, "altered payload", runAudit(t, source, audit.Options{}), 3)
}

func TestAuditFailsWithoutRequiredCosignatures(t *testing.T) {
	testutil.SkipIfShort(t)
	_, source, _ := startCluster(t, 2*time.Second)
	source.Trust.WitnessPolicy.MinCount = 1
	if _, err := audit.Run(t.Context(), source, audit.Options{}); entry.GetCode(err) != entry.CodeMissingCosignatures {
		t.Fatalf("error is %v, expected %s", err, entry.CodeMissingCosignatures)
	}
}

func TestAuditRefusesAReplayedCosignature(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct {
		age, timeout time.Duration
		expected     entry.Code
	}{{time.Minute, time.Minute, ""}, {time.Hour, 2 * time.Second, entry.CodeMissingCosignatures}} {
		cluster, source, _ := startCluster(t, test.timeout)
		signer := entry.GenerateSigner()
		source.Trust.WitnessPolicy = proof.WitnessPolicy{Witnesses: []entry.Witness{{Name: "witness", PublicKey: signer.GetPublicKey()}}, MinCount: 1}
		cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			response, _ := message.(*api.GetHeadResponse)
			if head, err := proof.ParseHead(response.GetHead()); err == nil {
				head.Signatures = append(head.Signatures, proof.CosignHead(head, "witness", signer, uint64(time.Now().Add(-test.age).Unix())))
				response.Head = head.Encode()
			}
		}})
		if _, err := audit.Run(t.Context(), source, audit.Options{}); entry.GetCode(err) != test.expected {
			t.Errorf("with a cosignature of age %s, the error is %v, expected code %q", test.age, err, test.expected)
		}
	}
}

func TestOnlyAConfirmedHeadShowsThatTheLogEndsBeforeAKeptOne(t *testing.T) {
	testutil.SkipIfShort(t)
	cluster, source, _ := startCluster(t, time.Minute)
	options := audit.Options{KeptHeads: []proof.Head{cluster.Log.GetHead()}}
	cluster.SetBehavior(fakecluster.Behavior{IsIsolated: true, MaxPosition: 3})
	_, err := audit.Run(t.Context(), source, options)
	testutil.RequireCode(t, err, entry.CodeNoQuorum)
	cluster.SetBehavior(fakecluster.Behavior{})
	longer := cluster.Log.Fork(cluster.Log.GetPosition())
	longer.Admin.AppendEvent("scan", "key", "lost")
	options.KeptHeads[0] = longer.GetHead()
	testutil.RequireCode(t, runAudit(t, source, options).GetError(), entry.CodeTruncated)
}

func TestAuditTakesNoPageFromAReplicaThatLacksATombstone(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	lagging := cluster.Log.Fork(cluster.Log.GetPosition())
	cluster.Log.Admin.EraseKey("key")
	cluster.Log.Compact()
	testutil.Must(source.GetHead(t.Context()))
	requireErased := func(page audit.Page) error {
		if bytes.Contains(page.Records, []byte("original")) {
			t.Error("the page has the erased payload")
		}
		return nil
	}
	testutil.RequireNoError(t, source.ReadPage(t.Context(), 3, 3, requireErased))
	cluster.SetBehavior(fakecluster.Behavior{Log: lagging})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := source.ReadPage(ctx, 3, 3, requireErased); err == nil {
		t.Error("ReadPage has accepted the page of a lagging replica")
	}
}
