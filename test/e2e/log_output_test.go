package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// fillPipe requires a writer that is still nonblocking.
func fillPipe(writer *os.File) error {
	connection, err := writer.SyscallConn()
	if err != nil {
		return err
	}
	return connection.Control(func(descriptor uintptr) {
		for !errors.Is(err, syscall.EAGAIN) {
			_, err = syscall.Write(int(descriptor), make([]byte, 64))
		}
	})
}

func TestNodeDoesNotDependOnTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for _, readerState := range []string{"closed", "stalled"} {
		t.Run(readerState, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			requireNoError(t, err)
			defer reader.Close()
			defer writer.Close()
			requireNoError(t, fillPipe(writer))
			if readerState == "closed" {
				requireNoError(t, reader.Close())
			}
			ctx, directory := newTestContext(t), t.TempDir()
			node := exec.CommandContext(ctx, executable, "node", "--data-dir", directory, "--allow-tmpfs",
				"--store", "s3://bucket/prefix?endpoint="+startFailingStore(t), "--shutdown-delay", "0",
				"--listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0")
			node.Stderr = writer
			requireNoError(t, node.Start())
			go func() {
				for ctx.Err() == nil {
					if _, err := os.Stat(filepath.Join(directory, "reserve")); err == nil {
						_ = node.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
						return
					}
					time.Sleep(10 * time.Millisecond)
				}
			}()
			requireNoError(t, node.Wait())
		})
	}
}

func startFailingStore(t *testing.T) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(server.Close)
	return server.URL
}
