package commit

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestResponseWithTheMostAndLongestRefusalsFitsAMessage(t *testing.T) {
	refusal := &entry.Error{Code: entry.CodeTypeNotAllowed, Message: strings.Repeat(`\\"é`, 2000)}
	attempts := make([]*attempt, MaxRequestEntries)
	for index := range attempts {
		attempts[index] = &attempt{id: uint64(index)}
	}
	response := new(Queue).buildResponse(markFailed(attempts, api.Outcome_OUTCOME_REFUSED, refusal))
	if sizeBytes := len(testutil.Must(protojson.Marshal(response))); sizeBytes > transport.MaxMessageBytes {
		t.Fatalf("the response has %d bytes, expected at most %d", sizeBytes, transport.MaxMessageBytes)
	}
}
