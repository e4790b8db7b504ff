package bench

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// Every keysPerContainer-th key is a container, which only the keys up to the next container enter.
	keysPerContainer = 32
	maxPackedCount   = 3
	// historyPackedCount keys after each container are in it when the load starts.
	historyPackedCount = 2

	// These are the shares of the log events. A packing is one log event for its container and one for each child.
	opaqueShare, handOverShare, observationShare, packingShare = 0.5, 0.2, 0.2, 0.1
	meanEventsPerPacking                                       = 1 + (1+maxPackedCount)/2.0

	ssccLinkPrefix = "https://id.gs1.org/00/00614141"
	ssccURNPrefix  = "urn:epc:id:sscc:0614141.0"
	ssccDigitCount = 9
)

var (
	handOverSteps    = []string{"shipping", "receiving", "accepting"}
	observationSteps = []string{"inspecting", "loading", "unloading", "arriving", "storing"}
)

func appendSerial(buffer []byte, keyIndex uint64) []byte {
	var digits [1 + ssccDigitCount]byte
	return append(buffer, strconv.AppendUint(digits[:0], 1e9+keyIndex, 10)[1:]...)
}

// appendSSCCKey appends the canonical key of a logistic unit.
func appendSSCCKey(buffer []byte, keyIndex uint64) []byte {
	const checkedDigitCount = 17
	buffer = appendSerial(append(buffer, ssccLinkPrefix...), keyIndex)
	sum := 0
	for index, digit := range buffer[len(buffer)-checkedDigitCount:] {
		sum += int(digit-'0') * (3 - 2*(index%2))
	}
	return append(buffer, byte('0'+(10-sum%10)%10))
}

// parseSSCCKey reverses appendSSCCKey.
func parseSSCCKey(key []byte) (keyIndex uint64) {
	for _, digit := range key[len(ssccLinkPrefix):][:ssccDigitCount] {
		keyIndex = 10*keyIndex + uint64(digit-'0')
	}
	return keyIndex
}

func appendSSCCURN(buffer []byte, keyIndex uint64) []byte {
	return append(appendSerial(append(append(buffer, '"'), ssccURNPrefix...), keyIndex), '"')
}

// packing is an AggregationEvent whose copies for pendingChildren have not yet been generated.
type packing struct {
	step string
	// prefix is each copy's payload up to the list of children.
	prefix          []byte
	pendingChildren []uint64
}

// fillProductionEvent generates the log events that `append --format epcis` derives, and as many opaque ones.
// A packing replaces keyIndex: its container is uniformly distributed, since no unit is repacked many times a second.
func (s *eventSource) fillProductionEvent(event *entry.Event, keyIndex uint64) {
	const packingWeight = packingShare / meanEventsPerPacking
	container := s.random.Uint64N(s.keyCount) / keysPerContainer * keysPerContainer
	switch childCount := min(keysPerContainer, s.keyCount-container) - 1; {
	case len(s.packing.pendingChildren) > 0:
		s.fillChildCopy(event)
	case childCount >= maxPackedCount && s.random.Float64()*(1-packingShare+packingWeight) < packingWeight:
		packedCount := 1 + s.random.Uint64N(maxPackedCount)
		s.fillPacking(event, container, container+1+s.random.Uint64N(childCount-packedCount+1), packedCount, s.random.IntN(3) == 0)
	default:
		s.fillSingleKeyEvent(event, keyIndex)
	}
}

// fillHistoryEvent generates an event of exactly keyIndex, if the calls take the keys in ascending order.
func (s *eventSource) fillHistoryEvent(event *entry.Event, keyIndex uint64) {
	switch {
	case !s.isProduction:
		s.fillEvent(event, keyIndex)
	case len(s.packing.pendingChildren) > 0:
		s.fillChildCopy(event)
	case keyIndex%keysPerContainer == 0 && keyIndex+historyPackedCount < s.keyCount:
		s.fillPacking(event, keyIndex, keyIndex+1, historyPackedCount, false)
	default:
		s.fillSingleKeyEvent(event, keyIndex)
	}
}

