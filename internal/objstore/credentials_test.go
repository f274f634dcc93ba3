package objstore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
)

// startCheckingStore returns the URL of a store that accepts the access keys for which isValid returns true.
func startCheckingStore(t *testing.T, isValid func(accessKey string) bool) string {
	s3test.SetCredentials(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, scope, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
		accessKey, _, _ := strings.Cut(scope, "/")
		writer.Header()[checksumHeader] = request.Header[checksumHeader]
		if !isValid(accessKey) {
			writeStoreError(writer, http.StatusBadRequest, "ExpiredToken")
		}
	}))
	t.Cleanup(server.Close)
	return "s3://bucket?region=us-east-1&endpoint=" + server.URL
}

func TestRotatedCredentialsFileIsReadAgain(t *testing.T) {
	var validKey atomic.Value
	url := startCheckingStore(t, func(accessKey string) bool { return accessKey == validKey.Load() })
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	rotateKey := func(accessKey string) {
		validKey.Store(accessKey)
		content := "[default]\naws_secret_access_key=secret\naws_access_key_id=" + accessKey
		requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	}
	rotateKey("first")
	store := openStore(t, url, objstore.Options{})
	requireSuccess(t, store.Put(t.Context(), "key", nil))
	rotateKey("second")
	requireSuccess(t, store.Put(t.Context(), "key", nil))
}

func TestWebIdentityIsRefreshedBeforeExpiry(t *testing.T) {
	const response = `<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
		<AccessKeyId>key%d</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>
		<Expiration>%s</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`
	const lifetime = 8 * time.Second
	var lastKey atomic.Value
	url := startCheckingStore(t, func(accessKey string) bool {
		lastKey.Store(accessKey)
		return true
	})
	var issuedCount atomic.Int64
	issueTimes := make(chan time.Time, 100)
	tokenService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		now := time.Now()
		issueTimes <- now
		fmt.Fprintf(writer, response, issuedCount.Add(1), now.Add(lifetime).UTC().Format(time.RFC3339Nano))
	}))
	defer tokenService.Close()
	tokenPath := filepath.Join(t.TempDir(), "token")
	requireSuccess(t, os.WriteFile(tokenPath, []byte("identity"), 0o600))
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", tokenPath)
	t.Setenv("AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/qcommit")
	t.Setenv("AWS_ENDPOINT_URL_STS", tokenService.URL)
	store := openStore(t, url, objstore.Options{})
	for lastKey.Load() != "key2" {
		requireSuccess(t, store.Put(t.Context(), "key", nil))
		time.Sleep(20 * time.Millisecond)
	}
	firstTime := <-issueTimes
	if age := (<-issueTimes).Sub(firstTime); age >= lifetime {
		t.Errorf("the refresh started after %v, expected it within the lifetime of %v", age, lifetime)
	}
}
