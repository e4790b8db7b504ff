package commands

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// earlierResolver answers ResolveCondition like a node of release 174df3d whose port has an event at position.
type earlierResolver struct {
	http.RoundTripper
	position uint64
}

func (r earlierResolver) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != apiconnect.ConditionServiceResolveConditionProcedure {
		return r.RoundTripper.RoundTrip(request)
	}
	body := testutil.Must(proto.Marshal(&api.ResolveConditionResponse{IfLastPosition: r.position}))
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: io.NopCloser(bytes.NewReader(body))}, request.Body.Close()
}

func TestClientRefusesResolutionOfNodeThatComputesNoSum(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	ctx, device := harness.NewContext(t), testutil.Must(cluster.Client.WithKey(entry.GenerateSigner()))
	defer device.Close()
	for _, endpoint := range testutil.Must(device.ListEndpoints(ctx, "nl/ams")) {
		endpoint.HTTPClient.Transport = earlierResolver{endpoint.HTTPClient.Transport, position}
	}
	_, err := device.ResolveCondition(ctx, "nl/ams", []byte("box"), position)
	testutil.RequireCode(t, err, entry.CodeUnsupportedVersion)
}
