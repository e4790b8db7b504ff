package authority

import "testing"

func TestSubmitRefusesATombstoneForAKeyThatWasHeldSinceItsPreparation(t *testing.T) {
	f := startFixture(t)
	f.MustRun(`{"key":"box","type":"gate_in"}`, "append", "nl/rtm")
	erasure := f.signAsRoot("erase", "nl/rtm", "--key", "box")
	f.MustRun(`{"key":"box","type":"customs_hold.vet"}`, "append", "nl/rtm")
	f.requireRefusal("customs_hold.vet", "admin", "submit", erasure)
	f.MustRun("", "submit", erasure, "--remove-hold", "customs_hold.vet")
	f.MustRun(`{"key":"box","type":"customs_hold.vet"}`, "append", "nl/rtm")
	f.MustRun("", "submit", erasure)
}
