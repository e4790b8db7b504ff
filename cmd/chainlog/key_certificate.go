package main

import (
	"encoding/pem"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

func newKeyCertificateCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "certificate FILE",
		Short: "Print a self-signed certificate of a key, for standard TLS clients",
		Long: `Prints a certificate in PEM. A client presents that of its own key, and trusts that of a view's or
a node's key as a CA. Trust it only for connections to chainlog: it vouches for any host name.`,
		Example: "  chainlog key certificate view.key > view.crt",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			signer, err := client.LoadKey(arguments[0])
			if err != nil {
				return asUsageError(err)
			}
			encoded, err := transport.NewAnchorCertificate(signer.GetCryptoSigner())
			if err != nil {
				return err
			}
			text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
			app.printResult(map[string]string{"certificate": text}, "%s", strings.TrimSpace(text))
			return nil
		},
	}
}
