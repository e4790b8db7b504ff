package entry_test

import (
	"net/netip"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func drawBytes(t *rapid.T, minLength, maxLength int) []byte {
	return rapid.SliceOfN(rapid.Byte(), minLength, maxLength).Draw(t, "bytes")
}

func drawHash(t *rapid.T) entry.Hash { return entry.Hash(drawBytes(t, 32, 32)) }

func drawKey(t *rapid.T) entry.PublicKey { return entry.PublicKey(drawHash(t)) }

func drawText(t *rapid.T) string { return rapid.StringN(1, 30, entry.MaxTypeBytes).Draw(t, "text") }

func drawName(t *rapid.T) string { return rapid.StringMatching(`[a-z0-9./-]{1,20}`).Draw(t, "name") }

func drawPosition(t *rapid.T) uint64 { return rapid.Uint64Min(1).Draw(t, "position") }

// drawList returns nil for an empty list, as the decoder does.
func drawList[T any](t *rapid.T, minLength int, drawElement func(*rapid.T) T) (list []T) {
	return append(list, rapid.SliceOfN(rapid.Custom(drawElement), minLength, 5).Draw(t, "list")...)
}

func drawRoots(t *rapid.T) entry.Roots {
	keys := rapid.SliceOfNDistinct(rapid.Custom(drawKey), 1, entry.MaxRootKeys, rapid.ID).Draw(t, "keys")
	return entry.NewRoots(rapid.IntRange(1, len(keys)).Draw(t, "threshold"), keys...)
}

func drawGrant(t *rapid.T) entry.Grant {
	return entry.Grant{
		PublicKey: drawKey(t), Subject: drawText(t), TypePrefixes: drawList(t, 0, drawText),
		Permissions: entry.Permissions(rapid.Uint8Range(1, uint8(entry.AllPermissions)).Draw(t, "permissions")),
		ExpiresAt:   rapid.Int64Min(0).Draw(t, "expiry"), Depth: rapid.Uint8Max(entry.MaxDepth).Draw(t, "depth"),
	}
}

func drawEvent(t *rapid.T) entry.Event {
	if rapid.IntRange(0, 3).Draw(t, "form") == 0 {
		return entry.Event{Type: drawText(t), ErasedBy: drawPosition(t), KeyHash: entry.KeyHash(drawBytes(t, 16, 16)), Commitment: drawHash(t)}
	}
	return entry.Event{Type: drawText(t), Salt: [16]byte(drawBytes(t, 16, 16)), Key: drawBytes(t, 1, 300), Payload: drawBytes(t, 0, 300)}
}

func drawTarget(t *rapid.T) entry.Target {
	target := entry.Target{KeyHash: entry.KeyHash(drawBytes(t, 16, 16))}
	if rapid.Bool().Draw(t, "hasAddress") {
		target.Position, target.Index = drawPosition(t), rapid.IntRange(0, entry.MaxEvents-1).Draw(t, "index")
	}
	return target
}

func drawChange(t *rapid.T) entry.Change {
	number := rapid.Uint16Min(1).Draw(t, "number")
	nodes := rapid.SliceOfNDistinct(rapid.Uint16(), 1, entry.MaxReplicas, rapid.ID).Draw(t, "nodes")
	return rapid.SampledFrom([]entry.Change{
		entry.PutNode{Node: entry.Node{Number: number, Name: drawName(t), Address: drawText(t), PublicKey: drawKey(t), FailureDomain: drawText(t), Draining: number%2 == 0}},
		entry.RemoveNode{Number: number},
		entry.AddCA{Certificate: drawBytes(t, 1, 50)},
		entry.RemoveCA{Certificate: drawBytes(t, 1, 50)},
		entry.PutWitness{Witness: entry.Witness{Name: drawName(t), PublicKey: drawKey(t), URL: drawText(t)}},
		entry.RemoveWitness{Name: drawName(t)},
		entry.SetNetworks{Networks: []netip.Prefix{
			netip.PrefixFrom(netip.AddrFrom4([4]byte(drawBytes(t, 4, 4))), int(number%33)),
			netip.PrefixFrom(netip.AddrFrom16([16]byte(drawBytes(t, 16, 16))), int(number%129)),
		}},
		entry.CreateShard{Genesis: drawBytes(t, 1, 50), Nodes: nodes},
		entry.AddReplicaSet{Shard: "nl/rtm", Nodes: nodes, StartPosition: drawPosition(t)},
		entry.ExtendReplicaSet{Shard: "nl", Index: rapid.Uint32().Draw(t, "index"), StartPosition: drawPosition(t)},
		entry.EndorseRegistry{Root: entry.Hash(drawBytes(t, 32, 32)), Head: drawBytes(t, 1, 50)},
		entry.EndReplicaSet{Shard: "nl", Index: rapid.Uint32().Draw(t, "index"), EndPosition: drawPosition(t)},
	}).Draw(t, "change")
}

// drawEntry returns a well-formed entry of any kind, with signatures that do not verify.
func drawEntry(t *rapid.T) *entry.Entry {
	e := &entry.Entry{Kind: entry.Kind(rapid.IntRange(int(entry.KindEvents), int(entry.KindConfigure)).Draw(t, "kind"))}
	signerKeys := []entry.PublicKey{drawKey(t)}
	if e.Kind != entry.KindGenesis && e.Kind != entry.KindCheckpoint {
		e.Grant, e.Stream, e.Sequence = rapid.Uint64().Draw(t, "grant"), rapid.Uint8().Draw(t, "stream"), drawPosition(t)
		e.Session, e.Continues = rapid.Uint32().Draw(t, "session"), rapid.Bool().Draw(t, "continues")
		if e.Grant == entry.RootGrant {
			signerKeys = drawRoots(t).Keys
		}
	}
	switch e.Kind {
	case entry.KindEvents:
		e.Events = drawList(t, 0, drawEvent)
	case entry.KindGenesis:
		e.Genesis = &entry.Genesis{Name: "nl/_registry", Nonce: [16]byte(drawBytes(t, 16, 16)), Roots: drawRoots(t), Creator: drawGrant(t), Changes: drawList(t, 0, drawChange)}
	case entry.KindGrant:
		e.NewGrant = new(drawGrant(t))
	case entry.KindRevoke:
		e.Revoke = &entry.Revoke{Grant: drawPosition(t)}
	case entry.KindRotate:
		e.Rotate = rapid.SampledFrom([]*entry.Rotate{{Grant: drawPosition(t), PublicKey: drawKey(t)}, {Roots: drawRoots(t)}}).Draw(t, "rotate")
	case entry.KindTombstone:
		e.Tombstone = &entry.Tombstone{Targets: drawList(t, 1, drawTarget)}
	case entry.KindAttest:
		e.Attest = &entry.Attest{Checkpoint: drawPosition(t), ViewName: drawText(t), ViewVersion: rapid.Uint32().Draw(t, "version"), ManifestHash: drawHash(t)}
	case entry.KindCheckpoint:
		e.Checkpoint, signerKeys = &entry.Checkpoint{StateHash: drawHash(t), GrantCount: drawPosition(t), GrantsRoot: drawHash(t)}, nil
	case entry.KindConfigure:
		e.Configure = &entry.Configure{Changes: drawList(t, 1, drawChange)}
	}
	for _, key := range signerKeys {
		e.Signatures = append(e.Signatures, entry.Signature{PublicKey: key, Value: [64]byte(drawBytes(t, 64, 64))})
	}
	return e
}
