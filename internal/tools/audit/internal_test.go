package audit

// For tests that write or alter exports.
var (
	EncodePageFile = encodePageFile
	DecodePageFile = decodePageFile
	WriteManifest  = writeManifest
)
