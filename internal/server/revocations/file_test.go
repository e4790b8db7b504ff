package revocations

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFileKeepsTheRevocationsBeforeAnyDamage(t *testing.T) {
	log, path, logger := logtest.NewCountry(t, "nl").CreateShard("nl"), filepath.Join(t.TempDir(), "revocations"), slog.New(slog.DiscardHandler)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	signerPath := entry.Hash{0: 1, 31: 1}
	// restart returns the revocations that a new process finds, and then stores added.
	restart := func(added ...*entry.Entry) [][]byte {
		pool := NewPool(log.Country.Registry.ID)
		file := OpenFile(pool, path, logger)
		found := pool.buildPage(0)
		if slices.ContainsFunc(found.SignerPaths, func(paths []byte) bool { return !slices.Equal(paths, signerPath[:]) }) {
			t.Fatalf("the stored subject paths are %x, expected %x", found.SignerPaths, signerPath)
		}
		for _, signed := range added {
			pool.AddPage(&api.ListRevocationsResponse{Entries: [][]byte{signed.Encode()}, SignerPaths: [][]byte{signerPath[:]}})
		}
		file.Run(canceled, logger)
		return found.Entries
	}
	var signed []*entry.Entry
	for index := range 2 {
		signed = append(signed, log.Admin.SignRevocation(logtest.NewSigner(fmt.Sprint("scanner ", index)).GetPublicKey()))
	}
	requireEntries(t, restart(signed[0]))
	firstFrameEnd := len(testutil.Must(os.ReadFile(path)))
	requireEntries(t, restart(signed[1]), signed[0])
	intact := testutil.Must(os.ReadFile(path))
	for offset := 0; offset < len(intact); offset += 23 {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 0x10
		for _, damaged := range [][]byte{flipped, intact[:offset], append(slices.Clone(intact[:offset]), make([]byte, len(intact))...)} {
			testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
			requireEntries(t, restart(signed...), signed[:min(offset/firstFrameEnd, 1)]...)
			requireEntries(t, restart(), signed...)
		}
	}
}
