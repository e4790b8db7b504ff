package epcis

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
)

const (
	maxXMLDepth = 100
	// xmlNodeBytes is what an element or attribute counts, with its namespace, toward MaxDocumentBytes for one event.
	xmlNodeBytes  = 128
	xmlWhiteSpace = " \t\r\n"

	schemaInstanceNamespace = "http://www.w3.org/2001/XMLSchema-instance"
)

// xmlNode is an element or an attribute.
type xmlNode struct {
	// namespace is empty for the names of EPCIS itself.
	namespace, prefix, name string
	text                    []byte
	// children has the attributes, then the elements.
	children   []*xmlNode
	lineNumber int
	isNil      bool
}

func (node *xmlNode) hasStandardName(names ...string) bool {
	return node.namespace == "" && slices.Contains(names, node.name)
}

func (node *xmlNode) newError(format string, arguments ...any) error {
	return fmt.Errorf("line %d: %.80s %s", node.lineNumber, node.name, fmt.Sprintf(format, arguments...))
}

// xmlParser finds the events of a document, and holds the tree of only one at a time.
type xmlParser struct {
	decoder *xml.Decoder
	depth   int
	// prefixes has those that the open elements declare for each namespace, the innermost last.
	prefixes              map[string][]string
	events                []json.RawMessage
	hasEventList          bool
	eventBytes, jsonBytes int
}

// parseXMLDocument converts the events in data to JSON. If isUTF8, it ignores the declared encoding.
func parseXMLDocument(data []byte, isUTF8 bool) (*Document, error) {
	p := xmlParser{decoder: xml.NewDecoder(bytes.NewReader(data)), prefixes: map[string][]string{"http://www.w3.org/XML/1998/namespace": {"xml"}}}
	p.decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		// A declaration that was readable as UTF-8 is not in UTF-16.
		if isUTF8 || strings.HasPrefix(strings.ToLower(label), "utf-16") {
			return input, nil
		}
		isUTF8 = true
		return decodeCharset(label, input)
	}
	var root *xmlNode
	err := p.readContainer(&xmlNode{name: "the document", lineNumber: 1}, func(node *xmlNode) error {
		if root != nil {
			return node.newError("is a second root element; expected one document in a file")
		}
		root = node
		return p.findEventLists(node)
	})
	switch {
	case err != nil:
		return nil, err
	case root == nil:
		return nil, errors.New("the XML document has no root element")
	case !p.hasEventList:
		return nil, root.newError("has no EventList in an EPCISBody or resultsBody; expected an EPCISDocument or the result of an event query")
	}
	return &Document{events: p.events}, nil
}

func decodeCharset(label string, input io.Reader) (io.Reader, error) {
	encoding, err := htmlindex.Get(label)
	if err != nil {
		return nil, errors.New("the encoding is not supported; save the document as UTF-8")
	}
	data, err := io.ReadAll(encoding.NewDecoder().Reader(input))
	if err != nil || bytes.ContainsRune(data, utf8.RuneError) {
		return nil, errors.New("the document has bytes that are invalid in this encoding")
	}
	return bytes.NewReader(data), nil
}

// readContent reads to the end of parent and sets its text. readChild must read to the end of its argument.
func (p *xmlParser) readContent(parent *xmlNode, readChild func(*xmlNode) error) error {
	for {
		lineNumber, _ := p.decoder.InputPos()
		token, err := p.decoder.Token()
		if errors.Is(err, io.EOF) { // Within an element, the decoder reports a syntax error instead.
			return nil
		} else if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.CharData:
			parent.text = append(parent.text, token...)
		case xml.EndElement:
			return nil
		case xml.StartElement:
			if err := p.readElement(token, lineNumber, readChild); err != nil {
				return err
			}
		}
	}
}

// readContainer is readContent for a parent that cannot have text.
func (p *xmlParser) readContainer(parent *xmlNode, readChild func(*xmlNode) error) error {
	if err := p.readContent(parent, readChild); err != nil {
		return err
	}
	return parent.requireNoText()
}

func (node *xmlNode) trimText() string { return string(bytes.Trim(node.text, xmlWhiteSpace)) }

func (node *xmlNode) requireNoText() error {
	if text := node.trimText(); text != "" {
		return node.newError("has the text %.80q; expected only elements", text)
	}
	return nil
}

