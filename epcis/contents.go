package epcis

import "github.com/ridgeway-exchange/chainlog/internal/jsonscan"

// ListChildren returns the normalized instances and classes that payload packs into key or unpacks from it.
// It returns none unless payload is an EPCIS event with key as its parent.
func ListChildren(key, payload []byte) (children []string) {
	if !mayHaveFacts(payload) {
		return nil
	}
	document := jsonscan.Parse(payload)
	defer document.Release()
	event := document.GetRoot()
	if facts, _ := readFacts(key, event); !facts.IsParent {
		return nil
	}
	for _, listName := range []string{"childEPCs", "epcList", "childQuantityList"} {
		for _, element := range event.GetMember(listName).VisitChildren {
			if element.IsObject() {
				element = element.GetMember("epcClass")
			}
			if child := normalizeToCopy(element.GetString()); child != "" {
				children = append(children, child)
			}
		}
	}
	return children
}
