package verifier_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const vectorsPath = "../testdata/vectors.json"

var shouldWriteVectors = flag.Bool("write-vectors", false, "rewrite "+vectorsPath+", which only a new format version may do")

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type vectorFile struct {
	Version           int                   `json:"version"`
	Signatures        []signatureVector     `json:"signatures"`
	Signing           signingVector         `json:"signing"`
	Logs              []logVector           `json:"logs"`
	Malformed         []malformedVector     `json:"malformed"`
	Heads             []headVector          `json:"heads"`
	Cosignature       cosignatureVector     `json:"cosignature"`
	InclusionProofs   []inclusionVector     `json:"inclusion_proofs"`
	ConsistencyProofs []consistencyVector   `json:"consistency_proofs"`
	Proofs            []*verifier.ProofFile `json:"proofs"`
	Fork              *verifier.ForkFile    `json:"fork"`
}

type signatureVector struct {
	Description string          `json:"description"`
	PublicKey   entry.PublicKey `json:"public_key"`
	Message     hexBytes        `json:"message"`
	Signature   hexBytes        `json:"signature"`
	Valid       bool            `json:"valid"`
	KeyValid    bool            `json:"key_valid"`
}

type signingVector struct {
	Seed       hexBytes      `json:"seed"`
	ShardID    entry.Hash    `json:"shard_id"`
	Grant      uint64        `json:"grant"`
	Stream     uint8         `json:"stream"`
	Sequence   uint64        `json:"sequence"`
	Session    uint32        `json:"session"`
	Continues  bool          `json:"continues"`
	Type       string        `json:"type"`
	Salt       hexBytes      `json:"salt"`
	Key        hexBytes      `json:"key"`
	Payload    hexBytes      `json:"payload"`
	KeyHash    entry.KeyHash `json:"key_hash"`
	Commitment entry.Hash    `json:"commitment"`
	Digest     entry.Hash    `json:"digest"`
	Entry      hexBytes      `json:"entry"`
}

type logVector struct {
	Name    entry.ShardName `json:"name"`
	ShardID entry.Hash      `json:"shard_id"`
	Records []recordVector  `json:"records"`
	State   hexBytes        `json:"state"`
	Head    proof.Head      `json:"head"`
}

type recordVector struct {
	Position  uint64     `json:"position"`
	Timestamp int64      `json:"timestamp"`
	Entry     hexBytes   `json:"entry"`
	Kind      string     `json:"kind"`
	Digest    entry.Hash `json:"digest"`
	ChainHash entry.Hash `json:"chain_hash"`
	Root      entry.Hash `json:"root"`
	Subject   string     `json:"subject"`
	Verdict   string     `json:"verdict"`
}

type malformedVector struct {
	Description string   `json:"description"`
	Entry       hexBytes `json:"entry"`
}

type headVector struct {
	Description string `json:"description"`
	Head        string `json:"head"`
	Valid       bool   `json:"valid"`
}

type cosignatureVector struct {
	WitnessKey string     `json:"witness_key"`
	Time       uint64     `json:"time"`
	Head       proof.Head `json:"head"`
}

type inclusionVector struct {
	Position uint64       `json:"position"`
	Size     uint64       `json:"size"`
	Path     []entry.Hash `json:"path"`
}

type consistencyVector struct {
	OldSize uint64       `json:"old_size"`
	NewSize uint64       `json:"new_size"`
	Path    []entry.Hash `json:"path"`
}

func readVectors(t testing.TB) (vectors vectorFile, data []byte) {
	data, err := os.ReadFile(vectorsPath)
	if err == nil {
		err = json.Unmarshal(data, &vectors)
	}
	if err != nil {
		t.Fatal(err)
	}
	return vectors, data
}

func TestEncodersReproduceTheFrozenVectors(t *testing.T) {
	built, err := json.MarshalIndent(buildVectors(t), "", " ")
	testutil.RequireCode(t, err, "")
	built = append(built, '\n')
	if *shouldWriteVectors {
		testutil.RequireCode(t, os.WriteFile(vectorsPath, built, 0o644), "")
	}
	if _, frozen := readVectors(t); !bytes.Equal(built, frozen) {
		t.Fatalf("%s differs from what the code produces: the format changed", vectorsPath)
	}
}

func TestFrozenSignaturesHaveOneVerdictSingleOrBatched(t *testing.T) {
	vectors, _ := readVectors(t)
	var items []signature.Item
	for _, vector := range vectors.Signatures {
		if vector.PublicKey.Verify(vector.Message, [64]byte(vector.Signature)) != vector.Valid || vector.PublicKey.IsValid() != vector.KeyValid {
			t.Errorf("%s: expected valid=%t and key_valid=%t", vector.Description, vector.Valid, vector.KeyValid)
		}
		items = append(items, signature.Item{PublicKey: (*[32]byte)(&vector.PublicKey), Message: vector.Message, Signature: (*[64]byte)(vector.Signature)})
	}
	for start := range items {
		valid := make([]bool, len(items)-start)
		signature.VerifyBatch(items[start:], valid)
		for i, vector := range vectors.Signatures[start:] {
			if valid[i] != vector.Valid {
				t.Errorf("%s: verdict in a batch of %d is %t", vector.Description, len(valid), valid[i])
			}
		}
	}
}

func TestFrozenFilesAndHeadsHaveTheirRecordedVerdicts(t *testing.T) {
	vectors, _ := readVectors(t)
	log := buildVectorLog(t)
	trust := audittest.NewTrust(log)
	for _, vector := range vectors.Malformed {
		if _, err := entry.Decode(vector.Entry); err == nil {
			t.Errorf("%s: entry decodes", vector.Description)
		}
	}
	for _, vector := range vectors.Heads {
		head, err := proof.ParseHead([]byte(vector.Head))
		if err == nil {
			err = log.Country.GetRegistry().VerifyHead(log.Name, head)
		}
		if (err == nil) != vector.Valid {
			t.Errorf("%s: error is %v, expected valid=%t", vector.Description, err, vector.Valid)
		}
	}
	for _, file := range vectors.Proofs {
		_, err := file.Verify(trust)
		testutil.RequireCode(t, err, "")
	}
	_, err := vectors.Fork.Verify(trust)
	testutil.RequireCode(t, err, "")
	witness, err := proof.ParseWitnessKey(vectors.Cosignature.WitnessKey)
	testutil.RequireCode(t, err, "")
	if unixSeconds, _ := vectors.Cosignature.Head.FindCosignature(witness); unixSeconds != vectors.Cosignature.Time {
		t.Errorf("cosignature time is %d, expected %d", unixSeconds, vectors.Cosignature.Time)
	}
}

func TestVectorLogsVerifyFromEveryCheckpoint(t *testing.T) {
	shard := buildVectorLog(t)
	for _, log := range []*logtest.Log{shard, shard.Country.Registry} {
		requireSameVerdicts(t, log, verifier.New(log.ID), 8)
		for _, record := range log.ListRecords(1, log.GetPosition()) {
			if state := log.GetVerdict(record.Position).State; state != nil {
				v, err := verifier.RestoreAtCheckpoint(log.ID, state, record)
				testutil.RequireCode(t, err, "")
				requireSameVerdicts(t, log, v, 3)
			}
		}
	}
}
