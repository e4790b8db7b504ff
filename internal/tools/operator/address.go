package operator

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

// SetAddress records the address at which the named node already answers.
func (o *Operator) SetAddress(ctx context.Context, name, address string) (entry.Node, error) {
	state, node, err := o.findNodeWithoutMajority(ctx, name)
	if err != nil || node.Address == address {
		return node, err
	}
	spec := provision.NodeSpec{Name: node.Name, Address: address, FailureDomain: node.FailureDomain}
	if err := cmp.Or(spec.Validate(), spec.CheckNetworks(state.ListNetworks())); err != nil {
		return node, err
	}
	node.Address = address
	if err := checkNodeCertificate(ctx, node, nil); err != nil {
		return node, newUnsafeChangeError("node %s does not answer at %s; start it there first (%v)", name, address, err)
	}
	// The change replaces the node's other fields too, so they must be current.
	if _, node, err = o.findNode(ctx, name); err == nil {
		node.Address = address
		err = o.registerNode(ctx, node)
	}
	return node, err
}

// registerNode records node, and then fails if an allowlist that was set meanwhile omits it.
func (o *Operator) registerNode(ctx context.Context, node entry.Node) error {
	if _, err := o.Client.Configure(ctx, o.Country, entry.PutNode{Node: node}); err != nil {
		return err
	}
	state, err := o.Client.GetConfirmedRegistry(ctx, o.Country)
	if err != nil {
		return err
	}
	return provision.NodeSpec{Name: node.Name, Address: node.Address}.CheckNetworks(state.ListNetworks())
}

// findNodeWithoutMajority is findNode for a repair, which must not wait for the health that it restores.
func (o *Operator) findNodeWithoutMajority(ctx context.Context, name string) (*registry.State, entry.Node, error) {
	state, err := getRegistry(ctx, o.Client, o.Country)
	if err != nil {
		return nil, entry.Node{}, err
	}
	node, err := FindNode(state, name)
	return state, node, err
}

// diagnoseConnection returns the problems of a node that was last seen at address, which it cannot report itself.
func diagnoseConnection(ctx context.Context, state *registry.State, node entry.Node, address string, hasAnswered bool) (problems []Problem) {
	country := state.GetCountry()
	if !hasAnswered {
		connection, err := transport.Dial(ctx, nil, transport.Target{Address: address, PublicKey: node.PublicKey}, transport.ProtocolTail)
		if err != nil {
			return nil
		}
		connection.Close()
		remedy := fmt.Sprintf("run 'chainlog certificate renew %s %s --output node.crt' and copy the file to the node; no restart is needed", country, node.Name)
		if certificate := connection.Peer.Certificates[0]; !time.Now().Before(certificate.NotAfter) {
			problems = append(problems, Problem{
				"certificate_expired", fmt.Sprintf("node %s runs, but its certificate expired at %s", node.Name, certificate.NotAfter.UTC().Format(time.RFC3339)), remedy,
			})
		} else if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](connection.Peer.VerifyChain(transport.NewAuthorityPool(state.ListCAs()))); isUntrusted && len(state.ListCAs()) > 0 {
			problems = append(problems, Problem{
				"certificate_untrusted", fmt.Sprintf("node %s runs, but the registry does not list its certificate's CA %q", node.Name, certificate.Issuer.CommonName),
				"with the --ca-directory of a CA that the registry lists, " + remedy,
			})
		} else {
			return nil
		}
	}
	if address != node.Address {
		problems = append(problems, Problem{
			"address_changed", fmt.Sprintf("node %s answers at %s, not at its registered address %s", node.Name, address, node.Address),
			fmt.Sprintf("if it stays there, run 'chainlog node set-address %s %s %s'", country, node.Name, address),
		})
	}
	return problems
}
