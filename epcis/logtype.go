package epcis

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// holdTypePattern matches the log types that open or release a customs hold, whatever their payload.
var holdTypePattern = regexp.MustCompile(`^(customs_hold|customs_release|hold$|released?$)`)

// finalSteps are the log types after which the custody view lets a row expire.
var finalSteps = []string{"delivered", "decommissioning", "destroying", "departing", "shipping", "consigning", "departed", "gate_out"}

// getLogTypes returns LogEvent's Type and SourceType. The error declaration of a hold or a release gets
// the EPCIS type, since under its business step it would repeat the effect that it disowns.
func (fields *eventFields) getLogTypes() (logType, sourceType string) {
	sourceType = cmp.Or(normalizeTerm(fields.BizStep), fields.Type)
	if fields.ErrorDeclaration != nil && holdTypePattern.MatchString(sourceType) {
		return fields.Type, sourceType
	}
	// The suffix keeps the type within a grant for the step, since a grant's types are prefixes.
	if fields.ErrorDeclaration != nil && slices.Contains(finalSteps, sourceType) {
		return sourceType + ".errorDeclaration", sourceType
	}
	return sourceType, sourceType
}

// getLogType returns LogEvent.Type for s, given the first result of getLogTypes. An event that names
// a class is about some of it, so the rest must keep its row.
func (s subject) getLogType(logType string) string {
	if (s.listName == "quantityList" || strings.HasSuffix(s.listName, "QuantityList")) && slices.Contains(finalSteps, logType) {
		return logType + ".quantity"
	}
	return logType
}
