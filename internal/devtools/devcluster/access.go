package devcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/qcommit/qcommit/internal/security"
)

const callTimeout = 5 * time.Second

// access holds what a caller needs to reach a process. The zero value uses no TLS and no token.
type access struct {
	tls        *tls.Config
	adminToken string
}

// prepareCredentials generates the credentials in directory unless it exists, and returns admin access.
func prepareCredentials(directory string) (access, error) {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		err := security.Generate(directory, security.NodeCertificateOptions{Validity: security.DefaultNodeValidity})
		if err != nil {
			return access{}, err
		}
	}
	authority, authorityError := os.ReadFile(filepath.Join(directory, security.AuthorityFileName))
	token, tokenError := os.ReadFile(filepath.Join(directory, security.AdminTokenFileName))
	config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	config.RootCAs.AppendCertsFromPEM(authority) // The nodes report an invalid file.
	return access{tls: config, adminToken: string(bytes.TrimSpace(token))}, errors.Join(authorityError, tokenError)
}

func (a access) formatURL(address, path string) string {
	if a.tls != nil {
		return "https://" + address + path
	}
	return "http://" + address + path
}

// callHTTP sends requestBody, unless it is nil, as JSON.
func (a access) callHTTP(ctx context.Context, method, url string, requestBody any) error {
	var content bytes.Buffer
	if requestBody != nil {
		if err := json.NewEncoder(&content).Encode(requestBody); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &content)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if a.adminToken != "" {
		request.Header.Set("Authorization", "Bearer "+a.adminToken)
	}
	// The client ignores proxy settings and keeps no connection to any of up to 1,000 nodes.
	client := http.Client{
		Timeout: callTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: a.tls},
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("%s %s: %s: %s", method, url, response.Status, bytes.TrimSpace(message))
	}
	return nil
}
