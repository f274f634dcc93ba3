package main

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const progressInterval = 2 * time.Second

// startProgress prints a line at each interval until the returned function is called.
func startProgress(output io.Writer, describeProgress func() string) (stopProgress func()) {
	stopped := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for {
			select {
			case <-time.After(progressInterval):
				fmt.Fprintln(output, describeProgress())
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		reporter.Wait()
	}
}

// serialWriter lets progress lines and the messages of other goroutines share any writer.
type serialWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (w *serialWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(data)
}
