package epcis

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// objectsHashName is the extension member that stands for the list elements which narrowing removed. Without it, an event
// that corrects only a list would equal the withdrawn one. Its value is "OBJECTS:DETAILS" for the lists as they are spelled,
// and then ":OBJECTS:DETAILS" for their canonical form if that differs. An earlier release wrote only "OBJECTS", or no canonical form.
const objectsHashName = "urn:chainlog:objectsHash"

func isObjectList(name string) bool {
	switch name {
	case "epcList", "childEPCs", "inputEPCList", "outputEPCList", "quantityList", "childQuantityList", "inputQuantityList", "outputQuantityList":
		return true
	}
	return false
}

// listHashes identifies the elements of an event's lists.
type listHashes struct {
	// objectsHash is a result of hashObjects.
	objectsHash uint64
	// detailsHash covers what objectsHash omits, or is empty.
	detailsHash string
}

func (h listHashes) formatClaim() string { return fmt.Sprintf("%x:%s", h.objectsHash, h.detailsHash) }

// listSummary stands for the lists that an event had before any narrowing.
type listSummary struct {
	listHashes
	// canonical has the hashes of the lists without repeated objects, empty members and paths before GS1 keys, with
	// normalized identifiers, and with quantities as numbers. It is zero if the lists have that form, or the payload does not tell.
	canonical listHashes
	detail    ListDetail
	// hasTransactionKeys reports that the event names business transactions, and no object or class.
	hasTransactionKeys bool
	// quantityList is the payload's last list of quantities that has an element.
	quantityList     jsonscan.Value
	quantityListName string
}

// hashSoleQuantity returns the objectsHash that an event whose only object is a quantity has with that as a number, and without
// empty members. For any other event it returns objectsHash.
func (lists *listSummary) hashSoleQuantity() uint64 {
	if countChildren(lists.quantityList) != 1 {
		return lists.objectsHash
	}
	spelled, canonical := hashSpellings(lists.quantityListName, lists.quantityList, maxValueDepth)
	if canonical == spelled || hashTexts(spelled, lists.quantityListName) != lists.objectsHash {
		return lists.objectsHash
	}
	return hashTexts(canonical, lists.quantityListName)
}

// summarizeLists takes the summary of a narrowed copy from its member objectsHashName. Nothing can verify that member,
// but as a mere input of a digest it makes no payload match one with other members or facts.
func summarizeLists(event jsonscan.Value) (lists listSummary) {
	var claim string
	var transactions jsonscan.Value
	hasObject := false
	for name, value := range event.VisitChildren {
		switch {
		case name == objectsHashName:
			claim = strings.Clone(value.GetString())
		case name == "bizTransactionList":
			transactions = value
		case name == "parentID" && value.GetString() != "", isObjectList(name) && value.HasElements():
			if hasObject = true; strings.HasSuffix(name, "uantityList") {
				lists.quantityList, lists.quantityListName = value, name
			}
		}
	}
	lists.hasTransactionKeys = !hasObject && transactions.HasElements()
	objectsText, detailsText, hasDetailsField := strings.Cut(claim, ":")
	objectsHash, err := strconv.ParseUint(cmp.Or(objectsText, "0"), 16, 64)
	isNarrowed := claim != "" && err == nil
	switch {
	case isNarrowed && hasDetailsField:
		detailsHash, canonicalText, _ := strings.Cut(detailsText, ":")
		lists.listHashes = listHashes{objectsHash, detailsHash}
		if canonicalObjects, canonicalDetails, hasCanonical := strings.Cut(canonicalText, ":"); hasCanonical {
			lists.canonical.objectsHash, _ = strconv.ParseUint(canonicalObjects, 16, 64)
			lists.canonical.detailsHash = canonicalDetails
		}
	case isNarrowed:
		if lists.objectsHash = objectsHash; !lists.hasTransactionKeys {
			lists.detailsHash, _ = hashLinkDetails(event)
		}
	default:
		lists.objectsHash, lists.canonical.objectsHash = hashObjects(event)
		if lists.hasTransactionKeys {
			lists.detailsHash, lists.canonical.detailsHash = hashTransactions(transactions, true), hashTransactions(transactions, false)
		} else {
			lists.detailsHash, lists.canonical.detailsHash = hashLinkDetails(event)
		}
		if lists.canonical == lists.listHashes {
			lists.canonical = listHashes{}
		}
	}
	isSoleTransaction := lists.hasTransactionKeys && !isNarrowed && countChildren(transactions) == 1
	if isNarrowed && !hasDetailsField {
		lists.detail = ListDetailUnknown
	} else if lists.detailsHash != "" && !isSoleTransaction {
		lists.detail = ListDetailPresent
	}
	return lists
}

func countChildren(value jsonscan.Value) (childCount int) {
	for range value.VisitChildren {
		childCount++
	}
	return childCount
}

func hashTransactions(transactions jsonscan.Value, keepsRedundancy bool) string {
	encoder := canonicalEncoder{keepsRedundancy: keepsRedundancy, isKeyList: true}
	encoder.addValue("bizTransactionList", "", transactions, maxValueDepth)
	return fmt.Sprintf("%x", computeDigest(encoder.buffer))
}

// hashLinkDetails returns a hash of what normalization drops from the links in the object lists of event, or "" if that is nothing.
// canonical omits repeated links, and the paths before GS1 keys.
func hashLinkDetails(event jsonscan.Value) (spelled, canonical string) {
	var details, canonicalDetails []string
	for name, list := range event.VisitChildren {
		// Every link has a slash or an escape.
		if !isObjectList(name) || !strings.ContainsAny(list.GetRaw(), `/\`) {
			continue
		}
		for _, element := range list.VisitChildren {
			link := cmp.Or(element.GetString(), element.GetMember("epcClass").GetString())
			if identifier, detail := splitLink(link); detail != "" {
				details = append(details, name+detail)
				if _, detail = splitLink(removeLinkStem(link, identifier)); detail != "" {
					canonicalDetails = append(canonicalDetails, name+detail)
				}
			}
		}
	}
	slices.Sort(details)
	slices.Sort(canonicalDetails)
	return hashDetails(details), hashDetails(slices.Compact(canonicalDetails))
}

func hashDetails(details []string) string {
	if len(details) == 0 {
		return ""
	}
	return fmt.Sprintf("%x", Digest{}.Extend(details...))
}

// buildIdentityMembers returns the members that a narrowed copy of the event object needs to keep its Identity.
func buildIdentityMembers(object jsonscan.Value) []member {
	if object.GetMember("eventID").GetString() != "" || object.GetMember(objectsHashName).GetString() != "" {
		return nil
	}
	lists := summarizeLists(object)
	claim := lists.formatClaim()
	if lists.canonical != (listHashes{}) {
		claim += ":" + lists.canonical.formatClaim()
	}
	return []member{newMember(objectsHashName, encodeString(claim))}
}
