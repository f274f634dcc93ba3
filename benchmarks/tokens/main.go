// Command tokens gives a secured cluster many tenants, each with a token and a policy, and then measures single
// changes of the full table. It writes the file for qcommit bench --tenants. See docs/benchmarks.md.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

var (
	endpoints   = flag.String("endpoints", "", "addresses of nodes, separated by commas")
	tenantCount = flag.Int("tenants", 100_000, "tenants to create")
	sampleCount = flag.Int("samples", 200, "tokens to issue and revoke afterwards, one call at a time")
	hasQuotas   = flag.Bool("quotas", true, "give each tenant a policy with both quotas")
	outputPath  = flag.String("output", os.DevNull, "file that gets a line with each tenant's prefix and token")
)

const concurrency = 1024

func connectClient() (*client.Client, error) {
	authority, authorityError := os.ReadFile(os.Getenv("QCOMMIT_TLS_CA"))
	token, tokenError := os.ReadFile(os.Getenv("QCOMMIT_TOKEN_FILE"))
	if err := errors.Join(authorityError, tokenError); err != nil {
		return nil, fmt.Errorf("read QCOMMIT_TLS_CA and QCOMMIT_TOKEN_FILE: %w", err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	config.RootCAs.AppendCertsFromPEM(authority)
	return client.New(client.Options{
		Endpoints: strings.Split(*endpoints, ","), Token: strings.TrimSpace(string(token)), TLS: config,
	})
}

func createTenants(ctx context.Context, cluster *client.Client) error {
	lines, startTime := make([]string, *tenantCount), time.Now()
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	for index := range lines {
		calls.Go(func() error {
			name := fmt.Sprint("tenant-", index)
			issued, err := cluster.IssueToken(ctx,
				&client.IssueTokenRequest{Name: name, Role: "read-write", Prefix: name + "/"})
			if err != nil {
				return err
			}
			lines[index] = name + "/ " + issued.Token + "\n"
			if !*hasQuotas {
				return nil
			}
			_, err = cluster.SetPolicy(ctx, &client.SetPolicyRequest{
				Prefix: name + "/", MaxBytes: new(uint64(100 << 30)), MaxCommitsPerS: new(uint64(100_000)),
			})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	log.Printf("created %d tenants in %.1f s", len(lines), time.Since(startTime).Seconds())
	return os.WriteFile(*outputPath, []byte(strings.Join(lines, "")), 0o600)
}

func measureCalls(operation string, call func(name string) error) error {
	durations := make([]time.Duration, *sampleCount)
	for index := range durations {
		startTime := time.Now()
		if err := call(fmt.Sprint("sample-", index)); err != nil {
			return err
		}
		durations[index] = time.Since(startTime).Round(10 * time.Microsecond)
	}
	if slices.Sort(durations); len(durations) > 0 {
		log.Printf("%s: p50 %v, p99 %v, maximum %v",
			operation, durations[len(durations)/2], durations[len(durations)*99/100], durations[len(durations)-1])
	}
	return nil
}

func runBenchmark(ctx context.Context) error {
	cluster, err := connectClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := createTenants(ctx, cluster); err != nil {
		return err
	}
	if err := measureCalls("issue_token", func(name string) error {
		_, err := cluster.IssueToken(ctx, &client.IssueTokenRequest{Name: name, Role: "read-only"})
		return err
	}); err != nil {
		return err
	}
	return measureCalls("revoke_token", func(name string) error {
		_, err := cluster.RevokeToken(ctx, &client.RevokeTokenRequest{Name: name})
		return err
	})
}

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}
