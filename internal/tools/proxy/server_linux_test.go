package proxy

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestListenReplacesTokenOnFullDisk(t *testing.T) {
	disk := testutil.MountSmallDisk(t, 1<<20)
	if disk == "" {
		return
	}
	testutil.Must(Listen("127.0.0.1:0", disk)).Close()
	testutil.FillDisk(t, disk)
	server, err := Listen("127.0.0.1:0", disk)
	testutil.RequireNoError(t, err)
	defer server.Close()
	token, url := testutil.Must(os.ReadFile(filepath.Join(disk, "token"))), testutil.Must(os.ReadFile(filepath.Join(disk, "url")))
	if "Bearer "+string(token) != string(server.authorization) || string(url) != server.URL {
		t.Errorf("the files have %q and %q, expected %q and %q", token, url, server.authorization, server.URL)
	}
}
