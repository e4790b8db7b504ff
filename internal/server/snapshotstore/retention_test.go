package snapshotstore_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (f *fixture) expectManifestCount(expected int) {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.directory, "*", "manifests", "*"))
	if err != nil || len(paths) != expected {
		f.t.Fatalf("got %d manifests and error %v, expected %d", len(paths), err, expected)
	}
}

func (f *fixture) expectRetention(isRetained bool, keys ...string) {
	f.t.Helper()
	for _, key := range keys {
		if f.isOnDisk(key) != isRetained {
			f.t.Errorf("snapshot %s: retained is %t, expected %t", key, !isRetained, isRetained)
		}
	}
}

func TestOneAttesterKeepsABoundedNumberOfSnapshotsAndDisplacesOnlyItsOwn(t *testing.T) {
	testutil.SkipIfShort(t)
	const floodCount = 30
	for name, test := range map[string]struct {
		expectedCount  int
		uploadSnapshot func(f *fixture, index uint32)
	}{
		"invented versions": {24, func(f *fixture, index uint32) {
			f.upload(f.buildVersion(fmt.Sprint("flood-", index), 100+index), f.attesters[0])
		}},
		"no attestations": {16, func(f *fixture, index uint32) { f.upload(f.buildVersion(fmt.Sprint("flood-", index), 100+index)) }},
		"one version and checkpoint": {24, func(f *fixture, index uint32) {
			s := f.buildVersion(fmt.Sprint("flood-", index), 100)
			s.manifest.Checkpoint, _ = f.Store.FindCheckpoint(6) // An error yields 0, which the upload refuses.
			s.hash = snapshot.HashManifest(s.manifest.Encode())
			f.upload(s, f.attesters[0])
		}},
		"two keys of one grant": {24, func(f *fixture, index uint32) {
			s := f.upload(f.buildVersion(fmt.Sprint("flood-", index), 1000+index), f.attesters[0])
			f.attesters[0].Rotate(f.attesters[0], entry.GenerateSigner())
			f.attestSnapshot(s, f.attesters[0])
			f.service = f.newClient(f.attesters[0])
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.upload(f.buildVersion("rollback", 1), f.attesters[:]...)
			f.service = f.newClient(f.attesters[1])
			halfAttested := f.upload(f.buildVersion("half-attested", 2), f.attesters[1])
			f.upload(f.buildVersion("uploading", 3))

			f.service = f.newClient(f.attesters[0])
			for index := range uint32(floodCount) {
				test.uploadSnapshot(f, index)
			}
			f.compact(f.store)
			f.expectManifestCount(3 + test.expectedCount)
			f.expectRetention(true, "rollback", "half-attested", "uploading")

			// The attester that is at its limit can still take part in a deploy.
			f.attestSnapshot(halfAttested, f.attesters[0])
			f.attestSnapshot(f.upload(f.buildVersion("deployed", 4), f.attesters[0]), f.attesters[1])
			f.compact(f.openStore())
			f.expectRetention(true, "rollback", "half-attested", "deployed")
		})
	}
}

func TestShardKeepsTheLatestFullyAttestedSnapshots(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t)
	for version := range uint32(98) {
		f.upload(f.buildVersion(fmt.Sprintf("version-%02d", version), version+1), f.attesters[:]...)
	}
	f.compact(f.store)
	f.expectManifestCount(96)
	f.expectRetention(false, "version-00", "version-01")
	f.expectRetention(true, "version-02", "version-97")
}

func TestRevokedAttestersSnapshotsCountAsUnattested(t *testing.T) {
	f := newFixture(t)
	f.upload(f.buildVersion("shared", 1), f.attesters[:]...)
	for index := range uint32(24) {
		f.upload(f.buildVersion(fmt.Sprint("revoked-", index), 100+index), f.attesters[0])
	}
	f.compact(f.store)
	f.expectManifestCount(1 + 24)
	f.attesters[0].Revoke(f.attesters[0])
	f.compact(f.store)
	f.expectManifestCount(1 + 16)
	f.expectRetention(true, "shared")
}

func TestRevokingAnAttestersIssuerFreesItsSnapshots(t *testing.T) {
	f := newFixture(t)
	issuer := f.Log.Admin.Delegate(entry.Grant{Subject: "issuer", Permissions: entry.PermissionGrant | entry.PermissionRead | entry.PermissionAttest, Depth: 1})
	attester := issuer.Delegate(entry.Grant{Subject: "third", Permissions: entry.PermissionRead | entry.PermissionAttest})
	for index := range uint32(24) {
		f.upload(f.buildVersion(fmt.Sprint("revoked-", index), 100+index), attester)
	}
	f.compact(f.store)
	f.expectManifestCount(24)
	f.Log.Admin.Revoke(issuer)
	f.compact(f.store)
	f.expectManifestCount(16)
}

