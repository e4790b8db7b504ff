package fileutil

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

const checksumMember = `,"checksum":"`

func appendChecksum(members []byte) []byte {
	return fmt.Appendf(members[:len(members):len(members)], `%s%08x"}`, checksumMember, crc32.ChecksumIEEE(members))
}

// EncodeCheckedJSON encodes a nonempty struct as a JSON object whose last member is a checksum of the others.
func EncodeCheckedJSON(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return appendChecksum(data[:len(data)-1]), nil
}

// DecodeCheckedJSON decodes the result of EncodeCheckedJSON, or an object without a checksum.
func DecodeCheckedJSON(data []byte, value any) error {
	if end := bytes.LastIndex(data, []byte(checksumMember)); end >= 0 && !bytes.Equal(appendChecksum(data[:end]), bytes.TrimSpace(data)) {
		return errors.New("checksum mismatch")
	}
	return json.Unmarshal(data, value)
}
