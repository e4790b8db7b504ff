package verifier_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func buildVectors(t *testing.T) vectorFile {
	log := buildVectorLog(t)
	vectors := vectorFile{
		Version: entry.FormatVersion, Signatures: buildSignatureVectors(), Signing: buildSigningVector(log.ID),
		Logs:      []logVector{buildLogVector(log.Country.Registry), buildLogVector(log)},
		Malformed: buildMalformedVectors(log), Heads: buildHeadVectors(log),
	}
	witness, head := log.Country.GetRegistry().ListWitnesses()[0], log.GetHead()
	head.Signatures = append(head.Signatures, proof.CosignHead(head, witness.Name, logtest.NewSigner("witness"), 1_767_232_800))
	vectors.Cosignature = cosignatureVector{WitnessKey: proof.FormatWitnessKey(witness), Time: 1_767_232_800, Head: head}
	for _, sizes := range [][2]uint64{{1, 1}, {1, 2}, {3, 7}, {4, 8}, {6, 8}, {7, 7}, {16, 17}, {21, head.Size}} {
		vectors.InclusionProofs = append(vectors.InclusionProofs, inclusionVector{sizes[0], sizes[1], log.ProveRecord(sizes[0], sizes[1]).InclusionPath})
		vectors.ConsistencyProofs = append(vectors.ConsistencyProofs, consistencyVector{sizes[0], sizes[1], log.ProveConsistency(sizes[0], sizes[1])})
	}
	// The genesis, an erased event beside an omitted one, an event after a rotation, a checkpoint,
	// and a revocation by rotated root keys.
	for _, position := range []uint64{1, 6, 9, 12, 15} {
		file, err := audit.BuildProof(t.Context(), audittest.NewSource(log), audittest.NewTrust(log), position, position == 6)
		testutil.RequireCode(t, err, "")
		vectors.Proofs = append(vectors.Proofs, file)
	}
	fork := log.Fork(4)
	fork.Admin.AppendEvent("scan", "MSKU1", "another history")
	evidence, err := proof.CompareHeads(fork.GetHead(), head, log.ProveConsistency(5, head.Size))
	testutil.RequireCode(t, err, "")
	evidence.Second = log.GetHead()
	vectors.Fork = verifier.NewForkFile(log.Name, log.Country.GetRegistryLog(), *evidence)
	return vectors
}

func buildLogVector(log *logtest.Log) logVector {
	v := verifier.New(log.ID)
	vector := logVector{Name: log.Name, ShardID: log.ID, Head: log.GetHead()}
	records := log.ListRecords(1, log.GetPosition())
	for i, prepared := range verifier.PrepareRecords(log.ID, records) {
		verdict := v.Apply(&prepared, records[i].Timestamp)
		outcome := "accepted"
		if verdict.Err != nil {
			outcome = string(verdict.Err.Code)
		}
		vector.Records = append(vector.Records, recordVector{
			Position: verdict.Position, Timestamp: records[i].Timestamp, Entry: records[i].Data, Kind: prepared.Entry.Kind.String(),
			Digest: prepared.Digest, ChainHash: verdict.ChainHash, Root: v.ComputeRoot(), Subject: verdict.Subject, Verdict: outcome,
		})
	}
	vector.State = v.EncodeState()
	return vector
}

func buildSigningVector(shardID entry.Hash) signingVector {
	signer := logtest.NewSigner("scanner")
	e := entry.Entry{Kind: entry.KindEvents, Grant: 300, Stream: 7, Sequence: 70_000, Session: 0x01020304, Continues: true, Events: []entry.Event{
		{Type: "scan.gate", Key: []byte("MSKU1"), Payload: []byte(`{"holder":"terminal"}`), Salt: [16]byte([]byte("0123456789abcdef"))},
	}}
	digest, event := e.Sign(shardID, signer), &e.Events[0]
	return signingVector{
		Seed: signer.GetPrivateKey().Seed(), ShardID: shardID, Grant: e.Grant, Stream: e.Stream, Sequence: e.Sequence, Session: e.Session,
		Continues: e.Continues, Type: event.Type, Salt: event.Salt[:], Key: event.Key, Payload: event.Payload,
		KeyHash: event.KeyHash, Commitment: event.Commitment, Digest: digest, Entry: e.Encode(),
	}
}