func TestSnapshotsNeverOutgrowTheFreeSpace(t *testing.T) {
	f := newFixture(t)
	const keyBytes = 1000
	f.upload(f.buildVersion(strings.Repeat("a", keyBytes), 2), f.attesters[:]...)
	f.upload(f.buildSnapshot(strings.Repeat("b", keyBytes)), f.attesters[:]...)
	f.freeBytes.Store(5 * keyBytes / 2)
	refused := f.buildSnapshot(strings.Repeat("c", keyBytes))
	_, err := f.putManifest(refused.manifest)
	testutil.RequireNoError(t, err)
	if err := f.putChunk(refused.hash, refused.chunk.Encode()); entry.GetCode(err) != entry.CodeLimitExceeded || !strings.Contains(err.Error(), "free bytes") {
		t.Fatalf("PutChunk returned %v, expected the limit of the free space", err)
	}
	f.expectRetention(false, "cccccccc")

	f.freeBytes.Store(keyBytes)
	_, err = f.putManifest(f.buildSnapshot("small").manifest)
	testutil.RequireCode(t, err, entry.CodeLimitExceeded)

	f.freeBytes.Store(8 * keyBytes)
	f.upload(refused)
	f.expectRetention(true, "aaaaaaaa", "bbbbbbbb", "cccccccc")
}

func TestOneAttesterFillsOnlyItsPartOfTheSpace(t *testing.T) {
	f := newFixture(t)
	const keyBytes = 1000
	f.freeBytes.Store(7 * keyBytes)
	first := f.upload(f.buildVersion(strings.Repeat("a", keyBytes), 1), f.attesters[0])
	f.upload(f.buildVersion(strings.Repeat("b", keyBytes), 2))
	// A new key under the same grant gets no new space.
	f.attesters[0].Rotate(f.attesters[0], entry.GenerateSigner())
	f.service = f.newClient(f.attesters[0])
	refused := f.buildVersion(strings.Repeat("c", keyBytes), 3)
	_, err := f.putManifest(refused.manifest)
	testutil.RequireNoError(t, err)
	testutil.RequireCode(t, f.putChunk(refused.hash, refused.chunk.Encode()), entry.CodeLimitExceeded)

	f.service = f.newClient(f.attesters[1])
	f.upload(f.buildVersion(strings.Repeat("d", keyBytes), 4), f.attesters[1])
	// A second attestation releases the space.
	f.attestSnapshot(first, f.attesters[1])
	f.service = f.newClient(f.attesters[0])
	f.upload(refused)
}

func TestSpareSnapshotsMakeRoomForTheNextOne(t *testing.T) {
	for name, attesterCount := range map[string]int{"two attesters": 2, "one attester": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			const keyBytes = 1000
			f.freeBytes.Store(4 * keyBytes)
			for _, letter := range []string{"a", "b", "c", "d"} {
				f.upload(f.buildSnapshot(strings.Repeat(letter, keyBytes)), f.attesters[:attesterCount]...)
			}
			f.expectRetention(false, "aaaaaaaa", "bbbbbbbb")
			f.expectRetention(attesterCount == 2, "cccccccc")
			f.expectRetention(true, "dddddddd")
		})
	}
}

func TestOneKeyWithTwoGrantsDisplacesNoFullyAttestedSnapshot(t *testing.T) {
	f := newFixture(t)
	f.upload(f.buildSnapshot("genuine"), f.attesters[:]...)
	renewed := f.Log.AddWriter("first", entry.PermissionAttest)
	renewed.Rotate(renewed, entry.GenerateSigner())
	for index := range 4 {
		f.upload(f.buildSnapshot(fmt.Sprint("forged-", index)), f.attesters[0], renewed)
	}
	f.compact(f.store)
	f.expectRetention(true, "genuine")
}

func TestTwoKeysOfOneSubjectDisplaceNoFullyAttestedSnapshot(t *testing.T) {
	f := newFixture(t)
	f.upload(f.buildSnapshot("genuine"), f.attesters[:]...)
	signer := entry.GenerateSigner()
	grant := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: "first", Permissions: entry.PermissionAttest}
	renewed := f.Log.NewWriter(f.Log.Admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}), signer)
	for index := range 4 {
		f.upload(f.buildSnapshot(fmt.Sprint("forged-", index)), f.attesters[0], renewed)
	}
	f.compact(f.store)
	f.expectRetention(true, "genuine")
}
