package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	demoShard      = "nl/rtm"
	demoOtherShard = "de/ham"
	demoKey        = "RCXU1234565"
	demoDriverName = "Anna de Vries"
	// demoRefusalTimeout is the deadline of requests that are meant to fail.
	demoRefusalTimeout = "1s"
)

// demoStep checks one claim, and describes what it observed.
type demoStep struct {
	title string
	run   func() string
}

func (d *demo) listSteps() []demoStep {
	return []demoStep{
		{"A scanner appends a signed event, and reads it back from a verified view", d.showMainJob},
		{"A receipt survives the loss of the leader", d.showFailover},
		{"A shard without a majority saves nothing, and the others carry on", d.showLostMajority},
		{"Every replica and view has the same order", d.showOneOrder},
		{"Unauthorized and altered entries are rejected", d.showRejection},
		{"A read never trails the position that it asks for", d.showMinPosition},
		{"A view with an empty disk starts from an attested snapshot", d.showSnapshot},
		{"Erased content is gone, and the chain still verifies", d.showErasure},
	}
}

func (d *demo) appendEvent(expectedExitCode int, shard, key, eventType, payload string, flags ...string) demoLine {
	line := fmt.Sprintf(`{"key":%q,"type":%q,"payload":%s}`, key, eventType, payload)
	return d.runForLine(expectedExitCode, line, append([]string{"append", shard}, flags...)...)
}

func (d *demo) appendToShipment(eventType, payload string, flags ...string) demoLine {
	receipt := d.appendEvent(exitDone, demoShard, demoKey, eventType, payload, flags...)
	d.receipts = append(d.receipts, receipt)
	return receipt
}

func (d *demo) showMainJob() string {
	d.scannerKeyFile = filepath.Join(d.cluster.Directory, "scanner.key")
	publicKey := d.run("key", "generate", d.scannerKeyFile).PublicKey
	grant := d.run("grant", demoShard, "--public-key", publicKey, "--subject", "Gate 7", "--allow", "append", "--types", "gate_", "--expires", "30d")
	d.inspectorKeyFile = filepath.Join(d.cluster.Directory, "inspector.key")
	d.run("grant", demoShard, "--public-key", d.run("key", "generate", d.inspectorKeyFile).PublicKey, "--subject", "Inspector", "--allow", "append,hold")
	receipt := d.appendToShipment("gate_in", fmt.Sprintf(`{"holder":"Maas Terminal","driver":%q}`, demoDriverName), "--key-file", d.scannerKeyFile)
	row := d.run("get", demoShard, demoKey, "--min-position", fmt.Sprint(receipt.Position))
	d.require(row.Found && row.State.Holder == "Maas Terminal", "the view answered %+v", row)
	return fmt.Sprintf("%d nodes and %d views serve %s and %s. Grant %d lets the scanner append gate events.\n"+
		"gate_in of %s: saved at position %d, chain hash %.16s. The view says that %s holds it.",
		len(d.cluster.Nodes), len(d.cluster.Views), demoShard, demoOtherShard, grant.Position, demoKey, receipt.Position, receipt.ChainHash, row.State.Holder)
}

func (d *demo) showFailover() string {
	var err error
	if d.killedNode, err = d.cluster.FindLeader(d.ctx, demoShard); err != nil {
		d.check(err)
		return ""
	}
	d.killedNode.Kill()
	receipt, first := d.appendToShipment("customs_hold", `{"reason":"inspection"}`, "--key-file", d.inspectorKeyFile), d.receipts[0]
	record := d.run("read", demoShard, "--to", fmt.Sprint(first.Position))
	d.require(record.ChainHash == first.ChainHash, "position %d has chain hash %s, expected %s", first.Position, record.ChainHash, first.ChainHash)
	return fmt.Sprintf("Killed %s. customs_hold: saved at position %d. Position %d still has chain hash %.16s.",
		d.killedNode.Name, receipt.Position, record.Position, record.ChainHash)
}

func (d *demo) showLostMajority() string {
	second, err := d.cluster.FindLeader(d.ctx, demoShard)
	if err != nil {
		d.check(err)
		return ""
	}
	second.Kill()
	failed := d.appendEvent(exitRefused, demoShard, "RCXU7654326", "gate_in", "{}", "--timeout", demoRefusalTimeout)
	other := d.appendEvent(exitDone, demoOtherShard, "RCXU7654326", "gate_in", "{}")
	d.check(second.Start(d.ctx))
	d.check(d.killedNode.Start(d.ctx))
	d.check(d.cluster.WaitUntilHealthy(d.ctx))
	return fmt.Sprintf("Killed %s too. %s: %s (%s). %s: saved at position %d. Started both nodes again.",
		second.Name, demoShard, failed.Outcome, failed.Code, demoOtherShard, other.Position)
}

