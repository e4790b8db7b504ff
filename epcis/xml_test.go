package epcis

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const (
	xmlTime  = `<eventTime>2026-03-01T08:00:00Z</eventTime>`
	jsonTime = `"eventTime":"2026-03-01T08:00:00Z",`
)

func wrapXMLEvents(events string) string {
	return `<e:EPCISDocument xmlns:e="urn:epcglobal:epcis:xsd:1" xmlns:port="https://port.example/" xmlns:xsi="` + schemaInstanceNamespace +
		`"><EPCISBody><EventList>` + events + `</EventList></EPCISBody></e:EPCISDocument>`
}

func buildXMLEvent(elements string) string {
	return `<ObjectEvent>` + xmlTime + `<epcList><epc>café</epc></epcList>` + elements + `</ObjectEvent>`
}

var equivalentEvents = map[string]struct{ xmlEvent, jsonMembers, namespaces string }{
	"wrappers of 1.2": {xmlEvent: `<AggregationEvent>` + xmlTime + `<recordTime>2026-03-02T08:00:00Z</recordTime>
		<baseExtension><eventID>urn:x:1</eventID><errorDeclaration><declarationTime>2026-03-02T08:00:00Z</declarationTime><reason>urn:epcglobal:cbv:er:incorrect_data</reason>
		<correctiveEventIDs><correctiveEventID>urn:x:2</correctiveEventID></correctiveEventIDs></errorDeclaration></baseExtension>
		<parentID> urn:epc:id:sscc:9521234.1000000001
		</parentID><childEPCs><epc>a<!-- comment -->b</epc><epc><![CDATA[c]]>&#100;</epc></childEPCs><action>ADD</action>
		<bizStep>urn:epcglobal:cbv:bizstep:shipping</bizStep><bizLocation><id>quay</id><extension/></bizLocation>
		<extension><childQuantityList><quantityElement><epcClass>lot</epcClass><quantity>+012.50</quantity><uom>KGM</uom></quantityElement></childQuantityList>
		<sourceList><source type="urn:epcglobal:cbv:sdt:possessing_party">shipper</source></sourceList>
		<extension><persistentDisposition><set>urn:epcglobal:cbv:disp:damaged</set></persistentDisposition></extension></extension></AggregationEvent>`,
		jsonMembers: `"type":"AggregationEvent",` + jsonTime + `"eventID":"urn:x:1","errorDeclaration":{"declarationTime":"2026-03-02T08:00:00Z","reason":"incorrect_data","correctiveEventIDs":["urn:x:2"]},
		"parentID":"urn:epc:id:sscc:9521234.1000000001","childEPCs":["ab","cd"],"action":"ADD","bizStep":"shipping","bizLocation":{"id":"quay"},
		"childQuantityList":[{"epcClass":"lot","quantity":12.50,"uom":"KGM"}],"sourceList":[{"type":"possessing_party","source":"shipper"}],"persistentDisposition":{"set":["damaged"]}`},
	"wrapped event": {xmlEvent: `<extension><extension><AssociationEvent>` + xmlTime + `<parentID>p</parentID><childEPCs/><action>DELETE</action></AssociationEvent></extension></extension>`,
		jsonMembers: `"type":"AssociationEvent",` + jsonTime + `"parentID":"p","childEPCs":[],"action":"DELETE"`},
	"quantity event": {xmlEvent: `<QuantityEvent>` + xmlTime + `<epcClass>lot</epcClass><quantity>7</quantity></QuantityEvent>`,
		jsonMembers: `"type":"ObjectEvent",` + jsonTime + `"action":"OBSERVE","quantityList":[{"epcClass":"lot","quantity":7}]`},
	"absent values": {xmlEvent: `<TransformationEvent>` + xmlTime + `<errorDeclaration xsi:nil="true"/><inputQuantityList>
		<quantityElement><epcClass>a</epcClass><quantity xsi:nil="1"/></quantityElement><quantityElement><epcClass>b</epcClass><quantity/></quantityElement></inputQuantityList></TransformationEvent>`,
		jsonMembers: `"type":"TransformationEvent",` + jsonTime + `"inputQuantityList":[{"epcClass":"a"},{"epcClass":"b"}]`},
	"transactions": {xmlEvent: `<TransactionEvent>` + xmlTime + `<bizTransactionList><bizTransaction type="urn:epcglobal:cbv:btt:po">a</bizTransaction><bizTransaction>b</bizTransaction></bizTransactionList></TransactionEvent>`,
		jsonMembers: `"type":"TransactionEvent",` + jsonTime + `"bizTransactionList":[{"type":"po","bizTransaction":"a"},{"bizTransaction":"b"}]`},
	"sensors": {xmlEvent: buildXMLEvent(`<sensorElementList><sensorElement><sensorMetadata deviceID="7"/>
		<sensorReport type="gs1:Temperature" value="-.5" minValue="1.E3" maxValue="INF" booleanValue="0" stringValue=" 1"/></sensorElement></sensorElementList>`),
		jsonMembers: `"type":"ObjectEvent",` + jsonTime + `"epcList":["café"],"sensorElementList":[{"sensorMetadata":{"deviceID":"7"},
		"sensorReport":[{"type":"Temperature","value":-0.5,"minValue":1E3,"maxValue":"INF","booleanValue":false,"stringValue":" 1"}]}]`},
	"user extensions": {xmlEvent: buildXMLEvent(`<port:seal xsi:type="xsd:integer">007</port:seal><ilmd><port:mass unit="KGM">3</port:mass></ilmd><port:seal> b</port:seal>
		<port:seal xmlns:port="urn:other">c</port:seal><gate xmlns="https://port.example/">4</gate><port:action><extension><epcList>x</epcList></extension></port:action>`),
		jsonMembers: `"type":"ObjectEvent",` + jsonTime + `"epcList":["café"],"port:seal":["007"," b"],"ilmd":{"port:mass":{"unit":"KGM","value":"3"}},
		"urn:other#seal":"c","https://port.example/gate":"4","port:action":{"extension":{"epcList":"x"}}`,
		namespaces: `,{"port":"https://port.example/"}`},
	"user event type": {xmlEvent: `<port:Scan>` + xmlTime + `<readPoint><id>gate</id></readPoint></port:Scan>`,
		jsonMembers: `"type":"port:Scan",` + jsonTime + `"readPoint":{"id":"gate"}`, namespaces: `,{"port":"https://port.example/"}`},
}

