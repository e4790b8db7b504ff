package subscriber

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// stripeModel feeds a Subscriber six stripes of a log, and verifies its pages against that log.
type stripeModel struct {
	*Subscriber
	t      *testing.T
	random *rand.Rand
	// records is indexed by position. pending has the unsent fragments of each stripe, and culprits the stripes that alter some.
	records  [][]byte
	pending  [6][][]byte
	links    [6]parentLink
	culprits []int

	position uint64
	relayed  []RelayedPage
}

func (m *stripeModel) joinRecords(first, last uint64) []byte {
	return slices.Concat(m.records[first : last+1]...)
}

// encodeLog cuts the log into pages, of which some repeat and extend the one before, as an open group does.
func (m *stripeModel) encodeLog() {
	m.records = make([][]byte, 1)
	for first := uint64(1); len(m.records) < 60; {
		for range 1 + m.random.IntN(3) {
			m.records = append(m.records, entry.AppendRecord(nil, entry.Record{Data: bytes.Repeat(fmt.Append(nil, m.random.Uint64()), 1+m.random.IntN(20))}))
		}
		last := uint64(len(m.records) - 1)
		for index, fragment := range testutil.Must(new(code.Encoder).EncodePage(code.Layout{NeededCount: 4, FragmentCount: 6}, first, last, m.joinRecords(first, last))) {
			if slices.Contains(m.culprits, index) && m.random.IntN(4) == 0 {
				fragment.Data[m.random.IntN(len(fragment.Data))] ^= 1 << m.random.IntN(8)
			}
			m.pending[index] = append(m.pending[index], fragment.AppendEncoding(nil))
		}
		if m.random.IntN(4) > 0 {
			first = last + 1
		}
	}
}

func (m *stripeModel) sendFragment() (hasMore bool) {
	if index := m.random.IntN(len(m.pending)); len(m.pending[index]) > 0 {
		testutil.RequireNoError(m.t, m.stripes.addFragment(new(testutil.Must(code.ParseFragment(m.pending[index][0]))), &m.links[index]))
		m.pending[index] = m.pending[index][1:]
	}
	return slices.ContainsFunc(m.pending[:], func(fragments [][]byte) bool { return len(fragments) > 0 })
}

func (m *stripeModel) verifyPages() {
	for _, page := range testutil.Must(m.TakePages()) {
		m.sendFragment()
		last := transport.GetLastPosition(page.Page)
		if page.FirstPosition != m.position+1 {
			m.t.Fatalf("a page starts at position %d, expected %d", page.FirstPosition, m.position+1)
		}
		if !bytes.Equal(page.Records, m.joinRecords(page.FirstPosition, last)) {
			m.RejectPage(m.position, page, entry.Errorf(entry.CodeChainMismatch, "the page differs from the log"))
			return
		}
		if m.position = last; m.random.IntN(2) == 0 {
			m.relayed = append(m.relayed, page.TakeForRelay())
		}
		page.Buffer.Release()
	}
}

func TestStripesWithTwoAlteringSendersGiveTheLogAndBlameNoOther(t *testing.T) {
	alarmCount := 0
	for seed := range uint64(200) {
		m := &stripeModel{t: t, random: rand.New(rand.NewPCG(seed, 0))}
		m.culprits = m.random.Perm(len(m.links))[:seed%3]
		m.Subscriber = newSubscriber(t.Context(), Options{Logger: slog.New(slog.DiscardHandler), OnAlarm: func(source string, _ *entry.Error) {
			if alarmCount++; !slices.Contains(m.culprits, testutil.Must(strconv.Atoi(source))) {
				t.Errorf("seed %d: an alarm names stripe %s, expected one of %v", seed, source, m.culprits)
			}
		}})
		for index := range m.links {
			m.links[index] = parentLink{sender{strconv.Itoa(index), func(error) {}}, new(treeNode)}
		}
		m.encodeLog()
		for m.sendFragment() || m.queue.hasReadyPages() {
			if m.random.IntN(20) == 0 && m.queue.hasReadyPages() {
				m.verifyPages()
			}
		}
		if expected := uint64(len(m.records) - 1); m.position != expected {
			t.Errorf("seed %d: the pages end at position %d, expected %d", seed, m.position, expected)
		}
		// Later pages have reused every buffer that was released.
		for _, page := range m.relayed {
			if !bytes.Equal(page.Compressed.Decompress(), m.joinRecords(page.FirstPosition, transport.GetLastPosition(page.Page))) {
				t.Errorf("seed %d: the relay's page from position %d differs from the log", seed, page.FirstPosition)
			}
			page.Compressed.Release()
		}
	}
	if alarmCount < 100 {
		t.Errorf("the runs raised %d alarms, expected at least 100", alarmCount)
	}
}