func (s *eventSource) fillSingleKeyEvent(event *entry.Event, keyIndex uint64) {
	event.Key = appendSSCCKey(event.Key[:0], keyIndex)
	draw := s.random.Float64() * (opaqueShare + handOverShare + observationShare)
	if draw < opaqueShare {
		event.Type = observationSteps[s.random.IntN(len(observationSteps))]
		s.fillRandomPayload(event, s.drawPayloadSize())
		return
	}
	steps, isHandOver := observationSteps, draw < opaqueShare+handOverShare
	if isHandOver {
		steps = handOverSteps
	}
	event.Type = steps[s.random.IntN(len(steps))]
	payload := s.appendEPCISHeader(event.Payload[:0], "ObjectEvent", "OBSERVE", event.Type)
	if isHandOver {
		payload = s.appendGLN(append(payload, `"sourceList":[{"type":"possessing_party","source":"urn:epc:id:pgln:`...))
		payload = s.appendGLN(append(payload, `"}],"destinationList":[{"type":"possessing_party","destination":"urn:epc:id:pgln:`...))
		payload = append(payload, `"}],`...)
	}
	event.Payload = append(appendSSCCURN(append(payload, `"epcList":[`...), keyIndex), "]}"...)
}

// fillPacking generates the container's copy, which lists childCount consecutive keys.
func (s *eventSource) fillPacking(event *entry.Event, container, firstChild, childCount uint64, isUnpacking bool) {
	action, step := "ADD", "packing"
	if isUnpacking {
		action, step = "DELETE", "unpacking"
	}
	prefix := s.appendEPCISHeader(s.packing.prefix[:0], "AggregationEvent", action, step)
	s.packing = packing{step: step, prefix: append(appendSSCCURN(append(prefix, `"parentID":`...), container), `,"childEPCs":[`...)}
	event.Type, event.Key, event.Payload = step, appendSSCCKey(event.Key[:0], container), append(event.Payload[:0], s.packing.prefix...)
	for child := firstChild; child < firstChild+childCount; child++ {
		s.packing.pendingChildren, event.Payload = append(s.packing.pendingChildren, child), append(appendSSCCURN(event.Payload, child), ',')
	}
	event.Payload = append(event.Payload[:len(event.Payload)-1], "]}"...)
}

func (s *eventSource) fillChildCopy(event *entry.Event) {
	child := s.packing.pendingChildren[0]
	s.packing.pendingChildren = s.packing.pendingChildren[1:]
	event.Type, event.Key = s.packing.step, appendSSCCKey(event.Key[:0], child)
	event.Payload = append(appendSSCCURN(append(event.Payload[:0], s.packing.prefix...), child), "]}"...)
}

// appendEPCISHeader appends the members that all events have, and a comma.
func (s *eventSource) appendEPCISHeader(buffer []byte, eventType, action, step string) []byte {
	var identifier [32]byte
	// ChaCha8.Read always fills the slice.
	_, _ = s.bytes.Read(identifier[:])
	buffer = append(buffer, `{"@context":["https://ref.gs1.org/standards/epcis/2.0.0/epcis-context.jsonld"],"eventID":"ni:///sha-256;`...)
	buffer = append(append(hex.AppendEncode(buffer, identifier[:]), `?ver=CBV2.0","type":"`...), eventType...)
	buffer = time.Now().UTC().AppendFormat(append(buffer, `","eventTime":"`...), time.RFC3339Nano)
	buffer = append(append(buffer, `","eventTimeZoneOffset":"+00:00","action":"`...), action...)
	buffer = append(append(buffer, `","bizStep":"`...), step...)
	buffer = s.appendGLN(append(buffer, `","disposition":"in_progress","readPoint":{"id":"urn:epc:id:sgln:`...))
	buffer = s.appendGLN(append(buffer, `.400"},"bizLocation":{"id":"urn:epc:id:sgln:`...))
	buffer = append(buffer, `.0"},"bizTransactionList":[{"type":"po","bizTransaction":"urn:epcglobal:cbv:bt:0614141073467:`...)
	return append(strconv.AppendUint(buffer, s.random.Uint64N(1e8), 10), `"}],`...)
}

// appendGLN appends the company prefix and the reference of one of partyCount parties or places.
func (s *eventSource) appendGLN(buffer []byte) []byte {
	return strconv.AppendUint(append(buffer, "4012345."...), 1e4+s.random.Uint64N(partyCount), 10)
}