func TestXMLGivesTheLogEventsOfItsJSONForm(t *testing.T) {
	for name, event := range equivalentEvents {
		t.Run(name, func(t *testing.T) {
			expected := mapDocument(t, []byte(`{"@context":["`+standardContext+`"`+event.namespaces+`],"type":"EPCISDocument","epcisBody":{"eventList":[{`+event.jsonMembers+`}]}}`))
			if actual := mapDocument(t, []byte(wrapXMLEvents(event.xmlEvent))); !reflect.DeepEqual(actual, expected) {
				t.Errorf("the first payload is\n%s, expected\n%s", actual[0][0].Payload, expected[0][0].Payload)
			}
		})
	}
}

func TestXMLEventIsARepeatOfItsJSONForm(t *testing.T) {
	// Only the XML schema requires childEPCs.
	xmlEvents := mapDocument(t, []byte(wrapXMLEvents(`<AggregationEvent>`+xmlTime+`<parentID>p</parentID><childEPCs/><action>ADD</action><bizStep>urn:epcglobal:cbv:bizstep:packing</bizStep>
		<extension><childQuantityList><quantityElement><epcClass>lot</epcClass><quantity>5.0</quantity></quantityElement></childQuantityList></extension></AggregationEvent>`)))
	jsonEvents := mapDocument(t, []byte(`{"type":"EPCISDocument","epcisBody":{"eventList":[{`+jsonTime+
		`"childQuantityList":[{"quantity":5,"epcClass":"lot"}],"bizStep":"packing","action":"ADD","parentID":"p","type":"AggregationEvent"}]}}`))
	actual, _ := ParseFacts([]byte("lot"), xmlEvents[0][1].Payload)
	expected, _ := ParseFacts([]byte("lot"), jsonEvents[0][1].Payload)
	if actual != expected || actual.Identity == (Identity{}) {
		t.Errorf("the facts are %+v, expected %+v with an identity", actual, expected)
	}
}

