package proxy

import (
	"bytes"
	"slices"
)

// getEarlierContent returns content as release c66c6c60ddc0 hashed it for an outbox ID.
// That release converted neither a BIC URN nor an identifier with capitals in its scheme.
func (c Content) getEarlierContent() Content {
	const urnSchemeFieldCount = 4
	c.Events = slices.Clone(c.Events)
	for index, key := range c.RequestKeys {
		fields := bytes.SplitN(key, []byte(":"), urnSchemeFieldCount+1)
		scheme := fields[0]
		if bytes.EqualFold(scheme, []byte("urn")) {
			scheme = bytes.Join(fields[:min(len(fields), urnSchemeFieldCount)], []byte(":"))
		}
		if string(scheme) == "urn:epc:id:bic" || !bytes.Equal(scheme, bytes.ToLower(scheme)) {
			c.Events[index].Key = key
		}
	}
	return c
}

// adoptEarlierID gives pending the ID under which release c66c6c60ddc0 stored the same request, if it did.
func (u *uploader) adoptEarlierID(pending *request) {
	if bytes.Equal(pending.ID, pending.earlierID) {
		return
	}
	// refuseReusedKeys and GetResult report an outbox that cannot be read.
	if id, _ := u.outbox.FindID(pending.earlierID); id != nil {
		pending.ID = pending.earlierID
	}
}
