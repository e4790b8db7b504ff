package epcis

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

const (
	standardContext = "https://ref.gs1.org/standards/epcis/2.0.0/epcis-context.jsonld"
	// quantityEventName is an event type of EPCIS 1.x that 2.0 lacks.
	quantityEventName = "QuantityEvent"
)

var (
	// xmlListItems has the name of the items of each element that is an array in JSON.
	xmlListItems = map[string]string{
		"epcList": "epc", "childEPCs": "epc", "inputEPCList": "epc", "outputEPCList": "epc",
		"quantityList": "quantityElement", "childQuantityList": "quantityElement", "inputQuantityList": "quantityElement", "outputQuantityList": "quantityElement",
		"bizTransactionList": "bizTransaction", "sourceList": "source", "destinationList": "destination",
		"sensorElementList": "sensorElement", "correctiveEventIDs": "correctiveEventID",
	}
	xmlObjectNames = []string{
		"readPoint", "bizLocation", "errorDeclaration", "ilmd", "persistentDisposition", "quantityElement", "sensorElement", "sensorMetadata", "sensorReport",
	}
	sensorNumberNames   = []string{"value", "minValue", "maxValue", "meanValue", "sDev", "percRank", "percValue"}
	errorReasonPrefixes = []string{"urn:epcglobal:cbv:er:", "https://ref.gs1.org/cbv/ER-", "cbv:ER-"}
	xmlBooleans         = map[string]string{"true": "true", "1": "true", "false": "false", "0": "false"}
	xmlNumberPattern    = regexp.MustCompile(`^(?:\+|(-))?([0-9]*)(?:\.|(\.[0-9]+))?([eE][-+]?[0-9]+)?$`)
)

// xmlConverter converts one event. Outbox IDs and identities depend on its output, so that must not change.
type xmlConverter struct {
	// namespaces has that of each prefix in the output.
	namespaces map[string]string
}

// convertXMLEvent returns event in EPCIS 2.0 JSON. Its @context has only the namespaces that it uses.
func convertXMLEvent(event *xmlNode) (json.RawMessage, error) {
	c := xmlConverter{namespaces: map[string]string{}}
	if event.hasStandardName(quantityEventName) {
		upgradeQuantityEvent(event)
	}
	if err := cmp.Or(event.requireNoText(), removeWrappers(event)); err != nil {
		return nil, err
	}
	eventType := c.qualifyName(event)
	members, err := c.convertChildren(event, "", true)
	if err != nil {
		return nil, err
	}
	context := [][]byte{encodeString(standardContext)}
	if len(c.namespaces) > 0 {
		encoded, _ := json.Marshal(c.namespaces) // It cannot fail for strings.
		context = append(context, encoded)
	}
	return encodeMembers(append([]member{{name: "@context", value: encodeArray(context)}, {name: "type", value: encodeString(eventType)}}, members...)), nil
}

// upgradeQuantityEvent turns event into an ObjectEvent that observes its quantity.
func upgradeQuantityEvent(event *xmlNode) {
	element := &xmlNode{name: "quantityElement"}
	var children []*xmlNode
	for _, child := range event.children {
		if child.hasStandardName("epcClass", "quantity") {
			element.children = append(element.children, child)
		} else {
			children = append(children, child)
		}
	}
	children = append(children,
		&xmlNode{name: "action", text: []byte("OBSERVE"), lineNumber: event.lineNumber},
		&xmlNode{name: "quantityList", children: []*xmlNode{element}, lineNumber: event.lineNumber})
	event.name, event.children = "ObjectEvent", children
}

// removeWrappers replaces each extension and baseExtension below node by its children, except within user extensions.
func removeWrappers(node *xmlNode) error {
	var children []*xmlNode
	for _, child := range node.children {
		if child.namespace == "" {
			if err := removeWrappers(child); err != nil {
				return err
			}
		}
		if !child.hasStandardName("extension", "baseExtension") {
			children = append(children, child)
			continue
		}
		if err := child.requireNoText(); err != nil {
			return err
		}
		children = append(children, child.children...)
	}
	node.children = children
	return nil
}

// qualifyName returns the JSON name of node. That is a full IRI if it has no prefix, or one that another namespace has in this event.
func (c *xmlConverter) qualifyName(node *xmlNode) string {
	switch {
	case node.hasStandardName("sensorMetaData"): // The spelling in GS1's examples of sensor data in EPCIS 1.2.
		return "sensorMetadata"
	case node.namespace == "":
		return node.name
	case node.prefix != "" && cmp.Or(c.namespaces[node.prefix], node.namespace) == node.namespace:
		c.namespaces[node.prefix] = node.namespace
		return node.prefix + ":" + node.name
	case strings.ContainsAny(node.namespace[len(node.namespace)-1:], "/#:"):
		return node.namespace + node.name
	}
	return node.namespace + "#" + node.name
}

