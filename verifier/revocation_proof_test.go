package verifier_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const revocationProofVectorsPath = "../testdata/revocation_proof_vectors.json"

type revocationProofVector struct {
	Description string     `json:"description"`
	RegistryID  entry.Hash `json:"registry_id"`
	// Subjects are those of the proved authority. They are null for an invalid file.
	Subjects []string `json:"subjects"`
	// NeedsUnprovedSigner marks a file that is valid only with Trust.AllowUnprovedSigner.
	NeedsUnprovedSigner bool                `json:"needs_unproved_signer,omitempty"`
	File                *verifier.ProofFile `json:"file"`
}

func TestRevocationProofDerivesItsSignerFromTheRootKeys(t *testing.T) {
	t.Parallel()
	var vectors []revocationProofVector
	buildProof := func(log *logtest.Log, position uint64) *verifier.ProofFile {
		return testutil.Must(audit.BuildProof(t.Context(), audittest.NewSource(log), audittest.NewTrust(log), position, false))
	}
	addVector := func(description string, log *logtest.Log, file *verifier.ProofFile, expected []string) {
		needsUnprovedSigner := expected != nil && len(expected) == 0
		for _, isAllowed := range []bool{false, true} {
			var actual []string
			trust := audittest.NewTrust(log)
			trust.AllowUnprovedSigner = isAllowed
			result, err := file.Verify(trust)
			if err == nil {
				for _, grant := range result.Authority {
					actual = append(actual, grant.Subject)
				}
			}
			if !slices.Equal(actual, expected) || (err == nil) != (expected != nil && (isAllowed || !needsUnprovedSigner)) {
				t.Errorf("%s: with AllowUnprovedSigner %t, the authority is %q with the error %v, expected %q", description, isAllowed, actual, err, expected)
			}
		}
		vectors = append(vectors, revocationProofVector{description, log.Country.Registry.ID, expected, needsUnprovedSigner, file})
	}
	appendRevocation := func(signer *logtest.Writer) uint64 {
		signer.Log.AppendData(signer.SignRevocation(logtest.NewSigner("scanner").GetPublicKey()).Encode())
		return signer.Log.GetPosition()
	}

	log := logtest.NewCountryAtLevel(t, entry.FeatureLevelPrunedCreator, "nl").CreateShard("nl")
	log.TrackKeys()
	broker := log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant, Depth: 1})
	stranger := log.AddWriter("stranger", entry.PermissionAppend)
	byBroker, byRoots, byStranger := appendRevocation(broker), appendRevocation(log.Root), stranger.AppendEvent("scan", "box", "")
	broker.Rotate(broker, logtest.NewSigner("successor"))
	log.Admin.Revoke(broker)
	log.AppendCheckpoint()
	addVector("a broker that was rotated and revoked afterwards", log, buildProof(log, byBroker), []string{"broker", "admin", "root"})
	addVector("the root keys", log, buildProof(log, byRoots), []string{"root"})
	for _, test := range []struct {
		description string
		authority   verifier.EntryProof
	}{{"no authority", verifier.EntryProof{}}, {"another key's authority", buildProof(log, byStranger).Entry}, {"the authority of the root keys", buildProof(log, byRoots).Entry}} {
		file := buildProof(log, byBroker)
		test.authority.Record = file.Entry.Record
		file.Entry = test.authority
		addVector("a broker with "+test.description, log, file, nil)
	}
	log = logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl").CreateShard("nl")
	byOperator := appendRevocation(log.Admin)
	released := &verifier.ProofFile{FileHeader: buildProof(log, entry.GenesisPosition).FileHeader, Head: log.GetHead(), Tombstones: []verifier.EntryProof{}}
	released.Version, released.Entry.Record = 1, log.ProveRecord(byOperator, released.Head.Size)
	addVector("an operator in the form of release 9733fbdfae7e", log, released, []string{})
	addVector("an operator at feature level 2", log, buildProof(log, byOperator), []string{"admin", "root"})

	built := append(testutil.Must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(revocationProofVectorsPath, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(revocationProofVectorsPath))) {
		t.Fatalf("%s differs from what the code produces: the format changed", revocationProofVectorsPath)
	}
}

func TestRevocationProofAtFeatureLevel2HasItsSignersAuthority(t *testing.T) {
	t.Parallel()
	log := logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl").CreateShard("nl")
	log.AppendData(log.Admin.SignRevocation(logtest.NewSigner("scanner").GetPublicKey()).Encode())
	position := log.GetPosition()
	log.AppendCheckpoint()
	file := testutil.Must(audit.BuildProof(t.Context(), audittest.NewSource(log), audittest.NewTrust(log), position, false))
	if len(testutil.Must(file.Verify(audittest.NewTrust(log))).Authority) == 0 {
		t.Error("the valid proof has no authority")
	}
}
