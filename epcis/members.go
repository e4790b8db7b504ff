package epcis

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// member is one name and value of a JSON object. A slice of them keeps the order and the spelling
// of numbers and strings, which a map would lose.
type member struct {
	name  string
	value []byte
	// elements holds the elements of value if it is an array.
	elements []json.RawMessage
}

// newMember returns a member without insignificant white space. value must be valid JSON.
func newMember(name string, value []byte) member {
	var compacted bytes.Buffer
	_ = json.Compact(&compacted, value) // It fails only on invalid JSON.
	parsed := member{name: name, value: compacted.Bytes()}
	_ = json.Unmarshal(parsed.value, &parsed.elements) // It fails only if value is no array.
	return parsed
}

var eventFieldList = reflect.VisibleFields(reflect.TypeFor[eventFields]())

// parseMembers splits a valid JSON object. It refuses a repeated member of eventFields, which
// other parsers might resolve differently. Other names do repeat in published documents.
func parseMembers(object []byte) ([]member, error) {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if _, err := decoder.Token(); err != nil {
		return nil, err
	}
	var members []member
	seenFields := make(map[int]bool)
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		name := token.(string)
		// encoding/json matches names without regard to case.
		fieldIndex := slices.IndexFunc(eventFieldList, func(field reflect.StructField) bool {
			return strings.EqualFold(field.Tag.Get("json"), name)
		})
		if fieldIndex >= 0 && seenFields[fieldIndex] {
			return nil, fmt.Errorf("member %q appears twice", name)
		}
		if fieldIndex >= 0 && eventFieldList[fieldIndex].Tag.Get("json") != name {
			return nil, fmt.Errorf("member %q must be spelled %q", name, eventFieldList[fieldIndex].Tag.Get("json"))
		}
		seenFields[fieldIndex] = true
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		members = append(members, newMember(name, value))
	}
	return members, nil
}

func encodeMembers(members []member) []byte {
	object := []byte{'{'}
	for index, member := range members {
		if index > 0 {
			object = append(object, ',')
		}
		object = append(object, encodeString(member.name)...)
		object = append(object, ':')
		object = append(object, member.value...)
	}
	return append(object, '}')
}

// narrowMembers returns the event as it applies to one subject: without the other elements of
// its list, and without the event's other objects and quantities.
func narrowMembers(members []member, subject subject) []member {
	narrowed := make([]member, 0, len(members))
	for _, member := range members {
		if member.name == subject.listName {
			elements := [][]byte{member.elements[subject.index]}
			for _, index := range subject.repeatedIndexes {
				elements = append(elements, member.elements[index])
			}
			member.value = encodeArray(elements)
		} else if isObjectList(member.name) {
			continue
		}
		narrowed = append(narrowed, member)
	}
	return narrowed
}

// removeCopiedElements returns members and addedMembers without the elements that the narrowed copies
// for subjects have. Each list keeps its first, since a DELETE without children would empty its parent.
func removeCopiedElements(members, addedMembers []member, subjects []subject) []member {
	type elementAddress struct {
		listName string
		index    int
	}
	isCopied := map[elementAddress]bool{}
	for _, copied := range subjects {
		isCopied[elementAddress{copied.listName, copied.index}] = copied.index != 0
	}
	members = slices.Clone(members)
	for memberIndex, list := range members {
		var remaining [][]byte
		for index, element := range list.elements {
			if !isCopied[elementAddress{list.name, index}] {
				remaining = append(remaining, element)
			}
		}
		if len(remaining) != len(list.elements) {
			members[memberIndex] = newMember(list.name, encodeArray(remaining))
		}
	}
	return append(members, slices.DeleteFunc(slices.Clone(addedMembers), func(added member) bool { return isObjectList(added.name) })...)
}

func encodeArray(elements [][]byte) []byte {
	return fmt.Appendf(nil, "[%s]", bytes.Join(elements, []byte(",")))
}

func encodeString(text string) []byte {
	encoded, _ := json.Marshal(text) // It cannot fail for a string.
	return encoded
}
