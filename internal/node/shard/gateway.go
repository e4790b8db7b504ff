package shard

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// leaderDialTimeout bounds how long a follower's appends wait for a connection to the leader.
const leaderDialTimeout = time.Second

// ListDestinations implements ingest.Shard. Without MaxLeaderStreams, every stream belongs on the leader.
func (t *ingestTarget) ListDestinations(streamCount int) (names []string) {
	current := t.status.Load()
	if t.env.MaxLeaderStreams == 0 && !current.IsLeader && current.Leader != 0 {
		return []string{(*Shard)(t).getNodeName(current.Leader)}
	}
	if t.env.MaxLeaderStreams == 0 || streamCount <= t.env.MaxLeaderStreams || !current.IsLeader {
		return nil
	}
	for _, node := range current.Voters {
		if peer := t.env.Monitor.GetPeer(node); node != t.env.Self && peer.IsAlive && !peer.DeclinesLeadership {
			names = append(names, (*Shard)(t).getNodeName(node))
		}
	}
	return names
}

// DialLeader implements ingest.Shard.
func (t *ingestTarget) DialLeader(ctx context.Context) (*transport.Conn, error) {
	number := t.status.Load().Leader
	leader, found := t.env.GetRegistry().GetNode(number)
	if !found || number == t.env.Self {
		return nil, entry.Errorf(entry.CodeNotLeader, "no other node is known to lead shard %s", t.name)
	}
	leaderContext, cancelLeader := context.WithCancel(ctx)
	go func() {
		defer cancelLeader()
		(*Shard)(t).waitForStatus(leaderContext, func(current *status) bool { return current.Leader != number })
	}()
	dialContext, cancelDial := context.WithTimeout(leaderContext, leaderDialTimeout)
	defer cancelDial()
	conn, err := t.env.DialPeer(dialContext, leader, transport.ProtocolAppend)
	if err != nil {
		cancelLeader()
		return nil, err
	}
	context.AfterFunc(leaderContext, func() { conn.Close() })
	return conn, nil
}
