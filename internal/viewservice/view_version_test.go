package viewservice

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

// versionedService answers as a view of the custody version. Its lists have that version as their only key.
type versionedService struct {
	apiconnect.ViewServiceClient
	version uint32
}

func (s versionedService) GetRows(context.Context, *connect.Request[api.GetRowsRequest]) (*connect.Response[api.GetRowsResponse], error) {
	return connect.NewResponse(&api.GetRowsResponse{ViewVersion: s.version, KeyCount: 1}), nil
}

func TestReadRowsSkipsAViewOfAnotherCustodyVersion(t *testing.T) {
	const shard = "nl/rtm"
	views := &Client{Timeout: time.Minute}
	storeService(views, "earlier", shard, versionedService{version: custody.Version - 1})
	storeService(views, "current", shard, versionedService{version: custody.Version})
	readRows := func(addresses ...string) error {
		_, err := Source{Client: views, Addresses: map[entry.ShardName][]string{shard: addresses}}.ReadRows(t.Context(), &custody.Query{Shard: shard}, []string{"box"}, false, false)
		return err
	}
	testutil.RequireNoError(t, readRows("earlier", "current"))
	testutil.RequireCode(t, readRows("earlier"), entry.CodeUnsupportedVersion)
}

func (s versionedService) listKeys() [][]byte { return [][]byte{[]byte(strconv.Itoa(int(s.version)))} }

func newVersionedResponse[Message any](version uint32, message *Message) *connect.Response[Message] {
	response := connect.NewResponse(message)
	if version >= custody.Version {
		response.Header().Set("Chainlog-Custody-Version", strconv.Itoa(int(version)))
	}
	return response
}

func (s versionedService) ListHoldings(context.Context, *connect.Request[api.ListHoldingsRequest]) (*connect.Response[api.ListHoldingsResponse], error) {
	return newVersionedResponse(s.version, &api.ListHoldingsResponse{RawKeys: s.listKeys()}), nil
}

func (s versionedService) ListIndexedKeys(context.Context, *connect.Request[api.ListIndexedKeysRequest]) (*connect.Response[api.ListIndexedKeysResponse], error) {
	return newVersionedResponse(s.version, &api.ListIndexedKeysResponse{Keys: s.listKeys()}), nil
}

func (s versionedService) ListExpiredCandidates(context.Context, *connect.Request[api.ListExpiredCandidatesRequest]) (*connect.Response[api.ListExpiredCandidatesResponse], error) {
	return newVersionedResponse(s.version, &api.ListExpiredCandidatesResponse{Keys: s.listKeys(), Positions: []uint64{1}}), nil
}

func TestListsSkipViewsOfOtherCustodyVersions(t *testing.T) {
	const shard = "nl/rtm"
	views := &Client{Timeout: time.Minute}
	for address, version := range map[string]uint32{"earlier": custody.Version - 1, "current": custody.Version, "later": custody.Version + 1} {
		storeService(views, address, shard, versionedService{version: version})
	}
	for name, testCase := range map[string]struct {
		listKeys func(Source) ([]string, error)
		// expectedCode is that without a view of this version.
		expectedCode entry.Code
	}{
		"ListKeys": {func(source Source) ([]string, error) {
			page, err := source.ListKeys(t.Context(), custody.Query{Shard: shard}, custody.PageRequest{})
			return page.Keys, err
		}, entry.CodeUnsupportedVersion},
		"ListIndexedKeys": {func(source Source) ([]string, error) {
			page, err := source.ListIndexedKeys(t.Context(), &custody.Query{Shard: shard}, 0)
			return page.Keys, err
		}, entry.CodeUnsupportedVersion},
		"ListExpiredCandidates": {func(source Source) ([]string, error) {
			candidates, err := source.ListExpiredCandidates(t.Context(), view.Positions{shard: 0}, "carrier")
			return candidates.Keys, err
		}, ""},
	} {
		listKeys := func(addresses ...string) ([]string, error) {
			return testCase.listKeys(Source{Client: views, Addresses: map[entry.ShardName][]string{shard: addresses}})
		}
		if keys, err := listKeys("earlier", "later", "current"); err != nil || !slices.Equal(keys, []string{strconv.Itoa(custody.Version)}) {
			t.Errorf("%s = %v, %v; expected the key of version %d", name, keys, err, custody.Version)
		}
		if keys, err := listKeys("earlier", "later"); len(keys) != 0 || entry.GetCode(err) != testCase.expectedCode {
			t.Errorf("%s of other versions = %v, %v; expected no key and the code %q", name, keys, err, testCase.expectedCode)
		}
	}
}
