package rollout

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// API calls a Kubernetes API server. The few calls that the controller makes do not justify client-go's size.
type API struct {
	url, tokenPath string
	client         *http.Client
}

// NewAPI takes the files ca.crt and token from serviceAccountDirectory.
func NewAPI(address, serviceAccountDirectory string) (*API, error) {
	authority, err := os.ReadFile(filepath.Join(serviceAccountDirectory, "ca.crt"))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	if !config.RootCAs.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("ca.crt in %s has no PEM certificate", serviceAccountDirectory)
	}
	return &API{
		url: "https://" + address, tokenPath: filepath.Join(serviceAccountDirectory, "token"),
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: config}},
	}, nil
}

// Call sends body, a merge patch for PATCH, and decodes the response into result. Both may be nil.
func (a *API) Call(ctx context.Context, method, path string, body, result any) error {
	token, err := os.ReadFile(a.tokenPath) // The kubelet replaces it before it expires.
	if err != nil {
		return err
	}
	var content bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, a.url+path, &content)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := a.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("%s %s: status %d: %.500s", method, path, response.StatusCode, answer)
	case result == nil:
		return nil
	}
	return json.Unmarshal(answer, result)
}
