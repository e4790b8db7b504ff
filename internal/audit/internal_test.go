package audit

// The page file codec, for tests that alter exports.
var (
	EncodePageFile = encodePageFile
	DecodePageFile = decodePageFile
)
