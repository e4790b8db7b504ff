package objectstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// handlerTransport answers in memory, so that these tests open no connection whatever host they name.
type handlerTransport http.HandlerFunc

func (handle handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if handle(recorder, request); request.Context().Err() != nil {
		return nil, request.Context().Err()
	}
	return recorder.Result(), nil
}

func setEnvironmentKey(t *testing.T, id, secret string) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": id, "AWS_SECRET_ACCESS_KEY": secret, "AWS_ACCESS_KEY": "", "AWS_SECRET_KEY": "", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": ""} {
		t.Setenv(name, value)
	}
}

func openWithHandler(query string, handle handlerTransport) (Bucket, error) {
	return newS3Bucket(testutil.Must(url.Parse("s3://bucket/archive?"+query)), handle)
}

func TestOnlyTheConfiguredHostGetsRequests(t *testing.T) {
	setEnvironmentKey(t, "test-key", "test-secret")
	for query, expectedHost := range map[string]string{
		"region=eu-west-1": "bucket.s3.eu-west-1.amazonaws.com",
		"endpoint=https://s3.eu-central-1.amazonaws.com":                  "bucket.s3.eu-central-1.amazonaws.com",
		"endpoint=https://s3.dualstack.eu-west-1.amazonaws.com":           "bucket.s3.dualstack.eu-west-1.amazonaws.com",
		"endpoint=https://store.invalid:9000&region=nl":                   "store.invalid:9000",
		"endpoint=https://store.invalid/":                                 "store.invalid",
		"endpoint=https://store.invalid/gateway":                          "",
		"region=eu-west-99":                                               "",
		"endpoint=https://s3.eu-central-1.amazonaws.com&region=us-west-2": "",
	} {
		var host string
		bucket, err := openWithHandler(query, func(_ http.ResponseWriter, request *http.Request) { host = request.URL.Host })
		if err == nil {
			testutil.RequireNoError(t, bucket.PutMarker(t.Context(), "a/object", []byte{1}))
		}
		if host != expectedHost {
			t.Errorf("%s: the request went to %q after error %v, expected %q", query, host, err, expectedHost)
		}
	}
}

func TestNoRequestIsAnonymous(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	var authorizations []string
	recordRequest := func(_ http.ResponseWriter, request *http.Request) {
		authorizations = append(authorizations, request.Header.Get("Authorization"))
	}
	for _, id := range []string{"test-key", ""} {
		setEnvironmentKey(t, id, "")
		if _, err := openWithHandler("region=eu-west-1", recordRequest); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("with the ID %q and no secret the error is %v, expected one that names %s", id, err, path)
		}
	}
	writeKey := func(id string) {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = "+id+"\naws_secret_access_key = test-secret\n"), 0o600))
	}
	writeKey("first")
	bucket := testutil.Must(openWithHandler("region=eu-west-1", recordRequest))
	writeKey("second")
	testutil.RequireNoError(t, bucket.PutMarker(t.Context(), "a/object", []byte{1}))
	testutil.RequireNoError(t, os.Remove(path))
	if err := bucket.PutMarker(t.Context(), "a/object", []byte{1}); err == nil || len(authorizations) != 1 || !strings.Contains(authorizations[0], "second") {
		t.Errorf("the upload without a key returned %v, and the requests were %q; expected one with the second key", err, authorizations)
	}
}

func TestOnlyAProxyInTheURLGetsRequests(t *testing.T) {
	setEnvironmentKey(t, "test-key", "test-secret")
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer proxy.Close()
	// net/http exempts loopback addresses from the environment's proxy, and reads the environment only once.
	if transport := testutil.Must(newS3Transport("")); transport.Proxy != nil {
		t.Error("a store without the parameter proxy selects a proxy")
	}
	bucket := testutil.Must(Open("s3://bucket/archive?endpoint=http://store.invalid&proxy=" + proxy.URL))
	testutil.RequireNoError(t, bucket.PutMarker(t.Context(), "a/object", []byte{1}))
	if count := requestCount.Load(); count != 1 {
		t.Errorf("the proxy got %d requests, expected 1", count)
	}
	if _, err := Open("s3://bucket/archive?region=eu-west-1&proxy=http://user:password@proxy.invalid"); err == nil || strings.Contains(err.Error(), "password") {
		t.Errorf("a proxy with credentials gave the error %v, expected a refusal that omits them", err)
	}
}