func TestXMLEnvelopeAndEncodingChangeNoEvent(t *testing.T) {
	events := buildXMLEvent("") + buildXMLEvent("<action>ADD</action>")
	document, list := wrapXMLEvents(events), "<EventList>"+events+"</EventList>"
	declareEncoding := func(label string) string {
		return `<?xml version="1.0" encoding="` + label + "\"?>\r\n" + document + "\r\n"
	}
	utf16Document, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(declareEncoding("UTF-16"))
	if err != nil {
		t.Fatal(err)
	}
	results := `<q:QueryResults xmlns:q="urn:epcglobal:epcis-query:xsd:1"><queryName>SimpleEventQuery</queryName><resultsBody>` + list + `</resultsBody></q:QueryResults>`
	expected := mapDocument(t, []byte(document))
	for name, variant := range map[string]string{
		"UTF-16":                     utf16Document,
		"UTF-8 declared as UTF-16":   declareEncoding("utf-16"),
		"Latin-1":                    strings.ReplaceAll(declareEncoding("ISO-8859-1"), "é", "\xE9"),
		"mark overrides declaration": "\uFEFF" + declareEncoding("ISO-8859-1"),
		"prolog":                     "\n<!DOCTYPE x><!-- exported -->" + document,
		"default namespace":          `<EPCISDocument xmlns="urn:epcglobal:epcis:xsd:2"><EPCISHeader>` + events + `</EPCISHeader><EPCISBody>` + list + `</EPCISBody></EPCISDocument>`,
		"query document":             `<EPCISQueryDocument><EPCISBody>` + results + `</EPCISBody></EPCISQueryDocument>`,
		"SOAP":                       `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>` + results + `</s:Body></s:Envelope>`,
		"SBDH": `<h:StandardBusinessDocument xmlns:h="http://www.unece.org/cefact/namespaces/StandardBusinessDocumentHeader">
			<h:StandardBusinessDocumentHeader><h:HeaderVersion>1.0</h:HeaderVersion></h:StandardBusinessDocumentHeader>` + document + `</h:StandardBusinessDocument>`,
	} {
		t.Run(name, func(t *testing.T) {
			if actual := mapDocument(t, []byte(variant)); len(actual) != 2 || !reflect.DeepEqual(actual, expected) {
				t.Errorf("the events are %v, expected %v", actual, expected)
			}
		})
	}
}

func TestInvalidXMLNamesTheCause(t *testing.T) {
	wrapElements := func(elements string) string { return wrapXMLEvents(buildXMLEvent(elements)) }
	valid := wrapElements("")
	for expected, document := range map[string]string{
		"unexpected EOF":                  strings.TrimSuffix(valid, "</e:EPCISDocument>"),
		"second root element":             valid + valid,
		"no root element":                 "<!-- empty -->",
		"html has no EventList":           "<html/>",
		`the document has the text "end"`: valid + "end",
		"is outside the EventList":        strings.Replace(valid, "<EventList>", buildXMLEvent("")+"<EventList>", 1),
		"encoding is not supported":       `<?xml version="1.0" encoding="x"?>` + valid,
		"invalid in this encoding":        `<?xml version="1.0" encoding="Shift_JIS"?>` + wrapElements("<port:a>\xFF</port:a>"),
		"invalid UTF-8":                   wrapElements("<port:a>\xE9</port:a>"),
		"invalid character entity &a;":    `<!DOCTYPE x [<!ENTITY a "b">]>` + wrapElements("<port:a>&a;</port:a>"),
		"line 2: action appears twice":    wrapElements("<action>ADD</action>\n<extension><action>DELETE</action></extension>"),
		"expected only text":              wrapElements("<bizStep><id>a</id></bizStep>"),
		`childEPCs has the text "a"`:      wrapElements("<childEPCs>a</childEPCs>"),
		`readPoint has the text "a"`:      wrapElements("<readPoint>a</readPoint>"),
		"EPC is in childEPCs":             wrapElements("<childEPCs><EPC>a</EPC></childEPCs>"),
		`quantity is "1,5"`:               wrapElements("<quantityList><quantityElement><quantity>1,5</quantity></quantityElement></quantityList>"),
		`undeclared namespace prefix "x"`: wrapElements("<x:a/>"),
		`event 2 of eventList: action is`: wrapXMLEvents(buildXMLEvent("") + buildXMLEvent("<action>delete</action>")),
		`type is "Objectevent"`:           strings.ReplaceAll(valid, "ObjectEvent", "Objectevent"),
		"deeper than 100":                 wrapElements(strings.Repeat("<extension>", maxXMLDepth)),
		"split the event":                 wrapElements(`<a xmlns="` + strings.Repeat("n", 1<<16) + `">` + strings.Repeat("<b/>", 1<<12) + "</a>"),
	} {
		if _, err := ReadDocument(strings.NewReader(document)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func FuzzXMLConvertsToValidJSON(f *testing.F) {
	for _, event := range equivalentEvents {
		f.Add([]byte(wrapXMLEvents(event.xmlEvent)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		document, err := parseXMLDocument(data, false)
		if err != nil {
			return
		}
		for index, event := range document.events {
			if !json.Valid(event) || !bytes.HasPrefix(event, []byte("{")) {
				t.Fatalf("event %d is no JSON object: %s", index, event)
			}
			if _, err := document.validateEvent(index); err != nil {
				continue
			}
			for mapped := range document.MapEvent(index) {
				if _, isEPCIS := ParseFacts([]byte(mapped.Key), mapped.Payload); !isEPCIS {
					t.Fatalf("the payload of key %q is no EPCIS event: %s", mapped.Key, mapped.Payload)
				}
			}
		}
	})
}
