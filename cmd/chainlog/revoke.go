package main

import (
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func newRevokeCommand(app *application) *cobra.Command {
	var selector grantSelector
	var preparePath string
	command := &cobra.Command{
		Use:   "revoke SHARD --public-key KEY",
		Short: "End a key's grants and all that descend from them",
		Long: `Ends a key's grants, those that it has rotated to other keys, and every grant below them, from the
printed position on. Earlier entries stay valid. The signing key must hold the grant or one of its
ancestors. Below it, the key then gets no new grant without 'grant --reinstate'.

'nl/*' includes the registry. Once any shard has saved that revocation, the nodes pass it to those
that failed. --grant ends one grant, and does not bar its key.`,
		Example: `  chainlog revoke 'nl/*' --public-key $STOLEN_KEY
  chainlog revoke nl/rtm --grant 1207 --key-file broker.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.changeGrants(command.Context(), arguments[0], selector, entry.PublicKey{}, preparePath)
		},
	}
	selector.addFlags(command, "revoke every live grant of this public `KEY`")
	addPrepareFlag(command, &preparePath)
	return command
}