func TestCredentialProcessRunsOnlyForANewKey(t *testing.T) {
	setEnvironmentKey(t, "", "")
	for expiration, expectedRunCount := range map[string]int{"2999-01-01T00:00:00Z": 1, "0001-01-01T00:00:00Z": 1, "2001-01-01T00:00:00Z": 4} {
		directory := t.TempDir()
		path, script, runLog := filepath.Join(directory, "credentials"), filepath.Join(directory, "print-key"), filepath.Join(directory, "runs")
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
		key := `{"Version":1,"AccessKeyId":"id","SecretAccessKey":"secret","Expiration":"` + expiration + `"}`
		testutil.RequireNoError(t, os.WriteFile(script, []byte("echo >>"+runLog+"\necho '"+key+"'\n"), 0o600))
		testutil.RequireNoError(t, os.WriteFile(path, []byte("[default]\ncredential_process = sh "+script+"\n"), 0o600))
		provider := &requiredKey{}
		for range 4 {
			if value := testutil.Must(provider.Retrieve()); value.AccessKeyID != "id" {
				t.Fatalf("the key's ID is %q, expected id", value.AccessKeyID)
			}
		}
		if runCount := len(testutil.Must(os.ReadFile(runLog))); runCount != expectedRunCount {
			t.Errorf("with the expiration %s the program ran %d times, expected %d", expiration, runCount, expectedRunCount)
		}
	}
}

func TestValidKeyOutlastsAFailedRenewal(t *testing.T) {
	setEnvironmentKey(t, "", "")
	path, script := filepath.Join(t.TempDir(), "credentials"), filepath.Join(t.TempDir(), "print-key")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	testutil.RequireNoError(t, os.WriteFile(path, []byte("[default]\ncredential_process = sh "+script+"\n"), 0o600))
	provider := &requiredKey{}
	setProgram := func(source string) { testutil.RequireNoError(t, os.WriteFile(script, []byte(source), 0o600)) }
	requireKey := func(expectedID string) {
		t.Helper()
		if key, err := provider.Retrieve(); err != nil || key.AccessKeyID != expectedID {
			t.Fatalf("Retrieve returned the ID %q and %v, expected %q", key.AccessKeyID, err, expectedID)
		}
	}
	const program = `echo '{"Version":1,"AccessKeyId":"first","SecretAccessKey":"secret","Expiration":"2100-01-01T00:00:00Z"}'`
	setProgram(program)
	requireKey("first")
	setProgram("exit 1")
	provider.renewalTime = time.Time{}
	requireKey("first")
	// The next request does not run the program again.
	setProgram(strings.Replace(program, "first", "second", 1))
	requireKey("first")
	provider.renewalTime = time.Time{}
	requireKey("second")
	setProgram("exit 1")
	provider.renewalTime, provider.fileKey.Expiration = time.Time{}, time.Unix(1, 0)
	if _, err := provider.Retrieve(); err == nil {
		t.Error("Retrieve returned an expired key, expected the program's failure")
	}
}

func TestServerThatMayKeepDeletedObjectsNeedsAStatement(t *testing.T) {
	setEnvironmentKey(t, "test-key", "test-secret")
	for query, handle := range map[string]handlerTransport{
		"endpoint=https://storage.googleapis.com": func(response http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(response, "<VersioningConfiguration/>")
		},
		"endpoint=https://store.invalid": func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
		},
	} {
		if err := testutil.Must(openWithHandler(query, handle)).CheckDeletion(t.Context()); err == nil || !strings.Contains(err.Error(), "deletion=permanent") {
			t.Errorf("%s: CheckDeletion returned %v, expected an error that names the setting", query, err)
		}
		testutil.RequireNoError(t, testutil.Must(openWithHandler(query+"&deletion=permanent", handle)).CheckDeletion(t.Context()))
	}
}

func TestDeletionNamesTheNullVersion(t *testing.T) {
	setEnvironmentKey(t, "test-key", "test-secret")
	var deletedVersion string
	bucket := testutil.Must(openWithHandler("region=eu-west-1", func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Amz-Version-Id", "null")
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if request.Method == http.MethodDelete {
			deletedVersion = request.URL.Query().Get("versionId")
			response.WriteHeader(http.StatusNoContent)
		}
	}))
	if err := bucket.Delete(t.Context(), "a/object"); err != nil || deletedVersion != "null" {
		t.Errorf("the deletion returned %v and named version %q, expected null", err, deletedVersion)
	}
}

func TestUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	setEnvironmentKey(t, "test-key", "test-secret")
	for _, interval := range []time.Duration{partTimeout / 2, 2 * partTimeout} {
		testutil.RunBubble(t, func(t *testing.T) {
			bucket := testutil.Must(openWithHandler("region=eu-west-1", func(response http.ResponseWriter, request *http.Request) {
				if !request.URL.Query().Has("partNumber") {
					_, _ = io.WriteString(response, "<Result><Bucket>bucket</Bucket><UploadId>1</UploadId></Result>")
					return
				}
				for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, 1<<10) {
					time.Sleep(interval)
				}
			}))
			if err := putBytes(t, bucket, "a/object", make([]byte, 8<<10), nil); (err == nil) != (interval < partTimeout) {
				t.Errorf("an upload of 1 KiB every %s returned %v", interval, err)
			}
		})
	}
}
