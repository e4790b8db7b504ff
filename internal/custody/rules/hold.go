package rules

import (
	"encoding/binary"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// While a key has MaxHoldCount open holds, a further one opens the hold OverflowHoldName instead.
const (
	MaxHoldCount     = holdtype.MaxOpenCount
	OverflowHoldName = holdtype.OverflowName
)

// Hold is an open customs hold.
type Hold struct {
	// Name is empty for the hold without a name.
	Name string
	// Key is the shipment, or the present or former container around it, that the hold is on.
	Key string
	// The remaining fields are those of the event that opened the hold. Time is the log's.
	Shard    entry.ShardName
	Position uint64
	Index    int
	Time     time.Time
	Grant    uint64
	Subject  string
	Issuers  []entry.Issuer
}

// HoldChange is the effect of an event type on a hold.
type HoldChange = holdtype.Change

// The zero HoldChange means no effect.
const (
	HoldOpened   = holdtype.Opened
	HoldReleased = holdtype.Released
)

// ParseHoldType returns the name of the hold that an event type opens or releases.
func ParseHoldType(eventType string) (name string, change HoldChange) {
	return holdtype.ParseType(eventType)
}

// applyHoldEvent returns the encoded holds after event, in the order in which they were opened.
func applyHoldEvent(encoded []byte, event *Event) []byte {
	name, change := holdtype.ParseEffect(event.Type, event.LacksHoldPermission)
	if change == 0 {
		return encoded
	}
	holds, _ := holdtype.ApplyChange(DecodeHolds(encoded, ""), name, change, func(hold Hold) string { return hold.Name }, func(name string) Hold {
		return Hold{Name: name, Position: event.Position, Index: event.Index, Time: event.Timestamp, Grant: event.Grant, Subject: event.Subject, Issuers: event.Issuers}
	})
	return EncodeHolds(holds)
}

// parseInheritedRelease returns the statement of the event's type, or nil unless that is a holdtype.InheritedRelease.
func parseInheritedRelease(event *Event) *statement {
	if !holdtype.IsInheritedRelease(event.Type) {
		return nil
	}
	release := newStatement(event)
	release.addClaim(inheritedRelease, event.Type)
	return &release
}

// EncodeHolds is the inverse of DecodeHolds.
func EncodeHolds(holds []Hold) (buffer []byte) {
	for _, hold := range holds {
		buffer = binary.AppendUvarint(binary.AppendUvarint(codec.AppendBytes(buffer, hold.Name), hold.Position), uint64(hold.Index))
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(hold.Time.UnixMicro())), hold.Grant)
		buffer = codec.AppendList(codec.AppendBytes(buffer, hold.Subject), hold.Issuers, func(buffer []byte, issuer entry.Issuer) []byte {
			return codec.AppendBytes(binary.AppendUvarint(buffer, issuer.Grant), issuer.Subject)
		})
	}
	return buffer
}

// DecodeHolds decodes the holds of the row of key.
func DecodeHolds(encoded []byte, key string) (holds []Hold) {
	for input := codec.NewReader(encoded); input.HasMore() && input.GetError() == nil; {
		holds = append(holds, Hold{
			Name: input.ReadString(), Key: key, Position: input.ReadUvarint(), Index: int(input.ReadUvarint()),
			Time: ConvertTime(int64(input.ReadUvarint())), Grant: input.ReadUvarint(), Subject: input.ReadString(),
			Issuers: codec.ReadList(&input, entry.MaxDepth+1, func(input *codec.Reader) entry.Issuer {
				return entry.Issuer{Grant: input.ReadUvarint(), Subject: input.ReadString()}
			}),
		})
	}
	return holds
}

// minTime is the earliest time that RFC 3339 has in UTC. An eventTime with an offset can precede it.
var minTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro()

// ConvertTime returns a time in UTC, from minTime on.
func ConvertTime(unixMicroseconds int64) time.Time {
	return time.UnixMicro(max(unixMicroseconds, minTime)).UTC()
}
