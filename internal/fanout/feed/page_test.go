package feed

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (s *testSource) publishCompressed(from, to uint64, hasTombstone bool) *code.CompressedRecords {
	message := buildPage(from, to, "body")
	var assembly code.Assembly
	for _, fragment := range testutil.Must(new(code.Encoder).EncodePage(code.Layout{NeededCount: 4, FragmentCount: 6}, from, to, message.Records))[1:] {
		assembly.AddFragment(new(testutil.Must(code.ParseFragment(fragment.AppendEncoding(nil)))))
	}
	records := assembly.TakeCompressed(len(message.Records))
	s.feed.PublishCompressedPage(transport.CopyPage(message, from, nil), records, hasTombstone)
	return records
}

func TestRelayServesCompressedPagesUntilATombstoneAndThenReleasesThem(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 1 << 20})
	first := source.publishCompressed(1, 10, false)
	source.publish(11, 12, false)
	early := source.subscribe(&api.TailRequest{FromPosition: 4})
	early.expectRecordsThrough(12, "body")
	source.publishCompressed(13, 20, true)
	early.expectRecordsThrough(20, "body")
	source.subscribe(&api.TailRequest{FromPosition: 4}).expectError(entry.CodeRangeUnavailable)
	if source.feed.DropPages(); first.Decompress() != nil {
		t.Error("a dropped page still has its records")
	}
}
