package proxy

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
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

func TestRequestThatAFullDiskCannotQueueIsRefused(t *testing.T) {
	disk := testutil.MountSmallDisk(t, 4<<20)
	if disk == "" {
		return
	}
	cluster := fakecluster.Start(t, 1)
	appender := testutil.Must(OpenAppender(cluster.NewClient(cluster.Log.AddWriter("scanner", entry.PermissionAppend).Signers[0]), disk, time.Hour))
	defer appender.Close()
	testutil.Must(appender.getUploader(cluster.Log.Name))
	testutil.FillDisk(t, disk)
	content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), make([]byte, 500_000))}}
	testutil.RequireCode(t, appender.AppendEvents(t.Context(), cluster.Log.Name, "key", content).Err, entry.CodeUnavailable)
}
