package feed

import (
	"errors"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/stripe"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The key stays a child, as when a member in an allowed network shares it.
func TestStripeEndsForAConnectionThatIsNoLongerAuthorized(t *testing.T) {
	source, signer := startSource(t, 0, Options{}), entry.GenerateSigner()
	key := signer.GetPublicKey()
	var buffer stripe.Buffer
	defer source.server.Stripes.AddBuffer(stripe.Key{Shard: "nl/rtm", TreeID: 1}, &buffer)()
	buffer.SetChildren(0, []*api.TreeChild{{PublicKey: key[:], FirstPosition: 1}})
	conn := testutil.Must(transport.Dial(t.Context(), transporttest.NewCertificate(t, signer), source.target, transport.ProtocolTail))
	defer conn.Close()
	testutil.RequireNoError(t, errors.Join(conn.SetDeadline(time.Now().Add(time.Minute)), conn.WriteMessage(transport.FrameTailRequest, &api.TailRequest{TreeId: 1})))
	buffer.AddFragment(&code.Fragment{First: 1, Last: 1})
	testutil.Must(conn.ReadExpectedFrame(transport.FrameFragment))

	source.isRevoked.Store(true)
	buffer.AddFragment(&code.Fragment{First: 2, Last: 2})
	_, _, err := conn.ReadFrame()
	testutil.RequireCode(t, err, entry.CodePermissionDenied)
}