func buildMalformedVectors(log *logtest.Log) []malformedVector {
	signFiller := func(writer *logtest.Writer) []byte {
		return writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: 1})
	}
	signEvent := func(eventType, key string) []byte {
		return log.Admin.Sign(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{{Type: eventType, Key: []byte(key)}}})
	}
	signTargets := func(targets ...entry.Target) []byte {
		return log.Admin.Sign(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: targets}})
	}
	signRoots := func(roots entry.Roots) []byte {
		return log.Root.Sign(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Roots: roots}})
	}
	filler, keys := signFiller(log.Admin), log.Country.Roots.Keys
	replaceByte := func(offset int, values ...byte) []byte {
		return slices.Concat(filler[:offset], values, filler[offset+1:])
	}
	twoRoots := signFiller(log.NewWriter(entry.RootGrant, log.Country.RootSigners[:2]...))
	unsigned, firstSignature, secondSignature := twoRoots[:11], twoRoots[11:11+96], twoRoots[11+96:]
	return []malformedVector{
		{"no bytes", nil},
		{"truncated signature", filler[:len(filler)-1]},
		{"trailing byte", append(bytes.Clone(filler), 0)},
		{"version 2", replaceByte(0, 2)},
		{"kind 0", replaceByte(1, 0)},
		{"kind 10", replaceByte(1, 10)},
		{"varint that is not minimal", replaceByte(2, 0x81, 0)},
		{"varint of 2^64", replaceByte(2, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 2)},
		{"sequence 0", replaceByte(4, 0)},
		{"no signature", signFiller(log.NewWriter(1))},
		{"two signatures under a grant", signFiller(log.NewWriter(1, log.Country.RootSigners[:2]...))},
		{"signatures in descending order", slices.Concat(unsigned, secondSignature, firstSignature)},
		{"one root key signing twice", slices.Concat(unsigned, firstSignature, firstSignature)},
		{"empty event key", signEvent("scan", "")},
		{"event key of 1,025 bytes", signEvent("scan", strings.Repeat("k", 1025))},
		{"type of 129 bytes", signEvent(strings.Repeat("t", 129), "key")},
		{"type with a surrogate", signEvent("\xed\xa0\x80", "key")},
		{"no permissions", log.Admin.Sign(newGrantEntry(entry.Grant{}))},
		{"unknown permission", signPermissionByte(log, 65)},
		{"negative expiry", log.Admin.Sign(newGrantEntry(entry.Grant{Permissions: 1, ExpiresAt: -1}))},
		{"depth 33", log.Admin.Sign(newGrantEntry(entry.Grant{Permissions: 1, Depth: 33}))},
		{"empty type prefix", log.Admin.Sign(newGrantEntry(entry.Grant{Permissions: 1, TypePrefixes: []string{""}}))},
		{"revocation of the root keys", log.Root.Sign(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{}})},
		{"threshold above the key count", signRoots(entry.NewRoots(4, keys...))},
		{"threshold 0", signRoots(entry.NewRoots(0, keys...))},
		{"repeated root key", signRoots(entry.NewRoots(2, keys[0], keys[0]))},
		{"tombstone without targets", signTargets()},
		{"target with an index and no position", signTargets(entry.Target{Index: 1})},
		{"target with index 1,000", signTargets(entry.Target{Position: 1, Index: 1000})},
		{"signed checkpoint", log.Admin.Sign(entry.Entry{Kind: entry.KindCheckpoint, Checkpoint: &entry.Checkpoint{}})},
		{"no changes", log.Admin.Sign(newConfigureEntry())},
		{"node twice in a replica set", log.Admin.Sign(newConfigureEntry(entry.AddReplicaSet{Shard: "nl", Nodes: []uint16{1, 2, 1}}))},
		{"shard name in upper case", log.Admin.Sign(newConfigureEntry(entry.EndReplicaSet{Shard: "NL"}))},
		{"witness name with a plus sign", log.Admin.Sign(newConfigureEntry(entry.RemoveWitness{Name: "a+b"}))},
	}
}

func buildHeadVectors(log *logtest.Log) []headVector {
	nodes := log.Country.NodeSigners
	_, newNode := logtest.NewNode("nl", 4, "")
	encode := func(head proof.Head) string { return string(head.Encode()) }
	valid := encode(log.SignHead(21))
	return []headVector{
		{"majority of the open set", valid, true},
		{"majority with the new node", encode(log.SignHead(10, nodes[0], newNode)), true},
		{"majority beside an unknown key", encode(log.SignHead(21, log.Country.AdminSigner, nodes[1], nodes[0])), true},
		{"majority of the ended set at its last size", encode(log.SignHead(retiredSetEnd, nodes[1], nodes[2])), true},
		{"majority of the ended set after its last size", encode(log.SignHead(retiredSetEnd+1, nodes[1], nodes[2])), false},
		{"new node before its set starts", encode(log.SignHead(9, nodes[0], newNode)), false},
		{"one node from each of two sets", encode(log.SignHead(15, nodes[2], newNode)), false},
		{"one node twice", encode(log.SignHead(21, nodes[0], nodes[0])), false},
		{"another shard's head", encode(log.Country.Registry.GetHead()), false},
		{"altered size", strings.Replace(valid, "\n21\n", "\n22\n", 1), false},
		{"size with a leading zero", strings.Replace(valid, "\n21\n", "\n021\n", 1), false},
		{"extension line", strings.Replace(valid, "\n\n", "\nextension\n\n", 1), false},
		{"no final newline", valid[:len(valid)-1], false},
	}
}

