package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// ErrNoKey means that the address of a bucket is well-formed, and this process has no key for it.
var ErrNoKey = errors.New("S3 needs a key")

func openS3(address *url.URL) (Bucket, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = MaxConcurrentRequestCount, MaxConcurrentRequestCount
	return newS3Bucket(address, transport)
}

func newS3Bucket(address *url.URL, transport http.RoundTripper) (Bucket, error) {
	query := address.Query()
	region, endpointText, deletion := query.Get("region"), query.Get("endpoint"), query.Get("deletion")
	key := &requiredKey{profile: query.Get("profile")}
	query.Del("profile")
	query.Del("region")
	query.Del("endpoint")
	if deletion == "permanent" {
		query.Del("deletion")
	}
	endpoint, err := url.Parse(cmp.Or(endpointText, "https://s3."+region+".amazonaws.com"))
	if err != nil || address.Host == "" || len(query) > 0 || region+endpointText == "" || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, fmt.Errorf("%q is not s3://BUCKET/PREFIX with region=REGION, endpoint=https://HOST or both, and optionally profile=PROFILE and deletion=permanent", address)
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.New(key), Secure: endpoint.Scheme == "https", MaxRetries: 3,
		// For any host but Amazon's, the region is only a part of the signature.
		Region:    cmp.Or(region, s3utils.GetRegionFromURL(*endpoint), "us-east-1"),
		Transport: singleHostTransport{errorDocumentTransport{transport}, endpoint.Hostname(), address.Host},
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	// Presigning sends nothing. It needs the key, and shows the host that the library's table of regions selects.
	target, err := client.PresignedHeadObject(context.Background(), address.Host, "object", time.Second, nil)
	if err == nil {
		err = checkHost(target, endpoint.Hostname(), address.Host)
	}
	if err != nil {
		return nil, err
	}
	return &s3Bucket{*client, address.Host, strings.TrimPrefix(strings.TrimSuffix(address.Path, "/")+"/", "/"), deletion == "permanent"}, nil
}

// singleHostTransport refuses a request for any other host, because records must stay in their country.
type singleHostTransport struct {
	next         http.RoundTripper
	host, bucket string
}

func (t singleHostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := checkHost(request.URL, t.host, t.bucket); err != nil {
		return nil, err
	}
	return t.next.RoundTrip(request)
}

func checkHost(target *url.URL, host, bucket string) error {
	if name := target.Hostname(); !strings.EqualFold(name, host) && !strings.EqualFold(name, bucket+"."+host) {
		return fmt.Errorf("requests would go to %s in place of %s; the region is unknown, or is not that of the endpoint", name, host)
	}
	return nil
}

// requiredKey is a credentials.Provider that fails where credentials.Chain would continue anonymously.
// It reads the shared credentials file for each request, so a new key needs no restart.
type requiredKey struct {
	// profile, unless empty, is the section of that file to use in place of the environment.
	profile string
}

func (*requiredKey) IsExpired() bool { return true }

func (k *requiredKey) Retrieve() (credentials.Value, error) { return k.RetrieveWithCredContext(nil) }

func (k *requiredKey) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	key, err := new(credentials.EnvAWS).RetrieveWithCredContext(credentialContext)
	path := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(os.Getenv("HOME"), ".aws", "credentials"))
	if k.profile != "" || key.AccessKeyID == "" && key.SecretAccessKey == "" {
		key, err = (&credentials.FileAWSCredentials{Filename: path, Profile: k.profile}).RetrieveWithCredContext(credentialContext)
	}
	if err == nil && (key.AccessKeyID == "" || key.SecretAccessKey == "") {
		err = errors.New("the key lacks its ID or its secret")
	}
	if err != nil && k.profile != "" {
		return key, fmt.Errorf("%w in profile %q of %s: %w", ErrNoKey, k.profile, path, err)
	}
	if err != nil {
		return key, fmt.Errorf("%w in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or in %s: %w", ErrNoKey, path, err)
	}
	return key, nil
}
