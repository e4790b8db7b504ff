package verifier_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReadOwnVectorsAreFrozen(t *testing.T) {
	t.Parallel()
	const brokerPermissions = entry.PermissionAppend | entry.PermissionReadOwn | entry.PermissionGrant
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelCustodyControls, "nl")
	country.ProvesFacts = true
	log := country.CreateShard("nl")
	requireIssuance := func(issuer *logtest.Writer, permissions entry.Permissions, expected entry.Code) {
		t.Helper()
		content := entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: getNamedKey("holder"), Subject: "holder", Permissions: permissions}}
		if requireVerdict(t, issuer.AppendUnchecked(content), expected); content.GetFeatureLevel() != entry.FeatureLevelCustodyControls {
			t.Errorf("a grant of %s needs level %d, expected 5", permissions, content.GetFeatureLevel())
		}
	}
	broker := log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: brokerPermissions, Depth: 1})
	blind := log.Admin.Delegate(entry.Grant{Subject: "blind", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	requireIssuance(log.Root, entry.PermissionReadOwn, "")
	requireIssuance(log.Admin, entry.ReadPermissions, "")
	requireIssuance(broker, entry.PermissionAppend|entry.PermissionReadOwn, "")
	requireIssuance(broker, entry.ReadPermissions, entry.CodeGrantTooWide)
	requireIssuance(blind, entry.PermissionReadOwn, entry.CodeGrantTooWide)
	port := log.OpenPort("nl/rtm")
	position := port.GetInheritedWriter(broker).AppendEvent("declared", "box", "")
	port.AppendCheckpoint()
	requireFrozenVectors(t, "../testdata/read_own_vectors.json", []*logtest.Log{country.Registry, log, port}, []malformedVector{},
		[]fileVector{{"an event under an inherited grant with read-own", true, buildEntryProof(t, port, position)}})
}

// requireFrozenVectors checks malformed and files, and compares all vectors with the file at path. logs starts with the registry.
func requireFrozenVectors(t *testing.T, path string, logs []*logtest.Log, malformed []malformedVector, files []fileVector) {
	t.Helper()
	vectors := struct {
		Logs      []logVector       `json:"logs"`
		Malformed []malformedVector `json:"malformed"`
		Files     []fileVector      `json:"files"`
	}{Malformed: malformed, Files: files}
	for _, log := range logs {
		vectors.Logs = append(vectors.Logs, buildLogVector(log))
	}
	checkVectors(t, logs[1], malformed, files)
	built := append(testutil.Must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(path, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(path))) {
		t.Fatalf("%s differs from what the code produces: the format changed", path)
	}
}
