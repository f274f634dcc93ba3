package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
)

// connectionFlags holds the flags of every command that calls a cluster.
type connectionFlags struct {
	endpoints      []string
	token          string
	tokenFile      string
	useTLS         bool
	tlsCAFile      string
	tlsCertFile    string
	tlsKeyFile     string
	tlsServerName  string
	requestTimeout time.Duration
}

func (f *connectionFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.endpoints, "endpoints", []string{"127.0.0.1:7400"},
		"gRPC addresses (host:port) of one or more nodes")
	flags.StringVar(&f.token, "token", "",
		"bearer token; other users can see arguments, so prefer --token-file or QCOMMIT_TOKEN")
	flags.StringVar(&f.tokenFile, "token-file", "", "file that holds the bearer token")
	flags.BoolVar(&f.useTLS, "tls", false, "use TLS with the system's certificate authorities")
	flags.StringVar(&f.tlsCAFile, "tls-ca", "", "use TLS with the certificate authority in this PEM file")
	flags.StringVar(&f.tlsCertFile, "tls-cert", "",
		"client certificate (PEM file), with --tls-key; a node's certificate has admin rights")
	flags.StringVar(&f.tlsKeyFile, "tls-key", "", "private key (PEM file) of --tls-cert")
	flags.StringVar(&f.tlsServerName, "tls-server-name", "",
		"name to verify in the nodes' certificates instead of their host")
	flags.DurationVar(&f.requestTimeout, "request-timeout", client.DefaultTimeout,
		"timeout of each request, with its retries")
}

// removeDefaultTimeout follows register in a command whose request can take longer than client.DefaultTimeout.
func (f *connectionFlags) removeDefaultTimeout(command *cobra.Command) {
	f.requestTimeout = 0
	command.Flags().Lookup("request-timeout").DefValue = f.requestTimeout.String()
}

// loadOptions reads the token and certificate files.
func (f *connectionFlags) loadOptions() (client.Options, error) {
	options := client.Options{Endpoints: f.endpoints, Token: f.token, Timeout: f.requestTimeout}
	if f.tokenFile != "" {
		if f.token != "" {
			return options, errors.New("--token and --token-file are mutually exclusive")
		}
		content, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return options, fmt.Errorf("--token-file: %w", err)
		}
		options.Token = strings.TrimSpace(string(content))
		if options.Token == "" {
			return options, fmt.Errorf("--token-file: %s is empty", f.tokenFile)
		}
	}
	var err error
	options.TLS, err = f.loadTLS()
	return options, err
}

func (f *connectionFlags) hasTLSFlag() bool {
	return f.useTLS || f.tlsCAFile+f.tlsCertFile+f.tlsKeyFile+f.tlsServerName != ""
}

// addTLSHint explains the errors of gRPC and of the framed protocol when a TLS server closes a plaintext connection.
func (f *connectionFlags) addTLSHint(err error) error {
	message := err.Error()
	isHandshakeError := strings.Contains(message, "preface") || strings.Contains(message, framing.ErrHandshake.Error())
	if f.hasTLSFlag() || !isHandshakeError {
		return err
	}
	return fmt.Errorf("%w; if the cluster uses TLS, pass --tls-ca", err)
}

// loadTLS returns nil if no TLS flag is set.
func (f *connectionFlags) loadTLS() (*tls.Config, error) {
	if !f.hasTLSFlag() {
		return nil, nil
	}
	config := &tls.Config{ServerName: f.tlsServerName, MinVersion: tls.VersionTLS12}
	if f.tlsCAFile != "" {
		content, err := os.ReadFile(f.tlsCAFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-ca: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("--tls-ca: %s has no PEM certificate", f.tlsCAFile)
		}
	}
	if f.tlsCertFile != "" || f.tlsKeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(f.tlsCertFile, f.tlsKeyFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-cert %q and --tls-key %q: %w", f.tlsCertFile, f.tlsKeyFile, err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

// newClient returns a client that has the partition map. It fails within seconds if no endpoint
// is reachable.
func (f *connectionFlags) newClient() (*client.Client, error) {
	options, err := f.loadOptions()
	if err != nil {
		return nil, err
	}
	cluster, err := client.New(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.Connect(context.Background()); err != nil {
		cluster.Close()
		return nil, fmt.Errorf("connect to --endpoints %s: %w", strings.Join(f.endpoints, ","), f.addTLSHint(err))
	}
	return cluster, nil
}

// withClient calls operation with a connected client, and closes it.
func (f *connectionFlags) withClient(operation func(*client.Client) error) error {
	cluster, err := f.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	return operation(cluster)
}

// dial returns a connection to one node, for the administrative services.
func (f *connectionFlags) dial(address string) (*grpc.ClientConn, error) {
	options, err := f.loadOptions()
	if err != nil {
		return nil, err
	}
	return grpcwire.Dial(address, options.TLS, options.Token)
}