func encodePoint(point *curve.EdwardsPoint) entry.PublicKey {
	return entry.PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
}

// signWithTorsion signs message with the secret scalar 7, after adding the given multiples of a
// point of order 8 to the public key and to R.
func signWithTorsion(message []byte, keyTorsion, nonceTorsion int) (entry.PublicKey, []byte) {
	secret, nonce := scalar.NewFromUint64(7), scalar.NewFromUint64(11)
	computePoint := func(logarithm *scalar.Scalar, torsion int) entry.PublicKey {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, logarithm)
		return encodePoint(point.Add(point, curve.EIGHT_TORSION[torsion]))
	}
	key, encodedR := computePoint(secret, keyTorsion), computePoint(nonce, nonceTorsion)
	hash := sha512.Sum512(slices.Concat(encodedR[:], key[:], message))
	challenge, _ := scalar.NewFromBytesModOrderWide(hash[:])
	encodedS, _ := scalar.New().Add(nonce, challenge.Mul(challenge, secret)).MarshalBinary()
	return key, slices.Concat(encodedR[:], encodedS)
}

// buildSignatureVectors takes each verdict from the case's construction, not from a verifier.
func buildSignatureVectors() []signatureVector {
	message := []byte("chainlog")
	key, value := signWithTorsion(message, 0, 0)
	notOnCurve := entry.PublicKey{2}
	groupOrder, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	identity := encodePoint(curve.EIGHT_TORSION[0])
	vectors := []signatureVector{
		{"ordinary signature", key, message, value, true, true},
		{"another message", key, []byte("chainlog!"), value, false, true},
		{"key that is not a point", notOnCurve, message, value, false, false},
		{"R that is not a point", key, message, slices.Concat(notOnCurve[:], value[32:]), false, true},
		{"S equal to the group order", identity, message, slices.Concat(identity[:], groupOrder), false, false},
	}
	for _, torsion := range [][2]int{{1, 0}, {0, 1}, {3, 5}, {4, 2}} {
		key, value := signWithTorsion(message, torsion[0], torsion[1])
		description := fmt.Sprintf("torsion component %d in the key and %d in R", torsion[0], torsion[1])
		vectors = append(vectors, signatureVector{description, key, message, value, true, true})
	}
	var smallOrder []entry.PublicKey
	for _, point := range curve.EIGHT_TORSION {
		smallOrder = append(smallOrder, encodePoint(point))
	}
	ones := strings.Repeat("ff", 30)
	for _, text := range []string{"01" + strings.Repeat("00", 30) + "80", "ec" + ones + "ff", "ed" + ones + "7f", "ed" + ones + "ff", "ee" + ones + "7f", "ee" + ones + "ff"} {
		nonCanonical, _ := entry.ParsePublicKey(text)
		smallOrder = append(smallOrder, nonCanonical)
	}
	for i, key := range smallOrder {
		encodedR := smallOrder[(i+5)%len(smallOrder)]
		description := fmt.Sprintf("small-order encoding %d as the key, with a small-order R and S = 0", i)
		vectors = append(vectors, signatureVector{description, key, message, append(encodedR[:], make([]byte, 32)...), true, false})
	}
	return vectors
}

// signPermissionByte returns the administrator's entry of a grant whose permissions are encoded as the one byte value.
func signPermissionByte(log *logtest.Log, value byte) []byte {
	const signatureBytes, bytesAfterPermissions = 64, 1 + 8 + 1
	data := log.Admin.Sign(newGrantEntry(entry.Grant{Permissions: 1}))
	unsigned := data[:len(data)-1-len(entry.PublicKey{})-signatureBytes]
	unsigned[len(unsigned)-bytesAfterPermissions-1] = value
	digest := sha256.Sum256(slices.Concat([]byte("CL1D"), log.ID[:], unsigned))
	signature := log.Country.AdminSigner.Sign(digest[:])
	return append(data[:len(data)-signatureBytes], signature[:]...)
}
