package main

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

func newCertificateCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "certificate", Short: "Renew node certificates and replace the CA"}
	command.AddCommand(newCertificateRenewCommand(app), newAddCACommand(app), newRemoveCACommand(app))
	return command
}

func addCADirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "ca-directory", "", "`DIRECTORY` with ca.key and ca.crt (default: COUNTRY beside --config)")
}

// loadCA reads the CA in directory, or by default where init wrote the country's.
func (app *application) loadCA(directory, country string) (*provision.CA, error) {
	return provision.LoadCA(cmp.Or(directory, provision.GetCADirectory(filepath.Dir(app.getConfigPath()), country)))
}

func newCertificateRenewCommand(app *application) *cobra.Command {
	var caDirectory, outputPath string
	var dayCount int
	command := &cobra.Command{
		Use:   "renew COUNTRY NODE --output FILE",
		Short: "Issue a new certificate for a node's key",
		Long: `Issues a certificate for the key that the registry lists, so the node's private key stays on its
machine. Put the file in place of the node's node.crt; the node loads it without a restart.`,
		Example: "  chainlog certificate renew nl nl-1 --output node.crt",
		Args:    cobra.ExactArgs(2),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
			if dayCount < 1 || dayCount > maxDayCount {
				return newUsageError("--days is %d; expected 1 to %d", dayCount, maxDayCount)
			}
			ca, err := app.loadCA(caDirectory, countryOperator.Country)
			if err != nil {
				return err
			}
			expiry, err := countryOperator.RenewCertificate(ctx, arguments[0], ca, outputPath, time.Duration(dayCount)*day)
			if err != nil {
				return err
			}
			app.printResult(map[string]any{"name": arguments[0], "certificate_file": outputPath, "expires": expiry.UTC()},
				"wrote %s, valid until %s", outputPath, expiry.UTC().Format(time.RFC3339))
			return nil
		}),
	}
	command.Flags().StringVar(&outputPath, "output", "", "certificate `FILE` to write")
	command.Flags().IntVar(&dayCount, "days", int(provision.DefaultCertificateLifetime/day), "number `N` of days for which it is valid")
	addCADirectoryFlag(command, &caDirectory)
	requireFlags(command, "output")
	return command
}

func newAddCACommand(app *application) *cobra.Command {
	var predecessorDirectory string
	command := &cobra.Command{
		Use:   "add-ca COUNTRY DIRECTORY",
		Short: "Create a CA in a directory, unless it has one, and add it to the registry",
		Long: `The present CA, in --ca-directory, certifies the created one, so that the country can resume from an
earlier backup with the new certificates.`,
		Example: "  chainlog certificate add-ca nl ca-2036",
		Args:    cobra.ExactArgs(2),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
			predecessor, err := app.loadCA(predecessorDirectory, countryOperator.Country)
			if err != nil && predecessorDirectory != "" {
				return err
			} else if err != nil { // A lost key is a reason to replace a CA.
				app.printNotice("warning: %v; earlier backups will not accept the new CA's certificates, so run 'chainlog backup'", err)
			}
			if _, err := provision.LoadCA(arguments[0]); err != nil && predecessor != nil {
				if err := countryOperator.CheckPredecessorCA(ctx, predecessor); err != nil {
					return err
				}
			}
			ca, err := provision.LoadOrCreateCA(arguments[0], countryOperator.Country, predecessor)
			if err != nil {
				return err
			}
			if err := countryOperator.AddCA(ctx, ca.Certificate); err != nil {
				return err
			}
			app.printCAState(ca.Certificate.Subject.CommonName, "added")
			return nil
		}),
	}
	addCADirectoryFlag(command, &predecessorDirectory)
	return command
}

func newRemoveCACommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "remove-ca COUNTRY CERTIFICATE_FILE",
		Short:   "Remove a CA from the registry, once no node depends on it",
		Example: "  chainlog certificate remove-ca nl exchange/nl/ca.crt",
		Args:    cobra.ExactArgs(2),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
			certificate, err := provision.LoadCertificate(arguments[0])
			if err != nil {
				return err
			}
			if err := countryOperator.RemoveCA(ctx, certificate); err != nil {
				return err
			}
			app.printCAState(certificate.Subject.CommonName, "removed")
			return nil
		}),
	}
}

func (app *application) printCAState(name, state string) {
	app.printResult(map[string]string{"ca": name, "state": state}, "%s %q", state, name)
}
