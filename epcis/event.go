package epcis

import "strings"

// eventFields are the members of an EPCIS event that decide its keys, its type and its facts.
// Decoding them checks their JSON types.
type eventFields struct {
	Type               string     `json:"type"`
	EventTime          string     `json:"eventTime"`
	Action             string     `json:"action"`
	BizStep            string     `json:"bizStep"`
	Disposition        string     `json:"disposition"`
	ParentID           string     `json:"parentID"`
	EPCList            []string   `json:"epcList"`
	ChildEPCs          []string   `json:"childEPCs"`
	InputEPCList       []string   `json:"inputEPCList"`
	OutputEPCList      []string   `json:"outputEPCList"`
	QuantityList       []quantity `json:"quantityList"`
	ChildQuantityList  []quantity `json:"childQuantityList"`
	InputQuantityList  []quantity `json:"inputQuantityList"`
	OutputQuantityList []quantity `json:"outputQuantityList"`
	ReadPoint          location   `json:"readPoint"`
	BizLocation        location   `json:"bizLocation"`
	SourceList         []endpoint `json:"sourceList"`
	DestinationList    []endpoint `json:"destinationList"`
	ErrorDeclaration   *struct{}  `json:"errorDeclaration"`
	BizTransactionList []struct {
		BizTransaction string `json:"bizTransaction"`
	} `json:"bizTransactionList"`
}

type quantity struct {
	EPCClass string `json:"epcClass"`
}

type location struct {
	ID string `json:"id"`
}

// endpoint is an element of sourceList or destinationList.
type endpoint struct {
	Type        string `json:"type"`
	Source      string `json:"source"`
	Destination string `json:"destination"`
}

// subject is one identifier that an event is about, and the element that names it.
type subject struct {
	identifier string
	listName   string // empty for parentID and readPoint
	index      int
	// isSupplement is that of LogEvent.
	isSupplement bool
	// repeatedIndexes are the further elements of childQuantityList that name the identifier.
	repeatedIndexes []int
}

// listSubjects returns the event's parent, its instances and the classes that it packs. An event without any is about its
// classes, else its business transactions, else its read point.
func (fields *eventFields) listSubjects() []subject {
	var subjects []subject
	addInstances := func(listName string, identifiers []string) {
		for index, identifier := range identifiers {
			subjects = append(subjects, subject{identifier: identifier, listName: listName, index: index})
		}
	}
	addClasses := func(listName string, quantities []quantity) {
		for index, quantity := range quantities {
			subjects = append(subjects, subject{identifier: quantity.EPCClass, listName: listName, index: index, isSupplement: fields.ParentID != ""})
		}
	}
	if fields.ParentID != "" {
		subjects = append(subjects, subject{identifier: fields.ParentID})
	}
	addInstances("epcList", fields.EPCList)
	addInstances("childEPCs", fields.ChildEPCs)
	addInstances("outputEPCList", fields.OutputEPCList)
	addInstances("inputEPCList", fields.InputEPCList)
	if fields.ParentID != "" {
		addClasses("childQuantityList", fields.ChildQuantityList)
	}
	if len(subjects) == 0 {
		addClasses("quantityList", fields.QuantityList)
		addClasses("childQuantityList", fields.ChildQuantityList)
		addClasses("outputQuantityList", fields.OutputQuantityList)
		addClasses("inputQuantityList", fields.InputQuantityList)
	}
	if len(subjects) == 0 {
		for index, transaction := range fields.BizTransactionList {
			subjects = append(subjects, subject{identifier: transaction.BizTransaction, listName: "bizTransactionList", index: index})
		}
	}
	if len(subjects) == 0 && fields.ReadPoint.ID != "" {
		subjects = append(subjects, subject{identifier: fields.ReadPoint.ID})
	}
	return subjects
}

var vocabularyPrefixes = []string{
	"urn:epcglobal:cbv:bizstep:", "https://ref.gs1.org/cbv/BizStep-", "cbv:BizStep-",
	"urn:epcglobal:cbv:disp:", "https://ref.gs1.org/cbv/Disp-", "cbv:Disp-",
	"urn:epcglobal:cbv:sdt:", "https://ref.gs1.org/cbv/SDT-", "cbv:SDT-",
}

// normalizeTerm returns the bare form of a Core Business Vocabulary term, and any other unchanged.
func normalizeTerm(term string) string { return trimAnyPrefix(term, vocabularyPrefixes) }

func trimAnyPrefix(term string, prefixes []string) string {
	// Every prefix has a colon.
	if strings.IndexByte(term, ':') < 0 {
		return term
	}
	for _, prefix := range prefixes {
		if bareTerm, found := strings.CutPrefix(term, prefix); found {
			return bareTerm
		}
	}
	return term
}
