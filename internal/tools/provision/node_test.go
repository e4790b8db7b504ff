package provision

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWriteRefusesADirectoryWithAnotherKey(t *testing.T) {
	directory := t.TempDir()
	first := NodeFiles{Spec: NodeSpec{Name: "nl-1", Address: "127.0.0.1:7401", FailureDomain: "a"}, Signer: entry.GenerateSigner(), CA: testutil.Must(NewCA("nl"))}
	second := first
	second.Signer = entry.GenerateSigner()
	testutil.RequireNoError(t, first.Write(directory))
	certificatePath := filepath.Join(directory, NodeCertificateFileName)
	expected := testutil.Must(os.ReadFile(certificatePath))
	if err := second.Write(directory); entry.GetCode(err) != entry.CodeAlreadyExists {
		t.Errorf("Write with another key returned %v, expected already_exists", err)
	}
	if !bytes.Equal(testutil.Must(os.ReadFile(certificatePath)), expected) {
		t.Error("Write with another key replaced the certificate")
	}
	testutil.RequireNoError(t, first.Write(directory))
}
