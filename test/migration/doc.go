// Package migration tests `upgrade migrate` on countries that the latest release runs at feature level 1.
package migration
