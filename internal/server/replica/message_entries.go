package replica

import "go.etcd.io/raft/v3/raftpb"

// IsAppendMessage reports whether a message between replicas can extend a follower's log.
func IsAppendMessage(data []byte) bool {
	d := newDecoder(data)
	if kind := d.ReadUint8(); kind != kindRaft {
		return kind == kindBundle || kind == kindReferences
	}
	_, message := d.readRaftMessage()
	return message.GetType() == raftpb.MsgApp && len(message.GetEntries()) > 0
}
