package entry

import "github.com/ridgeway-exchange/chainlog/internal/codec"

// MaxPartyBytes bounds Grant.Party.
const MaxPartyBytes = 128

// partyMarker precedes the party in a grant's encoding, at the offset of the permissions, which are never 0.
// Exactly the grants with a party or PermissionReadOwn have it, so that bit stays malformed in the original form.
const partyMarker = 0

func (g *Grant) appendPartyAndPermissions(buffer []byte) []byte {
	if g.getFeatureLevel() > FeatureLevelInitial {
		buffer = codec.AppendBytes(append(buffer, partyMarker), g.Party)
	}
	return append(buffer, byte(g.Permissions))
}

func (g *Grant) readPartyAndPermissions(reader *codec.Reader) {
	g.Permissions = Permissions(reader.ReadUint8())
	hasMarker := g.Permissions == partyMarker
	if hasMarker {
		g.Party, g.Permissions = reader.ReadString(), Permissions(reader.ReadUint8())
	}
	if hasMarker != (g.getFeatureLevel() > FeatureLevelInitial) {
		reader.Fail("grant with permissions %#x and party %.80q is not in its canonical form", uint8(g.Permissions), g.Party)
	}
}

// checkPartyWithin returns CodeGrantTooWide if g drops or changes the party of limit, or reads a party's shipments that limit cannot.
func (g *Grant) checkPartyWithin(limit *Grant) *Error {
	switch {
	case g.Party == limit.Party:
	case limit.Party != "":
		return Errorf(CodeGrantTooWide, "party %q differs from the issuer's %q", g.Party, limit.Party)
	case g.Permissions.Contains(PermissionReadOwn) && !limit.Permissions.Contains(PermissionRead):
		return Errorf(CodeGrantTooWide, "read-own for party %q needs an issuer with that party or with read", g.Party)
	}
	return nil
}

// getFeatureLevel returns the lowest level whose nodes can decode the grant.
func (g *Grant) getFeatureLevel() FeatureLevel {
	if g.Party != "" || g.Permissions.Contains(PermissionReadOwn) {
		return FeatureLevelRecordedFacts
	}
	return FeatureLevelInitial
}
