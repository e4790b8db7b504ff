package transport

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReadPageDecodesLikeProtobuf(t *testing.T) {
	encode := func(page *api.Page) []byte { return testutil.Must(proto.Marshal(&api.ReadResponse{Page: page})) }
	whole := encode(&api.Page{FirstPosition: 7, Records: []byte("records"), Head: []byte("head"), ConsistencyProof: [][]byte{{1}, {2}}})
	bodies := [][]byte{encode(&api.Page{FirstPosition: 7}), slices.Concat(whole, encode(&api.Page{Records: []byte("later")})), encode(&api.Page{Records: make([]byte, MaxMessageBytes)})}
	for index := range whole {
		altered := slices.Clone(whole)
		altered[index] ^= 0x12
		bodies = append(bodies, whole[:index], altered)
	}
	responses := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/proto")
		_, _ = response.Write(<-responses) // The client stops reading at its limit.
	}))
	defer server.Close()
	for index, body := range append(bodies, whole) {
		var expected api.ReadResponse
		isValid := len(body) <= MaxMessageBytes && proto.Unmarshal(body, &expected) == nil
		responses <- body
		page, release, err := ReadPage(t.Context(), server.Client(), server.URL, &api.ReadRequest{})
		if (err == nil) != isValid || isValid && !proto.Equal(page, expected.Page) {
			t.Fatalf("body %d gave page %v and error %v, expected %v", index, page, err, expected.Page)
		}
		if isValid {
			release()
		}
	}
}