// readElement calls read with the node for start, in the scope of its namespace declarations.
func (p *xmlParser) readElement(start xml.StartElement, lineNumber int, read func(*xmlNode) error) error {
	var attributes []xml.Attr
	var declaredNamespaces []string
	for _, attribute := range start.Attr {
		prefix := attribute.Name.Local
		if attribute.Name == (xml.Name{Local: "xmlns"}) {
			prefix = ""
		} else if attribute.Name.Space != "xmlns" {
			attributes = append(attributes, attribute)
			continue
		}
		p.prefixes[attribute.Value] = append(p.prefixes[attribute.Value], prefix)
		declaredNamespaces = append(declaredNamespaces, attribute.Value)
	}
	p.depth++
	defer func() {
		p.depth--
		for _, namespace := range declaredNamespaces {
			p.prefixes[namespace] = p.prefixes[namespace][:len(p.prefixes[namespace])-1]
		}
	}()
	node, err := p.newNode(start.Name, lineNumber)
	if err != nil {
		return err
	}
	if p.depth > maxXMLDepth {
		return node.newError("is nested deeper than %d elements", maxXMLDepth)
	}
	for _, attribute := range attributes {
		if attribute.Name.Space == schemaInstanceNamespace {
			node.isNil = node.isNil || attribute.Name.Local == "nil" && xmlBooleans[strings.TrimSpace(attribute.Value)] == "true"
			continue
		}
		child, err := p.newNode(attribute.Name, lineNumber)
		if err != nil {
			return err
		}
		child.text, node.children = []byte(attribute.Value), append(node.children, child)
	}
	return read(node)
}

func (p *xmlParser) newNode(name xml.Name, lineNumber int) (*xmlNode, error) {
	node := &xmlNode{name: name.Local, lineNumber: lineNumber}
	// The schemas qualify only the root, but some writers make its namespace the default.
	if name.Space == "" || strings.HasPrefix(name.Space, "urn:epcglobal:epcis:xsd:") || strings.HasPrefix(name.Space, "urn:epcglobal:epcis-query:xsd:") {
		return node, nil
	}
	prefixes := p.prefixes[name.Space]
	if len(prefixes) == 0 {
		return nil, node.newError("has the undeclared namespace prefix %.80q", name.Space)
	}
	node.namespace, node.prefix = name.Space, prefixes[len(prefixes)-1]
	return node, nil
}

// findEventLists reads the events below parent, which may be an envelope such as that of SOAP or SBDH.
func (p *xmlParser) findEventLists(parent *xmlNode) error {
	return p.readContent(parent, func(node *xmlNode) error {
		switch {
		case node.hasStandardName("EPCISHeader"):
			return p.skipContent(node)
		case node.hasStandardName("EventList") && parent.hasStandardName("EPCISBody", "resultsBody"):
			p.hasEventList = true
			return p.readEvents(node)
		case node.hasStandardName(standardTypes...), node.hasStandardName(quantityEventName):
			return node.newError("is outside the EventList of an EPCISBody or resultsBody")
		}
		return p.findEventLists(node)
	})
}

func (p *xmlParser) skipContent(node *xmlNode) error { return p.readContent(node, p.skipContent) }

func (p *xmlParser) readEvents(list *xmlNode) error {
	return p.readContainer(list, func(node *xmlNode) error {
		if node.hasStandardName("extension") {
			return p.readEvents(node)
		}
		p.eventBytes = 0
		if err := p.readTree(node); err != nil {
			return err
		}
		event, err := convertXMLEvent(node)
		if err != nil {
			return err
		}
		if p.jsonBytes += len(event); p.jsonBytes > MaxDocumentBytes {
			return list.newError("exceeds %d bytes as JSON; split it", MaxDocumentBytes)
		}
		p.events = append(p.events, event)
		return nil
	})
}

// readTree adds the descendants of node to it, except those with xsi:nil.
func (p *xmlParser) readTree(node *xmlNode) error {
	for _, counted := range append([]*xmlNode{node}, node.children...) {
		if p.eventBytes += xmlNodeBytes + len(counted.namespace) + len(counted.prefix); p.eventBytes > MaxDocumentBytes {
			return node.newError("makes its event exceed %d bytes in memory; split the event", MaxDocumentBytes)
		}
	}
	return p.readContent(node, func(child *xmlNode) error {
		err := p.readTree(child)
		if !child.isNil || len(child.children) > 0 || child.trimText() != "" {
			node.children = append(node.children, child)
		}
		return err
	})
}
