package verifier_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestFileHasTheVersionOfItsRegistrysFeatureLevel(t *testing.T) {
	t.Parallel()
	f := newPortFixture(t)
	trust := audittest.NewTrust(f.port)
	for level := entry.FeatureLevelRecordedFacts; level <= entry.LatestFeatureLevel; level++ {
		if level > entry.FeatureLevelRecordedFacts {
			f.port.Country.Configure(entry.SetFeatureLevel{Level: level})
		}
		file := f.buildProof(f.eventPosition)
		if file.Version != int(level) {
			t.Fatalf("the file has version %d, expected %d", file.Version, level)
		}
		for file.Version = 1; file.Version <= int(entry.LatestFeatureLevel); file.Version++ {
			_, err := verifyProofFile(testutil.Must(json.Marshal(file)), trust)
			if isValid := file.Version == 1 || file.Version == int(level); isValid != (err == nil) {
				t.Errorf("version %d at feature level %d gives %v", file.Version, level, err)
			}
		}
	}
}

func TestFileOfALaterVersionIsUnsupportedWhateverItsMembers(t *testing.T) {
	data := fmt.Appendf(nil, `{"format":"chainlog-proof","version":%d,"head":[],"later_member":1}`, entry.LatestFeatureLevel+1)
	testutil.RequireCode(t, verifier.DecodeFile(data, &verifier.ProofFile{}), entry.CodeUnsupportedVersion)
}
