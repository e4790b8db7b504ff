package viewservice

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// encodeShipment returns nil for nil.
func encodeShipment(shipment *custody.Shipment) *api.Shipment {
	if shipment == nil {
		return nil
	}
	message := &api.Shipment{
		Holder: replaceInvalidUTF8(shipment.Holder), CustomsHold: shipment.IsOnCustomsHold, Container: replaceInvalidUTF8(shipment.Container), EventCount: shipment.EventCount,
		LastShard: string(shipment.Shard), LastPosition: shipment.LastPosition, LastType: replaceInvalidUTF8(shipment.LastType), LastPayload: shipment.LastPayload,
	}
	if !shipment.HolderTime.IsZero() {
		message.HolderTime = new(shipment.HolderTime.UnixMicro())
	}
	for _, hold := range shipment.Holds {
		encoded := &api.Hold{Name: replaceInvalidUTF8(hold.Name), Key: replaceInvalidUTF8(hold.Key), Shard: string(hold.Shard), Position: hold.Position, Timestamp: hold.Time.UnixMicro()}
		for _, grant := range append([]entry.Issuer{{Grant: hold.Grant, Subject: hold.Subject}}, hold.Issuers...) {
			encoded.Authority = append(encoded.Authority, &api.GrantSubject{Grant: grant.Grant, Subject: replaceInvalidUTF8(grant.Subject)})
		}
		message.Holds = append(message.Holds, encoded)
	}
	for _, claim := range shipment.Claims {
		message.Claims = append(message.Claims,
			&api.Claim{Holder: replaceInvalidUTF8(claim.Holder), Party: replaceInvalidUTF8(claim.Party), Position: claim.Position, Timestamp: claim.Time.UnixMicro()})
	}
	return message
}

// decodeShipment restores the fields that encodeShipment keeps.
func decodeShipment(message *api.Shipment) *custody.Shipment {
	if message == nil {
		return nil
	}
	shipment := &custody.Shipment{
		Holder: message.Holder, IsOnCustomsHold: message.CustomsHold, Container: message.Container, EventCount: message.EventCount,
		Shard: entry.ShardName(message.LastShard), LastPosition: message.LastPosition, LastType: message.LastType, LastPayload: message.LastPayload,
	}
	if message.HolderTime != nil {
		shipment.HolderTime = time.UnixMicro(*message.HolderTime).UTC()
	}
	for _, encoded := range message.Holds {
		hold := custody.Hold{Name: encoded.Name, Key: encoded.Key, Shard: entry.ShardName(encoded.Shard), Position: encoded.Position, Time: time.UnixMicro(encoded.Timestamp).UTC()}
		for index, grant := range encoded.Authority {
			if index == 0 {
				hold.Grant, hold.Subject = grant.Grant, grant.Subject
			} else {
				hold.Issuers = append(hold.Issuers, entry.Issuer{Grant: grant.Grant, Subject: grant.Subject})
			}
		}
		shipment.Holds = append(shipment.Holds, hold)
	}
	for _, claim := range message.Claims {
		shipment.Claims = append(shipment.Claims, custody.Claim{Holder: claim.Holder, Party: claim.Party, Position: claim.Position, Time: time.UnixMicro(claim.Timestamp).UTC()})
	}
	return shipment
}
