package epcis

import (
	"cmp"
	"regexp"
)

// holdTypePattern matches the log types that open or release a customs hold, whatever their payload.
var holdTypePattern = regexp.MustCompile(`^(customs_hold|customs_release|hold$|released?$)`)

// getLogTypes returns LogEvent's Type and SourceType. The error declaration of a hold or a release gets
// the EPCIS type, since under its business step it would repeat the effect that it disowns.
func (fields *eventFields) getLogTypes() (logType, sourceType string) {
	sourceType = cmp.Or(normalizeTerm(fields.BizStep), fields.Type)
	if fields.ErrorDeclaration != nil && holdTypePattern.MatchString(sourceType) {
		return fields.Type, sourceType
	}
	return sourceType, sourceType
}
