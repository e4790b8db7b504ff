package writerstate_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

func TestPortRefusesAnUnsolicitedGrantWithoutItsCountrysShard(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	scanner := log.AddWriter("scanner", entry.PermissionAppend)
	scanner.AppendEvent("scan", "box", "")
	stranger := log.Admin.Delegate(entry.Grant{Subject: "stranger", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	key := scanner.GetPublicKey()
	stranger.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key, Subject: "forged", Permissions: entry.PermissionAppend}})
	log.Admin.Revoke(scanner)
	log.AppendCheckpoint()
	port := log.OpenPort("nl/ams")

	var fetchErr error
	history := writerstate.History{Store: &logStore{log: port}, Index: &writerstate.Index{}, FetchCountryPins: func() ([]*api.Pin, error) {
		query := testutil.Must(writerstate.NewQuery(log.CopyVerifier(), key, &api.GetWriterStateRequest{}))
		return testutil.Must(query.ListPins(writerstate.History{Store: &logStore{log: log}, Index: &writerstate.Index{}})), fetchErr
	}}
	if accepted := listAccepted(port, history, key); len(accepted) > 0 {
		t.Fatalf("with the country's pins, the accepted grants are %v, expected none", accepted)
	}
	fetchErr = entry.Errorf(entry.CodeUnavailable, "no replica answers")
	issuerKey := log.Admin.GetPublicKey()
	if accepted := listAccepted(port, history, key, &api.Pin{Issuer: issuerKey[:], Subject: "scanner"}); len(accepted) > 0 {
		t.Fatalf("with the client's pin, the accepted grants are %v, expected none", accepted)
	}
	if accepted := listAccepted(port, history, key); len(accepted) > 0 {
		t.Fatalf("the key accepts the unsolicited grants %v", accepted)
	}
}

func TestPortWithoutItsCountrysShardListsTheGrantsThatDoNotDependOnIt(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	broker := log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	stranger := log.Admin.Delegate(entry.Grant{Subject: "stranger", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	holders := map[string]*logtest.Writer{"direct": log.AddWriter("direct", entry.PermissionAppend)}
	for _, subject := range []string{"unused", "used", "pinned"} {
		holders[subject] = broker.Delegate(entry.Grant{Subject: subject, Permissions: entry.PermissionAppend})
	}
	for _, holder := range holders {
		stranger.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: holder.GetPublicKey(), Subject: "forged", Permissions: entry.PermissionAppend}})
	}
	holders["sole direct"] = log.AddWriter("sole direct", entry.PermissionAppend)
	holders["sole delegated"] = broker.Delegate(entry.Grant{Subject: "sole delegated", Permissions: entry.PermissionAppend})
	port := log.OpenPort("nl/ams")
	port.GetInheritedWriter(holders["used"]).AppendEvent("scan", "box", "")
	history := writerstate.History{Store: &logStore{log: port}, Index: &writerstate.Index{}, FetchCountryPins: func() ([]*api.Pin, error) {
		return nil, entry.Errorf(entry.CodeUnavailable, "no replica answers")
	}}
	brokerKey := broker.GetPublicKey()
	for subject, holder := range holders {
		request := &api.GetWriterStateRequest{}
		if subject == "pinned" {
			request.Pins = []*api.Pin{{Issuer: brokerKey[:], Subject: subject}}
		}
		response := testutil.Must(testutil.Must(writerstate.NewQuery(port.CopyVerifier(), holder.GetPublicKey(), request)).BuildResponse(history))
		var actual, expected []string
		for _, grant := range response.Grants {
			actual = append(actual, grant.Subject)
		}
		if subject != "unused" && subject != "sole delegated" {
			expected = []string{subject}
		}
		if !slices.Equal(actual, expected) || response.IsAcceptanceIncomplete != (subject != "sole direct") {
			t.Errorf("%s: the accepted subjects are %q, expected %q; is_acceptance_incomplete is %t", subject, actual, expected, response.IsAcceptanceIncomplete)
		}
	}
}

