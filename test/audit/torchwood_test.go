package audit

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// These tests use filippo.io/torchwood v0.6.1, an implementation of C2SP by other authors.

// originLine is a line of `witness origin --json`.
type originLine struct {
	Origin   string   `json:"origin"`
	Keys     []string `json:"keys"`
	TileURLs []string `json:"tile_urls"`
}

// buildTool returns the path of a tool in go.mod, so that it can run as a direct child process.
func buildTool(t *testing.T, name string) string {
	build := exec.CommandContext(t.Context(), "go", "tool", "-n", name)
	build.Stderr = t.Output()
	path, err := build.Output()
	testutil.RequireNoError(t, err)
	return string(bytes.TrimSpace(path))
}

// serveSSHAgent serves key, as litewitness expects it, and returns the path of the socket.
func serveSSHAgent(t *testing.T, key *entry.Signer) string {
	keyring := agent.NewKeyring()
	testutil.RequireNoError(t, keyring.Add(agent.AddedKey{PrivateKey: key.GetPrivateKey()}))
	directory, err := os.MkdirTemp("", "agent") //nolint:usetesting // The path of t.TempDir can exceed the limit of a socket's.
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("unix", filepath.Join(directory, "socket"))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(listener.Close(), os.Remove(directory))) })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_ = agent.ServeAgent(keyring, conn) // It ends with an error when litewitness exits.
		}
	}()
	return listener.Addr().String()
}

// startLitewitness runs torchwood's witness for the shards of country nl.
func startLitewitness(t *testing.T, cluster *harness.Cluster) witnessLine {
	const name = "witness.example"
	database, key := filepath.Join(t.TempDir(), "witness.db"), entry.GenerateSigner()
	witnessctl := buildTool(t, "witnessctl")
	runWitnessctl := func(arguments ...string) {
		if output, err := exec.CommandContext(t.Context(), witnessctl, append(arguments, "-db", database)...).CombinedOutput(); err != nil {
			t.Fatalf("witnessctl %q: %v\n%s", arguments, err, output)
		}
	}
	for _, shard := range harness.DecodeLines[originLine](t, cluster.MustRun("", "witness", "origin", "nl/*")) {
		runWitnessctl("add-log", "-origin", shard.Origin)
		for _, verifierKey := range shard.Keys {
			runWitnessctl("add-key", "-origin", shard.Origin, "-key", verifierKey)
		}
	}
	sshKey, sshErr := ssh.NewPublicKey(key.GetPrivateKey().Public())
	signer, signerErr := torchwood.NewCosignatureSigner(name, key.GetPrivateKey())
	address, addressErr := cluster.Ports.AllocateAddress()
	testutil.RequireNoError(t, errors.Join(sshErr, signerErr, addressErr))
	server := exec.CommandContext(t.Context(), buildTool(t, "litewitness"), "-name", name, "-db", database, "-listen", address,
		"-ssh-agent", serveSSHAgent(t, key), "-key", ssh.FingerprintSHA256(sshKey))
	server.Stderr = t.Output()
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.
	return witnessLine{Name: name, Key: signer.Verifier().String(), URL: "http://" + address}
}

// fetchTree waits for a checkpoint of at least minSize that two of the shard's keys signed.
func fetchTree(t *testing.T, fetcher *torchwood.TileFetcher, shard originLine, minSize int) tlog.Tree {
	var verifiers []note.Verifier
	for _, key := range shard.Keys {
		verifier, err := note.NewVerifier(key)
		testutil.RequireNoError(t, err)
		verifiers = append(verifiers, verifier)
	}
	var checkpoint torchwood.Checkpoint
	harness.WaitUntil(t, "the replica serves the head", func() bool {
		data, err := fetcher.ReadEndpoint(harness.NewContext(t), "checkpoint")
		testutil.RequireNoError(t, err)
		signed, err := note.Open(data, note.VerifierList(verifiers...))
		testutil.RequireNoError(t, err)
		if checkpoint, err = torchwood.ParseCheckpoint(signed.Text); err != nil || checkpoint.Origin != shard.Origin || len(signed.Sigs) < 2 {
			t.Fatalf("checkpoint is not a majority-signed one of %s (%v):\n%s", shard.Origin, err, data)
		}
		return checkpoint.N >= int64(minSize)
	})
	return checkpoint.Tree
}

func TestTorchwoodClientReadsTilesAndChecksProofs(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), harness.NewContext(t)
	shard := harness.DecodeLine[originLine](t, cluster.MustRun("", "witness", "origin", "nl/rtm"))
	authority, err := os.ReadFile(filepath.Join(cluster.Directory, "nl", "ca.crt"))
	testutil.RequireNoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}
	defer httpClient.CloseIdleConnections()
	fetcher, err := torchwood.NewTileFetcher(shard.TileURLs[0], torchwood.WithHTTPClient(httpClient))
	testutil.RequireNoError(t, err)
	tileClient, err := torchwood.NewClient(fetcher)
	testutil.RequireNoError(t, err)

	appendEvents(cluster, "early", 100)
	oldTree := fetchTree(t, fetcher, shard, 101)
	receipts := harness.DecodeLines[harness.ResultLine](t, appendEvents(cluster, "late", 600))
	tree := fetchTree(t, fetcher, shard, 701)
	consistencyProof, err := tlog.ProveTree(tree.N, oldTree.N, torchwood.TileHashReaderWithContext(ctx, tree, fetcher))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, tlog.CheckTree(consistencyProof, tree.N, tree.Hash, oldTree.N, oldTree.Hash))

	for _, receipt := range []harness.ResultLine{receipts[0], receipts[300], receipts[599]} {
		index := int64(receipt.Position - 1)
		_, inclusionProof, err := tileClient.Entry(ctx, tree, index)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, tlog.CheckRecord(inclusionProof, tree.N, tree.Hash, index, tlog.RecordHash(receipt.ChainHash[:])))
	}
	// Entries stops before the last partial tile, and a second call continues there.
	records, nextIndex := cluster.ReadLog("nl/rtm"), int64(0)
	for range 2 {
		for index, leaf := range tileClient.Entries(ctx, tree, nextIndex) {
			if nextIndex = index + 1; !bytes.Equal(leaf, records[index].ChainHash[:]) {
				t.Fatalf("leaf %d is %x, expected only the chain hash %s", index, leaf, records[index].ChainHash)
			}
		}
		testutil.RequireNoError(t, tileClient.Err())
	}
	if nextIndex != tree.N {
		t.Errorf("the client read %d leaves, expected %d", nextIndex, tree.N)
	}
}
