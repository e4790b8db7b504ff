package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestTruncatedOrOverwrittenOutboxIsWholeOrGivesAnError(t *testing.T) {
	directory := t.TempDir()
	outbox := testutil.Must(client.OpenOutbox(directory, shard))
	entries := make([]client.OutboxEntry, 30)
	for index := range entries {
		entries[index] = client.OutboxEntry{ID: fmt.Append(nil, index), Events: []entry.Event{{Type: "scan", Key: []byte("key"), Payload: make([]byte, 500)}}}
	}
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(entries...), outbox.Close()))
	intact := testutil.Must(os.ReadFile(client.GetOutboxPath(directory, shard)))

	readEntries := func(content []byte) (contentAfterwards []byte, err error) {
		directory := t.TempDir()
		testutil.RequireNoError(t, os.WriteFile(client.GetOutboxPath(directory, shard), content, 0o600))
		outbox, err := client.OpenOutbox(directory, shard)
		if err == nil {
			for _, queued := range entries {
				_, readErr := outbox.GetResult(queued.ID)
				if err = errors.Join(err, readErr); entry.GetCode(readErr) == entry.CodeNotFound {
					t.Errorf("the damaged outbox denies that it had entry %s", queued.ID)
				}
			}
			err = errors.Join(err, outbox.Close())
		}
		return testutil.Must(os.ReadFile(client.GetOutboxPath(directory, shard))), err
	}
	pageBytes := os.Getpagesize()
	for _, byteCount := range []int{100, pageBytes + 100} {
		_, err := readEntries(intact[:byteCount])
		testutil.RequireCode(t, err, entry.CodeCorruptData)
	}
	for offset := pageBytes; offset < len(bytes.TrimRight(intact, "\x00")); offset += pageBytes {
		if contentAfterwards, err := readEntries(intact[:offset]); err == nil || !bytes.Equal(contentAfterwards, intact[:offset]) {
			t.Errorf("truncation to %d bytes gave error %v; expected one, and an unchanged file", offset, err)
		}
		overwritten := bytes.Clone(intact)
		clear(overwritten[offset : offset+pageBytes])
		if _, err := readEntries(overwritten); err != nil {
			testutil.RequireCode(t, err, entry.CodeCorruptData)
		}
	}
}
