package verifier_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const epochVectorsPath = "../testdata/epoch_vectors.json"

type epochVectorFile struct {
	RegistryID entry.Hash           `json:"registry_id"`
	Registry   verifier.RegistryLog `json:"registry"`
	Abandoned  verifier.RegistryLog `json:"abandoned_registry"`
	Verdicts   []entry.Code         `json:"verdicts"`
	State      []byte               `json:"state"`
}

func buildEpochVectors(t *testing.T) epochVectorFile {
	const accepted entry.Code = "accepted"
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl")
	log, verdicts := country.Registry, []entry.Code{accepted}
	appendEpoch := func(expected entry.Code, number uint64, alter func(*entry.Entry)) {
		built := entry.Entry{Kind: entry.KindEpoch, Epoch: &entry.Epoch{Number: number, BaseSize: log.GetPosition(), BaseRoot: log.GetHead().Root}}
		if alter != nil {
			alter(&built)
		}
		actual := accepted
		if verdict := log.AppendData(built.Encode()); verdict.Err != nil {
			actual = verdict.Err.Code
		}
		if verdicts = append(verdicts, expected); actual != expected {
			t.Errorf("position %d has the verdict %s, expected %s", log.GetPosition(), actual, expected)
		}
	}
	appendEpoch(accepted, 5, func(e *entry.Entry) { e.Epoch.LostNodes = []uint16{2, 300} })
	appendEpoch(entry.CodeInvalidTarget, 5, nil)
	appendEpoch(entry.CodeInvalidTarget, 4, nil)
	appendEpoch(entry.CodeInvalidTarget, 6, func(e *entry.Entry) { e.Epoch.BaseSize-- })
	appendEpoch(entry.CodeInvalidTarget, 6, func(e *entry.Entry) { e.Epoch.BaseRoot[0]++ })
	appendEpoch(entry.CodeMalformedEntry, 0, nil)
	appendEpoch(entry.CodeMalformedEntry, entry.MaxEpochNumber+1, nil)
	appendEpoch(entry.CodeMalformedEntry, 6, func(e *entry.Entry) { e.Epoch.LostNodes = []uint16{1, 1} })
	appendEpoch(entry.CodeMalformedEntry, 6, func(e *entry.Entry) { e.Sequence = 1 })
	appendEpoch(entry.CodeMalformedEntry, 6, func(e *entry.Entry) { e.Sign(log.ID, country.AdminSigner) })
	appendEpoch(accepted, entry.MaxEpochNumber, nil)
	log.AppendCheckpoint()
	abandoned := log.Fork(entry.GenesisPosition)
	abandonedLog := verifier.RegistryLog{Records: abandoned.ListRecords(1, abandoned.AppendCheckpoint()), Head: abandoned.GetHead()}
	return epochVectorFile{log.ID, country.GetRegistryLog(), abandonedLog, append(verdicts, accepted), log.CopyVerifier().EncodeState()}
}

func TestEpochVectorsAreReproduced(t *testing.T) {
	built := append(testutil.Must(json.MarshalIndent(buildEpochVectors(t), "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(epochVectorsPath, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(epochVectorsPath))) {
		t.Fatalf("%s differs from what the code produces: the format changed", epochVectorsPath)
	}
}

func TestEpochsSurviveTheStateEncodingAndAreNotSubmittable(t *testing.T) {
	log := logtest.NewCountry(t, "nl").Registry.Recover(1, 5, 2)
	restored := testutil.Must(verifier.Restore(log.CopyVerifier().EncodeState()))
	if registry := restored.GetRegistry(); registry.GetEpochNumber() != 5 || registry.GetPosition() != 2 || !registry.IsLostNode(2) || registry.IsLostNode(1) {
		t.Errorf("the restored registry has epochs %v at position %d, expected number 5 with lost node 2 at position 2", restored.ListEpochs(), registry.GetPosition())
	}
	testutil.RequireCode(t, restored.Check(restored.BuildEpoch(6, nil), log.GetClock()), entry.CodeNotSubmittable)
}

func FuzzDecodeEpoch(f *testing.F) {
	f.Add((&entry.Epoch{Number: 300, BaseSize: 7, LostNodes: []uint16{1, 2}}).AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if epoch, err := entry.DecodeEpoch(data); err == nil && !bytes.Equal(epoch.AppendEncoding(nil), data) {
			t.Fatalf("%x decodes to %v, which has another encoding", data, epoch)
		}
	})
}