func TestOutageOfTheCountrysShardAddsNoAcceptedGrant(t *testing.T) {
	for seed := range uint64(100) {
		random, country := rand.New(rand.NewPCG(seed, 0)), logtest.NewCountry(t, "nl").CreateShard("nl")
		signer, issuers := logtest.NewSigner("scanner"), []*logtest.Writer{country.Admin}
		for _, subject := range []string{"terminal", "customs"} {
			issuers = append(issuers, country.Admin.Delegate(entry.Grant{Subject: subject, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1}))
		}
		key := signer.GetPublicKey()
		issueRandomGrant := func(log *logtest.Log) {
			issuer := issuers[random.IntN(len(issuers))]
			grant := entry.Grant{PublicKey: key, Subject: []string{"gate-1", "gate-2"}[random.IntN(2)], Permissions: entry.PermissionAppend}
			holder := log.NewWriter(issuer.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}), signer)
			if random.IntN(3) == 0 {
				holder.AppendEvent("scan", "box", "")
			}
			if random.IntN(2) == 0 {
				issuer.Revoke(holder)
				log.AppendCheckpoint()
			}
		}
		for range 3 {
			issueRandomGrant(country)
		}
		port := country.OpenPort("nl/ams")
		for index, issuer := range issuers {
			issuers[index] = port.GetInheritedWriter(issuer)
		}
		newQuery := func(log *logtest.Log) *writerstate.Query {
			return testutil.Must(writerstate.NewQuery(log.CopyVerifier(), key, &api.GetWriterStateRequest{}))
		}
		pins := testutil.Must(newQuery(country).ListPins(writerstate.History{Store: &logStore{log: country}, Index: &writerstate.Index{}}))
		newHistory := func(fetchErr error) writerstate.History {
			return writerstate.History{Store: &logStore{log: port}, Index: &writerstate.Index{}, FetchCountryPins: func() ([]*api.Pin, error) { return pins, fetchErr }}
		}
		for step := range 5 {
			expected := listAccepted(port, newHistory(nil), key)
			response := testutil.Must(newQuery(port).BuildResponse(newHistory(entry.Errorf(entry.CodeUnavailable, "no replica answers"))))
			isAdded := func(grant *api.WriterGrant) bool { return !slices.Contains(expected, grant.Position) }
			if slices.ContainsFunc(response.Grants, isAdded) || len(response.Grants) < len(expected) && !response.IsAcceptanceIncomplete {
				t.Fatalf("seed %d, step %d: the response is %v, expected the grants %v, or a subset with is_acceptance_incomplete", seed, step, response, expected)
			}
			issueRandomGrant(port)
		}
	}
}

func TestPortRefusesAnUnsolicitedSoleGrantThatWasIssuedThere(t *testing.T) {
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	broker := country.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	otherBroker := country.Admin.Delegate(entry.Grant{Subject: "other broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	scanner.AppendEvent("scan", "box", "")
	broker.Revoke(scanner)
	country.AppendCheckpoint()
	port, key := country.OpenPort("nl/ams"), scanner.GetPublicKey()
	port.GetInheritedWriter(otherBroker).Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key, Subject: "forged", Permissions: entry.PermissionAppend}})
	if accepted := listAccepted(port, newPortHistory(port, country, key), key); len(accepted) > 0 {
		t.Fatalf("the key accepts the unsolicited grants %v", accepted)
	}
}

func newPortHistory(port, country *logtest.Log, key entry.PublicKey) writerstate.History {
	return writerstate.History{Store: &logStore{log: port}, Index: &writerstate.Index{}, FetchCountryPins: func() ([]*api.Pin, error) {
		query := testutil.Must(writerstate.NewQuery(country.CopyVerifier(), key, &api.GetWriterStateRequest{}))
		return query.ListPins(writerstate.History{Store: &logStore{log: country}, Index: &writerstate.Index{}})
	}}
}

