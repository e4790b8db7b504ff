package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

func openS3(address *url.URL) (Bucket, error) {
	transport, err := newS3Transport(address.Query().Get("proxy"))
	if err != nil {
		return nil, err
	}
	return newS3Bucket(address, transport)
}

// newS3Transport returns a transport that uses the proxy at proxyURL, or none if that is empty.
func newS3Transport(proxyURL string) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = MaxConcurrentRequestCount, MaxConcurrentRequestCount
	// The library takes a proxy from the environment, which would get the records without a trace in the configuration.
	transport.Proxy = nil
	if proxyURL != "" {
		proxy, err := parseServerURL("proxy", proxyURL)
		if err != nil {
			return nil, err
		}
		transport.Proxy = http.ProxyURL(proxy)
	}
	return transport, nil
}

// parseServerURL parses the value text of a store's parameter name.
func parseServerURL(name, text string) (*url.URL, error) {
	server, err := url.Parse(text)
	if err != nil || server.Scheme != "https" && server.Scheme != "http" || server.Scheme+"://"+server.Host != strings.TrimSuffix(text, "/") || server.Host == "" {
		return nil, fmt.Errorf("the parameter %s of the store's URL is not https://HOST[:PORT] or http://HOST[:PORT]; it takes no path or credentials", name)
	}
	return server, nil
}

func newS3Bucket(address *url.URL, transport http.RoundTripper) (Bucket, error) {
	query := address.Query()
	region, endpointText, deletion := query.Get("region"), query.Get("endpoint"), query.Get("deletion")
	key := getRequiredKey(query.Get("profile"))
	query.Del("profile")
	query.Del("region")
	query.Del("endpoint")
	query.Del("proxy")
	if deletion == "permanent" {
		query.Del("deletion")
	}
	if address.Host == "" || len(query) > 0 || region+endpointText == "" {
		return nil, fmt.Errorf("%q is not s3://BUCKET/PREFIX with region=REGION, endpoint=https://HOST or both, and optionally profile=PROFILE, proxy=http://HOST and deletion=permanent", address)
	}
	endpoint, err := parseServerURL("endpoint", cmp.Or(endpointText, "https://s3."+region+".amazonaws.com"))
	if err != nil {
		return nil, err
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