func (d *demo) showOneOrder() string {
	last := d.appendToShipment("customs_release", "{}", "--key-file", d.inspectorKeyFile)
	position := fmt.Sprint(last.Position)
	nodes, views := d.cluster.ListNodes("nl"), d.cluster.ListViews("nl")
	for _, node := range nodes {
		record := d.run("read", demoShard, "--node", node.Name, "--to", position)
		d.require(record.ChainHash == last.ChainHash, "%s has chain hash %s, expected %s", node.Name, record.ChainHash, last.ChainHash)
	}
	var digest string
	for _, view := range views {
		viewDigest := d.run("digest", demoShard, "--view", view.Address, "--min-position", position).StateDigest
		d.require(digest == "" || viewDigest == digest, "%s has state digest %s, expected %s", view.Name, viewDigest, digest)
		digest = viewDigest
	}
	return fmt.Sprintf("At position %s, %d replicas have chain hash %.16s, and %d views have state digest %.16s.", position, len(nodes), last.ChainHash, len(views), digest)
}

func (d *demo) showRejection() string {
	wrongType := d.appendEvent(exitRefused, demoShard, demoKey, "customs_release", "{}", "--key-file", d.scannerKeyFile)
	d.run("revoke", demoShard, "--public-key", d.run("key", "show", d.scannerKeyFile).PublicKey)
	revoked := d.appendEvent(exitRefused, demoShard, demoKey, "gate_out", "{}", "--key-file", d.scannerKeyFile)

	proofPath := filepath.Join(d.cluster.Directory, "proof.json")
	d.run("prove", demoShard, fmt.Sprint(d.receipts[0].Position), "--output", proofPath)
	d.run("verify", proofPath)
	d.check(alterProof(proofPath, "Maas Terminal", "Mass Terminal"))
	altered := d.runForLine(exitIntegrity, "", "verify", proofPath)
	return fmt.Sprintf("The scanner releases a customs hold: %s. It appends after its revocation: %s.\n"+
		"The proof of its first event verifies offline; with one letter changed: %s.", wrongType.Code, revoked.Code, altered.Code)
}

// alterProof replaces text in the entry that a proof file proves.
func alterProof(path, oldText, newText string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file verifier.ProofFile
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	file.Entry.Record.Data = bytes.ReplaceAll(file.Entry.Record.Data, []byte(oldText), []byte(newText))
	if data, err = json.Marshal(file); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func (d *demo) showMinPosition() string {
	const unreachedPosition = "1000000"
	refusal := d.runForLine(exitRefused, "", "get", demoShard, demoKey, "--min-position", unreachedPosition, "--timeout", demoRefusalTimeout)
	return fmt.Sprintf("A read at position %s or later waited %s, and was refused: %s.", unreachedPosition, demoRefusalTimeout, refusal.Code)
}

func (d *demo) showSnapshot() string {
	checkpoint, views := d.run("checkpoint", demoShard, "--wait-attested"), d.cluster.ListViews("nl")
	d.check(views[0].Wipe())
	d.check(views[0].Start(d.ctx))
	restored, live := d.run("digest", demoShard, "--view", views[0].Address), d.run("digest", demoShard, "--view", views[1].Address)
	d.require(restored.RestoredFrom == checkpoint.Position && restored.StateDigest == live.StateDigest, "the restored view has %+v, and the other %+v", restored, live)
	return fmt.Sprintf("%s restored checkpoint %d, and has the state digest of the view that kept running.", views[0].Name, restored.RestoredFrom)
}

func (d *demo) showErasure() string {
	isInLog := func() bool { return strings.Contains(d.runCommand(exitDone, "", "read", demoShard), demoDriverName) }
	d.require(isInLog(), "the log lacks %q before the erasure", demoDriverName)
	tombstone := d.run("erase", demoShard, "--key", demoKey)
	d.run("compact", demoShard)
	row := d.run("get", demoShard, demoKey, "--min-position", fmt.Sprint(tombstone.Position))
	d.require(!isInLog() && !row.Found, "the log or the view still has the content of %s", demoKey)
	audit := d.run("audit", demoShard)
	return fmt.Sprintf("Tombstone %d erased %s, with its driver's name, from the log and the views.\n"+
		"An audit from the genesis passes: %d entries verified, %d erased.", tombstone.Position, demoKey, audit.VerifiedCount, audit.ErasedCount)
}