func issueAppendGrant(issuer *logtest.Writer, key entry.PublicKey, subject string) uint64 {
	return issuer.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key, Subject: subject, Permissions: entry.PermissionAppend}})
}

func TestPortAcceptsALateRenewalOnlyFromThePresentBroker(t *testing.T) {
	for _, hasChangedBroker := range []bool{false, true} {
		country := logtest.NewCountry(t, "nl").CreateShard("nl")
		broker := country.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
		nextBroker := country.Admin.Delegate(entry.Grant{Subject: "next broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
		port, signer := country.OpenPort("nl/ams"), logtest.NewSigner("scanner")
		portBroker, key := port.GetInheritedWriter(broker), signer.GetPublicKey()
		for log, issuer := range map[*logtest.Log]*logtest.Writer{country: broker, port: portBroker} {
			holder := log.NewWriter(issueAppendGrant(issuer, key, "gate-1"), signer)
			holder.AppendEvent("scan", "box", "")
			issuer.Revoke(holder)
		}
		if hasChangedBroker {
			country.NewWriter(issueAppendGrant(nextBroker, key, "gate-2"), signer).AppendEvent("scan", "box", "")
		}
		renewal := issueAppendGrant(portBroker, key, "gate-1")
		if accepted := listAccepted(port, newPortHistory(port, country, key), key); slices.Contains(accepted, renewal) == hasChangedBroker {
			t.Errorf("hasChangedBroker is %t, the renewal is grant %d, and the accepted grants are %v", hasChangedBroker, renewal, accepted)
		}
	}
}

// The model is the country's shard, which gets the same grant as the port.
func TestPortAndCountryShardAgreeOnANewGrant(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(300) {
		random, country := rand.New(rand.NewPCG(seed, 0)), logtest.NewCountry(t, "nl").CreateShard("nl")
		signer, issuers := logtest.NewSigner("scanner"), []*logtest.Writer{country.Admin}
		for _, subject := range []string{"terminal", "customs", "carrier"} {
			issuers = append(issuers, country.Admin.Delegate(entry.Grant{Subject: subject, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1}))
		}
		key, subjects := signer.GetPublicKey(), []string{"gate-1", "gate-2", "gate-3"}
		var port *logtest.Log
		if random.IntN(2) == 0 {
			port = country.OpenPort("nl/ams")
		}
		hasSigned := false
		for range 1 + random.IntN(3) {
			issuer := issuers[random.IntN(3)]
			holder := country.NewWriter(issueAppendGrant(issuer, key, subjects[random.IntN(2)]), signer)
			if random.IntN(3) > 0 {
				holder.AppendEvent("scan", "box", "")
				hasSigned = true
			}
			if random.IntN(3) > 0 {
				issuer.Revoke(holder)
				country.AppendCheckpoint()
			}
		}
		if port == nil {
			port = country.OpenPort("nl/ams")
		}
		issuer, subject := issuers[1+random.IntN(3)], subjects[random.IntN(3)]
		portGrant := issueAppendGrant(port.GetInheritedWriter(issuer), key, subject)
		actual := slices.Contains(listAccepted(port, newPortHistory(port, country, key), key), portGrant)
		countryGrant := issueAppendGrant(issuer, key, subject)
		expected := slices.Contains(listAccepted(country, writerstate.History{Store: &logStore{log: country}, Index: &writerstate.Index{}}, key), countryGrant)
		// For a key that has never signed, the port may refuse more.
		if outcomeCounts[actual]++; actual != expected && (actual || hasSigned) {
			t.Errorf("seed %d: acceptance in the port is %t, expected %t", seed, actual, expected)
		}
	}
	if len(outcomeCounts) != 2 {
		t.Errorf("outcomeCounts is %v, expected both outcomes", outcomeCounts)
	}
}

func TestPortRefusesAGrantFromTheCreatorThatTheKeyRefusesInTheCountrysShard(t *testing.T) {
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	operator := country.Root.Delegate(entry.Grant{Subject: "second operator", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	scanner := operator.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	scanner.AppendEvent("scan", "box", "")
	operator.Revoke(scanner)
	country.AppendCheckpoint()
	port, key := country.OpenPort("nl/ams"), scanner.GetPublicKey()
	issueAppendGrant(port.Admin, key, "another subject")
	history := newPortHistory(port, country, key)
	if accepted := listAccepted(port, history, key); len(accepted) > 0 {
		t.Fatalf("the key accepts the unsolicited grants %v", accepted)
	}

	history.FetchCountryPins = func() ([]*api.Pin, error) { return nil, entry.Errorf(entry.CodeUnavailable, "no replica answers") }
	var err error
	if len(listAccepted(port, history, key)) > 0 {
		err = errors.New("the key accepts the creator's grant during the outage")
	}
	testutil.ExpectFailure(t, "the key accepts the creator's grant during the outage", err)
}

// The key's first broker renews its subject after the key has begun to use a second broker's.
func TestKeyWithoutAPinAcceptsALateRenewalOfItsEarlierSubject(t *testing.T) {
	log, signer := logtest.NewCountry(t, "nl").CreateShard("nl"), logtest.NewSigner("scanner")
	key, delegation := signer.GetPublicKey(), entry.PermissionAppend|entry.PermissionGrant
	first, second := log.Admin.Delegate(entry.Grant{Subject: "first", Permissions: delegation, Depth: 1}), log.Admin.Delegate(entry.Grant{Subject: "second", Permissions: delegation, Depth: 1})
	for index, broker := range []*logtest.Writer{first, second} {
		holder := log.NewWriter(issueAppendGrant(broker, key, fmt.Sprint("gate-", index)), signer)
		holder.AppendEvent("scan", "box", "")
		broker.Revoke(holder)
	}
	renewal, history, firstKey := issueAppendGrant(first, key, "gate-0"), writerstate.History{Store: &logStore{log: log}, Index: &writerstate.Index{}}, first.GetPublicKey()
	testutil.RequireNoError(t, checkAccepted(renewal, listAccepted(log, history, key, &api.Pin{Issuer: firstKey[:], Subject: "gate-0"})))
	testutil.ExpectFailure(t, "the key has not accepted", checkAccepted(renewal, listAccepted(log, history, key)))
}

// The key has changed brokers in the country's shard, after its last entry in the port.
func TestKeyWithoutAPinAcceptsInAPortTheSubjectThatItUsedLast(t *testing.T) {
	country, signer := logtest.NewCountry(t, "nl").CreateShard("nl"), logtest.NewSigner("scanner")
	key, delegation := signer.GetPublicKey(), entry.PermissionAppend|entry.PermissionGrant
	former, present := country.Admin.Delegate(entry.Grant{Subject: "former", Permissions: delegation, Depth: 1}), country.Admin.Delegate(entry.Grant{Subject: "present", Permissions: delegation, Depth: 1})
	port := country.OpenPort("nl/ams")
	portIssuer := port.GetInheritedWriter(former)
	holder := port.NewWriter(issueAppendGrant(portIssuer, key, "gate-0"), signer)
	holder.AppendEvent("scan", "box", "")
	portIssuer.Revoke(holder)
	country.NewWriter(issueAppendGrant(present, key, "gate-1"), signer).AppendEvent("scan", "box", "")
	position, history, presentKey := issueAppendGrant(port.GetInheritedWriter(present), key, "gate-1"), newPortHistory(port, country, key), present.GetPublicKey()
	testutil.RequireNoError(t, checkAccepted(position, listAccepted(port, history, key, &api.Pin{Issuer: presentKey[:], Subject: "gate-1"})))
	testutil.ExpectFailure(t, "the key has not accepted", checkAccepted(position, listAccepted(port, history, key)))
}

func checkAccepted(position uint64, accepted []uint64) error {
	if !slices.Contains(accepted, position) {
		return fmt.Errorf("the key has not accepted grant %d, only %v", position, accepted)
	}
	return nil
}
