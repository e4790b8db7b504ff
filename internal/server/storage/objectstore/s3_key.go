package objectstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// ErrNoKey means that the address of a bucket is well-formed, and this process has no key for it.
var ErrNoKey = errors.New("S3 needs a key")

// requiredKey is a credentials.Provider that fails where credentials.Chain would continue anonymously.
// It reads the shared credentials file for each request, so a new key needs no restart.
type requiredKey struct {
	// profile, unless empty, is the section of that file to use in place of the environment.
	profile string
	mutex   sync.Mutex
	// fileKey is the key that fileContent gave. A temporary key is reused until renewalTime.
	fileKey     credentials.Value
	fileContent []byte
	renewalTime time.Time
}

// requiredKeys maps a profile to its *requiredKey, which all buckets of the process share.
var requiredKeys sync.Map

func getRequiredKey(profile string) *requiredKey {
	key, _ := requiredKeys.LoadOrStore(profile, &requiredKey{profile: profile})
	return key.(*requiredKey)
}

func (*requiredKey) IsExpired() bool { return true }

func (k *requiredKey) Retrieve() (credentials.Value, error) { return k.RetrieveWithCredContext(nil) }

func (k *requiredKey) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	key, err := new(credentials.EnvAWS).RetrieveWithCredContext(credentialContext)
	path := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(os.Getenv("HOME"), ".aws", "credentials"))
	if k.profile != "" || key.AccessKeyID == "" && key.SecretAccessKey == "" {
		key, err = k.readFileKey(path, credentialContext)
	}
	if err == nil && (key.AccessKeyID == "" || key.SecretAccessKey == "") {
		k.fileContent, err = nil, errors.New("the key lacks its ID or its secret")
	}
	if err != nil && k.profile != "" {
		return key, fmt.Errorf("%w in profile %q of %s: %w", ErrNoKey, k.profile, path, err)
	}
	if err != nil {
		return key, fmt.Errorf("%w in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or in %s: %w", ErrNoKey, path, err)
	}
	return key, nil
}

// readFileKey runs the file's credential_process, if it has one, only after the file has changed or half of the key's lifetime has passed.
// After a failed renewal, it keeps the key until its expiration, and tries again at half of the remaining time.
func (k *requiredKey) readFileKey(path string, credentialContext *credentials.CredContext) (credentials.Value, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return credentials.Value{}, err
	}
	isFileUnchanged := k.fileContent != nil && bytes.Equal(content, k.fileContent)
	if isFileUnchanged && (k.fileKey.Expiration.IsZero() || time.Now().Before(k.renewalTime)) {
		return k.fileKey, nil
	}
	// The library runs a credential_process without a timeout.
	var key credentials.Value
	result := make(chan error, 1)
	go func() {
		var err error
		key, err = (&credentials.FileAWSCredentials{Filename: path, Profile: k.profile}).RetrieveWithCredContext(credentialContext)
		result <- err
	}()
	select {
	case err = <-result:
	case <-time.After(requestTimeout):
		err = fmt.Errorf("credential_process gave no key within %v", requestTimeout)
	}
	if err == nil {
		k.fileKey, k.fileContent = key, content
	} else if !isFileUnchanged || time.Now().After(k.fileKey.Expiration) {
		return credentials.Value{}, err
	}
	k.renewalTime = time.Now().Add(time.Until(k.fileKey.Expiration) / 2)
	return k.fileKey, nil
}