// convertChildren returns one member for each name among the children of parent. parentName is empty
// for an event, and isStandard is false within a user extension.
func (c *xmlConverter) convertChildren(parent *xmlNode, parentName string, isStandard bool) (members []member, err error) {
	values := map[string][][]byte{}
	for _, child := range parent.children {
		name := c.qualifyName(child)
		if values[name] != nil && isStandard && isSingleValued(parentName, name) {
			return nil, child.newError("appears twice in %.80s", parent.name)
		}
		var value []byte
		if isStandard && child.namespace == "" {
			value, err = c.convertStandardNode(child, parentName)
		} else {
			value, err = c.convertUserNode(child)
		}
		if err != nil {
			return nil, err
		} else if value == nil {
			continue
		}
		if values[name] == nil {
			members = append(members, member{name: name, value: value})
		}
		values[name] = append(values[name], value)
	}
	for index, converted := range members {
		isArray := parentName == "sensorElement" && converted.name == "sensorReport" ||
			parentName == "persistentDisposition" && (converted.name == "set" || converted.name == "unset")
		if isArray || len(values[converted.name]) > 1 {
			members[index].value = encodeArray(values[converted.name])
		}
	}
	return members, nil
}

// isSingleValued reports whether a second child with name would make the event's keys, facts or identity ambiguous.
func isSingleValued(parentName, name string) bool {
	switch parentName {
	case "":
		return name == "eventID" || slices.Contains(eventFieldNames, name)
	case "readPoint", "bizLocation", "quantityElement", "bizTransaction", "source", "destination":
		return slices.Contains([]string{"id", "epcClass", "quantity", "uom", "type", parentName}, name)
	}
	return false
}

// convertStandardNode returns the JSON value of a node that EPCIS may define, or nil to omit it.
func (c *xmlConverter) convertStandardNode(node *xmlNode, parentName string) ([]byte, error) {
	if itemName, isList := xmlListItems[node.name]; isList {
		return c.convertList(node, itemName)
	}
	switch {
	case parentName == "bizTransactionList", parentName == "sourceList", parentName == "destinationList":
		node.children, node.text = append(node.children, &xmlNode{name: node.name, text: node.text, lineNumber: node.lineNumber}), nil
	case slices.Contains(xmlObjectNames, node.name):
	case len(node.children) == 0:
		return convertScalar(node, parentName)
	case node.name == "epc", isSingleValued(parentName, node.name):
		return nil, node.newError("has the attribute or element %.80s; expected only text", node.children[0].name)
	default:
		return c.convertUserNode(node)
	}
	members, err := c.convertChildren(node, node.name, true)
	return encodeMembers(members), cmp.Or(err, node.requireNoText())
}

func (c *xmlConverter) convertList(list *xmlNode, itemName string) (_ []byte, err error) {
	items := make([][]byte, len(list.children))
	for index, item := range list.children {
		if !item.hasStandardName(itemName) {
			return nil, item.newError("is in %s; expected only %s of EPCIS", list.name, itemName)
		}
		if items[index], err = c.convertStandardNode(item, list.name); err != nil {
			return nil, err
		}
	}
	return encodeArray(items), list.requireNoText()
}

// convertUserNode returns a string, or for a node with children an object, whose member "value" has any text.
func (c *xmlConverter) convertUserNode(node *xmlNode) ([]byte, error) {
	if len(node.children) == 0 {
		return encodeString(string(node.text)), nil
	}
	if node.trimText() != "" {
		node.children = append(node.children, &xmlNode{name: "value", text: node.text})
	}
	members, err := c.convertChildren(node, "", false)
	return encodeMembers(members), err
}

// convertScalar is convertStandardNode for a node that has only text.
func convertScalar(node *xmlNode, parentName string) ([]byte, error) {
	text := node.trimText()
	// JSON has no number for the special values of xsd:double.
	if parentName == "sensorReport" && slices.Contains(sensorNumberNames, node.name) && !slices.Contains([]string{"NaN", "INF", "-INF"}, text) {
		return convertNumber(node)
	}
	switch parentName + "." + node.name {
	case "quantityElement.quantity":
		return convertNumber(node)
	case "sensorReport.booleanValue":
		if xmlBooleans[text] == "" {
			return nil, node.newError("is %.80q; expected true or false", text)
		}
		return []byte(xmlBooleans[text]), nil
	case "sensorReport.stringValue":
		text = string(node.text)
	case ".bizStep", ".disposition", "persistentDisposition.set", "persistentDisposition.unset", "source.type", "destination.type":
		text = normalizeTerm(text)
	case "bizTransaction.type":
		text = trimAnyPrefix(text, transactionTypePrefixes)
	case "errorDeclaration.reason":
		text = trimAnyPrefix(text, errorReasonPrefixes)
	case "sensorReport.type", "sensorReport.exception", "sensorReport.component":
		text = trimAnyPrefix(text, sensorTermPrefixes)
	}
	return encodeString(text), nil
}

// convertNumber spells an xsd:decimal or xsd:double as JSON does, without rounding it. It returns nil for an empty node.
func convertNumber(node *xmlNode) ([]byte, error) {
	text := node.trimText()
	if text == "" {
		return nil, nil
	}
	parts := xmlNumberPattern.FindStringSubmatch(text)
	if parts == nil || parts[2]+parts[3] == "" {
		return nil, node.newError("is %.80q; expected a number, such as 12.5", text)
	}
	sign, integer, fraction, exponent := parts[1], parts[2], parts[3], parts[4]
	return []byte(sign + cmp.Or(strings.TrimLeft(integer, "0"), "0") + fraction + exponent), nil
}
