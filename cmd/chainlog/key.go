package main

import (
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newKeyCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Generate a key, or show its public key or certificate"}
	command.AddCommand(&cobra.Command{
		Use:     "generate FILE",
		Short:   "Write a new Ed25519 key and print its public key",
		Long:    "Writes a new Ed25519 key as PKCS #8 PEM with mode 0600, and prints its public key. It never overwrites a file.",
		Example: "  chainlog key generate scanner.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			signer := entry.GenerateSigner()
			if err := client.SaveKey(arguments[0], signer); err != nil {
				return asUsageError(err)
			}
			app.printPublicKey(signer)
			return nil
		},
	}, &cobra.Command{
		Use:     "show FILE",
		Short:   "Print the public key of a key file",
		Example: "  chainlog key show scanner.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			signer, err := client.LoadKey(arguments[0])
			if err != nil {
				return asUsageError(err)
			}
			app.printPublicKey(signer)
			return nil
		},
	}, newKeyCertificateCommand(app))
	return command
}

func (app *application) printPublicKey(signer *entry.Signer) {
	app.printResult(map[string]entry.PublicKey{"public_key": signer.GetPublicKey()}, "%s", signer.GetPublicKey())
}
