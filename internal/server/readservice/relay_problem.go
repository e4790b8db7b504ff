package readservice

import (
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// maxNamedRelays bounds the addresses in one problem.
const maxNamedRelays = 20

// ListRelayProblems returns a problem if unreachable relays raise the egress of the named shard. It has their addresses if isReader.
func (s *Service) ListRelayProblems(name string, isReader func() bool) []*api.Problem {
	shard, err := s.FindShard(name)
	if err != nil {
		return nil
	}
	addresses := shard.feed.ListUnreachableRelays()
	if len(addresses) == 0 {
		return nil
	}
	list := "a key with the read permission gets their addresses"
	if isReader() {
		if list = strings.Join(addresses[:min(len(addresses), maxNamedRelays)], ", "); len(addresses) > maxNamedRelays {
			list += fmt.Sprintf(" and %d more", len(addresses)-maxNamedRelays)
		}
	}
	return []*api.Problem{{
		Code:    transport.ProblemRelaysUnreachable,
		Message: fmt.Sprintf("the replica of %s feeds readers directly, beyond its budget at a busy shard's rate, because readers cannot connect to %d views or relays: %s", name, len(addresses), list),
		Remedy:  "let the shard's readers reach each other: open those ports in the firewall, give --listen no loopback address, and set --advertise behind a port mapping",
	}}
}
